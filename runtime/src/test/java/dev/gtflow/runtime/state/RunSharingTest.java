package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunSharingTest {
  private static final int KEY_COUNT = 3000;

  private record Task(KeyedStore store, TimerColumn timer) {}

  private final SimulatedRuns runs = new SimulatedRuns(1);

  /** The status of an event-time task asks for its next deadline at any time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void queriesOfTheNextDeadlineDuringTheImportLoseNoTimer(int parentCount) {
    Task child = createTask(parentCount);
    for (int parentIndex = 0; parentIndex < parentCount; parentIndex++) {
      for (Bytes section : writeParentLog(parentIndex, parentCount)) {
        child.store.getLog().importSection(section, hash -> true);
        runs.await(child.store.getLog().awaitCapacity());
      }
      CompletableFuture<Void> imported = child.store.getLog().finishSharedImport();
      assertThat(imported).isNotDone();
      long missCount = child.store.getLog().getMeter().getMissCount();
      child.timer.getNextDeadline();
      // The key of that deadline would be loaded before the tail, which replaces keys unread.
      assertThat(child.store.getLog().getMeter().getMissCount()).isEqualTo(missCount);
      runs.await(imported);
      child.timer.getNextDeadline();
    }
    child.store.getLog().finishReplay();
    writeSnapshot(child);

    assertThat(child.store.getLog().getInheritedIndexes()).isNotEmpty();
    int firedCount = 0;
    while (child.timer.trySelectDueKey(KEY_COUNT)) {
      firedCount++;
    }
    assertThat(firedCount).isEqualTo(KEY_COUNT);
  }

  /** A split at the median of a sample cuts at the hash of a key. */
  @Test
  void aKeyAtTheFirstHashIsCopiedAndTheOthersAreShared() {
    List<byte[]> keys = LongStream.range(0, KEY_COUNT).mapToObj(Codecs.LONG::encode).toList();
    long firstHash =
        keys.stream()
            .mapToLong(
                key -> Integer.toUnsignedLong(Partitioner.computeRoutingHash(key, 0, key.length)))
            .min()
            .orElseThrow();
    HashRange range = new HashRange(firstHash, HashRange.FULL.end());
    Task parent = createTask(0, range);
    parent.store.getLog().finishReplay();
    for (int index = 0; index < KEY_COUNT; index++) {
      parent.store.selectKey(keys.get(index), 0, keys.get(index).length);
      parent.timer.set(index);
    }
    Task child = createTask(1, range);

    for (Bytes section : writeSnapshot(parent)) {
      child.store.getLog().importSection(section, hash -> true);
      runs.await(child.store.getLog().awaitCapacity());
    }
    runs.await(child.store.getLog().finishSharedImport());
    child.store.getLog().finishReplay();

    assertThat(child.store.getLog().getInheritedIndexes()).isNotEmpty();
    for (byte[] key : keys) {
      assertThat(child.timer.trySelectDueKey(KEY_COUNT)).isTrue();
      assertThat(child.store.copyCurrentKey()).isEqualTo(key);
    }
  }

  private List<Bytes> writeParentLog(int parentIndex, int parentCount) {
    Task parent = createTask(parentIndex);
    parent.store.getLog().finishReplay();
    for (long index = parentIndex; index < KEY_COUNT; index += parentCount) {
      byte[] key = Codecs.LONG.encode(index);
      parent.store.selectKey(key, 0, key.length);
      parent.timer.set(index);
    }
    return writeSnapshot(parent);
  }

  private Task createTask(int groupId) {
    return createTask(groupId, HashRange.FULL);
  }

  private Task createTask(int groupId, HashRange range) {
    KeyedStore store = runs.createStore(new StateMemory(1 << 30), RunSettings.TINY, groupId, range);
    TimerColumn timer = store.createTimers("timer");
    store.open();
    return new Task(store, timer);
  }

  private List<Bytes> writeSnapshot(Task task) {
    List<Bytes> sections = new ArrayList<>();
    task.store.getLog().beginSnapshot();
    do {
      CheckpointSection section = task.store.getLog().writeSection();
      sections.add(Bytes.wrap(Bytes.concatenate(section.parts()).toArray()));
      section.onDurable().run();
      runs.runFor(Duration.ofMillis(50));
    } while (!task.store.getLog().isSnapshotComplete());
    return sections;
  }
}
