package dev.gtflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Utf8;
import java.io.IOException;
import java.util.List;

/** Prints encoded records as JSON, from their schema alone. */
final class RecordJsonWriter {
  private interface ValueWriter {
    void writeValue(JsonGenerator generator) throws IOException;
  }

  private final Decoder decoder = new Decoder();
  private final ValueWriter root;
  private boolean hasReplacedText;

  RecordJsonWriter(Schema schema) {
    root = createWriter(schema, true);
  }

  void writeRecord(JsonGenerator generator, byte[] array, int offset, int length)
      throws IOException {
    decoder.reset(array, offset, length);
    root.writeValue(generator);
  }

  boolean hasReplacedText() {
    return hasReplacedText;
  }

  private ValueWriter createWriter(Schema schema, boolean isWholeRecord) {
    List<ValueWriter> fields =
        schema.fields().stream().map(field -> createWriter(field.schema(), false)).toList();
    return switch (schema.kind()) {
      case BOOLEAN -> generator -> generator.writeBoolean(decoder.readBoolean());
      case INT -> generator -> generator.writeNumber(decoder.readInt());
      case LONG -> generator -> generator.writeNumber(decoder.readLong());
      case DOUBLE -> generator -> generator.writeNumber(decoder.readDouble());
      case STRING -> generator -> writeString(generator, readText(isWholeRecord));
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
      writeMapKey(generator, readText(false).toString());
      value.writeValue(generator);
    }
    generator.writeEndObject();
  }

  private void writeString(JsonGenerator generator, Text text) throws IOException {
    String decoded = new String(text.getArray(), text.getOffset(), text.getLength(), UTF_8);
    hasReplacedText |= decoded.indexOf('\uFFFD') >= 0 && !decoded.equals(text.toString());
    generator.writeString(decoded);
  }

  /**
   * Escapes the surrogates that stand for invalid UTF-8, because equal names would lose an entry.
   */
  private static void writeMapKey(JsonGenerator generator, String key) throws IOException {
    generator.setHighestNonEscapedChar(Utf8.findUnpairedSurrogate(key, 0) < 0 ? 0 : Byte.MAX_VALUE);
    generator.writeFieldName(key);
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
