package dev.gtflow.examples.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Text;
import dev.gtflow.testkit.JobTester;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FleetJsonTest {
  private static final String PLAN =
      """
      {"planId": 7, "truckId": "T\\u0031", "customerId": "C1", "rateCentsPerKm": 3, \
      "minLat": 25, "minLon": -125, "maxLat": 27.0, "maxLon": -1.23e2}""";
  private static final String EVENT =
      """
      {"lon":-124,"seq":4,"timeMs":1000,"lat":27.0000009,"odometerM":5000,"fuelMl":100,\
      "speedKph":120.09,"ignition":1,"truckId":"T1","cargoTempC":null,"planId":7}""";

  private final JobTester tester = new JobTester(new FleetJob(), Map.of("format", "json"), 1);

  @Test
  void billsJsonEvents() {
    tester.sendLines("plans", PLAN);
    tester.sendLines(
        "telemetry",
        EVENT,
        EVENT.replace("\"cargoTempC\":null,", ""),
        EVENT.replace("5000", "5100").replace("null", "8.1").replace("tion\":1", "tion\":0"));
    tester.flush();

    assertThat(tester.readSink("billing", BillingLine.class))
        .containsExactly(new BillingLine("C1", 1, Text.of("T1"), 1, 300, 300));
    assertThat(tester.readSink("alerts", Alert.class))
        .containsOnly(new Alert(Text.of("T1"), 4, "temperature"));
    assertThat(tester.readSink("rejects", Reject.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      telemetry, truckId, "T 1"
      telemetry, truckId, 1
      telemetry, seq, -1
      telemetry, seq, 1.5
      telemetry, timeMs, 1000000000000000000
      telemetry, lat, 90.000001
      telemetry, lon, 4294.967296
      telemetry, odometerM, 1000000000000
      telemetry, fuelMl, "100"
      telemetry, speedKph, 10000
      telemetry, ignition, 2
      telemetry, cargoTempC, -10000
      telemetry, planId, null
      plans, planId, 0
      plans, customerId, ""
      plans, rateCentsPerKm, 100000
      plans, maxLon, 180.000001
      """)
  void rejectsInvalidValue(String source, String name, String value) {
    String line =
        (source.equals("plans") ? PLAN : EVENT)
            .replaceFirst(name + "\":[^,}]*", name + "\":" + value);
    tester.sendLines(source, line);
    tester.flush();

    assertThat(tester.readSink("rejects", Reject.class)).containsExactly(new Reject(source, line));
  }
}
