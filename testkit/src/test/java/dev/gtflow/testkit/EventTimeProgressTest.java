package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.graph.JobRejectedException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How producers' marks advance, also through upgrades. */
class EventTimeProgressTest {
  record Charge(String gateway, String truck, long seconds) {}

  private static final long WRONG_SECONDS = 1_000_000;

  /** Emits the time of each charge once it is complete. */
  private static final Job JOB =
      (pipeline, parameters) ->
          pipeline
              .readEvents(
                  "in",
                  RecordFormat.ofJson(Charge.class),
                  "gateway",
                  Completeness.<Charge>of(
                          charge -> Instant.ofEpochSecond(charge.seconds),
                          List.of(parameters.getString("gateways", "north").split(",", -1)))
                      .withDerivedMarks(Duration.ofSeconds(2), Charge::truck, 3))
              .keyBy(Key.ofString("truck"), Charge::truck)
              .sortByTime("by-truck")
              .keyBy(Key.ofString("all"), charge -> "")
              .sortByTime("sort")
              .map("time", Codecs.LONG, Charge::seconds)
              .writeTo("out", Guarantee.unordered().exactlyOnce());

  @ParameterizedTest
  @ValueSource(strings = {"west", "east", "south"})
  void anUpgradeThatReplacesAProducerCompletesNothing(String gateway) {
    JobTester.forEachSeed(
        JOB,
        tester -> {
          sendCharges(tester, "north", 30, "t0");
          sendMark(tester, "north", 15);
          tester.upgradeJob(JOB, Map.of("gateways", gateway + " from 1970-01-01T00:00:20Z"));
          tester.flush();
          assertThat(tester.readSink("out", Codecs.LONG)).isEmpty();

          sendCharges(tester, gateway, 25, "t0");
          sendMark(tester, gateway, 31);
          assertThat(tester.readSink("out", Codecs.LONG)).containsExactlyInAnyOrder(25L, 30L);
        });
  }

  @Test
  void stringsOfOneMillisecondAreSortedByTheirBytesAndNotByLength() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readEvents(
                    "in",
                    RecordFormat.ofJson(Charge.class),
                    "gateway",
                    Completeness.<Charge>of(
                        charge -> Instant.ofEpochSecond(charge.seconds), List.of("north")))
                .map("truck", Codecs.STRING, Charge::truck)
                .keyBy(Key.ofString("all"), truck -> "")
                .sortByTime("sort")
                .writeTo("out", Guarantee.orderedBy(Key.ofString("all")).exactlyOnce());
    JobTester tester = new JobTester(job, Map.of(), 0);

    sendCharges(tester, "north", 1, "b", "ab", "c", "aaa");
    sendMark(tester, "north", 2);

    assertThat(tester.readSink("out", Codecs.STRING)).containsExactly("aaa", "ab", "b", "c");
  }

  @Test
  void anEndedProducerThatIsRemovedAndAddedBeginsAtItsStartTime() {
    JobTester.forEachSeed(
        JOB,
        tester -> {
          tester.upgradeJob(JOB, Map.of("gateways", "north,west"));
          tester.sendLines("in", "{\"gateway\":\"west\",\"completeBefore\":\"infinity\"}");
          tester.upgradeJob(JOB, Map.of("gateways", "north"));
          tester.upgradeJob(JOB, Map.of("gateways", "north,west from 1970-01-01T00:00:20Z"));

          sendCharges(tester, "north", 30, "t0");
          sendMark(tester, "north", 31);
          assertThat(tester.readSink("out", Codecs.LONG)).isEmpty();
          sendCharges(tester, "west", 25, "t0");
          sendMark(tester, "west", 31);
          assertThat(tester.readSink("out", Codecs.LONG)).containsExactlyInAnyOrder(25L, 30L);
        });
  }

  @Test
  void refusesAProducerWhoseStartTimeIsComplete() {
    JobTester.forEachSeed(
        JOB,
        tester -> {
          sendMark(tester, "north", 15);

          assertThatThrownBy(
                  () ->
                      tester.upgradeJob(
                          JOB, Map.of("gateways", "north,west from 1970-01-01T00:00:14Z")))
              .isInstanceOf(JobRejectedException.class)
              .hasMessageContaining("the results before 1970-01-01T00:00:15Z are final");
          tester.upgradeJob(JOB, Map.of("gateways", "north,west from 1970-01-01T00:00:15Z"));
          assertThatThrownBy(() -> tester.upgradeJob(JOB, Map.of("gateways", "north,west")))
              .isInstanceOf(JobRejectedException.class);
          sendMark(tester, "north", 16);
          sendMark(tester, "west", 16);
          tester.upgradeJob(JOB, Map.of("gateways", "north,west"));
        });
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void wrongTimesDoNotAccumulate(boolean statesMarks, boolean isSilentAfterwards) {
    JobTester tester = new JobTester(JOB, Map.of(), 0);
    List<String> trucks = new ArrayList<>(List.of("t0", "t1", "t2", "t3", "t4", "t5"));
    for (int round = 0; round < 9; round++) {
      sendCharges(tester, "north", 10L * round, trucks.toArray(String[]::new));
      if (round % 3 == 0) {
        sendCharges(tester, "north", WRONG_SECONDS, "t" + round / 3);
        if (isSilentAfterwards) {
          trucks.remove(0);
        }
      }
      if (statesMarks) {
        sendMark(tester, "north", 10L * round + 9);
      }
    }

    assertThat(tester.readSink("in-late", Charge.class)).isEmpty();
  }

  @Test
  void supportForALaterTimeSurvivesADerivedMark() {
    JobTester tester = new JobTester(JOB, Map.of(), 0);
    sendCharges(tester, "north", 40, "t0", "t1");
    sendCharges(tester, "north", 20, "t2");
    sendCharges(tester, "north", 40, "t2");

    assertThat(tester.readSink("out", Codecs.LONG)).containsExactly(20L);
  }

  private static void sendCharges(
      JobTester tester, String gateway, long seconds, String... trucks) {
    for (String truck : trucks) {
      tester.sendLines(
          "in",
          "{\"gateway\":\"%s\",\"truck\":\"%s\",\"seconds\":%d}"
              .formatted(gateway, truck, seconds));
    }
    tester.flush();
  }

  private static void sendMark(JobTester tester, String gateway, long seconds) {
    tester.sendLines(
        "in",
        "{\"gateway\":\"%s\",\"completeBefore\":\"%s\"}"
            .formatted(gateway, Instant.ofEpochSecond(seconds)));
    tester.flush();
  }
}
