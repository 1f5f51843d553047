package dev.gtflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Utf8;
import dev.gtflow.protocol.wire.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/** Prints encoded records as JSON, from their schema alone. */
public final class RecordJsonWriter {
  /** Its group matches the escape of an invalid byte, but not a surrogate pair's second half. */
  public static final Pattern INVALID_BYTE_ESCAPE =
      Pattern.compile("\\\\(?:\\\\|u(?i:D[89AB])..\\\\u....|u((?i:DC)\\p{XDigit}{2}))");

  private static final JsonFactory FACTORY = new JsonFactory();

  private interface ValueWriter {
    void writeValue(JsonGenerator generator) throws IOException;
  }

  private final Decoder decoder = new Decoder();
  private final ValueWriter root;
  private boolean hasInvalidText;
  private boolean keepsNegativeScales;

  RecordJsonWriter(Schema schema) {
    root = createWriter(schema, true);
  }

  /** Returns a writer of the JSON that {@link #formatExactly} returns. */
  public static RecordJsonWriter createExactWriter(Schema schema) {
    RecordJsonWriter writer = new RecordJsonWriter(schema);
    writer.keepsNegativeScales = true;
    return writer;
  }

  /** Returns JSON that determines the bytes: a decimal with a negative scale gets an exponent. */
  public static String formatExactly(Schema schema, Bytes record) {
    return createExactWriter(schema).formatRecord(record);
  }

  String formatRecord(Bytes record) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      writeRecord(generator, record.array(), record.offset(), record.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString(UTF_8);
  }

  /** Returns equivalent JSON for Jackson, which refuses such escapes in a member name. */
  public static String unescapeInvalidBytes(String json) {
    return json.indexOf('\\') < 0
        ? json
        : INVALID_BYTE_ESCAPE
            .matcher(json)
            .replaceAll(
                match ->
                    match.group(1) == null
                        ? "$0"
                        : Character.toString(Integer.parseInt(match.group(1), 16)));
  }

  public void writeRecord(JsonGenerator generator, byte[] array, int offset, int length)
      throws IOException {
    decoder.reset(array, offset, length);
    root.writeValue(generator);
  }

  boolean hasInvalidText() {
    return hasInvalidText;
  }

  private ValueWriter createWriter(Schema schema, boolean isWholeRecord) {
    List<ValueWriter> fields =
        schema.fields().stream().map(field -> createWriter(field.schema(), false)).toList();
    return switch (schema.kind()) {
      case BOOLEAN -> generator -> generator.writeBoolean(decoder.readBoolean());
      case INT -> generator -> generator.writeNumber(decoder.readInt());
      case LONG -> generator -> generator.writeNumber(decoder.readLong());
      case DOUBLE -> generator -> generator.writeNumber(decoder.readDouble());
      case STRING ->
          generator -> writeText(generator, readText(isWholeRecord), /* isMapKey= */ false);
      case BYTES -> generator -> generator.writeBinary(readText(isWholeRecord).toByteArray());
      case ENUM ->
          generator -> generator.writeString(schema.constants().get((int) decoder.readUnsigned()));
      case OPTIONAL ->
          // Without the array, null would stand for the absence of either level.
          schema.fields().get(0).schema().kind() == Schema.Kind.OPTIONAL
              ? generator -> writeOptional(generator, element -> writeTuple(element, fields))
              : generator -> writeOptional(generator, fields.get(0));
      case LIST -> generator -> writeArray(generator, fields.get(0));
      case MAP ->
          schema.fields().get(0).schema().kind() == Schema.Kind.STRING
              ? generator -> writeTextMap(generator, fields.get(1))
              : generator -> writeArray(generator, entry -> writeTuple(entry, fields));
      case RECORD -> createObjectWriter(schema, fields);
      case FLOAT -> generator -> generator.writeNumber(Codecs.FLOAT.read(decoder));
      case DECIMAL ->
          generator -> generator.writeNumber(formatDecimal(Codecs.DECIMAL.read(decoder)));
      case INSTANT, DATE, DURATION, UUID ->
          generator ->
              generator.writeString(
                  Encodings.getValueCodec(schema.kind()).read(decoder).toString());
      case UNION ->
          generator -> {
            int ordinal = (int) decoder.readUnsigned();
            generator.writeStartObject();
            generator.writeFieldName(schema.fields().get(ordinal).name());
            fields.get(ordinal).writeValue(generator);
            generator.writeEndObject();
          };
    };
  }

  private static ValueWriter createObjectWriter(Schema schema, List<ValueWriter> fields) {
    List<SerializedString> names =
        schema.fields().stream().map(field -> new SerializedString(field.name())).toList();
    return generator -> {
      generator.writeStartObject();
      for (int index = 0; index < fields.size(); index++) {
        generator.writeFieldName(names.get(index));
        fields.get(index).writeValue(generator);
      }
      generator.writeEndObject();
    };
  }

  private String formatDecimal(BigDecimal value) {
    return (keepsNegativeScales && value.scale() < 0) ? value.toString() : value.toPlainString();
  }

  private Text readText(boolean isWholeRecord) {
    return decoder.readRaw(isWholeRecord ? decoder.getRemaining() : decoder.readLength());
  }

  private void writeOptional(JsonGenerator generator, ValueWriter element) throws IOException {
    if (decoder.readBoolean()) {
      element.writeValue(generator);
    } else {
      generator.writeNull();
    }
  }

  private void writeArray(JsonGenerator generator, ValueWriter element) throws IOException {
    generator.writeStartArray();
    for (long remaining = decoder.readUnsigned(); remaining > 0; remaining--) {
      element.writeValue(generator);
    }
    generator.writeEndArray();
  }

  private void writeTextMap(JsonGenerator generator, ValueWriter value) throws IOException {
    generator.writeStartObject();
    for (long remaining = decoder.readUnsigned(); remaining > 0; remaining--) {
      writeText(generator, readText(false), /* isMapKey= */ true);
      value.writeValue(generator);
    }
    generator.writeEndObject();
  }

  /**
   * Escapes the surrogates that stand for invalid UTF-8, so that different texts stay different.
   */
  private void writeText(JsonGenerator generator, Text text, boolean isMapKey) throws IOException {
    String decoded = text.toString();
    boolean isInvalid = Utf8.findUnpairedSurrogate(decoded, 0) >= 0;
    hasInvalidText |= isInvalid;
    generator.setHighestNonEscapedChar(isInvalid ? Byte.MAX_VALUE : 0);
    if (isMapKey) {
      generator.writeFieldName(decoded);
    } else {
      generator.writeString(decoded);
    }
    generator.setHighestNonEscapedChar(0);
  }

  private static void writeTuple(JsonGenerator generator, List<ValueWriter> fields)
      throws IOException {
    generator.writeStartArray();
    for (ValueWriter field : fields) {
      field.writeValue(generator);
    }
    generator.writeEndArray();
  }
}
