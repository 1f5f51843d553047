package dev.gtflow.server.inspect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.ScalarText;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Encodes JSON of the form that {@code read} prints. An omitted optional, list or map is empty. */
final class JsonEncoder {
  private JsonEncoder() {}

  /** Writes the field form, or throws {@link IllegalArgumentException}. */
  static void writeValue(Schema schema, JsonNode value, Encoder target) {
    List<Schema> parts = schema.fields().stream().map(Schema.Field::schema).toList();
    List<String> names = schema.fields().stream().map(Schema.Field::name).toList();
    switch (schema.kind()) {
      case OPTIONAL -> {
        boolean isPresent = !value.isNull() && !value.isMissingNode();
        target.writeBoolean(isPresent);
        if (isPresent) {
          writeValue(
              parts.get(0),
              parts.get(0).kind() == Schema.Kind.OPTIONAL ? value.required(0) : value,
              target);
        }
      }
      case LIST -> {
        requireForm(value.isArray() || value.isMissingNode(), schema, value);
        if (schema.name().equals("set")) {
          writeSet(parts.get(0), value, target);
        } else {
          target.writeUnsigned(value.size());
          value.forEach(element -> writeValue(parts.get(0), element, target));
        }
      }
      case MAP -> {
        requireForm(value.isArray() || value.isObject() || value.isMissingNode(), schema, value);
        target.writeUnsigned(value.size());
        for (Map.Entry<String, JsonNode> entry : value.properties()) {
          ScalarText.writeValue(parts.get(0), entry.getKey(), target);
          writeValue(parts.get(1), entry.getValue(), target);
        }
        for (JsonNode pair : value.isArray() ? value : MissingNode.getInstance()) {
          writeValue(parts.get(0), pair.required(0), target);
          writeValue(parts.get(1), pair.required(1), target);
        }
      }
      case RECORD -> {
        requireForm(
            (value.isObject() || value.isMissingNode())
                && value.properties().stream().allMatch(member -> names.contains(member.getKey())),
            schema,
            value);
        schema
            .fields()
            .forEach(field -> writeValue(field.schema(), value.path(field.name()), target));
      }
      case UNION -> {
        int ordinal =
            value.isObject() && value.size() == 1 ? names.indexOf(value.fieldNames().next()) : -1;
        requireForm(ordinal >= 0, schema, value);
        target.writeUnsigned(ordinal);
        writeValue(parts.get(ordinal), value.path(names.get(ordinal)), target);
      }
      default -> {
        requireForm(value.isValueNode() && !value.isNull(), schema, value);
        ScalarText.writeValue(schema, value.asText(), target);
      }
    }
  }

  /** Sorts the elements by their record form, as the codec of a set does. */
  private static void writeSet(Schema elementSchema, JsonNode elements, Encoder target) {
    Map<byte[], byte[]> fieldFormsByRecordForm = new TreeMap<>(Arrays::compareUnsigned);
    for (JsonNode element : elements) {
      Encoder encoder = new Encoder();
      writeValue(elementSchema, element, encoder);
      byte[] field = encoder.toByteArray();
      fieldFormsByRecordForm.put(
          elementSchema.isByteSequence()
              ? Codecs.BYTES.read(new Decoder().reset(field, 0, field.length))
              : field,
          field);
    }
    target.writeUnsigned(fieldFormsByRecordForm.size());
    fieldFormsByRecordForm.values().forEach(field -> target.writeRaw(field, 0, field.length));
  }

  private static void requireForm(boolean isValid, Schema schema, JsonNode value) {
    if (!isValid) {
      throw new IllegalArgumentException(
          "expected "
              + schema.describeStructure()
              + ", got "
              + (value.isMissingNode() ? "no value" : value));
    }
  }
}
