package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.format.FieldSpec;
import dev.gtflow.api.format.LineEncoder;
import dev.gtflow.api.format.RecordParser;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.format.ValueLimits;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * How a producer finds a record's key without the job's code.
 *
 * @param delimiter for DELIMITED_FIELD, the ASCII character between fields
 * @param fieldIndex for DELIMITED_FIELD and DECODED_FIELD, the zero-based index of the key field;
 *     for INPUT_PARTITION, the number of partitions
 * @param format the syntax and fields of a source of JSON or CSV, with or without a key
 * @param link the sink that the source reads in place of producers
 */
public record SourceKeyRule(
    Kind kind,
    int delimiter,
    int fieldIndex,
    @Since(2) Optional<SourceFormat> format,
    @Since(4) Optional<SinkLink> link) {
  public static final SourceKeyRule NONE = new SourceKeyRule(Kind.NONE, 0, 0);
  public static final SourceKeyRule PRODUCER_SUPPLIED =
      new SourceKeyRule(Kind.PRODUCER_SUPPLIED, 0, 0);

  /** The origin of the key. */
  public enum Kind {
    /** Records have no key and may go to any partition. */
    NONE,
    /** A field of the line, without surrounding U+0020. A missing field is the empty key. */
    DELIMITED_FIELD,
    /** The producer passes the key, in its codec's record form, with each record. */
    PRODUCER_SUPPLIED,
    /** The value of a field of the format, without its quotes and escapes. */
    DECODED_FIELD,
    /** The key of a {@link BinaryRecord}. A missing one is the empty key. */
    BINARY_KEY,
    /** The producer name of a {@link BinaryRecord}'s partition. */
    INPUT_PARTITION
  }

  public SourceKeyRule {
    if (delimiter < 0 || delimiter > Byte.MAX_VALUE || fieldIndex < 0) {
      throw new IllegalArgumentException(
          "delimiter "
              + delimiter
              + " must be ASCII and fieldIndex "
              + fieldIndex
              + " must not be negative");
    }
  }

  public SourceKeyRule(Kind kind, int delimiter, int fieldIndex) {
    this(kind, delimiter, fieldIndex, Optional.empty());
  }

  public SourceKeyRule(Kind kind, int delimiter, int fieldIndex, Optional<SourceFormat> format) {
    this(kind, delimiter, fieldIndex, format, Optional.empty());
  }

  public static SourceKeyRule ofField(char delimiter, int fieldIndex) {
    return new SourceKeyRule(Kind.DELIMITED_FIELD, delimiter, fieldIndex);
  }

  /** Returns an extractor, which yields the empty key under NONE and throws if lines have none. */
  public KeyExtractor createKeyExtractor() {
    return switch (kind) {
      case NONE -> line -> line.slice(0, 0);
      case DELIMITED_FIELD -> this::extractDelimitedKey;
      case DECODED_FIELD -> {
        RecordParser parser = format.orElseThrow().createParser();
        yield line -> parser.extractKey(line, fieldIndex);
      }
      case BINARY_KEY ->
          record -> {
            byte[] key = decodeBinaryRecord(record).key().orElseGet(() -> new byte[0]);
            return Text.wrap(key, 0, key.length);
          };
      case INPUT_PARTITION ->
          record ->
              Text.of(BinaryRecord.formatProducerName(decodeBinaryRecord(record).partition()));
      case PRODUCER_SUPPLIED ->
          line -> {
            throw new IllegalArgumentException(
                "this source needs a key with every record; use Producer.sendKeyed");
          };
    };
  }

  public boolean takesBinaryRecords() {
    return kind == Kind.BINARY_KEY || kind == Kind.INPUT_PARTITION;
  }

  /** Returns the number of input partitions whose marks the source waits for, if it does. */
  public OptionalInt findInputPartitionCount() {
    return kind == Kind.INPUT_PARTITION ? OptionalInt.of(fieldIndex) : OptionalInt.empty();
  }

  public boolean isParsedByProducers() {
    return format.isPresent() && format.get().isParsedByProducers();
  }

  /** Returns a new encoder, if the source's producers parse its lines. */
  public Optional<LineEncoder> createLineEncoder() {
    return format
        .filter(SourceFormat::isParsedByProducers)
        .map(lines -> new LineEncoder(lines, kind == Kind.NONE ? -1 : fieldIndex));
  }

  /** Returns what running producers and queued lines depend on, so an upgrade must not change. */
  public String describeRouting() {
    String key =
        switch (kind) {
          case NONE -> "no key";
          case PRODUCER_SUPPLIED -> "the producer's key";
          case BINARY_KEY -> "the key of a binary record";
          case INPUT_PARTITION -> "the partition of a binary record";
          case DELIMITED_FIELD -> "field %d between '%c'".formatted(fieldIndex, delimiter);
          case DECODED_FIELD -> {
            FieldSpec field = format.orElseThrow().fields().get(fieldIndex);
            // A line whose key violates its annotations is routed by the empty key.
            yield "field \"" + field.name() + "\"" + describeAnnotations(field);
          }
        };
    return key
        + format.map(lines -> " in " + lines.describeLayout()).orElse("")
        + link.map(sink -> (sink.isComplete() ? " in the events of " : " in ") + sink).orElse("");
  }

  private static BinaryRecord decodeBinaryRecord(Text record) {
    return BinaryRecord.CODEC.decode(record.getArray(), record.getOffset(), record.getLength());
  }

  private static String describeAnnotations(FieldSpec field) {
    ValueLimits limits = field.limits();
    StringBuilder text = new StringBuilder();
    if (limits.isIdentifier()) {
      text.append(" @Identifier(maxLength = %d)".formatted(limits.maximum()));
    } else if (limits.minimum() != Long.MIN_VALUE || limits.maximum() != Long.MAX_VALUE) {
      text.append(" @Range(min = %d, max = %d)".formatted(limits.minimum(), limits.maximum()));
    }
    if (field.scale() != 0 || field.isTruncated()) {
      text.append(
          " @Decimal(scale = %d, truncate = %b)".formatted(field.scale(), field.isTruncated()));
    }
    return text.toString();
  }

  private Text extractDelimitedKey(Text line) {
    int lineEnd = line.getOffset() + line.getLength();
    int keyStart = findKeyStart(line.getArray(), line.getOffset(), lineEnd);
    return Text.wrap(
        line.getArray(), keyStart, findKeyEnd(line.getArray(), keyStart, lineEnd) - keyStart);
  }

  /** Returns the partition of a line under a DELIMITED_FIELD rule. */
  public int computePartition(byte[] line, int offset, int length, int partitionCount) {
    int keyStart = findKeyStart(line, offset, offset + length);
    int keyEnd = findKeyEnd(line, keyStart, offset + length);
    return Partitioner.computePartition(line, keyStart, keyEnd - keyStart, partitionCount);
  }

  /** Returns the array index of the key's first byte under a DELIMITED_FIELD rule. */
  public int findKeyStart(byte[] line, int lineStart, int lineEnd) {
    int position = lineStart;
    for (int skippedFields = 0; skippedFields < fieldIndex && position < lineEnd; position++) {
      if (line[position] == delimiter) {
        skippedFields++;
      }
    }
    while (position < lineEnd && line[position] == ' ' && delimiter != ' ') {
      position++;
    }
    return position;
  }

  /** Returns the array index after the last byte of the key that starts at {@code keyStart}. */
  public int findKeyEnd(byte[] line, int keyStart, int lineEnd) {
    int position = keyStart;
    while (position < lineEnd && line[position] != delimiter) {
      position++;
    }
    while (position > keyStart && line[position - 1] == ' ') {
      position--;
    }
    return position;
  }
}
