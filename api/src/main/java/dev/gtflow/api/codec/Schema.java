package dev.gtflow.api.codec;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The layout of a codec's bytes as plain data, so that records can be compared and printed without
 * the job's classes.
 *
 * @param name the name shown in messages; for records and enums, the simple class name
 * @param fields a record's components; the element of a list or optional; a map's key and value
 * @param constants an enum's constant names, by ordinal
 */
public record Schema(Kind kind, String name, List<Field> fields, List<String> constants) {
  /** The encodings. Lengths, counts and ordinals are unsigned varints. */
  public enum Kind {
    /** One byte, 0 or 1. */
    BOOLEAN,
    /** A zigzag varint. */
    INT,
    /** A zigzag varint. */
    LONG,
    /** Eight little-endian IEEE 754 bytes. */
    DOUBLE,
    /** A length and UTF-8 bytes. The record form omits the length. */
    STRING,
    /** A length and bytes. The record form omits the length. */
    BYTES,
    /** An ordinal. */
    ENUM,
    /** A boolean, then the element if it is true. */
    OPTIONAL,
    /** A count, then the elements. */
    LIST,
    /** A count, then alternating keys and values. */
    MAP,
    /** The fields in order. */
    RECORD,
    /** The IEEE 754 bits as an INT. */
    FLOAT,
    /** The scale as an INT, then the unscaled value as big-endian two's-complement BYTES. */
    DECIMAL,
    /** The seconds since the Unix epoch and the nanoseconds, each as a LONG. */
    INSTANT,
    /** The days since the Unix epoch as a LONG. */
    DATE,
    /** The seconds and the nanoseconds, each as a LONG. */
    DURATION,
    /** The high and the low half, each as a LONG. */
    UUID,
    /** The ordinal of one of the fields, which are records sorted by name, then that field. */
    UNION
  }

  /** A named part of a composite schema. */
  public record Field(String name, Schema schema) {}

  public Schema {
    fields = List.copyOf(fields);
    constants = List.copyOf(constants);
  }

  static Schema ofScalar(Kind kind) {
    return new Schema(kind, kind.name().toLowerCase(Locale.ROOT), List.of(), List.of());
  }

  /** Returns whether this is text or bytes, whose record form omits the length. */
  public boolean isByteSequence() {
    return kind == Kind.STRING || kind == Kind.BYTES;
  }

  /** Returns whether this schema or one nested in it has {@code expectedKind}. */
  public boolean containsKind(Kind expectedKind) {
    return kind == expectedKind
        || fields.stream().anyMatch(field -> field.schema().containsKind(expectedKind));
  }

  /** Returns the number of levels, which is 1 for a schema without fields. */
  public int computeDepth() {
    return 1 + fields.stream().mapToInt(field -> field.schema().computeDepth()).max().orElse(0);
  }

  /** Returns the whole structure, such as {@code Alert(truckId: string, seq: long)}. */
  public String describeStructure() {
    return switch (kind) {
      case BOOLEAN,
          INT,
          LONG,
          DOUBLE,
          STRING,
          BYTES,
          FLOAT,
          DECIMAL,
          INSTANT,
          DATE,
          DURATION,
          UUID ->
          name;
      case ENUM -> name + "{" + String.join(", ", constants) + "}";
      case OPTIONAL, LIST, MAP, UNION ->
          fields.stream()
              .map(field -> field.schema().describeStructure())
              .collect(Collectors.joining(", ", name + "<", ">"));
      case RECORD ->
          fields.stream()
              .map(field -> field.name() + ": " + field.schema().describeStructure())
              .collect(Collectors.joining(", ", name + "(", ")"));
    };
  }
}
