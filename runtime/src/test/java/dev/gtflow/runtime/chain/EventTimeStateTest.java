package dev.gtflow.runtime.chain;

import static dev.gtflow.runtime.chain.EventTimeChain.KEY;
import static dev.gtflow.runtime.chain.EventTimeChain.READINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.library.EventWindows;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.protocol.admin.EventTimeProgress;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.chain.EventTimeChain.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of event-time stages, and changes to their state. */
class EventTimeStateTest {
  private static final long LIMIT_BYTES = 8 << 20;
  private static final String PADDING = "x".repeat(4000);
  private static final EventWindows SECONDS = EventWindows.ofTumbling(Duration.ofSeconds(1));
  private static final WindowAggregate<String, Reading, Long, Reading> COUNTING =
      new WindowAggregate<>(
          Codecs.LONG,
          0L,
          (count, reading) -> count + 1,
          READINGS,
          (key, window, count) -> new Reading(key, count, ""));

  @ParameterizedTest
  @ValueSource(ints = {10, 8000})
  void sortsAKeyThatExceedsTheMemory(int shuffledCount) {
    EventTimeChain task = new EventTimeChain("sort", LIMIT_BYTES, flow -> flow.sortByTime("sort"));
    List<Reading> expected =
        IntStream.range(0, 8000)
            .mapToObj(index -> new Reading("a", index / 2, PADDING + index % 2))
            .toList();
    List<Reading> readings = new ArrayList<>(expected);
    Random random = new Random(1);
    for (int start = 0; start < readings.size(); start += shuffledCount) {
      Collections.shuffle(readings.subList(start, start + shuffledCount), random);
    }
    readings.forEach(reading -> task.sendEvent(0, reading));

    task.sendMark(0, Long.MAX_VALUE);
    for (int round = 0; task.runCallbacks(); round++) {
      if (round == 40) {
        task.restart();
      }
    }

    assertThat(task.results.equals(expected)).isTrue();
    assertThat(task.maxUsedBytes).isLessThan(LIMIT_BYTES);
    assertThat(task.maxSectionBytes).isLessThan(3 << 20);
  }

  @Test
  void aBroadcastTableSurvivesTheImportOfATaskThatDroppedIt() {
    Function<String, EventTimeChain> createTask =
        stageName ->
            new EventTimeChain(
                stageName,
                LIMIT_BYTES,
                flow ->
                    flow.joinBroadcast(
                        "join",
                        flow.keyBy(KEY, Reading::key),
                        Reading::key,
                        READINGS,
                        (reading, row) -> row.orElse(reading)));
    EventTimeChain first = createTask.apply("join");
    first.sendEvent(1, new Reading("a", 1, "tariff"));
    first.runUntilIdle();
    EventTimeChain other = createTask.apply("in-progress");
    other.importState(first);
    other.runUntilIdle();
    EventTimeChain task = createTask.apply("join");

    task.importState(first, other);

    task.sendEvent(0, new Reading("a", 1, ""));
    task.sendMark(0, 2);
    task.sendMark(1, 2);
    task.runUntilIdle();
    assertThat(task.results).map(Reading::text).containsExactly("tariff");
  }

  /**
   * Both tasks name their entries alike, so the last one's remain, as earlier releases stored them.
   */
  @Test
  void lowersAStoredFinalTimeToTheDueTimersOfAFusedSender() {
    EventTimeChain finished = createCountingTask();
    finished.sendEvent(0, new Reading("a", 1, ""));
    finished.sendMark(0, 1000);
    finished.runUntilIdle();
    EventTimeChain busy = createCountingTask();
    IntStream.range(0, 1000)
        .forEach(millis -> busy.sendEvent(0, new Reading("b" + millis % 2, millis, "")));
    busy.sendMark(0, 1000);
    busy.runCallbacks();
    EventTimeChain task = createCountingTask();

    task.importState(busy, finished);
    task.sendMark(0, 1000);
    task.runUntilIdle();

    assertThat(task.results)
        .containsExactlyInAnyOrder(new Reading("b0", 500, ""), new Reading("b1", 500, ""));
    assertThatThrownBy(() -> task.sendEvent(0, new Reading("a", 999, "")))
        .hasStackTraceContaining("already final");
  }

  /** A repartitioning may also move the sender, with its due timers, to another task. */
  @Test
  void acceptsEventsFromTheLeastImportedFinalTime() {
    EventTimeChain finished = createCountingTask();
    finished.sendMark(0, 1000);
    finished.runUntilIdle();
    // The additional stage gives this task another group id.
    EventTimeChain busy =
        new EventTimeChain(
            "sort",
            LIMIT_BYTES,
            flow ->
                flow.sortByTime("first")
                    .keyBy(Key.ofString("text"), Reading::text)
                    .sortByTime("sort"));
    busy.sendMark(0, 500);
    busy.runUntilIdle();
    EventTimeChain task = createCountingTask();

    task.importState(finished, busy);
    task.sendEvent(0, new Reading("b", 500, ""));

    assertThatThrownBy(() -> task.sendEvent(0, new Reading("b", 499, "")))
        .hasStackTraceContaining("already final");
  }

  @Test
  void releasesTheHeapOfFormatLevel2InOrder() {
    EventTimeChain task = new EventTimeChain("sort", LIMIT_BYTES, flow -> flow.sortByTime("sort"));
    List.of(0, 20, 70).forEach(millis -> task.sendEvent(0, new Reading("a", millis, "")));
    List<Long> heapMillis = List.of(10L, 50L, 30L);
    task.store.selectKey(new byte[] {'a'}, 0, 1);
    for (long index = 0; index < heapMillis.size(); index++) {
      long millis = heapMillis.get((int) index);
      task.store
          .getAccessor("sort/first-events-heap")
          .adder()
          .accept(List.of(index, new Event<>(millis, new Reading("a", millis, ""))));
    }
    task.store.getAccessor("sort/first-events-heap-size").adder().accept(List.of(List.of(3L)));
    task.restart();

    task.sendEvent(0, new Reading("a", 40, ""));
    task.sendMark(0, 35);
    task.runUntilIdle();
    task.restart();
    task.sendMark(0, Long.MAX_VALUE);
    task.runUntilIdle();

    assertThat(task.results).map(Reading::millis).containsExactly(0L, 10L, 20L, 30L, 40L, 50L, 70L);
  }

  @Test
  void closesWindowsWhileOneMarkReleasesABacklog() {
    EventTimeChain task = createTaskWithBacklog(EventWindows.ofTumbling(Duration.ofMillis(1)));

    task.runUntilIdle();

    assertThat(task.results.size()).isEqualTo(4000);
    assertThat(task.maxUsedBytes).isLessThan(LIMIT_BYTES);
  }

  @Test
  void pausesABacklogWhoseWindowsExceedTheStateLimit() {
    EventTimeChain task =
        createTaskWithBacklog(EventWindows.ofHopping(Duration.ofMillis(100), Duration.ofMillis(1)));
    // The windows would otherwise be evicted.
    task.isStorageStalled = true;

    task.runUntilIdle();

    assertThat(task.chain.isBlockedByState()).isTrue();
    assertThat(task.maxUsedBytes).isLessThan(LIMIT_BYTES * 5 / 4);
  }

  @Test
  void aBroadcastTableMayExceedTheMemoryAndIsNotReadByARestore() {
    EventTimeChain task =
        new EventTimeChain(
            "join",
            LIMIT_BYTES,
            flow ->
                flow.joinBroadcast(
                    "join",
                    flow.keyBy(KEY, Reading::key),
                    Reading::key,
                    READINGS,
                    (reading, row) ->
                        new Reading(
                            reading.key(),
                            1,
                            row.orElseThrow().text().substring(PADDING.length()))));
    int rowCount = 6000;
    IntStream.range(0, rowCount)
        .forEach(index -> task.sendEvent(1, new Reading("k" + index, 1, PADDING + "k" + index)));
    task.runUntilIdle();
    task.store.getLog().beginSnapshot();
    while (!task.store.getLog().isSnapshotComplete()) {
      task.writeCheckpoint();
    }

    task.restart();
    task.runUntilIdle();

    assertThat(task.maxSectionBytes).isLessThan(1 << 20);
    assertThat(task.store.getUsedBytes()).isLessThan(100_000);
    IntStream.range(0, rowCount)
        .forEach(index -> task.sendEvent(0, new Reading("k" + index, 1, "")));
    task.sendMark(0, 2);
    task.sendMark(1, 2);
    task.runUntilIdle();
    assertThat(task.results)
        .hasSize(rowCount)
        .allMatch(result -> result.text().equals(result.key()));
    assertThat(task.maxUsedBytes).isLessThan(LIMIT_BYTES * 5 / 4);
  }

  @Test
  void theBroadcastRowsOfAnEarlierReleaseMoveToTheTable() {
    EventTimeChain task = createBroadcastJoin(Reading::key);
    byte[] row = new EventCodec<>(READINGS).encode(new Event<>(1, new Reading("a", 1, "tariff")));
    EventTimeEntry.getMap(task.store)
        .put(new EventTimeEntry(EventTimeEntry.Kind.ROW, "join", 0, 0, 0, row), 0L);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      task.restart();
      task.runUntilIdle();
    }

    assertThat(EventTimeEntry.getMap(task.store).listKeys())
        .noneMatch(entry -> entry.kind() == EventTimeEntry.Kind.ROW);
    assertThat(joinKeys(task, "a")).containsExactly("tariff");
  }

  @Test
  void anUpgradeGivesBroadcastRowsTheirNewKeys() {
    AtomicReference<String> suffix = new AtomicReference<>("");
    EventTimeChain task =
        createBroadcastJoin(
            reading -> reading.text().isEmpty() ? reading.key() : reading.key() + suffix.get());
    task.sendEvent(1, new Reading("a", 1, "tariff"));
    task.runUntilIdle();

    suffix.set("2");
    task.deploymentId = 1;
    task.restart();
    task.sendMark(0, SenderMarks.computeTag(1));
    task.sendMark(1, SenderMarks.computeTag(1));

    assertThat(joinKeys(task, "a", "a2")).containsExactly("", "tariff");
  }

  @Test
  void deletingAKeyRemovesAllOfItsWaitingRecords() {
    EventTimeChain task = createTaskWithDelayedEvents();

    task.accessState("a", Optional.of(task.accessState("unused", Optional.empty())));

    assertThat(task.chain.getRecordCounts()).containsExactly(new RecordCount("sort", "waiting", 0));
    task.sendEvent(0, new Reading("a", 7, ""));
    task.sendMark(0, Long.MAX_VALUE);
    task.runUntilIdle();
    assertThat(task.results).map(Reading::millis).containsExactly(0L, 0L, 7L);
  }

  @Test
  void deletingAKeyRemovesRunsThatAreTooLargeToPrint() {
    EventTimeChain task = new EventTimeChain("sort", LIMIT_BYTES, flow -> flow.sortByTime("sort"));
    IntStream.range(0, 1000)
        .forEach(index -> task.sendEvent(0, new Reading("a", 999 - index, PADDING)));
    task.sendMark(0, 1);
    task.runUntilIdle();

    task.accessState("a", Optional.of(task.accessState("unused", Optional.empty())));

    assertThat(task.chain.getRecordCounts()).containsExactly(new RecordCount("sort", "waiting", 0));
    task.sendEvent(0, new Reading("a", 7, ""));
    task.sendMark(0, Long.MAX_VALUE);
    task.runUntilIdle();
    assertThat(task.results).map(Reading::millis).containsExactly(0L, 7L);
  }

  @Test
  void deletingAKeyRemovesAllOfItsWindows() {
    EventTimeChain task =
        new EventTimeChain(
            "count", LIMIT_BYTES, flow -> flow.aggregateWindows("count", SECONDS, COUNTING));
    IntStream.concat(IntStream.range(2, 42).map(index -> 2 * index), IntStream.of(0, 21))
        .forEach(seconds -> task.sendEvent(0, new Reading("a", 1000L * seconds, "")));
    task.sendMark(0, 1000);
    task.runUntilIdle();
    task.results.clear();

    task.accessState("a", Optional.of(task.accessState("unused", Optional.empty())));

    task.sendEvent(0, new Reading("a", 100_000, ""));
    task.sendMark(0, Long.MAX_VALUE);
    task.runUntilIdle();
    assertThat(task.results).containsExactly(new Reading("a", 1, ""));
  }

  @Test
  void aShorterHorizonAppliesToIdsOfFormatLevel2() {
    Function<Duration, EventTimeChain> createTask =
        horizon ->
            new EventTimeChain(
                "unique",
                LIMIT_BYTES,
                flow -> flow.deduplicate("unique", Codecs.STRING, Reading::text, horizon));
    EventTimeChain previous = createTask.apply(Duration.ofMillis(1000));

    IntStream.range(0, 1000)
        .forEach(index -> previous.sendEvent(0, new Reading("k" + index, 0, "id")));
    previous.sendMark(0, 1);
    previous.runUntilIdle();
    // That level stored no horizon, and did not record its passes over the keys.
    previous
        .store
        .getInternalColumns()
        .getTaskMap("unique/#update-pass", Codecs.BYTES)
        .replaceKeys(List.of());
    for (int index = 0; index < 1000; index++) {
      byte[] key = Codecs.STRING.encode("k" + index);
      previous.store.selectKey(key, 0, key.length);
      Objects.requireNonNull(
              previous
                  .store
                  .getInternalColumns()
                  .getAccessors()
                  .get("unique/horizon#internal-value"))
          .clearer()
          .run();
    }
    previous.restart();
    previous.runUntilIdle();
    EventTimeChain task = createTask.apply(Duration.ofMillis(10));

    task.importState(previous);

    for (int index = 0; index < 1000; index++) {
      task.sendEvent(0, new Reading("k" + index, 10, "id"));
      task.sendEvent(0, new Reading("k" + index, 11, "id"));
    }
    task.sendMark(0, 12);
    task.runUntilIdle();
    assertThat(task.results).map(Reading::millis).hasSize(1000).containsOnly(11L);
  }

  @Test
  void aMarkWithoutATagCountsOnlyInItsDeployment() {
    EventTimeChain task = new EventTimeChain("sort", LIMIT_BYTES, flow -> flow.sortByTime("sort"));
    task.sendEvent(0, new Reading("k", 5, "id"));
    task.sendMark(0, Long.MAX_VALUE);

    task.deploymentId = 1;
    task.restart();
    task.runUntilIdle();
    assertThat(task.results).isEmpty();

    task.sendMark(0, SenderMarks.computeTag(1));
    task.sendMark(0, 6);
    task.runUntilIdle();
    assertThat(task.results).hasSize(1);
  }

  @Test
  void anEditRaisesAProducersMarkButCannotLowerIt() {
    EventTimeChain task =
        new EventTimeChain("in-progress", LIMIT_BYTES, flow -> flow.sortByTime("sort"));
    task.runUntilIdle();

    task.accessState("north", createMarkImage(20));
    task.runUntilIdle();

    assertThat(task.chain.getEventTimeProgress().slowestProducers())
        .containsExactly(new EventTimeProgress("in-progress", "north", 20));
    assertThatThrownBy(() -> task.accessState("north", createMarkImage(10)))
        .hasMessageContaining("cannot go back");
    assertThat(createMarkImage(20)).contains(task.accessState("north", Optional.empty()));
  }

  @Test
  void reorderReleasesRecordsWhoseGapAnEditCloses() {
    EventTimeChain task =
        new EventTimeChain(
            "reorder",
            LIMIT_BYTES,
            flow -> {
              var sorted = flow.sortByTime("sort");
              sorted
                  .toFlow("plain")
                  .keyBy(KEY, Reading::key)
                  .reorder("reorder", Reading::millis, 0, 10)
                  .writeTo("ordered", Guarantee.unordered().exactlyOnce());
              return sorted;
            });
    task.runUntilIdle();
    Reading expected = new Reading("a", 0, "");
    // The key has no progress, one held record and no timer.
    Encoder image = new Encoder();
    image.writeUnsigned(0);
    Codecs.ofMap(Codecs.LONG, READINGS).write(image, Map.of(0L, expected));
    image.writeUnsigned(0);

    task.accessState("a", Optional.of(Bytes.wrap(image.toByteArray())));
    task.runUntilIdle();

    assertThat(task.results).containsExactly(expected);
  }

  /** Returns the state of a producer without candidates and without a timer. */
  private static Optional<Bytes> createMarkImage(long markMillis) {
    byte[] mark = Codecs.ofOptional(Codecs.LONG).encode(Optional.of(markMillis));
    return Optional.of(Bytes.wrap(Arrays.copyOf(mark, mark.length + 2)));
  }

  /** Sorts readings, and emits their count in each second as a reading's time. */
  private static EventTimeChain createCountingTask() {
    return new EventTimeChain(
        "sort",
        LIMIT_BYTES,
        flow -> flow.sortByTime("sort").aggregateWindows("count", SECONDS, COUNTING));
  }

  private static EventTimeChain createTaskWithDelayedEvents() {
    EventTimeChain task = new EventTimeChain("sort", LIMIT_BYTES, flow -> flow.sortByTime("sort"));

    IntStream.concat(IntStream.range(0, 100), IntStream.of(0, 50))
        .forEach(millis -> task.sendEvent(0, new Reading("a", millis, "")));
    task.sendMark(0, 1);
    task.runUntilIdle();
    return task;
  }

  private static EventTimeChain createBroadcastJoin(Function<Reading, String> tableKeySelector) {
    return new EventTimeChain(
        "join",
        LIMIT_BYTES,
        flow ->
            flow.joinBroadcast(
                "join",
                flow.keyBy(KEY, tableKeySelector),
                Reading::key,
                READINGS,
                (reading, row) -> row.orElse(reading)));
  }

  /** Returns the text of the row that each key finds. */
  private static List<String> joinKeys(EventTimeChain task, String... keys) {
    for (int index = 0; index < keys.length; index++) {
      task.sendEvent(0, new Reading(keys[index], 1 + index, ""));
    }
    task.sendMark(0, 1 + keys.length);
    task.sendMark(1, 1 + keys.length);
    task.runUntilIdle();
    return task.results.stream().map(Reading::text).toList();
  }

  /** Each window keeps its last reading, and a mark has made all 16 MB of readings due. */
  private static EventTimeChain createTaskWithBacklog(EventWindows windows) {
    WindowAggregate<String, Reading, Reading, Reading> last =
        new WindowAggregate<>(
            READINGS,
            new Reading("", 0, ""),
            (previous, reading) -> reading,
            READINGS,
            (key, window, reading) -> new Reading(key, reading.millis(), ""));
    EventTimeChain task =
        new EventTimeChain(
            "sort",
            LIMIT_BYTES,
            flow -> flow.sortByTime("sort").aggregateWindows("last", windows, last));
    IntStream.range(0, 4000)
        .forEach(index -> task.sendEvent(0, new Reading("k" + index % 40, index / 40, PADDING)));
    task.sendMark(0, Long.MAX_VALUE);
    return task;
  }
}
