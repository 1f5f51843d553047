package dev.gtflow.server.relay;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.SequenceCursor;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** A relay's stream to one task, until the records are acknowledged. */
final class PartitionQueue {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** Only an open queue sends its records. */
  enum State {
    UNCLAIMED,
    CLAIMING,
    /** Is claiming the child of open queues, so nothing of earlier relays is left to resolve. */
    REPLACING,
    OPEN;

    boolean acceptsRecords() {
      return this == REPLACING || this == OPEN;
    }
  }

  /** A length-prefixed record that has {@code sequence} in the relay's stream. */
  record QueuedRecord(
      long sequence, int routingHash, Bytes record, OpenRequests.Progress request) {}

  /** The task that replaces this one needs each record's hash, as four bytes of {@code hashes}. */
  private record HashedBatch(StreamBatch batch, Bytes hashes) {}

  final TaskId task;
  final HashRange range;
  State state;

  private final Deque<HashedBatch> batches = new ArrayDeque<>();
  private final Deque<OpenRequests.Progress> requests = new ArrayDeque<>();
  private List<StreamBatch> newBatches = new ArrayList<>();

  /** The end of the last batch. */
  private ProducerPosition end;

  private long byteCount;

  // Records that are not yet in a batch.
  private WireWriter staged = new WireWriter();
  private WireWriter stagedGaps = new WireWriter();
  private WireWriter stagedHashes = new WireWriter();
  private long nextSequence;

  PartitionQueue(TaskId task, HashRange range, State state, ProducerPosition stored) {
    this.task = task;
    this.range = range;
    this.state = state;
    end = stored;
    nextSequence = stored.sequence();
  }

  long getByteCount() {
    return byteCount + staged.getSize();
  }

  /** Copies a record. Its request then waits for this queue. */
  void addRecord(long sequence, int routingHash, Bytes record, OpenRequests.Progress request) {
    if (staged.getSize() + record.length() > MAX_BATCH_BYTES) {
      finishBatch(sequence);
    }
    staged.writeRaw(record);
    stagedGaps.writeVarLong(sequence - nextSequence);
    stagedHashes.writeFixedInt(routingHash);
    nextSequence = sequence + 1;
    if (!request.equals(requests.peekLast())) {
      request.addTask();
      requests.add(request);
    }
  }

  /** Returns the batches since the previous call. The relay's stream is at {@code endSequence}. */
  List<StreamBatch> takeNewBatches(long endSequence) {
    finishBatch(endSequence);
    List<StreamBatch> added = newBatches;
    newBatches = new ArrayList<>();
    return added;
  }

  /** Removes what ends by {@code sequence}, and passes those requests to {@code consumer}. */
  void acknowledgeRecords(long sequence, Consumer<OpenRequests.Progress> consumer) {
    while (!batches.isEmpty() && batches.element().batch().end().sequence() <= sequence) {
      byteCount -= batches.remove().batch().records().length();
    }
    while (!requests.isEmpty() && requests.element().getRelayEndSequence() <= sequence) {
      consumer.accept(requests.remove());
    }
  }

  /** Returns the unacknowledged records of a queue that is about to be discarded. */
  List<QueuedRecord> listRecords() {
    finishBatch(nextSequence);
    List<QueuedRecord> records = new ArrayList<>();
    Deque<OpenRequests.Progress> remainingRequests = new ArrayDeque<>(requests);
    for (HashedBatch hashed : batches) {
      SequenceCursor sequences = new SequenceCursor(hashed.batch());
      WireReader hashes = new WireReader(hashed.hashes());
      Bytes bytes = hashed.batch().records();
      int start = bytes.offset();
      for (RecordCursor cursor = new RecordCursor(bytes); cursor.advance(); ) {
        long sequence = sequences.readSequence();
        while (remainingRequests.element().getRelayEndSequence() <= sequence) {
          remainingRequests.remove();
        }
        int recordEnd = cursor.getOffset() + cursor.getLength();
        Bytes record = new Bytes(bytes.array(), start, recordEnd - start);
        records.add(
            new QueuedRecord(sequence, hashes.readFixedInt(), record, remainingRequests.element()));
        start = recordEnd;
      }
    }
    return records;
  }

  /** The stream has no checksum, since the relay compares each producer's repeats itself. */
  private void finishBatch(long endSequence) {
    Bytes records = staged.toBytes().compact();
    if (!records.isEmpty()) {
      StreamBatch batch =
          new StreamBatch(
              end,
              new ProducerPosition(endSequence, endSequence, 0),
              stagedGaps.toBytes(),
              records);
      batches.add(new HashedBatch(batch, stagedHashes.toBytes()));
      newBatches.add(batch);
      end = batch.end();
      nextSequence = endSequence;
      byteCount += records.length();
    }
    // The next batch is likely to have about the same size.
    staged = new WireWriter(Math.min(records.length() / 4 * 5, MAX_BATCH_BYTES));
    stagedGaps = new WireWriter(stagedGaps.getSize() / 4 * 5);
    stagedHashes = new WireWriter(stagedHashes.getSize() / 4 * 5);
  }
}
