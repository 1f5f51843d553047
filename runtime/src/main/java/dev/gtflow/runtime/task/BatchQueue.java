package dev.gtflow.runtime.task;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.runtime.chain.KeySenders;
import dev.gtflow.runtime.chain.WaitTracker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The batches of one source or inbound channel that the operator chain has not consumed. */
final class BatchQueue implements InputQueue {
  private static final int MAX_JOINED_BYTES = 64 << 10;

  /** Joining fewer batches would not repay the copy. */
  private static final int MIN_JOINED_COUNT = 12;

  private record Batch(int senderPartition, Bytes records, ProgressListener listener) {}

  private final Deque<Batch> batches = new ArrayDeque<>();
  private final WaitTracker waits = new WaitTracker();

  /**
   * Bulk batches, and their senders' later ones, which wait until no other batch does. The senders
   * are in the order of their turns. Empty whenever {@link #batches} is.
   */
  private final Map<String, Deque<Batch>> bulkBatchesBySender = new LinkedHashMap<>();

  /** The unconsumed records of the first batch, or of several joined ones. */
  private Bytes headRecords = Bytes.EMPTY;

  private int consumedBytes;
  private long queuedBytes;
  private long submittedBytes;
  private @Nullable IntConsumer senderListener;
  private ObjIntConsumer<Bytes> processedListener = (records, recordCount) -> {};

  @Override
  public void submit(Bytes batch, ProgressListener listener) {
    submitFromPartition(KeySenders.UNKNOWN_SENDER, batch, listener);
  }

  void submitFromPartition(int senderPartition, Bytes batch, ProgressListener listener) {
    if (batch.isEmpty()) {
      throw new IllegalArgumentException("batch must hold at least one record");
    }
    batches.add(new Batch(senderPartition, batch, listener));
    queuedBytes += batch.length();
    submittedBytes += batch.length();
  }

  @Override
  public void submit(String senderId, boolean isBulk, Bytes batch, ProgressListener listener) {
    submit(batch, listener);
    if (batches.size() > 1 && (isBulk || bulkBatchesBySender.containsKey(senderId))) {
      bulkBatchesBySender
          .computeIfAbsent(senderId, unused -> new ArrayDeque<>())
          .add(batches.removeLast());
    }
  }

  @Override
  public void setProcessedListener(ObjIntConsumer<Bytes> listener) {
    processedListener = listener;
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  /** Stops joining batches, and reports the sender of the records of each {@link #peekRecords}. */
  void setSenderListener(@Nullable IntConsumer listener) {
    senderListener = listener;
  }

  /** Drops the batches without reporting them, since their senders will reroute them. */
  void clear() {
    batches.clear();
    bulkBatchesBySender.clear();
    headRecords = Bytes.EMPTY;
    consumedBytes = 0;
    queuedBytes = 0;
  }

  /** Returns when the oldest queued records arrived, if it is called after each submission. */
  long updateWait(long nowNanos) {
    return waits.updateWait(submittedBytes - queuedBytes, submittedBytes - 1, nowNanos);
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /**
   * Returns the first unconsumed records. Many small batches are joined, because the chain
   * amortizes parsing and key lookups over the records of one call.
   */
  Bytes peekRecords() {
    if (headRecords.isEmpty()) {
      headRecords = senderListener == null ? joinFirstBatches() : batches.getFirst().records();
    }
    if (senderListener != null) {
      senderListener.accept(batches.getFirst().senderPartition());
    }
    return headRecords;
  }

  /** Removes a processed prefix of {@link #peekRecords}, and reports it to its submitters. */
  void consume(int byteCount, int recordCount) {
    processedListener.accept(headRecords, recordCount);
    int headBytes = headRecords.length() - byteCount;
    headRecords = headBytes == 0 ? Bytes.EMPTY : headRecords.slice(byteCount, headBytes);
    int remainingCount = recordCount;
    for (int remainingBytes = byteCount; remainingBytes > 0; ) {
      Batch batch = batches.getFirst();
      int length = Math.min(remainingBytes, batch.records().length() - consumedBytes);
      Bytes processed = batch.records().slice(consumedBytes, length);
      remainingBytes -= length;
      int processedCount =
          remainingBytes == 0 ? remainingCount : RecordCursor.countRecords(processed);
      remainingCount -= processedCount;
      consumedBytes += length;
      queuedBytes -= length;
      boolean isBatchComplete = consumedBytes == batch.records().length();
      if (isBatchComplete) {
        batches.removeFirst();
        admitBulkBatch();
        consumedBytes = 0;
      }
      batch.listener().onProcessed(processed, processedCount, isBatchComplete);
    }
  }

  private void admitBulkBatch() {
    if (batches.isEmpty() && !bulkBatchesBySender.isEmpty()) {
      String senderId = bulkBatchesBySender.keySet().iterator().next();
      Deque<Batch> senderBatches = requireNonNull(bulkBatchesBySender.remove(senderId));
      batches.add(senderBatches.remove());
      if (!senderBatches.isEmpty()) {
        bulkBatchesBySender.put(senderId, senderBatches);
      }
    }
  }

  private Bytes joinFirstBatches() {
    List<Bytes> parts = new ArrayList<>();
    int byteCount = 0;
    for (Batch batch : batches) {
      byteCount += batch.records().length();
      if (byteCount > MAX_JOINED_BYTES) {
        break;
      }
      parts.add(batch.records());
    }
    return parts.size() < MIN_JOINED_COUNT
        ? batches.getFirst().records()
        : Bytes.concatenate(parts);
  }
}
