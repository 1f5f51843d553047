package dev.gtflow.runtime.chain;

import java.util.function.IntSupplier;

/** Routes ordered records to a stage without a key, by the hash that each carries. */
final class HashForwarder {
  private final IntSupplier hashGetter;
  private final Receivers receivers;
  private int hash;

  HashForwarder(IntSupplier hashGetter, Receivers receivers) {
    this.hashGetter = hashGetter;
    this.receivers = receivers;
  }

  int computeHash() {
    hash = hashGetter.getAsInt();
    return hash;
  }

  /** Returns the receiver of the record of the last {@link #computeHash}. */
  int selectIndex() {
    return receivers.selectIndex(hash);
  }
}
