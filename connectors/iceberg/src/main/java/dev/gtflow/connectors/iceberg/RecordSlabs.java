package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Records with a position and a time, in large arrays. An entry is contiguous, so reading entries
 * in another order costs one or two cache misses each. One thread appends; then any may read.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every slab is from ByteBuffer.allocate.
final class RecordSlabs {
  /** How many entries a reader prefetches at a time. */
  static final int PREFETCH_COUNT = 128;

  private static final int PREFETCH_BYTES = 192;
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final int MAX_SLAB_BYTES = 4 << 20;

  private final List<ByteBuffer> slabs = new ArrayList<>();
  private ByteBuffer lastSlab = ByteBuffer.allocate(0);
  private long byteCount;

  /** Returns the address of the new entry, which is positive. */
  long addRecord(long position, long timeMicros, Text record) {
    int entryBytes = HEADER_BYTES + record.getLength();
    if (lastSlab.remaining() < entryBytes) {
      lastSlab =
          ByteBuffer.allocate(Math.max(entryBytes, (int) Math.min(MAX_SLAB_BYTES, byteCount)));
      slabs.add(lastSlab);
    }
    long address = ((long) slabs.size() << Integer.SIZE) | lastSlab.position();
    lastSlab.putLong(position).putLong(timeMicros).putInt(record.getLength());
    lastSlab.put(record.getArray(), record.getOffset(), record.getLength());
    byteCount += entryBytes;
    return address;
  }

  long getByteCount() {
    return byteCount;
  }

  long getPosition(long address) {
    return getSlab(address).getLong((int) address);
  }

  long getTimeMicros(long address) {
    return getSlab(address).getLong((int) address + Long.BYTES);
  }

  Text getRecord(long address) {
    ByteBuffer slab = getSlab(address);
    return Text.wrap(
        slab.array(), (int) address + HEADER_BYTES, slab.getInt((int) address + 2 * Long.BYTES));
  }

  /**
   * Loads an entry's first cache lines. A loop that does only this has many misses in progress at a
   * time, whereas one that also processes the entries waits for each.
   */
  void prefetchEntry(long address) {
    byte[] slab = getSlab(address).array();
    RecordCursor.prefetchBytes(
        slab, (int) address, Math.min(PREFETCH_BYTES, slab.length - (int) address));
  }

  private ByteBuffer getSlab(long address) {
    return slabs.get((int) (address >>> Integer.SIZE) - 1);
  }
}
