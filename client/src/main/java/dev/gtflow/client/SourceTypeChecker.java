package dev.gtflow.client;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.CodecException;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.graph.SourceKeyRule;
import dev.gtflow.api.plan.JobEndpoints;

/** Refuses records and keys that a source would misread. Failures are illegal arguments. */
record SourceTypeChecker(JobEndpoints.Endpoint source) {
  void checkCodec(Codec<?> codec) {
    requireSchema("", source.schema(), codec);
  }

  /** Another encoding of a key would select another partition, and so reorder its records. */
  void checkKeyCodec(Codec<?> keyCodec) {
    if (source.keyRule().kind() != SourceKeyRule.Kind.PRODUCER_SUPPLIED) {
      throw new IllegalArgumentException(
          "source \"" + source.name() + "\" takes no key from its producers; use send");
    }
    requireSchema("keys of type ", source.key().orElseThrow().schema(), keyCodec);
  }

  /** Requires the slice to be exactly one value of the source's schema. */
  void checkEncodedRecord(byte[] record, int offset, int length) {
    Schema schema = source.schema();
    if (schema.kind() == Schema.Kind.STRING || schema.kind() == Schema.Kind.BYTES) {
      return;
    }
    try {
      Decoder decoder = new Decoder().reset(record, offset, length);
      skipValue(decoder, schema);
      if (decoder.getRemaining() > 0) {
        throw new CodecException(decoder.getRemaining() + " bytes follow the value");
      }
    } catch (CodecException e) {
      throw new IllegalArgumentException(
          "source \"%s\" takes %s, which the record is not: %s"
              .formatted(source.name(), schema.describeStructure(), e.getMessage()),
          e);
    }
  }

  private void requireSchema(String role, Schema expected, Codec<?> codec) {
    if (!codec.getSchema().equals(expected)) {
      throw new IllegalArgumentException(
          "source \"%s\" takes %s%s, not %s"
              .formatted(
                  source.name(),
                  role,
                  expected.describeStructure(),
                  codec.getSchema().describeStructure()));
    }
  }

  private static void skipValue(Decoder decoder, Schema schema) {
    switch (schema.kind()) {
      case BOOLEAN -> readOrdinal(decoder, 2);
      case INT -> decoder.readInt();
      case LONG -> decoder.readLong();
      case DOUBLE -> decoder.readDouble();
      case STRING, BYTES -> decoder.readRaw(decoder.readLength());
      case ENUM -> readOrdinal(decoder, schema.constants().size());
      case OPTIONAL -> skipFields(decoder, schema, readOrdinal(decoder, 2));
      case LIST, MAP -> skipFields(decoder, schema, decoder.readLength());
      case RECORD -> skipFields(decoder, schema, 1);
    }
  }

  private static void skipFields(Decoder decoder, Schema schema, int repeatCount) {
    for (int index = 0; index < repeatCount; index++) {
      schema.fields().forEach(field -> skipValue(decoder, field.schema()));
    }
  }

  private static int readOrdinal(Decoder decoder, int valueCount) {
    long ordinal = decoder.readUnsigned();
    if (ordinal < 0 || ordinal >= valueCount) {
      throw new CodecException("ordinal " + ordinal + " must be below " + valueCount);
    }
    return (int) ordinal;
  }
}
