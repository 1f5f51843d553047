package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.Address;
import dev.gtflow.runtime.run.format.PageDecoder;
import dev.gtflow.runtime.run.format.Position;
import dev.gtflow.runtime.run.format.RecordKind;
import dev.gtflow.runtime.run.read.MergeCursor.Step;
import java.util.function.Function;

/**
 * Iterates over live entries in ascending order. It retains no run: after a flush or a compaction,
 * it continues behind its last entry in the present runs. The getters need a successful {@link
 * #next}.
 */
public final class EntryCursor {
  private enum State {
    BEFORE_KEY,
    IN_KEY,
    ENDED
  }

  private final RunReader reader;
  private final Position end;
  private final Function<Address, MergeCursor> opener;
  private Address start;
  private MergeCursor merge;
  private long version;
  private State state = State.BEFORE_KEY;
  private boolean hasEntry;
  private boolean isKeySkipped;

  EntryCursor(
      RunReader reader, Address start, Position end, Function<Address, MergeCursor> opener) {
    this.reader = reader;
    this.start = start;
    this.end = end;
    this.opener = opener;
    merge = opener.apply(start);
    version = reader.getVersion();
  }

  /** Moves to the next entry, unless there is none. It may block. */
  public boolean next() {
    if (version != reader.getVersion() && state != State.ENDED) {
      reopenMerge();
    }
    hasEntry = false;
    isKeySkipped = false;
    while (!hasEntry && state != State.ENDED) {
      Step step = state == State.IN_KEY ? merge.tryNextRecord() : merge.tryNextKey();
      if (step == Step.BLOCKED) {
        reader.awaitPages(merge);
      } else if (state == State.BEFORE_KEY) {
        state = step == Step.FOUND ? State.IN_KEY : State.ENDED;
      } else if (step == Step.END || merge.getRecord().getPosition().compareWith(end) >= 0) {
        state = State.BEFORE_KEY;
      } else {
        hasEntry = merge.getKind() == RecordKind.PUT && !reader.isExpired(merge.getRecord());
      }
    }
    return hasEntry;
  }

  /** Makes {@link #next} continue with the next key, without reading the rest of this one. */
  public void skipKey() {
    state = State.BEFORE_KEY;
    isKeySkipped = true;
  }

  public int getHash() {
    return (int) merge.getRecord().getHash();
  }

  /** Returns an immutable view of a page. */
  public Bytes getKey() {
    return merge.getRecord().getKey();
  }

  public int getColumn() {
    return merge.getRecord().getPosition().getColumn();
  }

  /** Returns a view that is valid only until the next call of {@link #next}. */
  public Bytes getSubkey() {
    return merge.getRecord().getPosition().getSubkey();
  }

  /** Returns an immutable view of a page. */
  public Bytes getValue() {
    return merge.getRecord().getValue();
  }

  public int getSchema() {
    return merge.getRecord().getSchema();
  }

  public long getExpiry() {
    return merge.getRecord().getExpiry();
  }

  private void reopenMerge() {
    if (hasEntry) {
      PageDecoder record = merge.getRecord();
      Position position = new Position();
      position.copyFrom(isKeySkipped ? Position.KEY_END : record.getPosition());
      position.moveToSuccessor();
      start = new Address(record.getHash(), record.getKey(), position);
    }
    merge = opener.apply(start);
    version = reader.getVersion();
    state = State.BEFORE_KEY;
  }
}
