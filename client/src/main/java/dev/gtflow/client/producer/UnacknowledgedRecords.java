package dev.gtflow.client.producer;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.ingest.SequenceCursor;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Iterates over the records that were removed from a {@link PartitionStream}, in stream order. */
final class UnacknowledgedRecords {
  private final Deque<PartitionStream.Part> parts;
  private final Deque<StreamBatch> batches;
  private RecordCursor records = new RecordCursor(Bytes.EMPTY);
  private @Nullable SequenceCursor sequences;
  private int hashIndex = -1;
  private long sequence;

  UnacknowledgedRecords(
      HashRange range, List<PartitionStream.Part> parts, List<StreamBatch> batches) {
    this.parts = new ArrayDeque<>(parts);
    this.batches = new ArrayDeque<>(batches);
    // The first batches of the first part may be acknowledged.
    int acknowledgedCount =
        parts.stream().mapToInt(part -> part.routingHashes().length).sum()
            - batches.stream().mapToInt(batch -> RecordCursor.countRecords(batch.records())).sum();
    if (acknowledgedCount > 0) {
      hashIndex += acknowledgedCount;
      parts.get(0).span().recordStored(range, batches.get(0).start().sequence());
    }
  }

  /** Passes the records of {@code streams} on in stream order, one append at a time. */
  static void mergeRecords(
      List<UnacknowledgedRecords> streams,
      BiConsumer<PartitionStream.Part, RecordBuffer> consumer) {
    PriorityQueue<UnacknowledgedRecords> queue =
        new PriorityQueue<>(Comparator.comparingLong(stream -> stream.sequence));
    for (UnacknowledgedRecords stream : streams) {
      if (stream.advance()) {
        queue.add(stream);
      }
    }
    RecordBuffer buffer = new RecordBuffer();
    while (!queue.isEmpty()) {
      UnacknowledgedRecords next = queue.remove();
      PartitionStream.Part part = next.parts.element();
      buffer.addRecord(
          part.routingHashes()[next.hashIndex],
          next.records.getArray(),
          next.records.getOffset(),
          next.records.getLength());
      buffer.setLastSequence(next.sequence);
      if (next.advance()) {
        queue.add(next);
      }
      if (queue.isEmpty() || queue.element().sequence >= part.end().recordCount()) {
        consumer.accept(part, buffer);
        buffer.clear();
      }
    }
  }

  private boolean advance() {
    while (!records.advance()) {
      if (batches.isEmpty()) {
        return false;
      }
      sequences = new SequenceCursor(batches.element());
      records = new RecordCursor(batches.remove().records());
    }
    sequence = requireNonNull(sequences).readSequence();
    if (++hashIndex == parts.element().routingHashes().length) {
      parts.remove();
      hashIndex = 0;
    }
    return true;
  }
}
