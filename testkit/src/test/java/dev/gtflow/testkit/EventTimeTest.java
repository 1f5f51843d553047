package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.EventFlow;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.TypeChecker;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventTimeTest {
  record Reading(String gateway, String device, long seconds, @Nullable Long value) {}

  private static final Key<String> GATEWAY = Key.ofString("gateway");
  private static final Key<String> DEVICE = Key.ofString("device");
  private static final Codec<Reading> READINGS = Codecs.ofRecord(Reading.class);
  private static final Completeness<Reading> COMPLETENESS =
      Completeness.of(reading -> Instant.ofEpochSecond(reading.seconds), List.of("g"));

  /** Logs each reading with its predecessor's value, and each 10 s without one. */
  private static final Job LOG_JOB =
      (pipeline, parameters) ->
          completeReadings(pipeline.readRecords("in", READINGS, GATEWAY))
              .keyBy(DEVICE, Reading::device)
              .process(
                  "log",
                  Codecs.STRING,
                  (context, emitter) -> {
                    ValueState<Reading> last = context.getValueState("last", READINGS);
                    IdleTimer timer =
                        context.getIdleTimer(
                            "idle",
                            Duration.ofSeconds(10),
                            () ->
                                emitter.emit(
                                    "idle at "
                                        + context.getCurrentTimeMillis()
                                        + " after "
                                        + last.get().value));
                    return reading -> {
                      last.set(reading);
                      timer.restart();
                      emitter.emit("ratio " + 100 / reading.value);
                    };
                  })
              .writeTo("out", Guarantee.orderedBy(DEVICE).exactlyOnce());

  @ParameterizedTest
  @CsvSource({"100,2,1 10 11 20", "5,12,1 11"})
  void deduplicateAppliesAChangedHorizonToStoredIds(
      int oldSeconds, int newSeconds, String expected) {
    JobTester.forEachSeed(
        createDeduplicatingJob(oldSeconds),
        tester -> {
          sendReadings(tester, new Reading("g", "d", 1, 1L), new Reading("g", "", 2, null));
          tester.upgradeJob(createDeduplicatingJob(newSeconds), Map.of());
          sendReadings(
              tester,
              new Reading("g", "d", 10, 1L),
              new Reading("g", "d", 11, 2L),
              new Reading("g", "d", 13, 2L),
              new Reading("g", "d", 20, 2L),
              new Reading("g", "", 1000, null));

          assertThat(tester.readSink("out", READINGS))
              .map(reading -> Long.toString(reading.seconds))
              .containsExactly(expected.split(" ", -1));
        });
  }

  @Test
  void anUpgradeComparesTheKeysBehindABroadcastJoin() {
    record Trip(String gateway, String truck, String customer, Instant time) {}
    Job job =
        (pipeline, parameters) -> {
          boolean isUpperCase = parameters.getBoolean("isUpperCase", false);
          var trips =
              pipeline.readEvents(
                  "trips",
                  RecordFormat.ofJson(Trip.class),
                  "gateway",
                  Completeness.of(Trip::time, List.of("north")));
          trips
              .keyBy(Key.ofString("truck"), Trip::truck)
              .joinBroadcast(
                  "join",
                  trips.keyBy(Key.ofString("gateway"), Trip::gateway),
                  Trip::gateway,
                  Codecs.STRING,
                  (trip, row) ->
                      isUpperCase ? trip.customer().toUpperCase(Locale.ROOT) : trip.customer())
              .keyBy(Key.ofString("customer"), customer -> customer)
              .aggregateWindows(
                  "count",
                  EventWindows.ofTumbling(Duration.ofDays(30)),
                  WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count))
              .writeTo("counts", Guarantee.unordered().exactlyOnce());
        };
    JobTester tester = new JobTester(job, Map.of(), 0);
    tester.sendLines(
        "trips",
        "{\"gateway\":\"north\",\"truck\":\"t\",\"customer\":\"acme\",\"time\":\"2027-01-10T00:00:00Z\"}",
        "{\"gateway\":\"north\",\"completeBefore\":\"2027-01-10T00:00:01Z\"}");

    assertThatThrownBy(() -> tester.upgradeJob(job, Map.of("isUpperCase", "true")))
        .hasMessageContaining("now get the key \"ACME\"");
    tester.upgradeJob(job, Map.of("isUpperCase", "false"));
  }

  @Test
  void anAddedProducerNeedsNoStatementAboutKeysThatNoSampleReaches() {
    record Trip(String gateway, String truck, Instant time) {}
    Job job =
        (pipeline, parameters) -> {
          List<String> gateways = List.of(parameters.getString("gateways", "north").split(",", -1));
          String prefix = parameters.getString("prefix", "");
          pipeline
              .readEvents(
                  "trips",
                  RecordFormat.ofJson(Trip.class),
                  "gateway",
                  Completeness.of(Trip::time, gateways))
              .keyBy(Key.ofString("truck"), Trip::truck)
              .aggregateSessions(
                  "sessions",
                  Duration.ofHours(1),
                  WindowAggregate.ofCount(Codecs.LONG, (truck, window, count) -> count))
              .filter("long", count -> count == 1000)
              .keyBy(Key.ofString("length"), count -> prefix + count)
              .aggregateWindows(
                  "count",
                  EventWindows.ofTumbling(Duration.ofDays(30)),
                  WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count))
              .writeTo("counts", Guarantee.unordered().exactlyOnce());
        };
    JobTester tester = new JobTester(job, Map.of(), 0);
    tester.sendLines(
        "trips",
        Collections.nCopies(
                1000, "{\"gateway\":\"north\",\"truck\":\"t\",\"time\":\"2027-01-10T00:00:00Z\"}")
            .toArray(String[]::new));
    tester.sendLines(
        "trips", "{\"gateway\":\"north\",\"completeBefore\":\"2027-01-10T02:00:00Z\"}");

    assertThatThrownBy(() -> tester.upgradeJob(job, Map.of("prefix", "x")))
        .hasMessageContaining("--keys-unchanged");
    tester.upgradeJob(job, Map.of("gateways", "north,west from 2027-02-01T00:00:00Z"));
  }

  @Test
  void waitsForAProducerWhoseKeyHasAnotherCodec() {
    Key<String> key =
        new Key<>(
            "gateway",
            Codecs.ofConverted(
                Codecs.LONG,
                number -> Long.toString(number, 36),
                name -> Long.parseLong(name, 36)));
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("in", READINGS, key)
                .completeBy(
                    "progress",
                    key,
                    Reading::gateway,
                    reading -> Optional.empty(),
                    COMPLETENESS,
                    late -> late.writeTo("late", Guarantee.unordered().exactlyOnce()))
                .keyBy(DEVICE, Reading::device)
                .sortByTime("sort")
                .writeTo("out", Guarantee.orderedBy(DEVICE).exactlyOnce());
    JobTester.forEachSeed(
        job,
        tester -> {
          tester.flush();
          tester.sendRecord("in", key, "g", READINGS, new Reading("g", "d", 1, 1L));
          tester.flush();

          assertThat(tester.readSink("out", READINGS)).isEmpty();
        });
  }

  @Test
  void aFailingBroadcastRowIsOneDeadLetter() {
    Job job =
        (pipeline, parameters) -> {
          EventFlow<Reading, ?> readings =
              completeReadings(pipeline.readRecords("in", READINGS, GATEWAY));
          readings
              .keyBy(DEVICE, Reading::device)
              .joinBroadcast(
                  "join",
                  readings.keyBy(Key.ofString("ratio"), row -> "r" + 1 / row.value),
                  reading -> "r1",
                  Codecs.LONG,
                  (reading, row) -> row.orElseThrow().seconds)
              .writeTo("out", Guarantee.orderedBy(DEVICE).exactlyOnce());
        };
    JobTester.forEachSeed(
        job,
        Map.of(DeadLetter.PARAMETER_PREFIX + "join", "true"),
        tester -> {
          sendReadings(
              tester,
              new Reading("g", "d", 1, 1L),
              new Reading("g", "d", 2, 0L),
              new Reading("g", "", 3, null));

          assertThat(tester.readSink("out", Codecs.LONG)).containsExactly(1L, 1L);
          assertThat(tester.readSink("join-dead-letters", DeadLetter.class)).hasSize(1);
        });
  }

  @Test
  void interleavesTimersAndIsolatesAFailedRecord() {
    JobTester.forEachSeed(
        LOG_JOB,
        Map.of(DeadLetter.PARAMETER_PREFIX + "log", "true"),
        tester -> {
          sendReadings(
              tester,
              new Reading("g", "d", 20, 4L),
              new Reading("g", "d", 15, 0L),
              new Reading("g", "d", 10, 2L),
              new Reading("x", "d", 11, 1L),
              new Reading("g", "", 29, null),
              new Reading("g", "d", 28, 1L));

          assertThat(tester.readSink("out", Codecs.STRING))
              .containsExactly("ratio 50", "idle at 20000 after 2", "ratio 25");
          assertThat(tester.readSink("log-dead-letters", DeadLetter.class)).hasSize(1);
          assertThat(tester.readSink("late", READINGS))
              .extracting(Reading::seconds)
              .containsExactlyInAnyOrder(11L, 28L);
        });
  }

  @Test
  void sortsAFewDelayedRecordsIntoALongBacklog() {
    Job job =
        (pipeline, parameters) ->
            completeReadings(pipeline.readRecords("in", READINGS, GATEWAY))
                .keyBy(DEVICE, Reading::device)
                .sortByTime("sort")
                .writeTo("out", Guarantee.orderedBy(DEVICE).exactlyOnce());
    SplittableRandom random = new SplittableRandom(1);
    JobTester.forEachSeed(
        job,
        tester -> {
          List<Long> times = new ArrayList<>(LongStream.range(0, 500).boxed().toList());
          sendReadings(
              tester,
              times.stream().map(time -> new Reading("g", "d", time, 1L)).toArray(Reading[]::new));
          for (long mark = 0; mark < 500; mark += 50) {
            for (int count = random.nextInt(16); count > 0; count--) {
              times.add(random.nextLong(mark, 500));
              sendReadings(tester, new Reading("g", "d", times.get(times.size() - 1), 1L));
            }
            sendReadings(tester, new Reading("g", "", mark + 50, null));
          }

          assertThat(tester.readSink("out", READINGS))
              .extracting(Reading::seconds)
              .isEqualTo(times.stream().sorted().toList());
        });
  }

  @Test
  void keepsNullComponentsInState() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("in", READINGS, GATEWAY)
                .keyBy(GATEWAY, Reading::gateway)
                .reduceCommutative(
                    "sum",
                    (sum, next) -> new Reading("g", "d", sum.seconds + next.seconds, sum.value))
                .writeTo("out", Guarantee.orderedBy(GATEWAY).exactlyOnce());
    JobTester.forEachSeed(
        job,
        tester -> {
          sendReadings(tester, new Reading("g", "d", 1, null), new Reading("g", "d", 2, null));

          assertThat(tester.readSink("out", READINGS)).endsWith(new Reading("g", "d", 3, null));
        });
  }

  @Test
  void rejectsProgressWithoutTheProducersOrder() {
    Job job = (pipeline, parameters) -> completeReadings(pipeline.readRecords("in", READINGS));

    assertThatThrownBy(() -> new JobTester(job, Map.of(), 0))
        .isInstanceOf(JobRejectedException.class)
        .hasMessageContaining("requires <Report, key-ordered(gateway), exactly-once>");
  }

  @Test
  void rejectsAnEventTimeStageWithoutMarks() {
    JobGraph graph = Jobs.build(LOG_JOB, Map.of()).graph();
    List<Channel> channels =
        graph.channels().stream()
            .map(
                channel ->
                    new Channel(
                        channel.name(),
                        channel.fromStage(),
                        channel.outputIndex(),
                        channel.toStage(),
                        channel.inputIndex(),
                        channel.type().withCompleteness(false)))
            .toList();

    assertThat(graph.channels())
        .filteredOn(channel -> channel.type().isComplete())
        .extracting(Channel::toStage)
        .containsExactly("log");
    assertThatThrownBy(() -> TypeChecker.checkGraph(new JobGraph(graph.stages(), channels)))
        .hasMessageContaining("no window would ever close");
  }

  @Test
  void reorderSkipsAGapAtItsLookahead() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readRecords("in", READINGS, GATEWAY)
                .keyBy(GATEWAY, Reading::gateway)
                .reorderSkippingGaps(
                    "sort",
                    Reading::seconds,
                    1,
                    2,
                    dropped -> dropped.writeTo("dropped", Guarantee.unordered().atLeastOnce()))
                .writeTo("out", Guarantee.orderedBy(GATEWAY).exactlyOnce());
    JobTester.forEachSeed(
        job,
        tester -> {
          sendReadings(
              tester,
              LongStream.of(1, 4, 3, 5, 2, 7, 1L << 60)
                  .mapToObj(sequence -> new Reading("g", "d", sequence, 1L))
                  .toArray(Reading[]::new));

          assertThat(tester.readSink("out", READINGS))
              .extracting(Reading::seconds)
              .containsExactly(1L, 3L, 4L, 5L, 7L);
          assertThat(tester.readSink("dropped", READINGS))
              .extracting(Reading::seconds)
              .contains(2L);
        });
  }

  private static EventFlow<Reading, ?> completeReadings(Flow<Reading, ?, ?> readings) {
    return readings.completeBy(
        "progress",
        GATEWAY,
        Reading::gateway,
        reading ->
            reading.value == null
                ? Optional.of(Instant.ofEpochSecond(reading.seconds))
                : Optional.empty(),
        COMPLETENESS,
        late -> late.writeTo("late", Guarantee.unordered().exactlyOnce()));
  }

  private static void sendReadings(JobTester tester, Reading... readings) {
    for (Reading reading : readings) {
      tester.sendRecord("in", GATEWAY, reading.gateway, READINGS, reading);
    }
    tester.flush();
  }

  private static Job createDeduplicatingJob(int horizonSeconds) {
    return (pipeline, parameters) ->
        completeReadings(pipeline.readRecords("in", READINGS, GATEWAY))
            .keyBy(DEVICE, Reading::device)
            .deduplicate("unique", Codecs.LONG, Reading::value, Duration.ofSeconds(horizonSeconds))
            .writeTo("out", Guarantee.orderedBy(DEVICE).exactlyOnce());
  }
}
