package dev.gtflow.api.format;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Replaces valid lines by the bytes FE 00, which no text begins with, and the record's encoding;
 * see {@link RecordFormat#withProducerParsing}. Not thread-safe.
 */
public final class LineEncoder {
  static final int MARKER_LENGTH = 2;

  private static final byte[] MARKER = {(byte) 0xFE, 0};

  /** Precedes an input line that would be mistaken for an encoding. */
  private static final byte[] ESCAPE = {(byte) 0xFE, 1};

  /** A line that is longer, or whose encoding is, is sent as it is. So both fit in a record. */
  private static final int MAX_BYTES = 64 << 10;

  private final List<FieldSpec> fields;
  private final int keyFieldIndex;
  private final RecordParser parser;
  private final FieldIndex fieldIndex;
  private final Encoder encoder = new Encoder();
  private Text key = Text.of("");

  /** {@code keyFieldIndex} is -1 for a source without a key. */
  public LineEncoder(SourceFormat format, int keyFieldIndex) {
    this.keyFieldIndex = keyFieldIndex;
    fields = format.fields();
    parser = format.createParser();
    fieldIndex = parser.createFieldIndex();
  }

  static boolean isEncoded(Text record) {
    return hasPrefix(record, MARKER) && record.getLength() <= MAX_BYTES;
  }

  /** Returns the record to send for a line that is not encoded. Repeating it changes nothing. */
  public static Text escapeLine(Text line) {
    if (!isEncoded(line)) {
      return line;
    }
    byte[] record =
        ByteBuffer.allocate(MARKER_LENGTH + line.getLength())
            .put(ESCAPE)
            .put(line.toByteArray())
            .array();
    return Text.wrap(record, 0, record.length);
  }

  static Text unescapeLine(Text record) {
    Text rest =
        hasPrefix(record, ESCAPE) ? record.slice(MARKER_LENGTH, record.getLength()) : record;
    return isEncoded(rest) ? rest : record;
  }

  /**
   * Returns the record to send, which is valid until the next call. An invalid line is unchanged.
   */
  public Text encodeLine(Text line) {
    if (line.getLength() <= MAX_BYTES
        && (tryEncodeIndexed(line) || tryEncodeParsed(line))
        && encoder.getLength() <= MAX_BYTES) {
      return Text.wrap(encoder.getArray(), 0, encoder.getLength());
    }
    if (keyFieldIndex >= 0) {
      key = parser.extractKey(line, keyFieldIndex);
    }
    return escapeLine(line);
  }

  /** Returns the key of the last line, as {@link RecordParser#extractKey} does. */
  public Text getKey() {
    return key;
  }

  private static boolean hasPrefix(Text record, byte[] prefix) {
    return record.getLength() > MARKER_LENGTH
        && record.getByte(0) == prefix[0]
        && record.getByte(1) == prefix[1];
  }

  private boolean tryEncodeIndexed(Text line) {
    beginRecord();
    try {
      fieldIndex.locateFields(line);
      for (int index = 0; index < fieldIndex.fields.length; index++) {
        FieldSpec field = fieldIndex.fields[index];
        if (index != keyFieldIndex && field.kind() == Schema.Kind.LONG) {
          encoder.writeLong(fieldIndex.readLong(index, field.scale()));
        } else if (index != keyFieldIndex && field.kind() == Schema.Kind.INT) {
          encoder.writeInt(fieldIndex.readInt(index, field.scale()));
        } else {
          writeField(
              index, fieldIndex.readObject(index, field.unwrapOptional(), field.isOptional()));
        }
      }
      return true;
    } catch (InvalidRecordException e) {
      return false;
    }
  }

  /** Repeats are compared by checksum, so the result must not depend on what the index covers. */
  private boolean tryEncodeParsed(Text line) {
    beginRecord();
    try {
      Object[] values = parser.parseFields(line);
      for (int index = 0; index < values.length; index++) {
        writeField(index, values[index]);
      }
      return true;
    } catch (InvalidRecordException e) {
      return false;
    }
  }

  private void beginRecord() {
    encoder.reset();
    encoder.writeRaw(MARKER, 0, MARKER_LENGTH);
  }

  private void writeField(int index, Object value) {
    writeValue(fields.get(index), value);
    if (index == keyFieldIndex) {
      key = RecordParser.encodeKey(value);
    }
  }

  /** Writes a value of {@link RecordParser#parseFields} in the layout of its {@link Schema}. */
  private void writeValue(FieldSpec field, Object value) {
    switch (field.kind()) {
      case BOOLEAN -> encoder.writeBoolean((Boolean) value);
      case INT -> encoder.writeInt((Integer) value);
      case FLOAT, DECIMAL, INSTANT, DATE, DURATION, UUID, UNION ->
          Encodings.getValueCodec(field.kind()).write(encoder, value);
      case LONG -> encoder.writeLong((Long) value);
      case DOUBLE -> encoder.writeDouble((Double) value);
      case STRING -> Codecs.TEXT.write(encoder, (Text) value);
      case BYTES -> Codecs.BYTES.write(encoder, (byte[]) value);
      case ENUM -> encoder.writeUnsigned((Integer) value);
      case OPTIONAL -> {
        Optional<?> optional = (Optional<?>) value;
        encoder.writeBoolean(optional.isPresent());
        optional.ifPresent(element -> writeValue(field.getElement(), element));
      }
      case LIST -> {
        List<?> list = (List<?>) value;
        encoder.writeUnsigned(list.size());
        list.forEach(element -> writeValue(field.getElement(), element));
      }
      case MAP -> {
        Map<?, ?> map = (Map<?, ?>) value;
        encoder.writeUnsigned(map.size());
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          Codecs.TEXT.write(encoder, (Text) entry.getKey());
          writeValue(field.getElement(), entry.getValue());
        }
      }
      case RECORD -> {
        Object[] values = (Object[]) value;
        for (int index = 0; index < values.length; index++) {
          writeValue(field.children().get(index), values[index]);
        }
      }
    }
  }
}
