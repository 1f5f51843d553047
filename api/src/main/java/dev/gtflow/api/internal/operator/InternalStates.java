package dev.gtflow.api.internal.operator;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.ValueState;

/**
 * Keyed state of built-in operators that the job's graph does not list, and that checkpoints name
 * only once it is used. A release can thus add it to deployed jobs. Every context that an operator
 * factory gets from the runtime implements this.
 */
public interface InternalStates {
  <T> ValueState<T> getInternalValue(String name, Codec<T> codec);

  <T> ListState<T> getInternalList(String name, Codec<T> elementCodec);

  <V> VersionTable<V> getVersionTable(String name, Codec<V> codec);

  /**
   * Precedes the use of an input record that has waited in the selected key's state, and whose key
   * an upgrade may have changed meanwhile. Returns whether the record still has the selected key.
   */
  boolean checkStoredRecord(int inputIndex, Object record);
}
