package dev.gtflow.client.producer;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.ingest.SequenceCursor;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Takes the unacknowledged batches of several streams, and returns their records in stream order.
 */
final class UnacknowledgedRecords {
  /** Releases each batch once it is read. */
  private static final class StreamCursor {
    final Deque<StreamBatch> batches;
    RecordCursor records = new RecordCursor(Bytes.EMPTY);
    @Nullable SequenceCursor sequences;
    long sequence;

    StreamCursor(List<StreamBatch> batches) {
      this.batches = new ArrayDeque<>(batches);
    }

    boolean advance() {
      while (!records.advance()) {
        if (batches.isEmpty()) {
          return false;
        }
        sequences = new SequenceCursor(batches.element());
        records = new RecordCursor(batches.remove().records());
      }
      sequence = requireNonNull(sequences).readSequence();
      return true;
    }
  }

  private final PriorityQueue<StreamCursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.sequence));

  UnacknowledgedRecords(Collection<PartitionStream> streams) {
    streams.forEach(stream -> enqueueIfNotAtEnd(new StreamCursor(stream.sender.removeBatches())));
  }

  /** Returns those of {@code append}. Call it for all appends in order. */
  RecordBuffer takeRecords(Span.Append append) {
    RecordBuffer buffer = new RecordBuffer();
    while (!cursors.isEmpty() && cursors.element().sequence < append.end().recordCount()) {
      StreamCursor next = cursors.remove();
      buffer.addRecord(
          append.hashes().getRoutingHash(next.sequence),
          next.records.getArray(),
          next.records.getOffset(),
          next.records.getLength());
      buffer.setLastSequence(next.sequence);
      enqueueIfNotAtEnd(next);
    }
    return buffer;
  }

  private void enqueueIfNotAtEnd(StreamCursor cursor) {
    if (cursor.advance()) {
      cursors.add(cursor);
    }
  }
}
