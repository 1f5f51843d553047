package dev.gtflow.client.producer;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.RunningPosition;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Map;

/**
 * The records that a producer has for one partition. Those that an earlier instance already stored
 * (the overlap) are only hashed; they count as acknowledged once the whole overlap has matched.
 */
final class PartitionStream {
  final TaskId task;
  final PartitionSender sender;

  private final ProducerSession session;
  private RunningPosition appended;
  private StreamPosition stored;
  private long reportedCount;

  PartitionStream(
      ProducerSession session, TaskId task, StreamPosition start, ProducerRequest.Response state) {
    this.session = session;
    this.task = task;
    sender = new PartitionSender(session, task, state.grantId(), state.position());
    appended = new RunningPosition(start);
    stored = state.position();
    reportedCount = start.recordCount();
    if (stored.recordCount() < start.recordCount()) {
      throw session.createPositionError(task, stored.recordCount(), start.recordCount());
    }
    verifyOverlapIfComplete();
  }

  /** Returns how many stored records have not been appended yet. */
  long getOverlapCount() {
    return Math.max(0, stored.recordCount() - appended.getRecordCount());
  }

  long getAppendedCount() {
    return appended.getRecordCount();
  }

  /** Returns what the partition had at the last handshake. */
  StreamPosition getStoredPosition() {
    return stored;
  }

  boolean isAcknowledged(StreamPosition position) {
    return getOverlapCount() == 0
        && position.recordCount() <= Math.max(stored.recordCount(), sender.getAcknowledgedCount());
  }

  /** Appends one length-prefixed record of the overlap. */
  void skipRecord(byte[] array, int start, int end) {
    appended.addRecords(array, start, end - start, 1);
    verifyOverlapIfComplete();
  }

  void appendBatch(Bytes records, int recordCount) {
    StreamPosition start = appended.toPosition();
    appended.addRecords(records.array(), records.offset(), records.length(), recordCount);
    sender.addBatch(new StreamBatch(start, appended.toPosition(), records));
  }

  /** Adds the appended position to {@code positions} if it moved since the previous call. */
  void reportPosition(Map<PartitionStream, StreamPosition> positions) {
    if (appended.getRecordCount() != reportedCount) {
      reportedCount = appended.getRecordCount();
      positions.put(this, appended.toPosition());
    }
  }

  /** Extends the overlap to the position of a late grant, and returns whether it grew. */
  boolean extendOverlap() {
    if (sender.getAcknowledgedCount() <= Math.max(stored.recordCount(), getAppendedCount())) {
      return false;
    }
    stored = sender.getAcknowledgedPosition();
    return true;
  }

  /** Ends the stream at a retired task's final position, and returns the records after it. */
  Bytes truncateTo(StreamPosition finalPosition) {
    long finalCount = finalPosition.recordCount();
    sender.adoptStoredPosition(finalPosition);
    WireWriter unstored = new WireWriter();
    for (StreamBatch batch : sender.removeBatches()) {
      if (batch.end().recordCount() > finalCount) {
        unstored.writeRaw(
            RecordCursor.skipRecords(batch.records(), finalCount - batch.start().recordCount()));
      }
    }
    stored = finalPosition;
    if (appended.getRecordCount() > finalCount) {
      appended = new RunningPosition(finalPosition);
      reportedCount = finalCount;
    }
    return unstored.toBytes();
  }

  private void verifyOverlapIfComplete() {
    if (getOverlapCount() == 0 && !appended.toPosition().equals(stored)) {
      throw session.createMismatchError("differs from");
    }
  }
}
