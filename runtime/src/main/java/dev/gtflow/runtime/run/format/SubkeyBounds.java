package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;

/**
 * Summarizes the subkeys of one data page for its index, so that a look-up of a subkey reads only
 * the runs that may mention it. Most runs have a key whose map grows at one end, but each has other
 * subkeys of it.
 *
 * <p>For each key and column, the first eight bytes of every subkey that the page writes or deletes
 * are either at most the end of its last range tombstone, or between a low and a high bound. A
 * summary names its key and column by a hash, so a collision costs only a read.
 */
final class SubkeyBounds {
  /** The column of a summary that stands for all columns of its key. */
  private static final int ANY_COLUMN = -1;

  private static final int TAG_MASK = 0xFFFE;
  private static final int HAS_RANGE_END = 1;
  private static final long MAX_PREFIX = -1;

  private final WireWriter output = new WireWriter();
  private long previousLow;
  private long fingerprint;
  private int column;
  private boolean isCovering;
  private boolean hasRangeEnd;
  private boolean hasBounds;
  private long rangeEnd;
  private long low;
  private long high;

  /** Returns whether a page with {@code summaries} may decide a non-empty subkey. */
  static boolean mayMention(Bytes summaries, long fingerprint, Position position) {
    int tag = computeTag(fingerprint, position.getColumn());
    int anyColumnTag = computeTag(fingerprint, ANY_COLUMN);
    long prefix = position.getSubkeyPrefix();
    WireReader reader = new WireReader(summaries);
    for (long low = 0; reader.hasRemaining(); ) {
      int header = reader.readByte() | reader.readByte() << Byte.SIZE;
      low += reader.readSignedVarLong();
      boolean isMentioned = Long.compareUnsigned(prefix - low, reader.readVarLong()) <= 0;
      if ((header & HAS_RANGE_END) != 0) {
        isMentioned |= Long.compareUnsigned(prefix, low - reader.readVarLong()) <= 0;
      }
      if ((header & TAG_MASK) == anyColumnTag || ((header & TAG_MASK) == tag && isMentioned)) {
        return true;
      }
    }
    return false;
  }

  void startKey(long keyFingerprint) {
    endKey();
    fingerprint = keyFingerprint;
  }

  void addRecord(Position position, RecordKind kind, boolean covers) {
    boolean hasSubkey = position.length > Position.COLUMN_BYTES;
    if (position.getColumn() != column) {
      endColumn(hasSubkey || position.getColumn() != column + 1);
      column = position.getColumn();
    }
    isCovering = covers;
    if (kind == RecordKind.RANGE_END && hasSubkey) {
      hasRangeEnd = true;
      hasBounds = false;
      rangeEnd = position.getSubkeyPrefix();
    } else if (hasSubkey || covers) {
      high = position.getSubkeyPrefix();
      low = hasBounds ? low : high;
      hasBounds = true;
    }
  }

  /** Returns the page's summaries, which are valid until the next record. */
  Bytes finishPage() {
    endKey();
    Bytes summaries = output.toBytes();
    output.reset();
    previousLow = 0;
    return summaries;
  }

  private void endKey() {
    endColumn(true);
  }

  private void endColumn(boolean mayCoverLaterColumns) {
    if (hasBounds || hasRangeEnd) {
      low = hasBounds ? low : rangeEnd;
      high = isCovering ? MAX_PREFIX : hasBounds ? high : rangeEnd;
      writeSummary(computeTag(fingerprint, column) | (hasRangeEnd ? HAS_RANGE_END : 0));
    }
    if (isCovering && mayCoverLaterColumns) {
      high = low;
      writeSummary(computeTag(fingerprint, ANY_COLUMN));
    }
    isCovering = false;
    hasBounds = false;
    hasRangeEnd = false;
  }

  private void writeSummary(int header) {
    output.writeByte(header);
    output.writeByte(header >>> Byte.SIZE);
    output.writeSignedVarLong(low - previousLow);
    output.writeVarLong(high - low);
    if ((header & HAS_RANGE_END) != 0) {
      output.writeVarLong(low - rangeEnd);
    }
    previousLow = low;
  }

  private static int computeTag(long fingerprint, int column) {
    return (int) KeyFilter.mixBits(fingerprint + column) & TAG_MASK;
  }
}
