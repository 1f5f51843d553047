package dev.gtflow.runtime.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.host.MemoryLogStore;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.format.RunWriter;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.run.read.Lookup;
import dev.gtflow.simulator.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The costs that the store promises. {@link RunStoreSimulation} checks its results. */
class RunStoreTest {
  private static final TaskId TASK = new TaskId(1, 0, 0);
  private static final Bytes KEY = Bytes.encodeUtf8("key");
  private static final RunSettings SMALL_RUNS =
      new RunSettings(4096, 16 << 10, 64 << 10, 256 << 10, 4, 1 << 20);

  private final Simulator simulator = new Simulator(1);
  private final MemoryLogStore logs = new MemoryLogStore();
  private final StoreOwner owner = new StoreOwner(simulator, logs, TASK, 1, SMALL_RUNS, 0, 1 << 20);
  private final RunStore store = RunStore.create(owner.context, HashRange.FULL);

  RunStoreTest() {
    store.start();
  }

  @Test
  void keepsSmallStateInTheManifest() {
    for (int round = 0; round < 20; round++) {
      writeValues(IntStream.range(0, 100), RunWriter.NO_EXPIRY);
    }

    assertThat(store.hasStoredRuns()).isFalse();
    assertThat(sumLogBytes()).isZero();
    RunStore restored = RunStore.restore(owner.context, store.takeManifest().bytes());
    assertThat(countFound(restored, IntStream.range(0, 100))).isEqualTo(100);
    assertThat(restored.getStatistics().waitCount()).isZero();
  }

  @Test
  void readsAboutOnePageForAKeyAndAlmostNoneForANewOne() {
    for (int start = 0; start < 50_000; start += 2000) {
      writeValues(IntStream.range(start, start + 2000), RunWriter.NO_EXPIRY);
    }
    assertThat(store.getStatistics().runCount()).isGreaterThan(3);
    countFound(store, IntStream.range(-5000, 0));

    long pageCount = store.getStatistics().readPageCount();
    assertThat(countFound(store, IntStream.range(-6000, -5000))).isZero();
    assertThat(store.getStatistics().readPageCount() - pageCount).isLessThan(80);

    RunStatistics before = store.getStatistics();
    assertThat(countFound(store, IntStream.range(0, 100).map(index -> 500 * index))).isEqualTo(100);
    assertThat(store.getStatistics().readPageCount() - before.readPageCount()).isBetween(80L, 110L);
    assertThat(store.getStatistics().waitCount() - before.waitCount()).isLessThanOrEqualTo(3);
  }

  @Test
  void estimatesOnlyItsShareOfInheritedRuns() {
    writeValues(IntStream.range(0, 20_000), RunWriter.NO_EXPIRY);
    HashRange quarter = HashRange.createEqual(1, 4);
    RunStore child = RunStore.create(owner.context, quarter);
    child.inheritRuns(store.takeManifest().bytes(), quarter);

    long parentBytes = store.estimateOwnColumnBytes(0);
    assertThat(parentBytes).isPositive().isEqualTo(store.sumColumnBytes(0));
    assertThat(child.sumColumnBytes(0)).isGreaterThan(parentBytes * 3 / 10);
    assertThat(child.estimateOwnColumnBytes(0)).isBetween(parentBytes / 5, parentBytes * 3 / 10);
  }

  @Test
  void storesATimeAndAHashInElevenBytes() {
    appendEntries(0, 100_000);

    assertThat(store.getStatistics().runBytes()).isBetween(1_000_000L, 1_130_000L);
  }

  @Test
  void readsOnlyTheRunWhoseBoundsIncludeASubkey() {
    appendEntries(0, 100_000);
    for (int start = 100_000; start < 100_300; start += 100) {
      appendEntries(start, start + 100);
    }
    store.lookUp(new Lookup(0, KEY, 1, createSubkey(100_300)));
    long pageCount = store.getStatistics().readPageCount();
    Lookup lookup = new Lookup(0, KEY, 1, createSubkey(100_050));

    store.lookUp(lookup);

    assertThat(lookup.isFound()).isTrue();
    assertThat(store.getStatistics().runCount()).isEqualTo(4);
    assertThat(store.getStatistics().readPageCount() - pageCount).isOne();
  }

  @Test
  void skipsADeletedRangeWithoutReadingIt() {
    appendEntries(0, 100_000);
    RunWriter writer = store.startFlush();
    writer.startKey(0, KEY);
    writer.deleteRange(1, Bytes.EMPTY, createSubkey(99_999));
    store.addFlush(writer);

    EntryCursor cursor = store.openCursor(0, KEY, 1, Bytes.EMPTY, null);

    assertThat(cursor.next()).isTrue();
    assertThat(cursor.getSubkey()).isEqualTo(createSubkey(99_999));
    assertThat(store.getStatistics().readPageCount()).isLessThan(6);
  }

  @Test
  void boundsItsLogsWhileValuesAreOverwritten() {
    int keyCount = 40_000;
    long peakBytes = 0;
    for (int flush = 0; flush < 200; flush++) {
      int remainder = flush % 40;
      writeValues(
          IntStream.range(0, keyCount / 40).map(index -> 40 * index + remainder),
          RunWriter.NO_EXPIRY);
      peakBytes = Math.max(peakBytes, sumLogBytes());
    }

    long liveBytes = store.getStatistics().flushedBytes() / 5;
    assertThat(peakBytes).isLessThan(18 * liveBytes / 10);
    assertThat(store.getStatistics().mergedBytes())
        .isLessThan(5 * store.getStatistics().flushedBytes());
  }

  @Test
  void freesExpiredEntriesWithoutAFlush() {
    writeValues(IntStream.range(0, 50_000), 10);
    writeValues(IntStream.range(50_000, 50_010), 11);
    assertThat(sumLogBytes()).isGreaterThan(5_000_000);

    store.advanceExpiry(0, 10);
    settleStore(Duration.ofSeconds(20));

    assertThat(sumLogBytes()).isZero();
    assertThat(countFound(store, IntStream.range(49_990, 50_020))).isEqualTo(10);
  }

  @Test
  void isBackloggedWhileItsLogIsSlow() {
    logs.setAppendResponseNanos(TimeUnit.SECONDS.toNanos(20));
    for (int flush = 0; flush < 4; flush++) {
      writeValues(IntStream.range(0, 4000), RunWriter.NO_EXPIRY);
    }
    assertThat(store.isBacklogged()).isTrue();
    assertThat(store.takeManifest().flushNumber()).isZero();

    logs.setAppendResponseNanos(0);
    settleStore(Duration.ofMinutes(1));

    assertThat(store.isBacklogged()).isFalse();
    assertThat(store.takeManifest().flushNumber()).isEqualTo(4);
  }

  @Test
  void refusesWritesOutOfOrder() {
    RunWriter writer = store.startFlush();
    writer.startKey(-1, KEY);
    writer.delete(1, KEY);

    assertThatThrownBy(() -> writer.delete(1, KEY)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> writer.delete(0, KEY)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> writer.startKey(-1, KEY)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> writer.startKey(1, KEY)).isInstanceOf(IllegalArgumentException.class);
  }

  private void writeValues(IntStream indexes, long expiry) {
    RunWriter writer = store.startFlush();
    indexes
        .mapToObj(RunStoreTest::createKey)
        .sorted()
        .forEach(
            key -> {
              writer.startKey(key.hash(), key.bytes());
              writer.put(0, Bytes.EMPTY, 0, expiry, Bytes.wrap(new byte[100]));
            });
    store.addFlush(writer);
    settleStore(Duration.ofSeconds(2));
  }

  private void appendEntries(int startIndex, int endIndex) {
    RunWriter writer = store.startFlush();
    writer.startKey(0, KEY);
    writer.deleteRange(1, Bytes.EMPTY, createSubkey(startIndex / 1000));
    for (int index = startIndex; index < endIndex; index++) {
      writer.put(1, createSubkey(index), 0, RunWriter.NO_EXPIRY, Bytes.EMPTY);
    }
    store.addFlush(writer);
    settleStore(Duration.ofSeconds(2));
  }

  private void settleStore(Duration duration) {
    simulator.runFor(duration);
    store.confirmManifest(store.takeManifest());
    simulator.runFor(Duration.ofMillis(1));
  }

  private long sumLogBytes() {
    return IntStream.range(0, Logged.LEVEL_COUNT)
        .mapToLong(
            level ->
                Bytes.sumLengths(
                    List.copyOf(logs.getEntries(Logged.createLogId(TASK, level)).values())))
        .sum();
  }

  private static long countFound(RunStore target, IntStream indexes) {
    List<Lookup> lookups =
        indexes
            .mapToObj(RunStoreTest::createKey)
            .map(key -> new Lookup(key.hash(), key.bytes(), 0, Bytes.EMPTY))
            .toList();
    target.lookUp(lookups);
    return lookups.stream().filter(Lookup::isFound).count();
  }

  private static StoreModel.Key createKey(int index) {
    Bytes key = Bytes.encodeUtf8("key-" + index);
    return new StoreModel.Key(Partitioner.computeRoutingHash(key.array(), 0, key.length()), key);
  }

  /** Returns a time, one second after that of the previous index, and a hash. */
  private static Bytes createSubkey(int index) {
    return Bytes.wrap(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(1000L * index)
            .putLong(index * 0x9E3779B97F4A7C15L)
            .array());
  }
}
