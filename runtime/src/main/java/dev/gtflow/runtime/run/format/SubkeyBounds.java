package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * Summarizes the subkeys of one data page for its index, so that a look-up of a subkey reads only
 * the runs that may mention it. Most runs have a key whose map grows at one end, but each has other
 * subkeys of it.
 *
 * <p>For each key and column, the first eight bytes of every subkey that the page writes or deletes
 * are either at most the end of its last range tombstone or of its leading deletions, or between a
 * low and a high bound. A summary names its key and column by a hash, so a collision costs only a
 * read.
 */
final class SubkeyBounds {
  /** The column of a summary that stands for all columns of its key. */
  private static final int ANY_COLUMN = -1;

  private static final int TAG_MASK = 0xFFFC;
  private static final int HAS_RANGE_END = 1;

  /** The partition's filter has every subkey between the bounds that the page says anything of. */
  private static final int IS_FILTERED = 2;

  private static final long MAX_PREFIX = -1;

  /** Whether a page may decide a subkey. */
  enum Mention {
    NONE,
    IF_IN_FILTER,
    POSSIBLE
  }

  private final BitSet filteredColumns;

  private final WireWriter output = new WireWriter();
  private long previousLow;
  private long fingerprint;
  private int column;
  private boolean isCovering;
  private boolean hasRangeEnd;
  private boolean hasBounds;

  /** Whether a range tombstone lies between the bounds. */
  private boolean coversBounds;

  private long rangeEnd;
  private long low;
  private long high;

  SubkeyBounds(BitSet filteredColumns) {
    this.filteredColumns = filteredColumns;
  }

  /** Returns what a page with {@code summaries} may say about a non-empty subkey. */
  static Mention findMention(Bytes summaries, long fingerprint, Position position) {
    int tag = computeTag(fingerprint, position.getColumn());
    int anyColumnTag = computeTag(fingerprint, ANY_COLUMN);
    long prefix = position.getSubkeyPrefix();
    Mention mention = Mention.NONE;
    WireReader reader = new WireReader(summaries);
    for (long low = 0; reader.hasRemaining(); ) {
      int header = reader.readByte() | reader.readByte() << Byte.SIZE;
      low += reader.readSignedVarLong();
      boolean isWithinBounds = Long.compareUnsigned(prefix - low, reader.readVarLong()) <= 0;
      boolean isMentioned = isWithinBounds && (header & IS_FILTERED) == 0;
      if ((header & HAS_RANGE_END) != 0) {
        isMentioned |= Long.compareUnsigned(prefix, low - reader.readVarLong()) <= 0;
      }
      if ((header & TAG_MASK) == anyColumnTag || ((header & TAG_MASK) == tag && isMentioned)) {
        return Mention.POSSIBLE;
      } else if ((header & TAG_MASK) == tag && isWithinBounds) {
        mention = Mention.IF_IN_FILTER;
      }
    }
    return mention;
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
      coversBounds = false;
      // Without trailing zeros, the subkey is the lowest of its prefix, and the range excludes it.
      boolean excludesPrefix =
          position.length <= Position.COLUMN_BYTES + Long.BYTES
              && position.bytes[position.length - 1] != 0;
      rangeEnd = position.getSubkeyPrefix() - (excludesPrefix ? 1 : 0);
    } else if (kind == RecordKind.DELETE
        && hasSubkey
        && !covers
        && !hasBounds
        && !filteredColumns.get(column)) {
      // A sliding window deletes far below its puts, and lookups lie between the two.
      hasRangeEnd = true;
      rangeEnd = position.getSubkeyPrefix();
    } else if (hasSubkey || covers) {
      high = position.getSubkeyPrefix();
      low = hasBounds ? low : high;
      hasBounds = true;
      coversBounds |= covers;
    }
  }

  /** Follows a put of the same column that covers nothing, and is like it. */
  void addSimilarRecord(long prefix) {
    high = prefix;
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
      writeSummary(
          computeTag(fingerprint, column)
              | (hasRangeEnd ? HAS_RANGE_END : 0)
              | (filteredColumns.get(column) && !coversBounds ? IS_FILTERED : 0));
    }
    if (isCovering && mayCoverLaterColumns) {
      high = low;
      writeSummary(computeTag(fingerprint, ANY_COLUMN));
    }
    isCovering = false;
    hasBounds = false;
    coversBounds = false;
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
