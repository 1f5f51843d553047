package dev.gtflow.server.upstream;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.SourceEncoder;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.client.FetchedChunk;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.RecordAttributes;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.function.IntUnaryOperator;

/**
 * Turns a sink's chunk into input of a source: the records of one hash range, in the source's
 * encoding. Every record has one hash within its partition's range, so tasks that divide the hashes
 * together get each record once. Task loop only.
 */
final class RecordSelector {
  /**
   * Length-prefixed records of one chunk.
   *
   * @param indexes the index of each in the chunk
   */
  record Selection(Bytes records, IntUnaryOperator indexes) {}

  private final Stage source;
  private final Schema schema;
  private final SourceEncoder encoder;

  RecordSelector(Stage source, StageCode code) {
    this.source = source;
    encoder = new SourceEncoder(source, code);
    schema = source.getValueSchema();
  }

  /** Throws a {@link RequestException} if the source needs event times that the chunk lacks. */
  Selection selectRecords(FetchedChunk fetched, HashRange range) {
    RecordAttributes attributes = fetched.chunk().attributes();
    if (source.isCompleteEndpoint() && !attributes.hasTimes()) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "partition %d has records without event times, from before the sink was written with writeEventsTo"
              .formatted(fetched.task().partition()));
    }
    Bytes records = fetched.decodeBatch().convertTo(schema).records();
    if (source.isCompleteEndpoint()) {
      records = addEventTimes(records, attributes.decodeTimes());
    }
    if (range.containsRange(fetched.range())) {
      return new Selection(records, index -> index);
    }
    WireWriter selected = new WireWriter(records.length() / 2);
    int[] indexes = new int[fetched.chunk().recordCount()];
    int selectedCount = 0;
    RecordCursor record = new RecordCursor(records);
    for (int index = 0; record.advance(); index++) {
      if (range.containsHash(computeHash(fetched, index, record))) {
        selected.writeVarInt(record.getLength());
        selected.writeRaw(record.getArray(), record.getOffset(), record.getLength());
        indexes[selectedCount++] = index;
      }
    }
    return new Selection(selected.toBytes(), index -> indexes[index]);
  }

  private int computeHash(FetchedChunk fetched, int index, RecordCursor record) {
    if (fetched.chunk().attributes().hasHashes()) {
      return fetched.chunk().attributes().getHash(index);
    }
    return source.key().isEmpty()
        ? fetched.spreadRecord(index)
        : computeKeyHash(record, fetched.range());
  }

  /**
   * A record without a valid key of its partition goes to the task with the partition's first hash,
   * whose keyed stage meets the same failure and reports it.
   */
  private int computeKeyHash(RecordCursor record, HashRange partitionRange) {
    try {
      Text key = encoder.encodeKey(record.getArray(), record.getOffset(), record.getLength());
      int hash = Partitioner.computeRoutingHash(key.getArray(), key.getOffset(), key.getLength());
      return partitionRange.containsHash(hash) ? hash : (int) partitionRange.start();
    } catch (RuntimeException e) {
      return (int) partitionRange.start();
    }
  }

  private Bytes addEventTimes(Bytes records, long[] timesMillis) {
    WireWriter events = new WireWriter(records.length() + Long.BYTES * timesMillis.length);
    RecordCursor record = new RecordCursor(records);
    for (int index = 0; record.advance(); index++) {
      Text event =
          encoder.encodeEvent(
              timesMillis[index], record.getArray(), record.getOffset(), record.getLength());
      events.writeVarInt(event.getLength());
      events.writeRaw(event.getArray(), event.getOffset(), event.getLength());
    }
    return events.toBytes();
  }
}
