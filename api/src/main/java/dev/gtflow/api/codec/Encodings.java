package dev.gtflow.api.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/** Validates, compares and prints values by their encodings, whatever their classes override. */
public final class Encodings {
  private Encodings() {}

  /** Returns whether two values have the same content. The order of map entries does not count. */
  public static <T> boolean areEqual(Codec<T> codec, T first, T second) {
    byte[] firstBytes = codec.encode(first);
    byte[] secondBytes = codec.encode(second);
    Schema schema = codec.getSchema();
    return Arrays.equals(firstBytes, secondBytes)
        || (firstBytes.length == secondBytes.length
            && schema.containsKind(Schema.Kind.MAP)
            && readTree(schema, new Decoder().reset(firstBytes, 0, firstBytes.length))
                .equals(readTree(schema, new Decoder().reset(secondBytes, 0, secondBytes.length))));
  }

  /** Throws {@link CodecException} unless the range is exactly one record of {@code schema}. */
  public static void requireValidRecord(Schema schema, byte[] array, int offset, int length) {
    if (!schema.isByteSequence()) {
      Decoder decoder = new Decoder().reset(array, offset, length);
      readTree(schema, decoder);
      decoder.requireEnd();
    }
  }

  /** Returns a value's text, or its encoding if {@code toString} omits content. */
  public static <T> String formatValue(Codec<T> codec, T value) {
    String text = String.valueOf(value);
    boolean isDefaultText = text.endsWith("@" + Integer.toHexString(Objects.hashCode(value)));
    if (!isDefaultText && !codec.getSchema().containsKind(Schema.Kind.BYTES)) {
      return text;
    }
    try {
      return formatBytes(codec.encode(value));
    } catch (Exception e) {
      // A fused stage may pass on a record that cannot be encoded.
      return text;
    }
  }

  /** Returns the standard codec of FLOAT, DECIMAL, INSTANT, DATE, DURATION or UUID. */
  @SuppressWarnings("unchecked") // Callers pass it only values of that kind.
  public static Codec<Object> getValueCodec(Schema.Kind kind) {
    return (Codec<Object>) ValueTypes.getCodec(kind);
  }

  public static String formatBytes(byte[] bytes) {
    return "0x" + HexFormat.of().formatHex(bytes);
  }

  private static Object readTree(Schema schema, Decoder decoder) {
    return switch (schema.kind()) {
      case BOOLEAN -> decoder.readBoolean();
      case INT -> decoder.readInt();
      case LONG -> decoder.readLong();
      case DOUBLE -> decoder.readDouble();
      case STRING, BYTES -> Codecs.TEXT.read(decoder);
      case ENUM -> decoder.readOrdinal(schema.name(), schema.constants().size());
      case OPTIONAL -> readElements(schema, decoder, decoder.readBoolean() ? 1 : 0);
      case LIST -> readElements(schema, decoder, decoder.readLength());
      case MAP -> new HashSet<>(readElements(schema, decoder, decoder.readLength()));
      case RECORD -> readFields(schema, decoder);
      case FLOAT, DECIMAL, INSTANT, DATE, DURATION, UUID ->
          getValueCodec(schema.kind()).read(decoder);
      case UNION -> {
        int ordinal = decoder.readOrdinal(schema.name(), schema.fields().size());
        yield List.of(ordinal, readTree(schema.fields().get(ordinal).schema(), decoder));
      }
    };
  }

  private static List<Object> readElements(Schema schema, Decoder decoder, int elementCount) {
    List<Object> elements = new ArrayList<>();
    for (int index = 0; index < elementCount; index++) {
      elements.add(readFields(schema, decoder));
    }
    return elements;
  }

  private static List<Object> readFields(Schema schema, Decoder decoder) {
    List<Object> fields = new ArrayList<>(schema.fields().size());
    for (Schema.Field field : schema.fields()) {
      fields.add(readTree(field.schema(), decoder));
    }
    return fields;
  }
}
