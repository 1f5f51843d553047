package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.SpilledKeyIndex.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves whole keys, with their rows and timers, to the spill file, and loads them when they are
 * used or due. A key is either in the {@link KeyTable} or in the {@link SpilledKeyIndex}, and moves
 * only while all its changes are in a section. See journal/bug-keys-fill-state-limit.md.
 *
 * <pre>
 * entry   = key, binding tag, false, updates | key, binding tag, true, block of the updates
 * updates = (column number, update)*, 0, as in a section
 * </pre>
 */
final class KeySpiller {

  /** A key with a larger list or map stays in memory, and only their content is spilled. */
  static final int MAX_CELL_BYTES = 64 << 10;

  /** Larger updates get their own block, so that a page has many keys. */
  private static final int MAX_INLINE_BYTES = 256;

  private static final int BATCH_BYTES = 2 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** A timer column, whose deadlines the index keeps for spilled keys. */
  interface Timer {
    /** Returns {@link Long#MAX_VALUE} if the timer is not set. */
    long getDeadline(int slot);

    /** Follows a change of the slot's row that bypassed the timer. */
    default void updateQueue(int slot) {}
  }

  /** The unfinished scans, each of which must learn of loaded keys. */
  final List<KeyScan> scans = new ArrayList<>();

  final SpilledKeyIndex index;

  /** While true, a full update must not be sliced. */
  boolean isWritingKey;

  private final KeyedStore store;
  private final ColumnSet columns;
  private final List<Timer> timers = new ArrayList<>();
  private int nextSlot;

  KeySpiller(KeyedStore store, ColumnSet columns) {
    this.store = store;
    this.columns = columns;
    index = new SpilledKeyIndex(store);
  }

  /** Returns the timer's index. */
  int addTimer(Timer timer) {
    timers.add(timer);
    return index.addTimer();
  }

  boolean hasKeys() {
    return index.getEntryCount() > 0;
  }

  /** Sweeps the slots in a cycle, at most once, until {@code byteCount} is free. */
  void spillKeys(long byteCount) {
    long targetBytes = store.getUsedBytes() - byteCount;
    int slotLimit = store.getTable().getSlotLimit();
    int remainingCount = slotLimit;
    do {
      List<Entry> batch = new ArrayList<>();
      for (long batchBytes = 0;
          remainingCount > 0 && batchBytes < BATCH_BYTES && store.getUsedBytes() > targetBytes;
          remainingCount--) {
        nextSlot = (nextSlot + 1) % slotLimit;
        if (canSpillKey(nextSlot)) {
          Entry entry = removeKey(nextSlot);
          batch.add(entry);
          batchBytes += ENTRY_OVERHEAD_BYTES + entry.content().getLength();
        }
      }
      index.addEntries(batch);
    } while (remainingCount > 0
        && store.getUsedBytes() > targetBytes
        && store.spillFile.isWritable());
  }

  void spillSlots(List<Integer> slots) {
    List<Entry> batch = new ArrayList<>();
    for (int slot : slots) {
      if (canSpillKey(slot)) {
        batch.add(removeKey(slot));
      }
    }
    index.addEntries(batch);
  }

  /** Fills the slot of a key that was just inserted, and returns false if it was not spilled. */
  boolean tryLoadKey(Text key) {
    int hash = store.hashBytes(key);
    Entry entry =
        index.takeEntry(
            hash, each -> each.hash() == hash && Codecs.TEXT.read(openEntry(each)).equals(key));
    if (entry != null) {
      loadEntry(entry);
    }
    return entry != null;
  }

  /** Loads the key with the timer's earliest deadline, if that is below {@code limitMillis}. */
  void loadEarlierKey(int timerIndex, long limitMillis) {
    if (index.getFirstDeadline(timerIndex) < limitMillis) {
      loadEntry(index.takeEarliestEntry(timerIndex));
    }
  }

  /** Returns the slot of the key to which {@link SectionReader#detachSlot} gave {@code tag}. */
  int loadBoundKey(int hash, long tag) {
    return loadEntry(
        Objects.requireNonNull(
            index.takeEntry(hash, entry -> entry.hash() == hash && readTag(entry) == tag)));
  }

  /** Adds one page's keys to a snapshot, and returns the hash at which that continues. */
  long writeKeyUpdates(long fromHash, Encoder encoder) {
    List<Entry> entries = new ArrayList<>();
    long nextHash = index.readEntries(fromHash, entries);
    int startLength = encoder.getLength();
    long previousHash = fromHash;
    for (Entry entry : entries) {
      if (encoder.getLength() - startLength > BATCH_BYTES && entry.hash() > previousHash) {
        return entry.hash();
      }
      previousHash = entry.hash();
      Decoder decoder = openEntry(entry);
      Codecs.TEXT.write(encoder, Codecs.TEXT.read(decoder));
      decoder.readLong();
      // It binds no slot.
      encoder.writeUnsigned(0);
      Codecs.TEXT.writeRecord(encoder, readUpdates(decoder, readBlock(decoder)));
    }
    return nextHash;
  }

  /** Inserts an entry that was taken from the index into the table, and returns its slot. */
  int loadEntry(Entry entry) {
    long previousBytes = store.getUsedBytes();
    Decoder decoder = openEntry(entry);
    int slot = store.insertLoadedKey(Codecs.TEXT.read(decoder));
    long tag = decoder.readLong();
    CellSpiller.Block block = readBlock(decoder);
    Text updates = readUpdates(decoder, block);
    if (block != null) {
      store.spiller.freeBlock(block);
    }
    decoder.reset(updates.getArray(), updates.getOffset(), updates.getLength());
    for (long number = decoder.readUnsigned(); number != 0; number = decoder.readUnsigned()) {
      Column column = columns.getColumn((int) number - 1);
      column.readUpdate(slot, decoder);
      column.addToTotal(slot, -1);
    }
    timers.forEach(timer -> timer.updateQueue(slot));
    store.getWriter().markLoaded(slot, entry.hash());
    store.getReader().attachSlot(slot, entry.hash(), tag);
    scans.forEach(scan -> scan.markLoaded(slot, entry.hash()));
    // The key stays in memory until the next section.
    store.countChangedBytes(
        Math.toIntExact(ENTRY_OVERHEAD_BYTES + store.getUsedBytes() - previousBytes));
    return slot;
  }

  private boolean canSpillKey(int slot) {
    KeyTable table = store.getTable();
    return table.isOccupied(slot)
        && !store.getWriter().isSelected(slot)
        && columns.cellColumns.stream().allMatch(column -> column.canSpillKey(slot))
        && scans.stream().noneMatch(scan -> scan.isPending(slot))
        && !table.getKey(slot).equals(SharedColumn.KEY);
  }

  private Entry removeKey(int slot) {
    long[] deadlines = timers.stream().mapToLong(timer -> timer.getDeadline(slot)).toArray();
    Encoder updates = new Encoder();
    isWritingKey = true;
    for (int columnIndex = 0; columnIndex < columns.getNames().size(); columnIndex++) {
      Column column = columns.getColumn(columnIndex);
      if (!column.isEmpty(slot)) {
        updates.writeUnsigned(columnIndex + 1L);
        column.writeUpdate(slot, /* isFull= */ true, updates);
        column.addToTotal(slot, 1);
        column.discard(slot);
      }
    }
    isWritingKey = false;
    updates.writeUnsigned(0);
    timers.forEach(timer -> timer.updateQueue(slot));

    Text key = store.getTable().getKey(slot);
    int hash = store.hashBytes(key);
    Encoder encoder = new Encoder();
    Codecs.TEXT.write(encoder, key);
    encoder.writeLong(store.getReader().detachSlot(slot, hash));
    writeUpdates(new Bytes(updates.getArray(), 0, updates.getLength()), encoder);
    store.getWriter().markSpilled(slot);
    store.getTable().remove(slot);
    return new Entry(hash, deadlines, Text.wrap(encoder.toByteArray(), 0, encoder.getLength()));
  }

  private void writeUpdates(Bytes updates, Encoder encoder) {
    CellSpiller.Block block =
        updates.length() > MAX_INLINE_BYTES ? store.spiller.writeBlock(updates) : null;
    encoder.writeBoolean(block != null);
    if (block == null) {
      encoder.writeRaw(updates.array(), 0, updates.length());
    } else {
      encoder.writeUnsigned(block.position());
      encoder.writeUnsigned(block.length());
      encoder.writeInt(block.checksum());
    }
  }

  private static CellSpiller.@Nullable Block readBlock(Decoder decoder) {
    return decoder.readBoolean()
        ? new CellSpiller.Block(
            decoder.readUnsigned(), (int) decoder.readUnsigned(), decoder.readInt())
        : null;
  }

  private Text readUpdates(Decoder decoder, CellSpiller.@Nullable Block block) {
    return block == null
        ? decoder.readRaw(decoder.getRemaining())
        : Text.wrap(store.spiller.readBlock(block), 0, block.length());
  }

  private static long readTag(Entry entry) {
    Decoder decoder = openEntry(entry);
    Codecs.TEXT.read(decoder);
    return decoder.readLong();
  }

  private static Decoder openEntry(Entry entry) {
    Text content = entry.content();
    return new Decoder().reset(content.getArray(), content.getOffset(), content.getLength());
  }
}
