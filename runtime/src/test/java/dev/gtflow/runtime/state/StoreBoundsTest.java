package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.runtime.run.RunStatistics;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.manifest.Manifest;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Checks the bounds on a store's writes, reads and memory. */
class StoreBoundsTest {
  private enum Field {
    FIRST
  }

  private static final String KILOBYTE = "x".repeat(1000);
  private static final RunSettings SMALL_INLINE_RUNS = RunSettings.DEFAULT.withInlineBytes(1024);

  @Test
  void anIdleStoreWithManyColumnsWritesNothing() {
    SimulatedTask<ValueState<String>> task =
        new SimulatedTask<>(
            1 << 30,
            SMALL_INLINE_RUNS,
            store -> store.createValueState(KILOBYTE + KILOBYTE, Codecs.STRING));
    task.selectKey("key");
    task.states.set(KILOBYTE + KILOBYTE);
    task.runFor(Duration.ofSeconds(10));
    task.sections.clear();
    task.runFor(Duration.ofSeconds(120));
    assertThat(task.sections).isEmpty();
  }

  @Test
  void listsThatAreConsumedInTurnReadAhead() {
    SimulatedTask<ListState<String>> task =
        new SimulatedTask<>(
            64 << 20, SMALL_INLINE_RUNS, store -> store.createListState("list", Codecs.STRING));
    int keyCount = 8;
    int elementCount = 8000;
    for (int index = 0; index < elementCount; index++) {
      task.selectKey("key" + index % keyCount);
      task.states.add(index + KILOBYTE);
    }
    task.flush();
    task.restore(64 << 20);
    for (int index = 0; index < elementCount; index++) {
      task.selectKey("key" + index % keyCount);
      assertThat(task.states.peekFirst()).isEqualTo(index + KILOBYTE);
      task.states.removeFirst();
      if (index % 500 == 0) {
        task.flush();
      }
    }
    assertThat(task.store.getLog().getRuns().getStatistics().waitCount())
        .isLessThan(elementCount / 20);
  }

  /** Each list has 4 KiB of the state limit, and three times as much in its elements. */
  @Test
  void evictionsKeepWhatManyQueuesHaveReadAhead() {
    int keyCount = 500;
    int queueLength = 1000;
    SimulatedTask<ListState<String>> task =
        new SimulatedTask<>(
            keyCount * 4096L,
            SMALL_INLINE_RUNS,
            store -> store.createListState("list", Codecs.STRING));
    for (int round = 0; round < 2 * queueLength; round++) {
      for (int key = 0; key < keyCount; key++) {
        task.selectKey("key" + key);
        task.states.add("element " + round);
        assertThat(task.states.peekFirst())
            .isEqualTo("element " + Math.max(0, round - queueLength));
        if (round >= queueLength) {
          task.states.removeFirst();
        }
      }
      task.runFor(Duration.ofMillis(100));
    }

    assertThat(task.store.getLog().getRuns().getStatistics().lookupCount())
        .isLessThan(keyCount * queueLength / 20);
  }

  @Test
  void aMapReadsOnePageForALookupAndNoneForARemoval() {
    SimulatedTask<MapState<Long, String>> task =
        new SimulatedTask<>(
            64 << 20,
            SMALL_INLINE_RUNS,
            store -> store.createMapState("map", Codecs.LONG, Codecs.STRING));
    int entryCount = 20_000;
    for (long index = 0; index < entryCount; index++) {
      task.selectKey("key");
      task.states.put(index, index + KILOBYTE);
      // The first flush becomes the base, and five smaller ones stay above it.
      if (index >= 15_000 && index % 1000 == 0) {
        task.flush();
      }
    }
    task.flush();
    task.runFor(Duration.ofSeconds(5));
    task.restore(64 << 20);
    task.selectKey("key");
    for (long index = 0; index < 15_000; index += 150) {
      assertThat(task.states.get(index)).isEqualTo(index + KILOBYTE);
    }
    RunStatistics statistics = task.store.getLog().getRuns().getStatistics();
    assertThat(statistics.runCount()).isGreaterThan(4);
    assertThat(statistics.readPageCount()).isLessThan(170);

    task.states.put(-1L, "new");
    for (long index = 1; index < entryCount; index += 50) {
      task.states.remove(index);
    }

    assertThat(task.store.getLog().getRuns().getStatistics().readPageCount())
        .isEqualTo(statistics.readPageCount());
  }

  @Test
  void aTailWhoseFlushIsNotStoredCausesBackpressure() {
    int limitBytes = 1 << 20;
    SimulatedTask<ValueState<String>> task = createValueTask(limitBytes);
    int writeCount = 0;
    for (; writeCount < 2000 && !task.store.getLog().isBacklogged(); writeCount++) {
      task.selectKey("key" + writeCount % 10);
      task.states.set(writeCount + KILOBYTE);
      task.writeCheckpoint();
    }
    assertThat(writeCount * 1000).isBetween(limitBytes / 5, limitBytes / 3);
    task.runFor(Duration.ofSeconds(1));
    assertThat(task.store.getLog().isBacklogged()).isFalse();
  }

  @Test
  void theReplayOfALargeTailWaitsForItsFlushes() {
    SimulatedTask<ValueState<String>> task = createValueTask(1 << 30);
    task.flush();
    int keyCount = 4000;
    for (int index = 0; index < keyCount; index++) {
      task.selectKey("key" + index);
      task.states.set(index + KILOBYTE);
      if (index % 100 == 99) {
        task.writeCheckpoint();
      }
    }
    task.beginRestore(1 << 20);
    CompletableFuture<Void> replay = task.store.getLog().finishReplayInSteps();
    while (!replay.isDone()) {
      assertThat(task.store.getUsedBytes()).isLessThan(1 << 20);
      task.runs.runFor(Duration.ofMillis(1));
    }
    assertThat(task.store.getUsedBytes()).isLessThan(1 << 20);
    for (int index = 0; index < keyCount; index++) {
      task.selectKey("key" + index);
      assertThat(task.states.get()).isEqualTo(index + KILOBYTE);
    }
  }

  @Test
  void theFirstStoreOfANodeKeepsFewerInlineRunsOnceItHasManyNeighbors() {
    SimulatedTask<ValueState<String>> task =
        new SimulatedTask<>(
            64 << 20, RunSettings.DEFAULT, store -> store.createValueState("value", Codecs.STRING));
    for (int index = 0; index < 100; index++) {
      KeyedStore.createInMemory(task.store.getNodeMemory(), index);
    }
    for (int index = 0; index < 500; index++) {
      task.selectKey("key" + index);
      task.states.set(KILOBYTE);
    }
    task.flush();
    assertThat(task.sections.get(task.sections.size() - 1).length())
        .as("the manifest's section")
        .isLessThan(10_000);
  }

  @Test
  void aStalledFlushStartsSweepsWhoseManifestsAreLogged() {
    SimulatedTask<ValueState<String>> task = createValueTask(64 << 20);
    for (int keyCount : new int[] {2000, 100}) {
      setValues(task, keyCount, "old");
      task.flush();
      task.runFor(Duration.ofSeconds(60));
    }
    assertThat(listLoggedLevels(task)).contains(Logged.FLUSH_LEVEL);
    task.runs.stallFlushes();
    task.restore(64 << 20);

    setValues(task, 100, "new");
    task.runFor(Duration.ofSeconds(30));

    assertThat(task.store.getLog().isSnapshotComplete()).isFalse();
    assertThat(listLoggedLevels(task)).containsOnly(Logged.BASE_LEVEL);
    task.restore(64 << 20);
    for (int index = 0; index < 2000; index++) {
      task.selectKey("key" + index);
      assertThat(task.states.get()).startsWith(index < 100 ? "new" : "old");
    }
  }

  @Test
  void theMeterDividesHeadsAmongStagesAndCountsMisses() {
    SimulatedTask<List<ValueState<String>>> task =
        new SimulatedTask<>(
            1 << 20,
            SMALL_INLINE_RUNS,
            store ->
                List.of(
                    store.createValueState("a/value", Codecs.STRING),
                    store.createValueState("b/value", Codecs.STRING)));
    for (int index = 0; index < 1000; index++) {
      task.selectKey("key" + index);
      task.states.get(0).set(KILOBYTE);
      task.states.get(1).set(KILOBYTE.repeat(3));
    }
    task.flush();
    task.restore(1 << 20);
    KeyPrefetcher prefetcher = task.store.getPrefetcher();
    for (int round = 0; round < 4; round++) {
      prefetcher.trySetKey(0, "key1");
      prefetcher.prefetchRows(1);
      prefetcher.loadMissingKeys(1);
    }
    task.writeCheckpoint();

    StateMeter meter = task.store.getLog().getMeter();
    StageState first = meter.describeStage("a", List.of("a/"));
    assertThat(first.storedBytes()).isBetween(1_000_000L, 1_050_000L);
    assertThat(meter.describeStage("b", List.of("b/")).storedBytes())
        .isBetween(3_000_000L, 3_100_000L);
    assertThat(first.accessCount()).isEqualTo(4);
    assertThat(first.missCount()).as("the key and the task's shared key").isEqualTo(2);
    assertThat(first.readCount()).isPositive();
  }

  @Test
  void theArraysOfDeletedKeysCountUntilAnIdleFlushFreesThem() {
    int fieldCount = 100;
    int keyCount = 10_000;
    SimulatedTask<RowState<Field>> task =
        new SimulatedTask<>(
            1 << 30, RunSettings.DEFAULT, store -> store.createRowState("row", fieldCount));
    long rowBytes = (long) Long.BYTES * fieldCount * keyCount;
    for (long value : new long[] {1, 0}) {
      for (int index = 0; index < keyCount; index++) {
        task.selectKey("key" + index);
        task.states.set(Field.FIRST, value);
      }
      task.writeCheckpoint();
      assertThat(task.store.getUsedBytes())
          .as("the rows and their copies")
          .isGreaterThan(2 * rowBytes);
    }
    task.runFor(Duration.ofSeconds(3));
    assertThat(task.store.getUsedBytes()).isLessThan(10_000);
    assertThat(task.store.getTable().rows.length).isLessThan(10_000);
  }

  private static SimulatedTask<ValueState<String>> createValueTask(long limitBytes) {
    return new SimulatedTask<>(
        limitBytes, SMALL_INLINE_RUNS, store -> store.createValueState("value", Codecs.STRING));
  }

  private static void setValues(
      SimulatedTask<ValueState<String>> task, int keyCount, String prefix) {
    for (int index = 0; index < keyCount; index++) {
      task.selectKey("key" + index);
      task.states.set(prefix + KILOBYTE);
    }
  }

  /** Returns the level of each reference of the last manifest in the checkpoint log. */
  private static List<Integer> listLoggedLevels(SimulatedTask<?> task) {
    return Manifest.decode(task.getLastRoot().manifest()).references().stream()
        .map(reference -> ((Logged) reference.location()).level())
        .toList();
  }
}
