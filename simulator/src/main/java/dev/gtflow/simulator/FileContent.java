package dev.gtflow.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's bytes in the page cache, and the history needed to return to what was synced. */
final class FileContent {
  private static final int READ_AHEAD_BYTES = 16 << 10;
  static final int SECTOR_BYTES = 512;

  /** A write of {@code data}, or a truncation at {@code position} if that is null. */
  private record Change(
      int position, byte @Nullable [] data, byte[] previousData, int previousSize) {}

  private final List<Change> unsyncedChanges = new ArrayList<>();
  private final BitSet unreadableSectors = new BitSet();
  private byte[] bytes = new byte[0];
  private int readWindowStart;
  private int readWindowEnd;
  private int size;
  private IntConsumer growthListener = growthBytes -> {};

  /** Calls {@code listener} with each change of the size, which may be negative. */
  void setGrowthListener(IntConsumer listener) {
    growthListener = listener;
  }

  int getSize() {
    return size;
  }

  /**
   * Models a page cache that keeps only the last read of each file and its read-ahead. Returns
   * whether the range was outside of that.
   */
  boolean moveReadWindow(int position, int length) {
    boolean isMiss = position < readWindowStart || position + length > readWindowEnd;
    if (isMiss) {
      readWindowStart = position;
      readWindowEnd = position + length + READ_AHEAD_BYTES;
    }
    return isMiss;
  }

  void read(int position, ByteBuffer target) {
    target.put(bytes, position, target.remaining());
  }

  void write(int position, byte[] data) {
    recordChange(position, data, position + data.length);
    applyWrite(position, data, 0, data.length);
    // A drive remaps a bad sector when it is written.
    unreadableSectors.clear(position / SECTOR_BYTES, countSectors(position + data.length));
  }

  void markSectorUnreadable(int position) {
    unreadableSectors.set(Objects.checkIndex(position, size) / SECTOR_BYTES);
  }

  boolean isReadable(int position, int length) {
    int sector = unreadableSectors.nextSetBit(position / SECTOR_BYTES);
    return length == 0 || sector < 0 || sector >= countSectors(position + length);
  }

  void overwriteSector(int position, byte[] sector) {
    int start = Objects.checkIndex(position, size) / SECTOR_BYTES * SECTOR_BYTES;
    System.arraycopy(sector, 0, bytes, start, Math.min(SECTOR_BYTES, size - start));
  }

  void truncate(int newSize) {
    if (newSize < size) {
      recordChange(newSize, null, size);
      resize(newSize);
      unreadableSectors.clear(countSectors(newSize), Integer.MAX_VALUE);
    }
  }

  boolean isSynced() {
    return unsyncedChanges.isEmpty();
  }

  void sync() {
    unsyncedChanges.clear();
  }

  void flipBit(int position, int bit) {
    bytes[Objects.checkIndex(position, size)] ^= (byte) (1 << bit);
  }

  boolean hasSameBytes(FileContent other) {
    return Arrays.equals(bytes, 0, size, other.bytes, 0, other.size);
  }

  FileContent copy() {
    FileContent copy = new FileContent();
    copy.applyWrite(0, bytes, 0, size);
    return copy;
  }

  /** Keeps a random prefix of the unsynced changes, and some sectors of the next write. */
  void dropUnsyncedChanges(RandomGenerator random) {
    for (int index = unsyncedChanges.size() - 1; index >= 0; index--) {
      Change change = unsyncedChanges.get(index);
      applyWrite(change.position(), change.previousData(), 0, change.previousData().length);
      resize(change.previousSize());
    }
    int keptCount = random.nextInt(unsyncedChanges.size() + 1);
    for (Change change : unsyncedChanges.subList(0, keptCount)) {
      byte[] data = change.data();
      if (data == null) {
        resize(change.position());
      } else {
        applyWrite(change.position(), data, 0, data.length);
      }
    }
    if (keptCount < unsyncedChanges.size() && random.nextBoolean()) {
      applyTornWrite(unsyncedChanges.get(keptCount), random);
    }
    unsyncedChanges.clear();
  }

  private static int countSectors(int byteCount) {
    return (byteCount + SECTOR_BYTES - 1) / SECTOR_BYTES;
  }

  private void applyTornWrite(Change change, RandomGenerator random) {
    byte[] data = change.data();
    if (data == null) {
      return;
    }
    boolean isInOrder = random.nextBoolean();
    int end = isInOrder ? random.nextInt(data.length + 1) : data.length;
    int offset = 0;
    while (offset < end) {
      int position = change.position() + offset;
      int length = Math.min(end - offset, SECTOR_BYTES - position % SECTOR_BYTES);
      if (isInOrder || random.nextBoolean()) {
        applyWrite(position, data, offset, length);
      }
      offset += length;
    }
  }

  private void recordChange(int position, byte @Nullable [] data, int end) {
    byte[] previousData = Arrays.copyOfRange(bytes, Math.min(position, size), Math.min(end, size));
    unsyncedChanges.add(new Change(position, data, previousData, size));
  }

  private void applyWrite(int position, byte[] data, int offset, int length) {
    if (length > 0) {
      resize(Math.max(size, position + length));
      System.arraycopy(data, offset, bytes, position, length);
    }
  }

  private void resize(int newSize) {
    if (newSize > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
    } else if (newSize < size) {
      Arrays.fill(bytes, newSize, size, (byte) 0);
    }
    growthListener.accept(newSize - size);
    size = newSize;
  }
}
