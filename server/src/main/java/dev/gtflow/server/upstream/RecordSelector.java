package dev.gtflow.server.upstream;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.SourceEncoder;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.client.FetchedChunk;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.EncodedChunk;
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

  /** For each record: its hash, its start and any event time. */
  private static final int OVERHEAD_BYTES = 16;

  private final JobInfo job;
  private final DecodedChunks cache;
  private final Stage source;
  private final Schema schema;
  private final SourceEncoder encoder;

  RecordSelector(JobInfo job, Stage source, StageCode code, DecodedChunks cache) {
    this.job = job;
    this.cache = cache;
    this.source = source;
    encoder = new SourceEncoder(source, code);
    schema = source.getValueSchema();
  }

  /** Returns whether the job's code decides which of the records belong to {@code range}. */
  static boolean needsKeySelector(Stage source, FetchedChunk fetched, HashRange range) {
    RecordAttributes attributes = fetched.chunk().attributes();
    return source.key().isPresent()
        && !attributes.hasHashes()
        && attributes.kind() != RecordAttributes.Kind.KEY_FIELD
        && !range.containsRange(fetched.range());
  }

  /** Throws a {@link RequestException} if the source needs event times that the chunk lacks. */
  Selection selectRecords(FetchedChunk fetched, HashRange range) {
    RecordAttributes attributes = fetched.chunk().attributes();
    if (source.isCompleteEndpoint() && !attributes.hasTimes()) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "partition %d has records without event times, from before the sink was written with writeEventsTo; delete this job, trim them, and deploy it again"
              .formatted(fetched.task().partition()));
    }
    if (range.containsRange(fetched.range())) {
      return new Selection(decodeRecords(fetched), index -> index);
    }
    EncodedChunk chunk = fetched.chunk();
    if (needsKeySelector(source, fetched, range)) {
      // A key selector that blocks must not block other tasks.
      return indexRecords(fetched, (index, record) -> computeKeyHash(record, fetched.range()))
          .selectRecords(range);
    }
    DecodedChunks.Key key =
        new DecodedChunks.Key(
            job.id(),
            job.version(),
            source.name(),
            fetched.task(),
            chunk.firstOffset(),
            chunk.recordCount());
    int byteCount =
        Math.max(chunk.uncompressedBytes(), chunk.data().length())
            + OVERHEAD_BYTES * (chunk.recordCount() + 1);
    return cache
        .getOrDecode(key, byteCount, () -> indexRecords(fetched, createStoredHasher(fetched)))
        .selectRecords(range);
  }

  private Bytes decodeRecords(FetchedChunk fetched) {
    Bytes records = fetched.decodeBatch().convertTo(schema).records();
    return source.isCompleteEndpoint()
        ? addEventTimes(records, fetched.chunk().attributes().decodeTimes())
        : records;
  }

  private IndexedRecords indexRecords(FetchedChunk fetched, IndexedRecords.Hasher hasher) {
    return new IndexedRecords(decodeRecords(fetched), fetched.chunk().recordCount(), hasher);
  }

  private IndexedRecords.Hasher createStoredHasher(FetchedChunk fetched) {
    if (source.key().isEmpty() && !fetched.chunk().attributes().hasHashes()) {
      return (index, record) -> fetched.spreadRecord(index);
    }
    int[] hashes = fetched.computeStoredHashes();
    return (index, record) -> hashes[index];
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
