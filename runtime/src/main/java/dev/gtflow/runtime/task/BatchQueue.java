package dev.gtflow.runtime.task;

import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;

/** The batches of one source or inbound channel that the operator chain has not consumed. */
final class BatchQueue implements InputQueue {
  private record Batch(Bytes records, ProgressListener listener) {}

  private final Deque<Batch> batches = new ArrayDeque<>();
  private int consumedBytes;
  private long queuedBytes;

  @Override
  public void submit(Bytes batch, ProgressListener listener) {
    if (batch.isEmpty()) {
      throw new IllegalArgumentException("batch must hold at least one record");
    }
    batches.add(new Batch(batch, listener));
    queuedBytes += batch.length();
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /** Returns the unconsumed records of the first batch. */
  Bytes peekRecords() {
    Bytes records = batches.getFirst().records();
    return records.slice(consumedBytes, records.length() - consumedBytes);
  }

  /** Removes a processed prefix of {@link #peekRecords}, and reports it to its submitter. */
  void consume(int byteCount, int recordCount) {
    Batch batch = batches.getFirst();
    Bytes processed = batch.records().slice(consumedBytes, byteCount);
    consumedBytes += byteCount;
    queuedBytes -= byteCount;
    boolean isBatchComplete = consumedBytes == batch.records().length();
    if (isBatchComplete) {
      batches.removeFirst();
      consumedBytes = 0;
    }
    batch.listener().onProcessed(processed, recordCount, isBatchComplete);
  }
}
