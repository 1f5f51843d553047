package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;

/**
 * One declared state, for all keys.
 *
 * <p>Every update that a column writes is absolute, such as "field 3 is 7". A full update therefore
 * applies to an empty slot as well as to the previous content.
 */
interface Column {
  boolean isEmpty(int slot);

  /** Writes the slot's changes and, if {@code isFull}, its unchanged content too. */
  void writeUpdate(int slot, boolean isFull, Encoder encoder);

  /** Applies an update, without counting it as a change. */
  void readUpdate(int slot, Decoder decoder);

  /** Consumes an update that is not kept. The slot is empty before and after. */
  default void skipUpdate(int slot, Decoder decoder) {
    readUpdate(slot, decoder);
    discard(slot);
  }

  /** Adds {@code sign} times the slot's entries to a total that must include evicted keys. */
  default void addToTotal(int slot, int sign) {}

  /** Drops the slot's content, without counting that as a change. */
  void discard(int slot);
}
