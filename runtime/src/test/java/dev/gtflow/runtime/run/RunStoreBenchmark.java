package dev.gtflow.runtime.run;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.host.MemoryLogStore;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.format.RunWriter;
import dev.gtflow.runtime.run.manifest.Manifest;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import dev.gtflow.runtime.run.read.Lookup;
import dev.gtflow.simulator.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures one store's CPU time, write amplification and space, with logs in memory and virtual
 * time. Arguments: {@code maps KEY_COUNT} or {@code values KEY_COUNT VALUE_BYTES}. See
 * journal/state-runs.md.
 */
public final class RunStoreBenchmark {
  private static final TaskId TASK = new TaskId(1, 0, 0);
  private static final int ENTRIES_PER_MAP = 1000;
  private static final int FLUSH_BYTES = 4 << 20;
  private static final int MAP_COLUMN = 1;
  private static final int PERIOD_COUNT = 3;

  private final Simulator simulator = new Simulator(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryLogStore logs = new MemoryLogStore();
  private final RunStore store;
  private final Bytes[] keys;
  private final int[] hashes;
  private final long[] nanosByPhase = new long[Phase.values().length];
  private long peakLogBytes;
  private long flushCount;
  private long runCountSum;

  private enum Phase {
    FLUSH,
    MERGE,
    KEY_LOOKUP,
    OTHER_LOOKUP
  }

  private RunStoreBenchmark(int keyCount) {
    store =
        RunStore.create(
            new StoreOwner(simulator, logs, TASK, 1, RunSettings.DEFAULT, 0, 1L << 30).context,
            HashRange.FULL);
    store.start();
    keys =
        Stream.generate(this::drawKey)
            .limit(keyCount)
            .map(key -> Map.entry(Integer.toUnsignedLong(computeHash(key)), key))
            .sorted(
                Map.Entry.<Long, Bytes>comparingByKey()
                    .thenComparing(Map.Entry::getValue, StoreModel.BYTES_ORDER))
            .map(Map.Entry::getValue)
            .toArray(Bytes[]::new);
    hashes = Arrays.stream(keys).mapToInt(RunStoreBenchmark::computeHash).toArray();
  }

  public static void main(String[] args) {
    RunStoreBenchmark benchmark = new RunStoreBenchmark(Integer.parseInt(args[1]));
    if (args[0].equals("maps")) {
      benchmark.runMaps();
    } else {
      benchmark.runValues(Integer.parseInt(args[2]));
    }
  }

  /**
   * Each event appends a time and an id to a map, and deletes the oldest. A tenth of the keys is
   * busy.
   */
  private void runMaps() {
    long[] counts = new long[keys.length];
    int[] busyRanks = random.ints(keys.length, 0, keys.length).toArray();
    int eventsPerFlush = FLUSH_BYTES / 20;
    double secondsPerFlush = eventsPerFlush / (1.5 * keys.length);
    long flushesPerPeriod = (long) keys.length * ENTRIES_PER_MAP / eventsPerFlush;
    Bytes head = Bytes.wrap(new byte[80]);
    ByteBuffer subkey = ByteBuffer.allocate(2 * Long.BYTES);
    Bytes subkeyBytes = Bytes.wrap(subkey.array());
    for (int period = 0; period < PERIOD_COUNT; period++) {
      RunStatistics before = startPeriod();
      for (long flush = 0; flush < flushesPerPeriod; flush++) {
        long busyStart =
            (long) ((period * flushesPerPeriod + flush) * secondsPerFlush / 600 * keys.length);
        int[] eventCounts = new int[keys.length];
        List<Lookup> heads = new ArrayList<>();
        List<Lookup> entries = new ArrayList<>();
        for (int event = 0; event < eventsPerFlush; event++) {
          boolean isCold = event % 50 == 0;
          int key =
              isCold
                  ? random.nextInt(keys.length)
                  : busyRanks[(int) ((busyStart + random.nextInt(keys.length / 10)) % keys.length)];
          eventCounts[key]++;
          if (isCold) {
            heads.add(new Lookup(hashes[key], keys[key], 0, Bytes.EMPTY));
          } else if (event % 125 == 1) {
            setSubkey(subkey, key, counts[key] - 1 - random.nextInt(ENTRIES_PER_MAP));
            entries.add(new Lookup(hashes[key], keys[key], MAP_COLUMN, subkeyBytes));
          }
        }
        measure(Phase.KEY_LOOKUP, () -> store.lookUp(heads));
        measure(Phase.OTHER_LOOKUP, () -> store.lookUp(entries));
        addFlush(
            secondsPerFlush,
            writer -> {
              for (int key = 0; key < keys.length; key++) {
                if (eventCounts[key] > 0) {
                  writer.startKey(hashes[key], keys[key]);
                  writer.put(0, Bytes.EMPTY, 0, RunWriter.NO_EXPIRY, head);
                  setSubkey(subkey, key, counts[key] + eventCounts[key] - ENTRIES_PER_MAP);
                  writer.deleteRange(MAP_COLUMN, Bytes.EMPTY, subkeyBytes.slice(0, Long.BYTES));
                  for (int i = Math.max(0, eventCounts[key] - ENTRIES_PER_MAP);
                      i < eventCounts[key];
                      i++) {
                    setSubkey(subkey, key, counts[key] + i);
                    writer.put(MAP_COLUMN, subkeyBytes, 0, RunWriter.NO_EXPIRY, head.slice(0, 1));
                  }
                  counts[key] += eventCounts[key];
                }
              }
            });
      }
      long liveCount = Arrays.stream(counts).map(count -> Math.min(count, ENTRIES_PER_MAP)).sum();
      printPeriod(before, flushesPerPeriod * eventsPerFlush, liveCount);
    }
  }

  /** Each event reads and overwrites a random key, and looks up one that was never written. */
  private void runValues(int valueBytes) {
    int eventsPerFlush = FLUSH_BYTES / (valueBytes + 20);
    Bytes value = Bytes.wrap(new byte[valueBytes]);
    BitSet written = new BitSet();
    for (int period = 0; period < PERIOD_COUNT; period++) {
      RunStatistics before = startPeriod();
      long eventCount = 0;
      for (; eventCount < keys.length; eventCount += eventsPerFlush) {
        int[] indexes = random.ints(eventsPerFlush, 0, keys.length).toArray();
        List<Lookup> known =
            Arrays.stream(indexes)
                .mapToObj(key -> new Lookup(hashes[key], keys[key], 0, Bytes.EMPTY))
                .toList();
        List<Lookup> absent =
            Stream.generate(this::drawKey)
                .limit(eventsPerFlush)
                .map(key -> new Lookup(computeHash(key), key, 0, Bytes.EMPTY))
                .toList();
        measure(Phase.KEY_LOOKUP, () -> store.lookUp(known));
        measure(Phase.OTHER_LOOKUP, () -> store.lookUp(absent));
        int[] sorted = Arrays.stream(indexes).sorted().distinct().toArray();
        addFlush(
            1,
            writer -> {
              for (int key : sorted) {
                writer.startKey(hashes[key], keys[key]);
                writer.put(0, Bytes.EMPTY, 0, RunWriter.NO_EXPIRY, value);
                written.set(key);
              }
            });
      }
      printPeriod(before, eventCount, written.cardinality());
    }
  }

  private void addFlush(double seconds, Consumer<RunWriter> content) {
    measure(
        Phase.FLUSH,
        () -> {
          RunWriter writer = store.startFlush();
          content.accept(writer);
          store.addFlush(writer);
        });
    measure(Phase.MERGE, () -> simulator.runFor(Duration.ofMillis((long) (seconds * 1000))));
    peakLogBytes =
        Math.max(
            peakLogBytes,
            IntStream.range(0, Logged.LEVEL_COUNT)
                .mapToLong(
                    level ->
                        Bytes.sumLengths(
                            List.copyOf(logs.getEntries(Logged.createLogId(TASK, level)).values())))
                .sum());
    flushCount++;
    runCountSum +=
        Manifest.decode(confirmManifest()).references().stream()
            .filter(reference -> reference.range().containsHash(1 << 30))
            .count();
  }

  private Bytes confirmManifest() {
    ManifestSnapshot manifest = store.takeManifest();
    store.confirmManifest(manifest);
    return manifest.bytes();
  }

  private RunStatistics startPeriod() {
    Arrays.fill(nanosByPhase, 0);
    peakLogBytes = 0;
    flushCount = 0;
    runCountSum = 0;
    return store.getStatistics();
  }

  private void printPeriod(RunStatistics before, double eventCount, double liveCount) {
    RunStatistics after = store.getStatistics();
    System.out.printf(
        "ns/event: flush %.0f, merge %.0f, key look-ups %.0f, other look-ups %.0f; bytes/event: flushed %.1f, merged %.1f;"
            + " peak bytes/live entry %.1f; runs/key %.1f; pages/event %.3f%n",
        nanosByPhase[0] / eventCount,
        nanosByPhase[1] / eventCount,
        nanosByPhase[2] / eventCount,
        nanosByPhase[3] / eventCount,
        (after.flushedBytes() - before.flushedBytes()) / eventCount,
        (after.mergedBytes() - before.mergedBytes()) / eventCount,
        peakLogBytes / liveCount,
        (double) runCountSum / flushCount,
        (after.readPageCount() - before.readPageCount()) / eventCount);
  }

  private void measure(Phase phase, Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    nanosByPhase[phase.ordinal()] += System.nanoTime() - startNanos;
  }

  private Bytes drawKey() {
    byte[] key = new byte[16];
    random.nextBytes(key);
    return Bytes.wrap(key);
  }

  private static int computeHash(Bytes key) {
    return Partitioner.computeRoutingHash(key.array(), 0, key.length());
  }

  private static void setSubkey(ByteBuffer subkey, int key, long index) {
    long id = (index * 31 + key) * 0x9E3779B97F4A7C15L;
    subkey.putLong(0, 1_800_000_000_000L + 1000 * index + (id >>> 56)).putLong(Long.BYTES, id);
  }
}
