package dev.gtflow.runtime.chain;

/** A channel or sink to which an operator chain writes encoded records. */
public interface ChainOutput extends Bounded {
  /** The partition of a record that any receiver may process. */
  int ANY_PARTITION = -1;

  /** Copies one record. It never refuses or blocks. */
  void write(int partition, byte[] array, int offset, int length);
}
