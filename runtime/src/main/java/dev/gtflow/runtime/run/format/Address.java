package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.wire.Bytes;

/**
 * A location in the order of runs.
 *
 * @param hash the unsigned routing hash
 */
public record Address(long hash, Bytes key, Position position) {
  /** Returns the address that precedes all records of {@code hash}. */
  public static Address createHashStart(long hash) {
    return new Address(hash, Bytes.EMPTY, new Position());
  }
}
