package dev.gtflow.server.relay;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/** The batches that a relay has for one source partition, until that has acknowledged them. */
final class PartitionQueue {
  /** The part of a checkpoint: the new batches, or all of them if {@code isComplete}. */
  record Part(StreamPosition acknowledged, boolean isComplete, List<StreamBatch> batches) {}

  private record Waiter(long recordCount, Runnable action) {}

  private final Deque<StreamBatch> batches = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private StreamPosition acknowledged = StreamPosition.START;
  private long checkpointedCount;
  private long snapshotCount;
  private long byteCount;

  /** Records that are accepted for this partition, but not yet in a batch. */
  private long stagedCount;

  long getByteCount() {
    return byteCount;
  }

  void countStagedRecord() {
    stagedCount++;
  }

  void addStagedBatch(Bytes records, int recordCount) {
    stagedCount -= recordCount;
    addBatch(new StreamBatch(getEnd(), getEnd().advance(records, recordCount), records));
  }

  /** Runs {@code action} when every record accepted so far is acknowledged. */
  Cancellable awaitAcknowledgment(Runnable action) {
    Waiter waiter = new Waiter(getEnd().recordCount() + stagedCount, action);
    waiters.add(waiter);
    runWaiters();
    return () -> waiters.remove(waiter);
  }

  /** Removes the batches that end by {@code recordCount}. */
  void acknowledgeRecords(long recordCount) {
    while (!batches.isEmpty() && batches.element().end().recordCount() <= recordCount) {
      StreamBatch batch = batches.remove();
      acknowledged = batch.end();
      byteCount -= batch.records().length();
    }
    runWaiters();
  }

  /** Returns the records after the first {@code storedCount}, which a retired task never got. */
  Bytes getUnstoredRecords(long storedCount) {
    Bytes records = Bytes.concatenate(batches.stream().map(StreamBatch::records).toList());
    return RecordCursor.skipRecords(records, storedCount - acknowledged.recordCount());
  }

  List<StreamBatch> getBatches() {
    return List.copyOf(batches);
  }

  StreamPosition getAcknowledgedPosition() {
    return acknowledged;
  }

  void beginSnapshot() {
    snapshotCount = checkpointedCount;
  }

  /** Returns whether a batch is still needed that only checkpoints before the snapshot have. */
  boolean hasBatchBeforeSnapshot() {
    return acknowledged.recordCount() < snapshotCount;
  }

  /** Returns the batches that no checkpoint has yet. */
  List<StreamBatch> takeNewBatches() {
    Deque<StreamBatch> added = new ArrayDeque<>();
    for (Iterator<StreamBatch> newestFirst = batches.descendingIterator();
        newestFirst.hasNext(); ) {
      StreamBatch batch = newestFirst.next();
      if (batch.end().recordCount() <= checkpointedCount) {
        break;
      }
      added.addFirst(batch);
    }
    checkpointedCount = getEnd().recordCount();
    return List.copyOf(added);
  }

  void restorePart(Part part) {
    acknowledgeRecords(part.isComplete() ? Long.MAX_VALUE : part.acknowledged().recordCount());
    acknowledged = part.acknowledged();
    for (StreamBatch batch : part.batches()) {
      addBatch(new StreamBatch(batch.start(), batch.end(), batch.records().compact()));
    }
    checkpointedCount = getEnd().recordCount();
  }

  private StreamPosition getEnd() {
    return batches.isEmpty() ? acknowledged : batches.getLast().end();
  }

  private void addBatch(StreamBatch batch) {
    batches.add(batch);
    byteCount += batch.records().length();
  }

  private void runWaiters() {
    while (!waiters.isEmpty() && waiters.element().recordCount() <= acknowledged.recordCount()) {
      waiters.remove().action().run();
    }
  }
}
