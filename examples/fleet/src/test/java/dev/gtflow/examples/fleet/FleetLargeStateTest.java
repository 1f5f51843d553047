package dev.gtflow.examples.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.gtflow.api.codec.Text;
import dev.gtflow.testkit.JobTester;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the parameters {@code dedupMs} and {@code retireMs}. */
class FleetLargeStateTest {
  private static final Text TRUCK = Text.of("T1");
  private static final String EVENT = "T1,4,5000,26,-124,100,10,50,1,,0";
  private static final Map<String, String> DEDUPLICATING = Map.of("dedupMs", "1000");
  private static final Map<String, String> RETIRING = Map.of("retireMs", "60000");
  private static final Map<String, String> BOTH = Map.of("dedupMs", "1000", "retireMs", "60000");

  @Test
  void divertsCopiesWhoseValuesAreEqualAfterTruncation() {
    runTest(
        DEDUPLICATING,
        tester -> {
          tester.sendLines(
              "telemetry",
              EVENT,
              EVENT,
              " T1 ,04,5000,26.0000009,-124.0,100,10,50.09,1, ,0",
              "T2,4,5000,26,-124,100,10,50,1,,0",
              formatEvent(5, 5001, 0, 0));
          tester.flush();

          assertThat(readDuplicates(tester))
              .containsExactly(new Duplicate(TRUCK, 4, 5000), new Duplicate(TRUCK, 4, 5000));
          assertThat(readSegments(tester)).extracting(Segment::eventCount).containsExactly(2L);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void acceptsAndRemembersEventWithOneChangedField(int fieldIndex) {
    String[] fields = EVENT.split(",", -1);
    fields[fieldIndex] = fieldIndex == 2 ? "4999" : fieldIndex == 10 ? "1" : "0";
    String changed = String.join(",", fields);
    runTest(
        DEDUPLICATING,
        tester -> {
          tester.sendLines("telemetry", EVENT, changed);
          tester.flush();
          assertThat(readDuplicates(tester)).isEmpty();

          tester.sendLines("telemetry", changed, EVENT);
          tester.flush();
          assertThat(readDuplicates(tester)).hasSize(2);
        });
  }

  @Test
  void includesEdgeOfWindowAndAcceptsOlderCopies() {
    runTest(
        DEDUPLICATING,
        tester -> {
          String first = formatEvent(1, 0, 1, 0);
          String second = formatEvent(2, 1, 1, 0);
          tester.sendLines("telemetry", first, first, second, formatEvent(3, 1001, 1, 0));
          tester.sendLines("telemetry", second, first, first, formatEvent(4, 1002, 0, 0));
          tester.flush();

          assertThat(readDuplicates(tester)).extracting(Duplicate::seq).containsExactly(1L, 2L);
          assertThat(readSegments(tester)).extracting(Segment::eventCount).containsExactly(6L);
        });
  }

  @Test
  void deletesPlansCountersAndRememberedEventsButKeepsLedger() {
    runTest(
        BOTH,
        tester -> {
          for (int rate : List.of(3, 5)) {
            tester.sendLines(
                "plans", "T1,7,C1," + rate + ",25,-125,27,-123", "T1,8,C1,9,25,-125,27,-123");
            tester.sendLines("telemetry", formatEvent(1, 0, 1, 7), formatEvent(2, 1, 0, 7));
            tester.flush();
            tester.advanceTime(Duration.ofSeconds(61));
            tester.flush();
          }
          tester.sendLines("telemetry", formatEvent(3, 2, 0, 8));
          tester.flush();

          assertThat(readDuplicates(tester)).isEmpty();
          assertThat(readRetired(tester))
              .containsExactly(new RetiredTruck(TRUCK, 1, 2), new RetiredTruck(TRUCK, 1, 2));
          assertThat(readSegments(tester)).hasSize(2);
          assertThat(tester.readSink("billing", BillingLine.class))
              .extracting(
                  BillingLine::lineNo, BillingLine::segmentNo, BillingLine::balanceMillicents)
              .containsExactly(tuple(1L, 1L, 30L), tuple(2L, 1L, 80L));
        });
  }

  @Test
  void postponesRetirementForEachValidLineOnly() {
    runTest(
        BOTH,
        tester -> {
          String parked = formatEvent(1, 0, 0, 0);
          sendAndWait(tester, "telemetry", parked, 40);
          sendAndWait(tester, "telemetry", parked, 40);
          sendAndWait(tester, "plans", "T1,7,C1,3,25,-125,27,-123", 40);
          assertThat(readRetired(tester)).isEmpty();

          sendAndWait(tester, "telemetry", "T1,invalid", 40);
          assertThat(readRetired(tester)).containsExactly(new RetiredTruck(TRUCK, 1, 1));
        });
  }

  @Test
  void keepsTruckThatDrivesOrWaitsForPlan() {
    runTest(
        RETIRING,
        tester -> {
          sendAndWait(tester, "plans", "T1,6,C1,3,25,-125,27,-123", 100);
          sendAndWait(tester, "telemetry", formatEvent(1, 0, 0, 0), 10);
          sendAndWait(tester, "telemetry", formatEvent(2, 1, 1, 0), 100);
          sendAndWait(tester, "telemetry", formatEvent(3, 2, 0, 0), 10);
          sendAndWait(tester, "telemetry", formatEvent(4, 3, 0, 7), 100);
          sendAndWait(tester, "plans", "T1,7,C1,3,25,-125,27,-123", 40);
          assertThat(readRetired(tester)).isEmpty();

          tester.advanceTime(Duration.ofSeconds(40));
          tester.flush();
          assertThat(readRetired(tester)).containsExactly(new RetiredTruck(TRUCK, 3, 4));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"dedupMs", "retireMs"})
  void refusesNegativeDuration(String name) {
    assertThatThrownBy(() -> new JobTester(new FleetJob(), Map.of(name, "-1"), 1))
        .hasMessageContaining(name + "\" must not be negative");
  }

  private static void runTest(Map<String, String> parameters, Consumer<JobTester> test) {
    for (Map<String, String> variant :
        List.<Map<String, String>>of(
            Map.of(), Map.of("shuffle", "true"), Map.of("plainState", "true"))) {
      Map<String, String> combined = new HashMap<>(parameters);
      combined.putAll(variant);
      JobTester.forEachSeed(new FleetJob(), combined, test);
    }
  }

  private static void sendAndWait(JobTester tester, String source, String line, int seconds) {
    tester.sendLines(source, line);
    tester.flush();
    tester.advanceTime(Duration.ofSeconds(seconds));
    tester.flush();
  }

  private static String formatEvent(long seq, long timeMs, int ignition, long planId) {
    return "T1,%d,%d,26,-124,%d,0,0,%d,,%d".formatted(seq, timeMs, 10 * seq, ignition, planId);
  }

  private static List<Segment> readSegments(JobTester tester) {
    return tester.readSink("segments", Segment.class);
  }

  private static List<Duplicate> readDuplicates(JobTester tester) {
    return tester.readSink("duplicates", Duplicate.class);
  }

  private static List<RetiredTruck> readRetired(JobTester tester) {
    return tester.readSink("retired", RetiredTruck.class);
  }
}
