package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.Address;
import dev.gtflow.runtime.run.format.KeyFilter;
import dev.gtflow.runtime.run.format.PageDecoder;
import dev.gtflow.runtime.run.format.PageLayout;
import dev.gtflow.runtime.run.format.Position;
import dev.gtflow.runtime.run.format.RecordKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A read of one entry, and its result. */
public final class Lookup {
  final Address address;
  final long fingerprint;
  final boolean hasSubkey;

  /** The references below this index say nothing about the entry. */
  int referenceIndex;

  private @Nullable Bytes value;
  private int schema;
  private long expiry;
  private boolean keepsRecord;
  private @Nullable PageDecoder record;

  /** {@code key} must not change until the look-up has ended. */
  public Lookup(int routingHash, Bytes key, int column, Bytes subkey) {
    address = new Address(Integer.toUnsignedLong(routingHash), key, new Position(column, subkey));
    hasSubkey = !subkey.isEmpty();
    fingerprint =
        KeyFilter.computeFingerprint(address.hash(), key.array(), key.offset(), key.length());
  }

  /** Must precede the look-up if {@link #tryAdvance} follows it. */
  public void keepRecord() {
    keepsRecord = true;
  }

  /**
   * Makes the result the entry that follows in the same page and column, if that is a put without
   * an expiry, and returns its subkey. Newer runs may hide it.
   */
  public @Nullable Bytes tryAdvance() {
    PageDecoder next =
        Objects.requireNonNull(record, "keepRecord was not called, or the entry was not found");
    if (!next.nextRecord()
        || next.getKind() != RecordKind.PUT
        || next.getExpiry() != PageLayout.NO_EXPIRY
        || next.getPosition().getColumn() != address.position().getColumn()) {
      return null;
    }
    value = next.getValue();
    schema = next.getSchema();
    expiry = next.getExpiry();
    return next.getPosition().getSubkey();
  }

  public boolean isFound() {
    return value != null;
  }

  /** Returns an immutable view of a page. Copy what is kept, so that the page can be freed. */
  public Bytes getValue() {
    return Objects.requireNonNull(value, "the entry was not found");
  }

  public int getSchema() {
    return schema;
  }

  public long getExpiry() {
    return expiry;
  }

  void reset() {
    referenceIndex = 0;
    value = null;
  }

  void setResult(PageDecoder put) {
    record = keepsRecord ? put.copy() : null;
    value = put.getValue();
    schema = put.getSchema();
    expiry = put.getExpiry();
  }
}
