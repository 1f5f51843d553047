package dev.gtflow.runtime.task;

import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** Tracks how long a source's input waits, at its producers and in its queue. */
final class SourceQueue implements InputQueue {
  /** A producer with a backlog sends at least this often, unless the queue is stalled. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A producer may have been blocked for this long before its first report arrives. */
  private static final long REPORT_LATENCY_NANOS = 2 * ProduceBatch.BLOCK_REPORT_DELAY.toNanos();

  private record Report(long waitStartNanos, long expiryNanos) {}

  private final BatchQueue batches = new BatchQueue();
  private final LongSupplier clock;

  /** For each queued batch, when the oldest input known at its arrival began to wait. */
  private final Map<Long, Long> waitStartNanos = new LinkedHashMap<>();

  private long batchCount;

  /** The unexpired reports that no later one supersedes, so their wait starts increase. */
  private final Deque<Report> reports = new ArrayDeque<>();

  private LongSupplier unreportedWaitNanos = () -> 0;
  private Supplier<CompletableFuture<Boolean>> pathCheck =
      () -> CompletableFuture.completedFuture(true);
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
    Long batchNumber = batchCount++;
    long nowNanos = clock.getAsLong();
    if (batches.isEmpty()) {
      lastProgressNanos = nowNanos;
    }
    batches.submit(
        senderId,
        isBulk,
        batch,
        (records, recordCount, isBatchComplete) -> {
          lastStallEndNanos = getLastStallEndNanos();
          lastProgressNanos = clock.getAsLong();
          if (isBatchComplete) {
            waitStartNanos.remove(batchNumber);
          }
          listener.onProcessed(records, recordCount, isBatchComplete);
        });
    waitStartNanos.put(batchNumber, getProducerWaitStartNanos(nowNanos));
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
  long getWatermarkNanos() {
    long nowNanos = clock.getAsLong();
    long unreportedNanos = Math.max(REPORT_LATENCY_NANOS, unreportedWaitNanos.getAsLong());
    return waitStartNanos.values().stream()
        .reduce(
            Math.min(getProducerWaitStartNanos(nowNanos), nowNanos - unreportedNanos), Math::min);
  }

  /** Returns when queued input last waited for long without any progress, which may be now. */
  long getLastStallEndNanos() {
    long nowNanos = clock.getAsLong();
    boolean isStalled =
        !waitStartNanos.isEmpty() && nowNanos - lastProgressNanos > stallThresholdNanos.getAsLong();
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
}
