package dev.gtflow.api.library;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import java.util.function.BiFunction;

/**
 * Folds a window's records into an accumulator of type {@code A}, and turns that into a result of
 * type {@code R}.
 */
public record WindowAggregate<K, T, A, R>(
    Codec<A> accumulatorCodec,
    A initialValue,
    BiFunction<A, T, A> addFunction,
    Codec<R> resultCodec,
    ResultFunction<K, A, R> resultFunction) {
  /** Creates the result of a closed window. */
  @FunctionalInterface
  public interface ResultFunction<K, A, R> {
    R createResult(K key, Window window, A accumulator);
  }

  /** Returns an aggregate that counts records. */
  public static <K, T, R> WindowAggregate<K, T, Long, R> ofCount(
      Codec<R> resultCodec, ResultFunction<K, Long, R> resultFunction) {
    return new WindowAggregate<>(
        Codecs.LONG, 0L, (count, record) -> count + 1, resultCodec, resultFunction);
  }
}
