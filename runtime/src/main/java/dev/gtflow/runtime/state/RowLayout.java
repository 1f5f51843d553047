package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;

/**
 * How a value is stored as words of a row. The layout follows from the schema alone, and is part of
 * the checkpoint format: a word for each number, boolean and enum, two for a {@linkplain RowTexts
 * text}, and a word of 0 or 1 before an optional value, which is all zeros if it is absent.
 */
final class RowLayout {
  private static final int MAX_WORD_COUNT = 32;

  private RowLayout() {}

  /**
   * Returns the words of a value state, which is an optional value, or 0 if it has no such layout.
   */
  static int countStateWords(Schema schema) {
    int wordCount = 1 + countWords(schema);
    return wordCount > MAX_WORD_COUNT || schema.isByteSequence() ? 0 : wordCount;
  }

  static int countWords(Schema schema) {
    int fieldWordCount =
        schema.fields().stream().mapToInt(field -> countWords(field.schema())).sum();
    return switch (schema.kind()) {
      case BOOLEAN, INT, LONG, DOUBLE, ENUM -> 1;
      case STRING -> RowTexts.WORD_COUNT;
      case OPTIONAL -> 1 + fieldWordCount;
      case RECORD -> fieldWordCount;
      case BYTES, LIST, MAP, FLOAT, DECIMAL, INSTANT, DATE, DURATION, UUID, UNION -> MAX_WORD_COUNT;
    };
  }

  /** Writes the field form of the value at {@code offset}. */
  static void encodeWords(
      Schema schema, long[] words, int offset, RowTexts texts, Encoder encoder) {
    switch (schema.kind()) {
      case BOOLEAN, ENUM -> encoder.writeUnsigned(words[offset]);
      case INT, LONG -> encoder.writeLong(words[offset]);
      case DOUBLE -> encoder.writeDouble(Double.longBitsToDouble(words[offset]));
      case STRING -> Codecs.TEXT.write(encoder, texts.readText(words, offset));
      case OPTIONAL -> {
        encoder.writeUnsigned(words[offset]);
        if (words[offset] != 0) {
          encodeWords(schema.fields().get(0).schema(), words, offset + 1, texts, encoder);
        }
      }
      case RECORD -> {
        int fieldOffset = offset;
        for (Schema.Field field : schema.fields()) {
          encodeWords(field.schema(), words, fieldOffset, texts, encoder);
          fieldOffset += countWords(field.schema());
        }
      }
      case BYTES, LIST, MAP, FLOAT, DECIMAL, INSTANT, DATE, DURATION, UUID, UNION ->
          throw new IllegalArgumentException(schema.kind() + " has no row layout");
    }
  }
}
