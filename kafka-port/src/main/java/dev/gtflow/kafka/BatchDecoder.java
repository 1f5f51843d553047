package dev.gtflow.kafka;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.format.LineEncoder;
import dev.gtflow.api.internal.graph.DecodedInput;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.KafkaBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Checks a Kafka batch and converts its records for a source. Kafka's own iterator allocates the
 * size that a compressed record declares, and objects for headers, which no source takes.
 */
final class BatchDecoder {
  /** The most that a request may have, and that one batch may expand to. */
  static final int MAX_BATCH_BYTES = 8 << 20;

  /** The most that all batches of a request may expand to. */
  static final int MAX_EXPANDED_REQUEST_BYTES = 16 << 20;

  private static final int MAX_VARINT_BYTES = 10;

  private final Decompressor decompressor = new Decompressor();
  private final CRC32C checksum = new CRC32C();
  private int remainingBytes;

  static RecordTooLargeException createSizeError() {
    return new RecordTooLargeException(
        "without compression, a batch may have %d bytes, and a request's batches %d"
            .formatted(MAX_BATCH_BYTES, MAX_EXPANDED_REQUEST_BYTES));
  }

  /** Renews the limit that the batches of one request share. */
  void startRequest() {
    remainingBytes = MAX_EXPANDED_REQUEST_BYTES;
  }

  /** Throws an {@link ApiException} if the batch is refused. */
  KafkaBatch decodeBatch(Topic topic, int partition, MemoryRecords records) {
    DefaultRecordBatch batch = readHeader(records);
    int maxBytes = Math.min(remainingBytes, MAX_BATCH_BYTES);
    // A refused batch has cost as much time as one of the maximum size.
    remainingBytes -= maxBytes;
    ByteBuffer encoded = records.buffer();
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    try {
      Bytes expanded =
          decompressor.decompress(
              batch.compressionType(),
              new Bytes(
                  encoded.array(),
                  encoded.arrayOffset() + encoded.position() + headerBytes,
                  encoded.remaining() - headerBytes),
              maxBytes);
      remainingBytes += maxBytes - expanded.length();
      // Lines are shorter than their records, and binary records at most a few bytes longer.
      WireWriter output = new WireWriter(expanded.length() + MAX_VARINT_BYTES);
      int recordCount =
          convertRecords(topic, partition, batch, new WireReader(expanded), output, maxBytes);
      remainingBytes -= Math.max(0, output.getSize() - expanded.length());
      return new KafkaBatch(
          new KafkaBatch.StreamKey(batch.producerId(), partition),
          batch.producerEpoch(),
          batch.baseSequence(),
          recordCount,
          (int) checksum.getValue(),
          output.toBytes().compact(),
          /* isOldest= */ false);
    } catch (ApiException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      // Kafka's LZ4 stream throws even a plain RuntimeException for damaged input.
      throw new InvalidRecordException("the batch is malformed: " + e);
    }
  }

  private static DefaultRecordBatch readHeader(MemoryRecords records) {
    Iterator<MutableRecordBatch> batches = records.batches().iterator();
    if (!batches.hasNext()
        || !(batches.next() instanceof DefaultRecordBatch batch)
        || batch.sizeInBytes() != records.sizeInBytes()) {
      throw new InvalidRecordException("a partition needs exactly one batch, of format version 2");
    }
    if (!batch.isValid()) {
      throw new CorruptRecordException("the batch does not match its checksum");
    }
    if (batch.isTransactional() || batch.isControlBatch()) {
      throw new InvalidRecordException("gtflow has no transactions; remove transactional.id");
    }
    if (!batch.hasProducerId() || batch.producerEpoch() < 0 || batch.baseSequence() < 0) {
      throw new InvalidRecordException(
          "the producer is not idempotent, so its retries would add records twice; set"
              + " enable.idempotence=true and acks=all");
    }
    return batch;
  }

  /** Fills {@code output} and {@link #checksum}, and returns the number of records. */
  private int convertRecords(
      Topic topic,
      int partition,
      DefaultRecordBatch batch,
      WireReader input,
      WireWriter output,
      int maxBytes) {
    checksum.reset();
    SourceKeyRule rule = topic.source().keyRule();
    KeyExtractor producerNames =
        topic.source().isKeyEventTimeProducer() ? rule.createKeyExtractor() : null;
    boolean needsKeys = topic.needsKeys();
    long baseTimestampMillis = batch.baseTimestamp();
    int recordCount = 0;
    // Kafka's varints are those of WireReader.
    for (; input.hasRemaining(); recordCount++) {
      int length = Math.toIntExact(input.readSignedVarLong());
      int laterBytes = input.getRemaining() - length;
      input.readByte(); // The attributes are unused.
      long timestampMillis = baseTimestampMillis + input.readSignedVarLong();
      input.readVarLong(); // Sequences follow from the order, not from the offset delta.
      Bytes key = readField(input);
      Bytes value = readField(input);
      input.readRaw(input.getRemaining() - laterBytes); // The headers.
      if (key == null && needsKeys) {
        throw new InvalidRecordException(
            "the source keeps each key's records in order, so a record needs a Kafka key");
      }
      if (rule.takesBinaryRecords()) {
        addBinaryRecord(output, partition, key, timestampMillis, value);
      } else {
        addLine(output, rule, key, value, producerNames);
      }
      if (output.getSize() > maxBytes) {
        throw createSizeError();
      }
    }
    if (recordCount == 0
        || recordCount != batch.countOrNull()
        || recordCount != batch.lastOffset() - batch.baseOffset() + 1) {
      throw new InvalidRecordException(
          "the batch has " + recordCount + " records, which is 0 or differs from its header");
    }
    if (!rule.takesBinaryRecords()) {
      addToChecksum(output.toBytes());
    }
    return recordCount;
  }

  private static void addLine(
      WireWriter output,
      SourceKeyRule rule,
      @Nullable Bytes key,
      @Nullable Bytes value,
      @Nullable KeyExtractor producerNames) {
    if (value == null) {
      throw new InvalidRecordException("the source takes text, so a value must not be null");
    }
    Text line = Text.wrap(value.array(), value.offset(), value.length());
    checkRecordSize(
        rule.isParsedByProducers() ? LineEncoder.escapeLine(line).getLength() : value.length());
    if (producerNames != null) {
      // In two partitions, a mark could overtake its producer's records. A line without a name is
      // a dead letter.
      Text name = producerNames.extractKey(line);
      if (name.getLength() > 0
          && !new Bytes(name.getArray(), name.getOffset(), name.getLength()).equals(key)) {
        throw new InvalidRecordException(
            "the Kafka key must be the name of the line's event-time producer, so that its marks"
                + " follow its records");
      }
    }
    output.writeBytes(value);
  }

  /** The checksum omits the timestamp, which kafkajs sets again for each attempt. */
  private void addBinaryRecord(
      WireWriter output,
      int partition,
      @Nullable Bytes key,
      long timestampMillis,
      @Nullable Bytes value) {
    byte[] record =
        BinaryRecord.CODEC.encode(
            new BinaryRecord(
                partition,
                Optional.ofNullable(key).map(Bytes::toArray),
                DecodedInput.excludeTimestamp(timestampMillis),
                Optional.ofNullable(value).map(Bytes::toArray)));
    checkRecordSize(record.length);
    output.writeBytes(Bytes.wrap(record));
    addToChecksum(key);
    addToChecksum(value);
  }

  private void addToChecksum(@Nullable Bytes field) {
    checksum.update(field == null ? -1 : field.length());
    if (field != null) {
      checksum.update(field.array(), field.offset(), field.length());
    }
  }

  private static void checkRecordSize(int byteCount) {
    if (byteCount > RecordCursor.MAX_RECORD_BYTES) {
      throw new RecordTooLargeException(
          "a record has " + byteCount + " bytes; the limit is " + RecordCursor.MAX_RECORD_BYTES);
    }
  }

  private static @Nullable Bytes readField(WireReader input) {
    int length = Math.toIntExact(input.readSignedVarLong());
    return length < 0 ? null : input.readRaw(length);
  }
}
