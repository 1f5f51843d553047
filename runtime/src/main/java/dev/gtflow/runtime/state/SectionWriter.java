package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Tracks the keys used since the last checkpoint, and writes the checkpoint sections.
 *
 * <pre>
 * section    = version, writer id, column names, row delta*, 0, key update*
 * row delta  = distance from the previous slot, differences (see RowDeltas)
 * key update = key, bound slot + 1 or 0, (clear?, column number, update)*, 0
 * clear      = column number + count of columns; from version 3 on
 * </pre>
 *
 * <p>A key update that binds a slot holds all of the key's row fields, and precedes any delta for
 * that slot. A snapshot binds every key again, so a replay may skip deltas whose binding was
 * trimmed. Names identify columns, so an upgrade may add states.
 */
final class SectionWriter {
  static final int MIN_FORMAT_VERSION = 2;
  static final int FORMAT_VERSION = 3;
  static final Codec<List<String>> NAMES_CODEC = Codecs.ofList(Codecs.STRING);

  private static final int MAX_RETAINED_BUFFER_BYTES = 4 << 20;

  private static final int PREFETCH_ROW_COUNT = 64;

  private final KeyTable table;
  private final ColumnSet columns;
  private final RowDeltas rowDeltas;
  private final KeySpiller keySpiller;
  private final long writerId;
  private final List<Runnable> continuations = new ArrayList<>();

  /** Bit sets stay in the cache, and make a checkpoint read the rows in address order. */
  private final BitSet selectedSlots = new BitSet();

  /** The slots that may need a key update, or may have become empty. */
  private final BitSet updatedSlots = new BitSet();

  private final SlotSet boundSlots = new SlotSet();

  /** The keys that have left the spill file before the snapshot reached them. */
  private final BitSet loadedSlots = new BitSet();

  private Encoder encoder = new Encoder();
  private boolean isSnapshotComplete = true;
  private boolean writesClears;
  private int snapshotSlot;
  private int snapshotSlotLimit;

  /** Spilled keys follow the slots, in the order of their hashes. */
  private long snapshotHash = SpilledKeyIndex.END_HASH;

  @SuppressWarnings("UnusedVariable") // Keeps the prefetching loads from removal.
  private long loadedBits;

  SectionWriter(
      KeyTable table,
      ColumnSet columns,
      RowDeltas rowDeltas,
      KeySpiller keySpiller,
      long writerId) {
    this.keySpiller = keySpiller;
    this.table = table;
    this.columns = columns;
    this.rowDeltas = rowDeltas;
    this.writerId = writerId;
  }

  void markSelected(int slot) {
    selectedSlots.set(slot);
    rowDeltas.saveRow(slot);
  }

  void markCellChanged(int slot) {
    markSelected(slot);
    updatedSlots.set(slot);
  }

  int countSelectedSlots() {
    return selectedSlots.cardinality();
  }

  boolean isSelected(int slot) {
    return selectedSlots.get(slot);
  }

  /** Follows the filling of a free slot with a spilled key. */
  void markLoaded(int slot, int hash) {
    rowDeltas.markCheckpointed(slot);
    if (hash >= snapshotHash) {
      loadedSlots.set(slot);
    }
  }

  /** Follows the emptying of a slot whose key is spilled. */
  void markSpilled(int slot) {
    rowDeltas.markCheckpointed(slot);
    boundSlots.remove(slot);
  }

  boolean hasChanges() {
    return !selectedSlots.isEmpty();
  }

  // Keys that are inserted later need no visit: their updates hold all of their state.
  void beginSnapshot() {
    isSnapshotComplete = false;
    snapshotSlot = 0;
    snapshotHash = Long.MIN_VALUE;
    snapshotSlotLimit = table.getSlotLimit();
  }

  boolean isSnapshotComplete() {
    return isSnapshotComplete;
  }

  /**
   * Holds the pass at a partly written key, and runs {@code continuation} before the next section.
   */
  void continueSnapshotWith(Runnable continuation) {
    continuations.add(continuation);
  }

  Bytes writeSection(int sliceBytes, int formatLevel) {
    writesClears = formatLevel >= FormatLevel.V3;

    encoder.reset();
    encoder.writeUnsigned(writesClears ? FORMAT_VERSION : MIN_FORMAT_VERSION);
    encoder.writeUnsigned(writerId);
    NAMES_CODEC.write(encoder, columns.getNames());
    continuations.forEach(Runnable::run);
    continuations.clear();

    writeRowDeltas();
    for (int slot = updatedSlots.nextSetBit(0);
        slot >= 0;
        slot = updatedSlots.nextSetBit(slot + 1)) {
      writeKeyUpdate(slot, false);
      if (columns.isEmpty(slot)) {
        table.remove(slot);
        boundSlots.remove(slot);
      }
    }
    selectedSlots.clear();
    updatedSlots.clear();
    rowDeltas.trim();
    if (!isSnapshotComplete) {
      loadedSlots.stream().filter(table::isOccupied).forEach(slot -> writeKeyUpdate(slot, true));
      loadedSlots.clear();
      // A slice at least as large as the changes bounds the log's growth during a pass.
      writeSnapshotSlice((long) encoder.getLength() + Math.max(sliceBytes, encoder.getLength()));
    }
    return new Bytes(encoder.getArray(), 0, encoder.getLength());
  }

  /** Drops the buffer of the last section if it exceeds {@code maxBytes}. */
  void trimBuffer(long maxBytes) {
    if (encoder.getArray().length > Math.min(maxBytes, MAX_RETAINED_BUFFER_BYTES)) {
      encoder = new Encoder();
    }
  }

  private void writeRowDeltas() {
    int previousSlot = -1;
    // The hardware prefetcher covers dense slots, but not sparse ones.
    int prefetchedLimit =
        selectedSlots.cardinality() > table.getSlotLimit() / 2 ? Integer.MAX_VALUE : 0;
    for (int slot = selectedSlots.nextSetBit(0);
        slot >= 0;
        slot = selectedSlots.nextSetBit(slot + 1)) {
      if (slot >= prefetchedLimit) {
        prefetchedLimit = prefetchRows(slot);
      }
      boolean hasRowState = false;
      if (boundSlots.contains(slot) && rowDeltas.hasChanges(slot)) {
        encoder.writeUnsigned(slot - previousSlot);
        previousSlot = slot;
        hasRowState = rowDeltas.writeDelta(slot, encoder);
      }
      if (!hasRowState) {
        updatedSlots.set(slot);
      }
    }
    encoder.writeUnsigned(0);
  }

  /** Loads the next selected rows, and returns the first slot that is not loaded. */
  private int prefetchRows(int firstSlot) {
    long bits = 0;
    int slot = firstSlot;
    for (int count = 0; count < PREFETCH_ROW_COUNT && slot >= 0; count++) {
      bits += rowDeltas.loadRow(slot);
      slot = selectedSlots.nextSetBit(slot + 1);
    }
    loadedBits = bits;
    return slot < 0 ? Integer.MAX_VALUE : slot;
  }

  private void writeSnapshotSlice(long lengthLimit) {
    while (snapshotSlot < snapshotSlotLimit
        && continuations.isEmpty()
        && encoder.getLength() < lengthLimit) {
      if (table.isOccupied(snapshotSlot)) {
        writeKeyUpdate(snapshotSlot, true);
      }
      snapshotSlot++;
    }
    while (snapshotSlot == snapshotSlotLimit
        && snapshotHash != SpilledKeyIndex.END_HASH
        && (encoder.getLength() < lengthLimit || !keySpiller.hasKeys())) {
      snapshotHash = keySpiller.writeKeyUpdates(snapshotHash, encoder);
    }
    isSnapshotComplete = snapshotHash == SpilledKeyIndex.END_HASH && continuations.isEmpty();
  }

  private void writeKeyUpdate(int slot, boolean isFull) {
    boolean bindsSlot = !columns.rowColumns.isEmpty() && (isFull || rowDeltas.hasChanges(slot));
    if (!bindsSlot && !isFull && !columns.hasCellChanges(slot)) {
      return;
    }
    Codecs.TEXT.write(encoder, table.getKey(slot));
    encoder.writeUnsigned(bindsSlot ? slot + 1 : 0);
    if (bindsSlot) {
      boundSlots.add(slot);
      rowDeltas.markCheckpointed(slot);

      for (int index = 0; index < columns.rowColumns.size(); index++) {
        encoder.writeUnsigned(index + 1L);
        columns.rowColumns.get(index).writeUpdate(slot, true, encoder);
      }
    }
    for (int index = 0; index < columns.cellColumns.size(); index++) {
      UpdatedColumn column = columns.cellColumns.get(index);
      if (isFull ? !column.isEmpty(slot) : column.hasChanges(slot)) {
        long number = index + 1L + columns.rowColumns.size();
        if (writesClears && column.takeClearFlag(slot)) {
          encoder.writeUnsigned(number + columns.rowColumns.size() + columns.cellColumns.size());
        }
        encoder.writeUnsigned(number);
        column.writeUpdate(slot, isFull, encoder);
      }
    }
    encoder.writeUnsigned(0);
  }
}
