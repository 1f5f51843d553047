package dev.gtflow.api.operator;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;

/** The name and element type of one output of a stage. */
public record Output<T>(String name, Codec<T> codec) {
  /** Returns an output of Java records. */
  public static <T extends Record> Output<T> of(String name, Class<T> type) {
    return new Output<>(name, Codecs.ofRecord(type));
  }
}
