package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyedEventFlow;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.DeadLetter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins purchases with the positions from 10 ms before to 20 ms after them. */
class IntervalJoinTest {
  record Line(String gateway, String truck, long millis) {}

  private static final Key<String> TRUCK = Key.ofString("truck");
  private static final long FAILING_MILLIS = 666;
  private static final Job JOB = IntervalJoinTest::defineJob;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsEveryPairWithinTheInclusiveBounds(boolean isLeftJoin) {
    JobTester tester = new JobTester(JOB, Map.of("left", Boolean.toString(isLeftJoin)), 1);
    sendLines(tester, "positions", "a", 121, 89, 120, 100, 90);
    sendLines(tester, "positions", "b", 500);
    sendLines(tester, "purchases", "a", 500, 100, 101);
    sendMarks(tester, "infinity");

    List<String> matches = List.of("100:90", "100:100", "100:120", "101:100", "101:120", "101:121");
    List<String> pairs = tester.readSink("pairs", Codecs.STRING);
    assertThat(pairs.subList(0, matches.size())).isEqualTo(matches);
    assertThat(pairs.subList(matches.size(), pairs.size()))
        .isEqualTo(isLeftJoin ? List.of("500:none") : List.of());
  }

  @Test
  void aResultBelongsToThePeriodOfItsLeftRecordAndDelaysItsEnd() {
    JobTester.forEachSeed(
        JOB,
        tester -> {
          sendLines(tester, "purchases", "a", 950, 999);
          sendLines(tester, "positions", "a", 950, 1019);
          sendMarks(tester, Instant.ofEpochMilli(1019).toString());
          assertThat(tester.readSink("pairs", Codecs.STRING)).containsExactly("950:950");
          assertThat(tester.readSink("counts", Codecs.STRING)).isEmpty();

          sendMarks(tester, Instant.ofEpochMilli(1020).toString());
          assertThat(tester.readSink("counts", Codecs.STRING)).containsExactly("0:2");
        });
  }

  @Test
  void aFailingJoinerMakesOneLeftRecordADeadLetter() {
    JobTester tester = new JobTester(JOB, Map.of(DeadLetter.PARAMETER_PREFIX + "join", "true"), 1);
    sendLines(tester, "purchases", "a", FAILING_MILLIS, FAILING_MILLIS + 1);
    sendLines(tester, "positions", "a", 660, 670);
    sendMarks(tester, "infinity");

    assertThat(tester.readSink("pairs", Codecs.STRING)).containsExactly("667:660", "667:670");
  }

  @Test
  void anUpgradeCanChangeTheIntervalOnlyOnceAllStateHasExpired() {
    JobTester tester = new JobTester(JOB, Map.of(), 1);
    sendLines(tester, "purchases", "a", 100);
    sendLines(tester, "positions", "a", 120);
    sendMarks(tester, Instant.ofEpochMilli(110).toString());

    assertThatThrownBy(() -> tester.upgradeJob(JOB, Map.of("after", "5")))
        .isInstanceOf(JobRejectedException.class)
        .hasMessageContaining("an interval from PT0.01S before to PT0.005S after");

    sendMarks(tester, Instant.ofEpochMilli(200).toString());
    tester.upgradeJob(JOB, Map.of("after", "500"));
    sendLines(tester, "purchases", "a", 200);
    sendLines(tester, "positions", "a", 700);
    sendMarks(tester, "infinity");
    assertThat(tester.readSink("pairs", Codecs.STRING)).containsExactly("100:120", "200:700");
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    var purchases = readLines(pipeline, "purchases");
    var positions = readLines(pipeline, "positions");
    Duration before = Duration.ofMillis(10);
    Duration after = Duration.ofMillis(parameters.getLong("after", 20));
    var pairs =
        parameters.getBoolean("left", false)
            ? purchases.leftJoinInterval(
                "join",
                positions,
                before,
                after,
                Codecs.STRING,
                (left, right) ->
                    right.map(match -> formatPair(left, match)).orElse(left.millis + ":none"))
            : purchases.joinInterval(
                "join", positions, before, after, Codecs.STRING, IntervalJoinTest::formatPair);
    pairs.writeTo("pairs", Guarantee.orderedBy(TRUCK).exactlyOnce());
    pairs
        .keyBy(Key.ofString("all"), pair -> "")
        .aggregateWindows(
            "count",
            EventWindows.ofTumbling(Duration.ofSeconds(1)),
            WindowAggregate.ofCount(
                Codecs.STRING, (key, window, count) -> window.startMillis() + ":" + count))
        .writeTo("counts", Guarantee.unordered().exactlyOnce());
  }

  private static String formatPair(Line left, Line right) {
    if (left.millis == FAILING_MILLIS && right.millis > FAILING_MILLIS) {
      throw new IllegalArgumentException("injected failure");
    }
    return left.millis + ":" + right.millis;
  }

  private static KeyedEventFlow<String, Line, ?> readLines(Pipeline pipeline, String name) {
    return pipeline
        .readEvents(
            name,
            RecordFormat.ofJson(Line.class),
            "gateway",
            Completeness.<Line>of(line -> Instant.ofEpochMilli(line.millis), List.of("g")))
        .keyBy(TRUCK, Line::truck);
  }

  private static void sendLines(JobTester tester, String source, String truck, long... times) {
    for (long millis : times) {
      tester.sendLines(
          source, "{\"gateway\":\"g\",\"truck\":\"%s\",\"millis\":%d}".formatted(truck, millis));
    }
  }

  private static void sendMarks(JobTester tester, String time) {
    for (String source : List.of("purchases", "positions")) {
      tester.sendLines(source, "{\"gateway\":\"g\",\"completeBefore\":\"" + time + "\"}");
    }
    tester.flush();
  }
}
