package dev.gtflow.runtime.state;

/**
 * Converts between values and the {@link RowLayout} of their schema, for the store's current key.
 * {@link RowStateGenerator} generates the implementations.
 */
abstract class RowConverter<T> {
  final RowTexts texts;

  RowConverter(KeyedStore store) {
    texts = store.texts;
  }

  abstract T readValue(long[] words, int offset);

  /** Returns false if the value does not fit. Any failure leaves {@code words} unchanged. */
  abstract boolean tryWriteValue(T value, long[] words, int offset);
}
