package dev.gtflow.runtime.chain;

/** A channel or sink to which an operator chain writes encoded records. */
public interface ChainOutput extends Bounded {
  /** The index for a record that any receiver may process. */
  int ANY_PARTITION = -1;

  /**
   * Copies one record for the receiver at {@code index} in hash order. It never refuses or blocks.
   */
  void write(int index, byte[] array, int offset, int length);
}
