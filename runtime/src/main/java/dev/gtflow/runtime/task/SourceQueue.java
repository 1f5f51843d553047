package dev.gtflow.runtime.task;

import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * The queue of a source. It tracks how long input waits there and at its producers, from which the
 * {@link InputCutoff} follows.
 */
final class SourceQueue implements InputQueue {
  /** A producer with a backlog sends at least this often, unless the queue is stalled. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A producer may have been blocked for this long before its first report arrives. */
  private static final long REPORT_LATENCY_NANOS = 2 * ProduceBatch.BLOCK_REPORT_DELAY.toNanos();

  private record Report(long waitStartNanos, long expiryNanos) {}

  private final BatchQueue batches = new BatchQueue();
  private final LongSupplier clock;

  /** Heads a circular list of the queued batches, which may complete in any order. */
  private final QueuedBatch head = new QueuedBatch(0, (records, recordCount, isComplete) -> {});

  /** The unexpired reports that no later one supersedes, so their wait starts increase. */
  private final Deque<Report> reports = new ArrayDeque<>();

  private LongSupplier unreportedWaitNanos = () -> 0;
  private Supplier<CompletableFuture<Boolean>> pathCheck =
      () -> CompletableFuture.completedFuture(true);
  private long markMillis = Long.MIN_VALUE;
  private long lastProgressNanos;
  private long lastStallEndNanos = Long.MIN_VALUE;
  private final LongSupplier stallThresholdNanos;

  SourceQueue(LongSupplier clock, LongSupplier stallThresholdNanos) {
    this.clock = clock;
    this.stallThresholdNanos = stallThresholdNanos;
  }

  BatchQueue getBatches() {
    return batches;
  }

  @Override
  public void submit(Bytes batch, ProgressListener listener) {
    submit("", /* isBulk= */ false, batch, listener);
  }

  @Override
  public void submit(String senderId, boolean isBulk, Bytes batch, ProgressListener listener) {
    long nowNanos = clock.getAsLong();
    if (batches.isEmpty()) {
      lastProgressNanos = nowNanos;
    }
    QueuedBatch queued = new QueuedBatch(getProducerWaitStartNanos(nowNanos), listener);
    batches.submit(senderId, isBulk, batch, queued);
    queued.linkAfter(head);
  }

  @Override
  public void reportBacklog(long backlogNanos) {
    if (backlogNanos > 0) {
      long nowNanos = clock.getAsLong();
      while (!reports.isEmpty() && reports.getLast().waitStartNanos() >= nowNanos - backlogNanos) {
        reports.removeLast();
      }
      removeExpiredReports(nowNanos);
      reports.add(new Report(nowNanos - backlogNanos, nowNanos + REPORT_LIFETIME_NANOS));
    }
  }

  /** Another partition may block the producer, which delays this one's input like a local stall. */
  @Override
  public void reportBlockedProducer(long blockedNanos) {
    reportBacklog(blockedNanos);
    if (blockedNanos > stallThresholdNanos.getAsLong()) {
      lastStallEndNanos = clock.getAsLong();
    }
  }

  @Override
  public void setUnreportedWait(LongSupplier waitNanos) {
    unreportedWaitNanos = waitNanos;
  }

  @Override
  public void setPathCheck(Supplier<CompletableFuture<Boolean>> check) {
    pathCheck = check;
  }

  @Override
  public void setProcessedListener(ObjIntConsumer<Bytes> listener) {
    batches.setProcessedListener(listener);
  }

  @Override
  public long getQueuedBytes() {
    return batches.getQueuedBytes();
  }

  @Override
  public void advanceMark(long newMarkMillis) {
    markMillis = Math.max(markMillis, newMarkMillis);
  }

  long getMarkMillis() {
    return markMillis;
  }

  /** Records an interruption unless input can reach this queue. */
  CompletableFuture<Void> checkPath() {
    return pathCheck
        .get()
        .thenAccept(
            isOpen -> {
              if (!isOpen) {
                lastStallEndNanos = clock.getAsLong();
              }
            });
  }

  /** Returns a time before which all input that producers had is processed. */
  long getCutoffNanos() {
    long nowNanos = clock.getAsLong();
    long unreportedNanos = Math.max(REPORT_LATENCY_NANOS, unreportedWaitNanos.getAsLong());
    long cutoffNanos = Math.min(getProducerWaitStartNanos(nowNanos), nowNanos - unreportedNanos);
    for (QueuedBatch batch = head.next; batch != head; batch = batch.next) {
      cutoffNanos = Math.min(cutoffNanos, batch.waitStartNanos);
    }
    return cutoffNanos;
  }

  /** Returns when queued input last waited for long without any progress, which may be now. */
  long getLastStallEndNanos() {
    return computeStallEndNanos(clock.getAsLong());
  }

  private long computeStallEndNanos(long nowNanos) {
    boolean isStalled =
        head.next != head && nowNanos - lastProgressNanos > stallThresholdNanos.getAsLong();
    return isStalled ? nowNanos : lastStallEndNanos;
  }

  private long getProducerWaitStartNanos(long nowNanos) {
    removeExpiredReports(nowNanos);
    return reports.isEmpty() ? nowNanos : reports.getFirst().waitStartNanos();
  }

  private void removeExpiredReports(long nowNanos) {
    while (!reports.isEmpty() && reports.getFirst().expiryNanos() <= nowNanos) {
      reports.removeFirst();
    }
  }

  /** One object for each batch, since a task may get tens of thousands of them a second. */
  private final class QueuedBatch implements ProgressListener {
    /** When the oldest input known at the batch's arrival began to wait. */
    final long waitStartNanos;

    final ProgressListener listener;
    QueuedBatch previous = this;
    QueuedBatch next = this;

    QueuedBatch(long waitStartNanos, ProgressListener listener) {
      this.waitStartNanos = waitStartNanos;
      this.listener = listener;
    }

    void linkAfter(QueuedBatch predecessor) {
      previous = predecessor;
      next = predecessor.next;
      previous.next = this;
      next.previous = this;
    }

    @Override
    public void onProcessed(Bytes records, int recordCount, boolean isBatchComplete) {
      long nowNanos = clock.getAsLong();
      lastStallEndNanos = computeStallEndNanos(nowNanos);
      lastProgressNanos = nowNanos;
      if (isBatchComplete) {
        previous.next = next;
        next.previous = previous;
        // A promoted batch would otherwise keep its younger neighbors from being collected.
        previous = this;
        next = this;
      }
      listener.onProcessed(records, recordCount, isBatchComplete);
    }
  }
}
