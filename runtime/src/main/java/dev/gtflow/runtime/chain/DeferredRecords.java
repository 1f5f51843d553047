package dev.gtflow.runtime.chain;

import dev.gtflow.runtime.run.read.BackgroundReads;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The records whose state is being read, and the later records of their keys. Other keys overtake
 * them, which every channel type behind a keyed stage allows. They count as consumed, so they exist
 * only between {@link #begin} and {@link #end}, within one action of the task. See
 * journal/overlapped-reads.md.
 */
public final class DeferredRecords {
  /** Keys with equal low bits of their hashes share a queue. */
  private static final int BUCKET_COUNT = 1 << 15;

  private static final int MIN_RECORD_LIMIT = 16;
  private static final int MAX_RECORD_LIMIT = 16_384;

  /** A missed page waits this long for others to share its request. */
  private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A record then waits for its pages, since the caches may not hold all of them at once. */
  private static final int MAX_ATTEMPT_COUNT = 12;

  /** After this many batches of records without a read, the state counts as being in memory. */
  private static final int MAX_BATCH_COUNT_WITHOUT_READS = 256;

  /** A keyed stage's input. */
  interface Target {
    /** Returns false, without an effect, if it would have to wait and {@code mayWait} is false. */
    boolean tryProcessDeferred(Object record, Object key, int senderPartition, boolean mayWait);
  }

  private record Entry(Target target, Object record, Object key, int senderPartition) {}

  private final KeyedStore store;

  /** A bit for each key of {@link #queuesByBucket}, which is allocated at its first use. */
  private long[] occupiedBuckets = new long[0];

  private final Map<Integer, ArrayDeque<Entry>> queuesByBucket = new HashMap<>();

  /** Null unless records may be deferred. */
  private @Nullable LongSupplier clock;

  private int recordCount;

  /** The records that the job's code takes about a step's duration for. */
  private int recordLimit = MIN_RECORD_LIMIT;

  private long lastDrainNanos;
  private long readPageCount;
  private int batchCountWithoutReads = MAX_BATCH_COUNT_WITHOUT_READS;
  private long nextReadNanos = Long.MIN_VALUE;

  DeferredRecords(KeyedStore store) {
    this.store = store;
  }

  public void begin(LongSupplier nanoClock) {
    clock = nanoClock;
  }

  /**
   * Processes all records, returns whether there were any, and defers none until {@link #begin}.
   */
  public boolean end() {
    boolean hasRecords = recordCount > 0;
    if (hasRecords) {
      long startNanos = readClock();
      processAll();
      lastDrainNanos = readClock() - startNanos;
    }
    clock = null;
    return hasRecords;
  }

  /** Estimates how long {@link #end} would take. */
  public long estimateDrainNanos() {
    return recordCount == 0 ? 0 : lastDrainNanos;
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  /** Precedes each batch of records, and returns whether they should be offered for deferral. */
  boolean beginBatch() {
    if (clock == null) {
      return false;
    }
    long pageCount = store.getBackgroundReads().getReadPageCount();
    batchCountWithoutReads =
        pageCount != readPageCount || recordCount > 0
            ? 0
            : Math.min(MAX_BATCH_COUNT_WITHOUT_READS, batchCountWithoutReads + 1);
    readPageCount = pageCount;
    return batchCountWithoutReads < MAX_BATCH_COUNT_WITHOUT_READS;
  }

  /** Returns whether a record with this hash of its key must follow a deferred one. */
  boolean hasKeyHash(int keyHash) {
    return recordCount > 0
        && (occupiedBuckets[(keyHash & (BUCKET_COUNT - 1)) / Long.SIZE] & 1L << keyHash) != 0;
  }

  /** Adds a record whose key is deferred, or whose read has just missed pages. */
  void addRecord(int keyHash, Target target, Object record, Object key, int senderPartition) {
    int bucket = keyHash & (BUCKET_COUNT - 1);
    if (!hasKeyHash(keyHash)) {
      if (occupiedBuckets.length == 0) {
        occupiedBuckets = new long[BUCKET_COUNT / Long.SIZE];
      }
      occupiedBuckets[bucket / Long.SIZE] |= 1L << bucket;
      store.getBackgroundReads().addCallback(() -> processBucket(bucket, 1));
    }
    queuesByBucket
        .computeIfAbsent(bucket, unused -> new ArrayDeque<>(2))
        .add(new Entry(target, record, key, senderPartition));
    recordCount++;
  }

  /** Processes the records whose pages have arrived, and waits while too many others remain. */
  void processLoaded() {
    if (recordCount == 0) {
      return;
    }
    BackgroundReads reads = store.getBackgroundReads();
    runCallbacks();
    while (recordCount > recordLimit || reads.isSaturated()) {
      reads.awaitBatch();
      runCallbacks();
    }
    if (readClock() >= nextReadNanos) {
      nextReadNanos = readClock() + BATCH_DELAY_NANOS;
      reads.startReads();
    }
  }

  /** No key may be active. */
  void processAll() {
    while (recordCount > 0) {
      store.getBackgroundReads().awaitBatch();
      runCallbacks();
    }
  }

  private void runCallbacks() {
    int previousCount = recordCount;
    long startNanos = readClock();
    store.getBackgroundReads().runCallbacks();
    int processedCount = previousCount - recordCount;
    if (processedCount > 0) {
      long recordNanos = Math.max(1, (readClock() - startNanos) / processedCount);
      long stepRecordCount = 2 * StepSizer.TARGET_DURATION_NANOS / recordNanos;
      // One pause of the process must not end the overlap, so the limit changes gradually.
      long nextLimit = Math.max(recordLimit / 2, Math.min(2L * recordLimit, stepRecordCount));
      recordLimit = (int) Math.max(MIN_RECORD_LIMIT, Math.min(MAX_RECORD_LIMIT, nextLimit));
    }
  }

  private void processBucket(int bucket, int firstAttemptCount) {
    ArrayDeque<Entry> queue = Objects.requireNonNull(queuesByBucket.get(bucket));
    int attemptCount = firstAttemptCount;
    while (!queue.isEmpty()) {
      Entry entry = queue.element();
      if (!entry.target.tryProcessDeferred(
          entry.record, entry.key, entry.senderPartition, attemptCount >= MAX_ATTEMPT_COUNT)) {
        int nextAttemptCount = attemptCount + 1;

        store.getBackgroundReads().addCallback(() -> processBucket(bucket, nextAttemptCount));
        return;
      }
      queue.remove();
      recordCount--;
      attemptCount = 0;
    }
    queuesByBucket.remove(bucket);
    occupiedBuckets[bucket / Long.SIZE] &= ~(1L << bucket);
  }

  private long readClock() {
    return clock == null ? 0 : clock.getAsLong();
  }
}
