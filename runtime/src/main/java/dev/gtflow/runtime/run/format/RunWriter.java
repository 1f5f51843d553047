package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Builds a flush in memory. Keys must ascend by (unsigned hash, bytes), and each key's writes by
 * (column, subkey). A range deletion counts as its first position, and precedes a write of that
 * position. It hides only earlier flushes, and may overlap other ranges. All arguments are copied.
 */
public final class RunWriter {
  public static final long NO_EXPIRY = PageLayout.NO_EXPIRY;

  /** A finished run. */
  public record Result(RunDescriptor descriptor, ChunkedBytes content) {}

  /** The progress of the present key's range tombstone. */
  private enum RangeState {
    NONE,
    /** It starts at the last position, where a write may still replace its first record. */
    PENDING,
    OPEN
  }

  private final RunEncoder encoder;
  private final ChunkedBytes content;
  private final HashRange range;
  private final BitSet filteredColumns = new BitSet();
  private final Position rangeEnd = new Position();
  private Position position = new Position();
  private Position lastPosition = new Position();
  private boolean isLastPositionWritten;
  private RangeState rangeState = RangeState.NONE;
  private long hash = -1;
  private final WireWriter key = new WireWriter();

  /** Creates a writer that refuses keys outside {@code range}. */
  public RunWriter(long runId, HashRange range, int pageBytes, int chunkBytes) {
    this.range = range;
    List<Bytes> chunks = new ArrayList<>();
    content = new ChunkedBytes(chunks, chunkBytes);
    encoder = new RunEncoder(runId, pageBytes, chunkBytes, filteredColumns, chunks::add);
  }

  /** Returns the size of the run so far. */
  public long getByteCount() {
    return encoder.getByteCount();
  }

  /** Returns the columns whose subkeys get filters. The caller may add one before it writes it. */
  public BitSet getFilteredColumns() {
    return filteredColumns;
  }

  public void startKey(int routingHash, Bytes nextKey) {
    long nextHash = Integer.toUnsignedLong(routingHash);
    if (!range.containsHash(routingHash)
        || nextHash < hash
        || (nextHash == hash && !isAboveKey(nextKey))) {
      throw new IllegalArgumentException(
          "a key with hash %08x must be within %s and above the previous key, whose hash is %08x"
              .formatted(routingHash, range, hash));
    }
    endKey();
    hash = nextHash;
    key.reset();
    key.writeRaw(nextKey);
    encoder.startKey(hash, nextKey.array(), nextKey.offset(), nextKey.length());
    lastPosition.moveToKeyStart();
    isLastPositionWritten = false;
  }

  public void put(int column, Bytes subkey, int schema, long expiry, Bytes value) {
    put(
        column,
        subkey.array(),
        subkey.offset(),
        subkey.length(),
        schema,
        expiry,
        value.array(),
        value.offset(),
        value.length());
  }

  /** The entry vanishes once its column's expiry time reaches {@code expiry}. */
  public void put(
      int column,
      byte[] subkey,
      int subkeyOffset,
      int subkeyLength,
      int schema,
      long expiry,
      byte[] value,
      int valueOffset,
      int valueLength) {
    moveTo(column, subkey, subkeyOffset, subkeyLength);
    encoder.addPut(lastPosition, startWrite(), schema, expiry, value, valueOffset, valueLength);
  }

  /**
   * Is faster than {@link #put}, which must follow if it returns false. The last write must be a
   * put of the same column and lengths, with a subkey of at least eight bytes.
   *
   * @param previousPrefix the first eight bytes of that subkey, as a big-endian number
   * @param prefix those of this subkey, which must be higher
   * @param source has the rest of the subkey at {@code offset}, and then the value
   */
  public boolean tryPutSimilar(
      int column, long previousPrefix, long prefix, byte[] source, int offset) {
    if (rangeState != RangeState.NONE
        || Long.compareUnsigned(prefix, previousPrefix) <= 0
        || !encoder.tryAddSimilarPut(column, previousPrefix, prefix, source, offset)) {
      return false;
    }
    lastPosition.replaceSubkey(prefix, source, offset);
    return true;
  }

  public void delete(int column, Bytes subkey) {
    moveTo(column, subkey.array(), subkey.offset(), subkey.length());
    encoder.addDeletion(lastPosition, startWrite());
  }

  /** Deletes the subkeys from {@code from} up to, but excluding, {@code to} or the column's end. */
  public void deleteRange(int column, Bytes from, @Nullable Bytes to) {
    moveTo(column, from.array(), from.offset(), from.length());
    if (to == null) {
      position.set(column + 1, from.array(), 0, 0);
    } else {
      position.set(column, to.array(), to.offset(), to.length());
    }
    startRange(position);
  }

  public void deleteColumn(int column) {
    deleteRange(column, Bytes.EMPTY, null);
  }

  /** Deletes all columns. It must precede the key's other writes. */
  public void deleteKey() {
    moveTo(0, Bytes.EMPTY.array(), 0, 0);
    startRange(Position.KEY_END);
  }

  /** Returns the run, or empty if it has no records. */
  public Optional<Result> finish() {
    endKey();
    return encoder.finish().map(descriptor -> new Result(descriptor, content));
  }

  private boolean isAboveKey(Bytes nextKey) {
    Bytes previous = key.toBytes();
    return Arrays.compareUnsigned(
            nextKey.array(), nextKey.offset(), nextKey.end(), previous.array(), 0, previous.end())
        > 0;
  }

  /** Checks the order, and makes the arguments the last position. */
  private void moveTo(int column, byte[] subkey, int offset, int length) {
    Position next = position;
    next.set(Objects.checkIndex(column, Position.MAX_COLUMN + 1), subkey, offset, length);
    int order = next.compareWith(lastPosition);
    if (hash < 0 || order < 0 || (order == 0 && isLastPositionWritten)) {
      throw new IllegalArgumentException(
          "position %s must follow startKey and position %s".formatted(next, lastPosition));
    }
    if (order > 0) {
      writeRangeBelow(next);
    }
    position = lastPosition;
    lastPosition = next;
    isLastPositionWritten = false;
  }

  /** Returns whether a range tombstone covers the record that the caller adds. */
  private boolean startWrite() {
    isLastPositionWritten = true;
    if (rangeState == RangeState.NONE) {
      return false;
    }
    boolean covers = rangeEnd.compareWith(lastPosition) > 0;
    rangeState = covers ? RangeState.OPEN : RangeState.NONE;
    return covers;
  }

  private void startRange(Position end) {
    if (end.compareWith(lastPosition) > 0) {
      if (rangeState == RangeState.NONE || end.compareWith(rangeEnd) > 0) {
        rangeEnd.copyFrom(end);
      }
      rangeState = RangeState.PENDING;
    }
  }

  /**
   * Writes the bounds of the range tombstone that lie below {@code next}. An end at {@code next}
   * stays open, since a position has only one record.
   */
  private void writeRangeBelow(Position next) {
    if (rangeState == RangeState.PENDING) {
      encoder.addDeletion(lastPosition, true);
      rangeState = RangeState.OPEN;
    }
    if (rangeState == RangeState.OPEN && rangeEnd.compareWith(next) < 0) {
      encoder.addRangeEnd(rangeEnd);
      rangeState = RangeState.NONE;
    }
  }

  private void endKey() {
    writeRangeBelow(Position.KEY_END);
    rangeState = RangeState.NONE;
  }
}
