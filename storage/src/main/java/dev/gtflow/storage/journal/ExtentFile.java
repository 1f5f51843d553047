package dev.gtflow.storage.journal;

import static dev.gtflow.protocol.env.DiskFile.PAGE_BYTES;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An open extent: a table with a slot for each of 256 consecutive entries, and then their shards. A
 * slot is written after its data was synced, so a crash leaves it either valid or empty. Every
 * method blocks.
 *
 * <p>The kernel reads a page before it writes a part of it, so an unreadable page must be avoided
 * or replaced whole.
 */
final class ExtentFile implements Closeable {
  static final int ENTRY_COUNT = 256;

  private static final int FORMAT_VERSION = 1;
  private static final int SLOT_BYTES = 32;
  private static final int CHECKED_BYTES = SLOT_BYTES - Integer.BYTES;
  private static final int TABLE_BYTES = ENTRY_COUNT * SLOT_BYTES;

  /** The location and description of one shard. */
  record Slot(long offset, int length, int shardIndex, int entryLength, int checksum) {}

  private final DiskFile file;
  private final int segmentChecksum;
  private final Bytes table = Bytes.wrap(new byte[TABLE_BYTES]);
  private long size;
  private boolean bypassesCache;

  /** Takes ownership of {@code file}. The slots are empty until {@link #loadTable} is called. */
  ExtentFile(DiskFile file, SegmentId segment) {
    this.file = file;
    segmentChecksum = Bytes.encodeUtf8(ExtentGroup.ofEntry(segment, 0).getName()).computeChecksum();
  }

  /** Returns the entries that share an extent with entry {@code index}. */
  static IndexRange getRange(long index) {
    long start = index - index % ENTRY_COUNT;
    return new IndexRange(start, start + ENTRY_COUNT);
  }

  void loadTable() throws IOException {
    size = file.getSize();
    file.read(0, table.slice(0, (int) Math.min(size, TABLE_BYTES)).asByteBuffer());
  }

  /** Like {@link #loadTable}. It and all later reads of ranges bypass the page cache. */
  void loadTableUncached() throws IOException {
    bypassesCache = true;
    size = file.getSize();
    table
        .asByteBuffer()
        .put(file.readUncached(0, (int) Math.min(size, TABLE_BYTES)).asByteBuffer());
  }

  /** Returns the entry's slot, or null if it is empty or corrupt, or its data was truncated. */
  @Nullable Slot findSlot(long index) {
    Bytes encoded = sliceSlot(index);
    ByteBuffer buffer = encoded.asByteBuffer();
    int version = buffer.getInt();
    if (version == 0
        || buffer.getInt(encoded.offset() + CHECKED_BYTES) != computeSlotChecksum(index)) {
      return null;
    }
    FormatVersions.requireVersion("an extent", version, FORMAT_VERSION);
    Slot slot =
        new Slot(
            buffer.getLong(), buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getInt());
    return slot.length() == 0 || slot.offset() + slot.length() <= size ? slot : null;
  }

  long sumShardBytes(IndexRange range) {
    return LongStream.range(range.start(), range.end())
        .mapToObj(this::findSlot)
        .filter(Objects::nonNull)
        .mapToLong(Slot::length)
        .sum();
  }

  /** Returns whether the entry's slot was ever written, intact or not. */
  boolean isSlotUsed(long index) {
    return !sliceSlot(index).equals(Bytes.wrap(new byte[SLOT_BYTES]));
  }

  /** Returns the entry's shard, or empty if it is missing or corrupt. */
  Optional<Shard> readShard(long index) throws IOException {
    Slot slot = findSlot(index);
    if (slot == null) {
      return Optional.empty();
    }
    Bytes data = slot.length() == 0 ? Bytes.EMPTY : file.readBytes(slot.offset(), slot.length());
    return data.computeChecksum() == slot.checksum()
        ? Optional.of(new Shard(slot.shardIndex(), slot.entryLength(), data))
        : Optional.empty();
  }

  /** Returns bytes of a shard, unverified. Several threads may call it once the table is loaded. */
  Optional<Shard> readRange(ShardRange range) throws IOException {
    Slot slot = findSlot(range.index());
    if (slot == null) {
      return Optional.empty();
    }
    int length = Math.min(range.length(), slot.length() - range.offset());
    long position = slot.offset() + range.offset();
    Bytes data = Bytes.EMPTY;
    if (length > 0) {
      data = bypassesCache ? file.readUncached(position, length) : file.readBytes(position, length);
    }
    return Optional.of(new Shard(slot.shardIndex(), slot.entryLength(), data));
  }

  /** Stores shards of this extent durably, and returns the growth of the file in bytes. */
  long writeShards(NavigableMap<Long, Shard> shards) throws IOException {
    return writeShards(shards, null);
  }

  /** With an aligned {@code uncachedBuffer} of whole pages, new data bypasses the page cache. */
  long writeShards(NavigableMap<Long, Shard> shards, @Nullable ByteBuffer uncachedBuffer)
      throws IOException {
    long previousSize = file.getSize();
    try {
      loadTable();
    } catch (IOException e) {
      replaceUnreadablePages();
      loadTable();
    }
    try {
      clearInvalidSlots(getRange(shards.firstKey()));
      long endOffset = Math.max(previousSize, TABLE_BYTES);
      if (endOffset % PAGE_BYTES != 0
          && (uncachedBuffer != null || !isReadable(endOffset - 1, 1))) {
        endOffset += PAGE_BYTES - endOffset % PAGE_BYTES;
      }
      IndexRanges indexes = new IndexRanges();
      UncachedAppender appender =
          uncachedBuffer == null ? null : new UncachedAppender(file, uncachedBuffer, endOffset);
      for (Map.Entry<Long, Shard> entry : shards.entrySet()) {
        endOffset += writeData(entry.getKey(), entry.getValue(), endOffset, appender);
        indexes.addIndex(entry.getKey());
      }
      if (appender != null) {
        appender.finish();
      }
      file.sync();
      long[] bounds = indexes.toBounds();
      for (int i = 0; i < bounds.length; i += 2) {
        int start = sliceSlot(bounds[i]).offset();
        file.write(
            start, table.slice(start, sliceSlot(bounds[i + 1] - 1).end() - start).asByteBuffer());
      }
      file.sync();
      return file.getSize() - previousSize;
    } catch (IOException e) {
      // Otherwise every retry would append another copy.
      file.truncate(previousSize);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Writes zeros to the table's unreadable pages, which makes the device replace them. */
  private void replaceUnreadablePages() throws IOException {
    for (int offset = 0; offset + PAGE_BYTES <= Math.min(size, TABLE_BYTES); offset += PAGE_BYTES) {
      if (!isReadable(offset, PAGE_BYTES)) {
        // This throws if all reads fail, which says nothing about the page.
        file.readBytes(size - 1, 1);
        file.write(offset, ByteBuffer.allocate(PAGE_BYTES));
      }
    }
  }

  private boolean isReadable(long offset, int length) {
    try {
      file.readBytes(offset, length);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Once the file grows again, the slot of a truncated shard would point into another shard. */
  private void clearInvalidSlots(IndexRange range) throws IOException {
    boolean hasClearedSlot = false;
    for (long index = range.start(); index < range.end(); index++) {
      if (isSlotUsed(index) && findSlot(index) == null) {
        Bytes slot = sliceSlot(index);
        slot.asByteBuffer().put(new byte[SLOT_BYTES]);
        file.write(slot.offset(), slot.asByteBuffer());
        hasClearedSlot = true;
      }
    }
    if (hasClearedSlot) {
      file.sync();
    }
  }

  /** Writes the data, updates the slot in memory, and returns the number of bytes appended. */
  private int writeData(
      long index, Shard shard, long endOffset, @Nullable UncachedAppender appender)
      throws IOException {
    Bytes data = shard.data();
    int checksum = data.computeChecksum();
    Slot previous = findSlot(index);
    // Overwriting equal data is safe if it is torn, and repairs corruption without using space.
    boolean isRewrite =
        previous != null
            && previous.shardIndex() == shard.shardIndex()
            && previous.length() == data.length()
            && previous.checksum() == checksum
            && isReadable(previous.offset(), previous.length());
    long offset = previous != null && isRewrite ? previous.offset() : endOffset;
    if (appender == null || isRewrite) {
      file.write(offset, data.asByteBuffer());
    } else {
      appender.append(data);
    }
    ByteBuffer slot = sliceSlot(index).asByteBuffer();
    slot.putInt(FORMAT_VERSION).putLong(offset).putInt(data.length());
    slot.putInt(shard.shardIndex()).putInt(shard.entryLength()).putInt(checksum);
    slot.putInt(computeSlotChecksum(index));
    return isRewrite ? 0 : data.length();
  }

  // It covers the segment and the entry, so that a misplaced file has no valid slot.
  private int computeSlotChecksum(long index) {
    return sliceSlot(index).slice(0, CHECKED_BYTES).computeChecksum()
        ^ segmentChecksum
        ^ Long.hashCode(index);
  }

  private Bytes sliceSlot(long index) {
    return table.slice((int) (index % ENTRY_COUNT) * SLOT_BYTES, SLOT_BYTES);
  }
}
