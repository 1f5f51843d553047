package dev.gtflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.CodecException;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Committed records of one sink partition, which are consecutive unless the reader selects some
 * keys. The triple ({@code groupId}, {@code partition}, offset) identifies a record for good.
 *
 * @param records length-prefixed records, for a {@link RecordCursor}
 * @param schema the sink's current one, also for records from before a migration
 * @param history the migrations that led to {@code schema}
 * @param legacyEndOffset the records before this offset are from release 0.1.0 or earlier
 * @param initialPartition the partition that had this one's first hash before any split or merge. A
 *     key keeps it, unless a merge crosses the boundary of two
 * @param skippedOffsets the offsets, relative to {@code firstOffset}, of other readers' records. Do
 *     not modify it
 */
public record SinkBatch(
    int groupId,
    int partition,
    long firstOffset,
    int recordCount,
    Bytes records,
    Schema schema,
    SchemaHistory history,
    long legacyEndOffset,
    int initialPartition,
    BitSet skippedOffsets) {
  private static final JsonFactory JSON = new JsonFactory();

  public SinkBatch(
      int groupId, int partition, long firstOffset, int recordCount, Bytes records, Schema schema) {
    this(groupId, partition, firstOffset, recordCount, records, schema, SchemaHistory.EMPTY);
  }

  SinkBatch(
      int groupId,
      int partition,
      long firstOffset,
      int recordCount,
      Bytes records,
      Schema schema,
      SchemaHistory history) {
    this(groupId, partition, firstOffset, recordCount, records, schema, history, 0);
  }

  public SinkBatch(
      int groupId,
      int partition,
      long firstOffset,
      int recordCount,
      Bytes records,
      Schema schema,
      SchemaHistory history,
      long legacyEndOffset) {
    this(
        groupId,
        partition,
        firstOffset,
        recordCount,
        records,
        schema,
        history,
        legacyEndOffset,
        partition,
        new BitSet());
  }

  /** Returns the offset of each record. */
  public LongStream streamOffsets() {
    return IntStream.iterate(
            skippedOffsets.nextClearBit(0), index -> skippedOffsets.nextClearBit(index + 1))
        .limit(recordCount)
        .mapToLong(index -> firstOffset + index);
  }

  /**
   * Decodes the records. The codec may be of an older or newer version of the sink's type: fields
   * are matched by name, and an enum constant that it lacks fails only the batch that has it.
   */
  public <T> List<T> decode(Codec<T> codec) {
    if (!codec.getSchema().equals(schema)) {
      return convertTo(codec.getSchema()).decode(codec);
    }
    Codec<T> recordCodec = Codecs.normalize(codec);
    int fieldFormCount = recordCodec.equals(codec) ? 0 : countFieldFormRecords();
    List<T> values = new ArrayList<>(recordCount);
    for (RecordCursor cursor = new RecordCursor(records); cursor.advance(); ) {
      values.add(
          (values.size() < fieldFormCount ? codec : recordCodec)
              .decode(cursor.getArray(), cursor.getOffset(), cursor.getLength()));
    }
    return values;
  }

  /** Returns these records in another version of the sink's type, as {@link #decode} reads them. */
  public SinkBatch convertTo(Schema readerSchema) {
    Schema translated = history.translateNames(schema, readerSchema);
    SchemaResolver resolver = new SchemaResolver(MigrationRules.NONE);
    if (resolver.keepsEncoding(translated, readerSchema)) {
      return new SinkBatch(groupId, partition, firstOffset, recordCount, records, readerSchema);
    }
    ValueConverter converter =
        resolver.resolveRecordForm(
            "the codec reads "
                + readerSchema.describeStructure()
                + ", but the sink has "
                + schema.describeStructure(),
            translated,
            readerSchema);
    return new SinkBatch(
        groupId,
        partition,
        firstOffset,
        recordCount,
        SinkConversion.convertRecords(converter, records),
        readerSchema);
  }

  /** Writes each record as one JSON value. */
  public void writeJson(JsonGenerator generator) throws IOException {
    writeRecords(new RecordJsonWriter(schema), generator);
  }

  /** Writes each record as one line of UTF-8 JSON, and flushes {@code output}. */
  public void writeJsonLines(OutputStream output) throws IOException {
    try (JsonGenerator generator = JSON.createGenerator(output)) {
      generator.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
      generator.setRootValueSeparator(new SerializedString("\n"));
      writeJson(generator);
      generator.writeRaw('\n');
    }
  }

  /** Returns each record's JSON text. */
  public List<String> toJson() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      writeJsonLines(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString(UTF_8).lines().toList();
  }

  /** Returns whether the JSON form has unpaired surrogates, which stand for invalid UTF-8. */
  public boolean hasInvalidText() throws IOException {
    try (JsonGenerator generator = JSON.createGenerator(OutputStream.nullOutputStream())) {
      RecordJsonWriter writer = new RecordJsonWriter(schema);
      writeRecords(writer, generator);
      return writer.hasInvalidText();
    }
  }

  /** Returns the records up to the one that reaches {@code maxBytes}, and at least one. */
  public SinkBatch takePrefix(int maxBytes) {
    if (records.length() <= maxBytes) {
      return this;
    }
    int count = 0;
    int length = 0;
    for (RecordCursor cursor = new RecordCursor(records);
        (count == 0 || length < maxBytes) && cursor.advance();
        count++) {
      length = cursor.getOffset() + cursor.getLength() - records.offset();
    }
    return createPrefix(count, length);
  }

  SinkBatch takeRecords(int count) {
    return createPrefix(count, RecordCursor.takeRecords(records, count).length());
  }

  private SinkBatch createPrefix(int count, int length) {
    return new SinkBatch(
        groupId,
        partition,
        firstOffset,
        count,
        records.slice(0, length),
        schema,
        history,
        legacyEndOffset,
        initialPartition,
        skippedOffsets);
  }

  public SinkBatch removePrefix(SinkBatch prefix) {
    int length = prefix.records.length();
    int passedCount =
        skippedOffsets.isEmpty()
            ? prefix.recordCount
            : (int) (prefix.streamOffsets().max().orElseThrow() + 1 - firstOffset);
    return new SinkBatch(
        groupId,
        partition,
        firstOffset + passedCount,
        recordCount - prefix.recordCount,
        records.slice(length, records.length() - length),
        schema,
        history,
        legacyEndOffset,
        initialPartition,
        skippedOffsets.get(passedCount, Math.max(passedCount, skippedOffsets.length())));
  }

  /** Returns this batch of consecutive records without those at {@code indexes}. */
  SinkBatch removeRecords(BitSet indexes) {
    if (indexes.isEmpty()) {
      return this;
    }
    int keptCount = recordCount - indexes.cardinality();
    WireWriter kept =
        new WireWriter((int) ((long) records.length() * keptCount / recordCount * 9 / 8) + 16);
    RecordCursor cursor = new RecordCursor(records);
    int start = records.offset();
    for (int index = 0; cursor.advance(); index++) {
      int end = cursor.getOffset() + cursor.getLength();
      if (!indexes.get(index)) {
        kept.writeRaw(records.array(), start, end - start);
      }
      start = end;
    }
    return new SinkBatch(
        groupId,
        partition,
        firstOffset,
        keptCount,
        kept.toBytes(),
        schema,
        history,
        legacyEndOffset,
        initialPartition,
        indexes);
  }

  SinkBatch withLegacyEndOffset(long offset) {
    return new SinkBatch(
        groupId,
        partition,
        firstOffset,
        recordCount,
        records,
        schema,
        history,
        offset,
        initialPartition,
        skippedOffsets);
  }

  SinkBatch withInitialPartition(int number) {
    return new SinkBatch(
        groupId,
        partition,
        firstOffset,
        recordCount,
        records,
        schema,
        history,
        legacyEndOffset,
        number,
        skippedOffsets);
  }

  /**
   * Release 0.1.0 stored the records of a custom text or byte codec with their length. A sink had
   * one codec, so either all of its legacy records start with their length, or none does.
   */
  private int countFieldFormRecords() {
    int count = 0;
    for (RecordCursor cursor = new RecordCursor(records);
        firstOffset + count < legacyEndOffset && cursor.advance();
        count++) {
      Decoder decoder =
          new Decoder().reset(cursor.getArray(), cursor.getOffset(), cursor.getLength());
      try {
        Codecs.TEXT.read(decoder);
        decoder.requireEnd();
      } catch (CodecException e) {
        return 0;
      }
    }
    return count;
  }

  private void writeRecords(RecordJsonWriter writer, JsonGenerator generator) throws IOException {
    for (RecordCursor cursor = new RecordCursor(records); cursor.advance(); ) {
      writer.writeRecord(generator, cursor.getArray(), cursor.getOffset(), cursor.getLength());
    }
  }
}
