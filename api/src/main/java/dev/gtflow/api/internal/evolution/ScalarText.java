package dev.gtflow.api.internal.evolution;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.CodecException;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Schema;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/** Encodes a value that an operator has typed, from its schema alone. */
public final class ScalarText {
  private ScalarText() {}

  /** Writes the field form, or throws {@link IllegalArgumentException}. */
  public static void writeValue(Schema schema, String text, Encoder target) {
    try {
      switch (schema.kind()) {
        case BOOLEAN -> target.writeUnsigned(getIndex(List.of("false", "true"), text));
        case INT -> target.writeInt(Integer.parseInt(text));
        case LONG -> target.writeLong(Long.parseLong(text));
        case DOUBLE -> target.writeDouble(Double.parseDouble(text));
        case STRING -> Codecs.STRING.write(target, text);
        case BYTES -> Codecs.BYTES.write(target, Base64.getDecoder().decode(text));
        case ENUM -> target.writeUnsigned(getIndex(schema.constants(), text));
        case OPTIONAL -> {
          target.writeBoolean(true);
          writeValue(schema.fields().get(0).schema(), text, target);
        }
        case FLOAT -> writeObject(schema, Float.valueOf(text), target);
        case DECIMAL -> writeObject(schema, new BigDecimal(text), target);
        case INSTANT -> writeObject(schema, Instant.parse(text), target);
        case DATE -> writeObject(schema, LocalDate.parse(text), target);
        case DURATION -> writeObject(schema, Duration.parse(text), target);
        case UUID -> writeObject(schema, UUID.fromString(text), target);
        case LIST, MAP, RECORD, UNION ->
            throw new IllegalArgumentException("the type is composite");
      }
    } catch (IllegalArgumentException | DateTimeException | CodecException e) {
      throw new IllegalArgumentException(
          "\"" + text + "\" is not a value of " + schema.describeStructure(), e);
    }
  }

  private static int getIndex(List<String> names, String name) {
    if (!names.contains(name)) {
      throw new IllegalArgumentException("expected one of " + names);
    }
    return names.indexOf(name);
  }

  @SuppressWarnings("unchecked") // Each kind has one value class.
  private static void writeObject(Schema schema, Object value, Encoder target) {
    ((Codec<Object>) Encodings.getValueCodec(schema.kind())).write(target, value);
  }
}
