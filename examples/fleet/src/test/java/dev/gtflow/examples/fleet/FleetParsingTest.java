package dev.gtflow.examples.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.testkit.JobTester;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FleetParsingTest {
  private static final String TELEMETRY = "T1,7,1000,41.878114,-87.629798,500,60,88.5,0,-18.2,0";
  private static final String PLAN = "T1,7,C1,185,41.000000,-89.500000,43.250000,-86.000000";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      ignoreLeadingAndTrailingWhitespace = false,
      textBlock =
          """
      0| a-Z_9 ;abcdefghijklmnopqrstuvwxyz012345|;T 1;T.1;Té;\tT1;abcdefghijklmnopqrstuvwxyz0123456
      1|0;999999999999999999|;-1;+1;1.0;0000000000000000001
      2|000000000000000001|1e3;1000000000000000000
      3|90;-90.0000009;0090.0;-0|90.000001;-90.000001;00041.0;41.;.5;-;4294.967296
      4|180.0000009;-180|180.000001;-180.000001;1.2.3
      5|999999999999|1000000000000
      6|000000000000|0000000000000
      7|-9999.99; 1 |;10000;1.x
      8|1; 0|2;00;01;
      9|;   ;5|-;x
      10|00; 0 |;0,;0,0;0\t
      """)
  void validatesEachTelemetryField(int fieldIndex, String validValues, String invalidValues) {
    assertValidation("telemetry", TELEMETRY, fieldIndex, validValues, invalidValues);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      1|01;999999999999999999|0;00;1000000000000000000
      2|c-_|;C 1
      3|0;99999|100000;1.5
      4|-90|-90.1
      5|-180|-180.1
      6|90|90.1
      7|180|180.1;1,
      """)
  void validatesEachPlanField(int fieldIndex, String validValues, String invalidValues) {
    assertValidation("plans", PLAN, fieldIndex, validValues, invalidValues);
  }

  @Test
  void reportsEveryInvalidLineUntrimmedUpToTheByteLimit() {
    String prefix = "x".repeat(131_071);
    JobTester.forEachSeed(
        new FleetJob(),
        tester -> {
          tester.sendLines("telemetry", "truckId,seq", "  ", "  ", prefix + "é and more");
          tester.flush();

          assertThat(tester.readSink("rejects", Reject.class))
              .extracting(Reject::line)
              .containsExactlyInAnyOrder("truckId,seq", "  ", "  ", prefix + "\uFFFD");
        });
  }

  @Test
  void alertsOnTruncatedValuesWithoutWaitingForThePlan() {
    JobTester.forEachSeed(
        new FleetJob(),
        tester -> {
          tester.sendLines(
              "telemetry",
              "T1,1,0,0,0,0,0,120.09,1,8.09,5",
              "T1,2,0,0,0,0,0,120.1,1,8.1,5",
              "T1,3,0,0,0,0,0,121,1,,5");
          tester.flush();

          Text truck = Text.of("T1");
          assertThat(tester.readSink("alerts", Alert.class))
              .containsOnly(
                  new Alert(truck, 2, "speed"),
                  new Alert(truck, 2, "temperature"),
                  new Alert(truck, 3, "speed"));
        });
  }

  @Test
  void archivesRawLinesOnRequest() {
    JobTester.forEachSeed(
        new FleetJob(),
        Map.of("archive", "true"),
        tester -> {
          tester.sendLines("telemetry", TELEMETRY, " T1 ,invalid", TELEMETRY);
          tester.flush();

          assertThat(tester.readSink("archive", Codecs.STRING))
              .containsExactly(TELEMETRY, " T1 ,invalid", TELEMETRY);
        });
  }

  private static void assertValidation(
      String source, String line, int fieldIndex, String validValues, String invalidValues) {
    String[] invalidLines = substituteField(line, fieldIndex, invalidValues);
    JobTester tester = new JobTester(new FleetJob(), Map.of(), fieldIndex);
    tester.sendLines(source, substituteField(line, fieldIndex, validValues));
    tester.sendLines(source, invalidLines);
    tester.flush();

    assertThat(tester.readSink("rejects", Reject.class))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(invalidLines).map(invalid -> new Reject(source, invalid)).toList());
  }

  /** Returns one line for each of the semicolon-separated {@code values}. */
  private static String[] substituteField(String line, int fieldIndex, String values) {
    String[] fields = line.split(",", -1);
    return Stream.of(values.split(";", -1))
        .map(
            value -> {
              fields[fieldIndex] = value;
              return String.join(",", fields);
            })
        .toArray(String[]::new);
  }
}
