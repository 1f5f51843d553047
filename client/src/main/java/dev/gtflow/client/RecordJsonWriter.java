package dev.gtflow.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import java.io.IOException;
import java.util.List;

/** Prints encoded records as JSON, from their schema alone. */
final class RecordJsonWriter {
  private interface ValueWriter {
    void writeValue(JsonGenerator generator) throws IOException;
  }

  private final Decoder decoder = new Decoder();
  private final ValueWriter root;

  RecordJsonWriter(Schema schema) {
    root = createWriter(schema, true);
  }

  void writeRecord(JsonGenerator generator, byte[] array, int offset, int length)
      throws IOException {
    decoder.reset(array, offset, length);
    root.writeValue(generator);
  }

  private ValueWriter createWriter(Schema schema, boolean isWholeRecord) {
    List<ValueWriter> fields =
        schema.fields().stream().map(field -> createWriter(field.schema(), false)).toList();
    return switch (schema.kind()) {
      case BOOLEAN -> generator -> generator.writeBoolean(decoder.readBoolean());
      case INT -> generator -> generator.writeNumber(decoder.readInt());
      case LONG -> generator -> generator.writeNumber(decoder.readLong());
      case DOUBLE -> generator -> generator.writeNumber(decoder.readDouble());
      case STRING -> generator -> generator.writeString(readText(isWholeRecord).toString());
      case BYTES -> generator -> generator.writeBinary(readText(isWholeRecord).toByteArray());
      case ENUM ->
          generator -> generator.writeString(schema.constants().get((int) decoder.readUnsigned()));
      case OPTIONAL -> generator -> writeOptional(generator, fields.get(0));
      case LIST -> generator -> writeArray(generator, fields.get(0));
      case MAP ->
          schema.fields().get(0).schema().kind() == Schema.Kind.STRING
              ? generator -> writeTextMap(generator, fields.get(1))
              : generator -> writeArray(generator, entry -> writePair(entry, fields));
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
      generator.writeFieldName(readText(false).toString());
      value.writeValue(generator);
    }
    generator.writeEndObject();
  }

  private static void writePair(JsonGenerator generator, List<ValueWriter> fields)
      throws IOException {
    generator.writeStartArray();
    fields.get(0).writeValue(generator);
    fields.get(1).writeValue(generator);
    generator.writeEndArray();
  }
}
