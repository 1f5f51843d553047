package dev.gtflow.runtime.collection;

import static dev.gtflow.runtime.collection.BlockCursor.HAS_LENGTHS;
import static dev.gtflow.runtime.collection.EntryPage.UNFLUSHED;
import static dev.gtflow.runtime.collection.EntryPage.UNLOGGED;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small entries, or removals, that were added in ascending order, of which at least the last is not
 * removed. Adding one and removing the lowest ones touch only this object and the end of its open
 * block, and a checkpoint copies the new bytes. {@link BlockCursor} describes the records.
 *
 * <pre>update = (length, records)*, 0</pre>
 */
final class AppendedEntries {
  private static final int MAX_ITEM_BYTES = 0x7F;
  private static final int MIN_BLOCK_BYTES = 48;

  /** A search decodes up to one block. */
  private static final int MAX_BLOCK_BYTES = 384;

  private static final int BLOCK_GROWTH_FACTOR = 4;
  private static final int MAX_HEADER_BYTES = 3;

  /** This object, its list, and the header of the open block. */
  private static final int OVERHEAD_BYTES = 136;

  private static final int FINGER_BYTES = 96;

  private static final int SEALED_BLOCK_OVERHEAD_BYTES = 24;

  /** Receives entries, whose texts are valid only during the call. */
  interface Visitor {
    void visitEntry(int flags, Text subkey, long position, Text value);
  }

  /** Moves its cursor over the unflushed entries. */
  final class UnflushedScan {
    final BlockCursor cursor = new BlockCursor();
    private int index = findBlockOfLastBytes(unflushedBytes);

    UnflushedScan() {
      openBlock(cursor, index, (int) Math.max(0, sumBytesFrom(index) - unflushedBytes));
    }

    boolean next() {
      while (true) {
        if (cursor.next()) {
          if (cursor.getPosition() >= minPosition) {
            return true;
          }
        } else if (index == sealedBlocks.size()) {
          return false;
        } else {
          openBlock(cursor, ++index, 0);
        }
      }
    }
  }

  /** A block's first record is complete, and so are the first unlogged and unflushed ones. */
  private final List<byte[]> sealedBlocks = new ArrayList<>();

  private byte[] openBlock = new byte[MIN_BLOCK_BYTES];
  private int openEnd;
  private final boolean holdsRemovals;
  private long heapBytes = OVERHEAD_BYTES + MIN_BLOCK_BYTES;

  /** The records of lower positions are removed. */
  private long minPosition;

  /** Once this is below {@link #minPosition}, the first block is obsolete. */
  private long secondBlockPosition = Long.MAX_VALUE;

  private long lastPosition;
  private short lastIdLength;
  private short lastValueLength;

  /** The sizes of the last records, which no checkpoint and no run holds. They may be too high. */
  private long unloggedBytes;

  private long unflushedBytes;

  /** It is at the entry that was found last, since a queue's next lookup is of its successor. */
  private @Nullable BlockCursor finger;

  /** The block of {@link #finger}, or negative if that is invalid. */
  private int fingerIndex = -1;

  /** {@link #addEntry} must follow. */
  AppendedEntries(long firstPosition, boolean holdsRemovals) {
    this.holdsRemovals = holdsRemovals;
    minPosition = firstPosition;
  }

  static boolean canHold(Text subkey, Text value) {
    return subkey.getLength() >= Long.BYTES
        && subkey.getLength() <= MAX_ITEM_BYTES
        && value.getLength() <= MAX_ITEM_BYTES;
  }

  /** Passes the entries of an update to {@code visitor}. */
  static void readUpdate(Decoder decoder, Visitor visitor) {
    BlockCursor cursor = new BlockCursor();
    for (int length = decoder.readLength(); length > 0; length = decoder.readLength()) {
      Text records = decoder.readRaw(length);
      cursor.open(records.getArray(), records.getOffset(), records.getOffset() + length);
      while (cursor.next()) {
        visitor.visitEntry(UNFLUSHED, cursor.getSubkey(), cursor.getPosition(), cursor.getValue());
      }
    }
  }

  long getHeapBytes() {
    return heapBytes;
  }

  long getMinPosition() {
    return minPosition;
  }

  long getLastPosition() {
    return lastPosition;
  }

  boolean hasFinger() {
    return finger != null;
  }

  boolean exceedsBlock() {
    return !sealedBlocks.isEmpty();
  }

  /** See {@link LargeCollection#prefetch}. */
  long prefetch(int depth) {
    if (depth == 0) {
      return heapBytes + unflushedBytes + openEnd;
    }
    return openBlock[openEnd - 1]
        + (finger == null || fingerIndex < 0 ? 0 : finger.prefetch(depth - 1));
  }

  /** Returns whether {@code subkey} is above all entries. */
  boolean endsBefore(Text subkey, long position) {
    if (position != lastPosition) {
      return position > lastPosition;
    }
    int idEnd = openEnd - lastValueLength;
    int offset = subkey.getOffset();
    return Arrays.compareUnsigned(
            subkey.getArray(),
            offset + Long.BYTES,
            offset + subkey.getLength(),
            openBlock,
            idEnd - lastIdLength,
            idEnd)
        > 0;
  }

  /** Adds an unlogged entry that is above all others, and that this {@link #canHold}. */
  void addEntry(Text subkey, long position, Text value) {
    int idLength = subkey.getLength() - Long.BYTES;
    int valueLength = value.getLength();
    int maxLength = MAX_HEADER_BYTES + Long.BYTES + idLength + valueLength;
    if (openEnd + maxLength > openBlock.length) {
      makeRoom(maxLength, position);
    }
    byte[] block = openBlock;
    int end = openEnd;
    boolean isFirst = end == 0 || unloggedBytes == 0;
    int sharedLength = isFirst ? 0 : Long.numberOfLeadingZeros(position ^ lastPosition) / Byte.SIZE;
    if (isFirst || idLength != lastIdLength || valueLength != lastValueLength) {
      block[end++] = (byte) (sharedLength | HAS_LENGTHS);
      block[end++] = (byte) idLength;
      block[end++] = (byte) valueLength;
      lastIdLength = (short) idLength;
      lastValueLength = (short) valueLength;
    } else {
      block[end++] = (byte) sharedLength;
    }
    Words.setWord(
        block, end, Long.reverseBytes((position ^ Long.MIN_VALUE) << (Byte.SIZE * sharedLength)));
    end += Long.BYTES - sharedLength;
    System.arraycopy(subkey.getArray(), subkey.getOffset() + Long.BYTES, block, end, idLength);
    System.arraycopy(value.getArray(), value.getOffset(), block, end + idLength, valueLength);
    end += idLength + valueLength;
    unloggedBytes += end - openEnd;
    unflushedBytes += end - openEnd;
    openEnd = end;
    lastPosition = position;
  }

  /** Makes the last entry count as logged. The next one then starts with a complete record. */
  void markLogged() {
    unloggedBytes = 0;
  }

  /**
   * Removes the entries below {@code position}, which is above the lowest and not above the last.
   */
  void removeBelow(long position) {
    minPosition = position;
    if (secondBlockPosition < minPosition) {
      dropBlocks(findBlock(minPosition));
    }
  }

  EntryPages.@Nullable View findEntry(Text subkey, long position) {
    if (position < minPosition || position > lastPosition) {
      return null;
    }
    BlockCursor cursor = finger;
    if (cursor == null || !tryAdvanceFinger(cursor, subkey, position)) {
      cursor = cursor == null ? new BlockCursor() : cursor;
      fingerIndex = seekEntry(cursor, subkey, position);
      if (finger == null && fingerIndex == 0) {
        finger = cursor;
        heapBytes += FINGER_BYTES;
      }
      if (fingerIndex < 0 || !cursor.hasSubkey(subkey, position)) {
        return null;
      }
    }
    return createView(subkey, cursor);
  }

  /** Returns the first entry at or above {@code subkey}. */
  EntryPages.@Nullable View findCeiling(Text subkey, long position) {
    if (position > lastPosition) {
      return null;
    }
    BlockCursor cursor = new BlockCursor();
    return seekEntry(cursor, subkey, position) < 0 ? null : createView(cursor.getSubkey(), cursor);
  }

  private EntryPages.View createView(Text subkey, BlockCursor cursor) {
    return new EntryPages.View(holdsRemovals ? EntryPage.REMOVED : 0, subkey, cursor.getValue());
  }

  /** Returns whether the finger's entry, or else its successor, has {@code subkey}. */
  private boolean tryAdvanceFinger(BlockCursor cursor, Text subkey, long position) {
    if (fingerIndex >= 0
        && cursor.getPosition() < position
        && !cursor.next()
        && fingerIndex < sealedBlocks.size()) {
      openBlock(cursor, ++fingerIndex, 0);
      cursor.next();
    }
    return fingerIndex >= 0 && cursor.hasSubkey(subkey, position);
  }

  /** Moves to the first entry at or above {@code subkey}, and returns its block or -1. */
  private int seekEntry(BlockCursor cursor, Text subkey, long position) {
    long firstPosition = Math.max(position, minPosition);
    for (int index = findBlock(subkey, firstPosition); index <= sealedBlocks.size(); index++) {
      openBlock(cursor, index, 0);
      while (cursor.next()) {
        if (cursor.getPosition() >= firstPosition && cursor.getSubkey().compareTo(subkey) >= 0) {
          return index;
        }
      }
    }
    return -1;
  }

  /** Returns whether {@link #writeUpdate} has anything to write. */
  boolean hasUpdate(boolean isFull) {
    return (isFull ? unflushedBytes : unloggedBytes) > 0;
  }

  /** Writes the unlogged entries or, if {@code isFull}, the unflushed ones. */
  void writeUpdate(boolean isFull, Encoder encoder) {
    long byteCount = isFull ? unflushedBytes : unloggedBytes;
    if (byteCount <= openEnd
        && BlockCursor.readPosition(openBlock, openEnd - (int) byteCount) >= minPosition) {
      // The usual case loads no other object.
      writeRecords(openBlock, openEnd - (int) byteCount, openEnd, encoder);
    } else {
      writeBlocks(isFull, encoder);
    }
    encoder.writeUnsigned(0);
    unloggedBytes = 0;
  }

  private void writeBlocks(boolean isFull, Encoder encoder) {
    long byteCount = isFull ? unflushedBytes : unloggedBytes;
    int index = findBlockOfLastBytes(byteCount);
    int start = (int) Math.max(0, sumBytesFrom(index) - byteCount);
    if (BlockCursor.readPosition(getBlock(index), start) < minPosition) {
      dropRemovedRecords();
      writeBlocks(isFull, encoder);
      return;
    }
    for (; index <= sealedBlocks.size(); index++, start = 0) {
      writeRecords(getBlock(index), start, getBlockEnd(index), encoder);
    }
  }

  private static void writeRecords(byte[] block, int start, int end, Encoder encoder) {
    encoder.writeUnsigned(end - start);
    encoder.writeRaw(block, start, end - start);
  }

  /** Passes all entries to {@code visitor} in order. */
  void visitEntries(Visitor visitor) {
    long remainingBytes = sumBytesFrom(0);
    BlockCursor cursor = new BlockCursor();
    for (int index = 0; index <= sealedBlocks.size(); index++) {
      openBlock(cursor, index, 0);
      remainingBytes -= getBlockEnd(index);
      while (cursor.next()) {
        if (cursor.getPosition() >= minPosition) {
          long laterBytes = remainingBytes + cursor.getRemainingBytes();
          int flags =
              (laterBytes < unloggedBytes ? UNLOGGED : 0)
                  | (laterBytes < unflushedBytes ? UNFLUSHED : 0);
          visitor.visitEntry(flags, cursor.getSubkey(), cursor.getPosition(), cursor.getValue());
        }
      }
    }
  }

  /** Returns a scan of the unflushed entries, during which nothing may change. */
  UnflushedScan scanUnflushedEntries() {
    return new UnflushedScan();
  }

  void markFlushed() {
    unloggedBytes = 0;
    unflushedBytes = 0;
  }

  boolean isFlushed() {
    return unflushedBytes == 0;
  }

  /** Frees the blocks that have only flushed entries, and returns whether there were any. */
  boolean tryDropFlushedBlocks() {
    int index = findBlockOfLastBytes(unflushedBytes);
    dropBlocks(index);
    minPosition = Math.max(minPosition, BlockCursor.readPosition(getBlock(0), 0));
    return index > 0;
  }

  private void makeRoom(int byteCount, long position) {
    fingerIndex = fingerIndex == sealedBlocks.size() ? -1 : fingerIndex;
    if (sealedBlocks.isEmpty()
        && openEnd > 0
        && BlockCursor.readPosition(openBlock, 0) < minPosition) {
      // A short sliding window stays in a small block.
      dropRemovedRecords();
      if (openEnd + byteCount <= openBlock.length / 2) {
        return;
      }
    }
    if (openEnd + byteCount > MAX_BLOCK_BYTES) {
      // The open block is reused, so that an old object rarely refers to a young one.
      sealedBlocks.add(Arrays.copyOf(openBlock, openEnd));
      heapBytes += SEALED_BLOCK_OVERHEAD_BYTES + openEnd;
      secondBlockPosition = sealedBlocks.size() == 1 ? position : secondBlockPosition;
      openEnd = 0;
    }
    if (openBlock.length < MAX_BLOCK_BYTES) {
      int capacity =
          Math.max(
              openEnd + byteCount,
              Math.min(MAX_BLOCK_BYTES, BLOCK_GROWTH_FACTOR * openBlock.length));
      heapBytes += capacity - openBlock.length;
      openBlock = Arrays.copyOf(openBlock, capacity);
    }
  }

  /** Only the first block has such records. The first one that remains becomes complete. */
  private void dropRemovedRecords() {
    fingerIndex = -1;
    BlockCursor cursor = new BlockCursor();
    openBlock(cursor, 0, 0);
    int removedEnd = 0;
    while (cursor.next() && cursor.getPosition() < minPosition) {
      removedEnd = getBlockEnd(0) - cursor.getRemainingBytes();
    }
    if (removedEnd == getBlockEnd(0)) {
      dropBlocks(1);
      return;
    }
    long keptBytes = sumBytesFrom(0) - removedEnd;
    unloggedBytes += unloggedBytes >= keptBytes ? MAX_HEADER_BYTES + Long.BYTES : 0;
    unflushedBytes += unflushedBytes >= keptBytes ? MAX_HEADER_BYTES + Long.BYTES : 0;
    int start = cursor.completeRecord();
    if (sealedBlocks.isEmpty()) {
      openEnd -= start;
      System.arraycopy(openBlock, start, openBlock, 0, openEnd);
    } else {
      sealedBlocks.set(0, Arrays.copyOfRange(getBlock(0), start, getBlockEnd(0)));
      heapBytes -= start;
    }
  }

  /** Returns the block in which the last {@code byteCount} bytes start, or the first. */
  private int findBlockOfLastBytes(long byteCount) {
    int index = sealedBlocks.size();
    for (long sum = openEnd; index > 0 && sum < byteCount; ) {
      sum += sealedBlocks.get(--index).length;
    }
    return index;
  }

  private long sumBytesFrom(int firstIndex) {
    long sum = openEnd;
    for (int index = firstIndex; index < sealedBlocks.size(); index++) {
      sum += sealedBlocks.get(index).length;
    }
    return sum;
  }

  private void dropBlocks(int blockCount) {
    List<byte[]> dropped = sealedBlocks.subList(0, blockCount);
    for (byte[] block : dropped) {
      heapBytes -= SEALED_BLOCK_OVERHEAD_BYTES + block.length;
    }
    dropped.clear();
    fingerIndex = Math.max(-1, fingerIndex - blockCount);
    secondBlockPosition =
        sealedBlocks.isEmpty() ? Long.MAX_VALUE : BlockCursor.readPosition(getBlock(1), 0);
  }

  /** Returns the last block that starts below {@code position}, or the first. */
  private int findBlock(long position) {
    int index = 0;
    while (index < sealedBlocks.size()
        && BlockCursor.readPosition(getBlock(index + 1), 0) < position) {
      index++;
    }
    return index;
  }

  /** Returns the last block that starts below {@code position} or {@code subkey}, or the first. */
  private int findBlock(Text subkey, long position) {
    int low = 0;
    for (int high = position < secondBlockPosition ? 0 : sealedBlocks.size(); low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (startsBelow(middle, subkey, position)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private boolean startsBelow(int index, Text subkey, long position) {
    long firstPosition = BlockCursor.readPosition(getBlock(index), 0);
    return firstPosition != position
        ? firstPosition < position
        : BlockCursor.readSubkey(getBlock(index), 0).compareTo(subkey) < 0;
  }

  private void openBlock(BlockCursor cursor, int index, int start) {
    cursor.open(getBlock(index), start, getBlockEnd(index));
  }

  private byte[] getBlock(int index) {
    return index == sealedBlocks.size() ? openBlock : sealedBlocks.get(index);
  }

  private int getBlockEnd(int index) {
    return index == sealedBlocks.size() ? openEnd : sealedBlocks.get(index).length;
  }
}
