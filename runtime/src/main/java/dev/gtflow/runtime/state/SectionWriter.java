package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.format.ReservedKeys;
import dev.gtflow.runtime.state.format.StateSection;
import dev.gtflow.runtime.state.table.KeyTable;
import dev.gtflow.runtime.state.table.RowDeltas;
import dev.gtflow.runtime.state.table.SlotSet;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the keys used since the last checkpoint, and writes the changes of each {@link
 * StateSection}.
 *
 * <pre>
 * changes    = version, writer id, column names or none, batch delta*, 0, row delta*, 0, key update*
 * batch delta = slot + 1, differences; versions below 4 lack them and their 0
 * row delta  = distance from the previous slot, differences (see RowDeltas)
 * key update = key, bound slot + 1 or 0, (clear?, column number, update)*, 0
 * clear      = column number + count of columns; only earlier releases wrote it
 * </pre>
 *
 * <p>A key update that binds a slot holds all of the key's row fields, and precedes any delta for
 * that slot. A flush ends all bindings. In the log of an earlier release, a replay skips deltas
 * whose binding was trimmed. Names identify columns, so an upgrade may add states. They are written
 * once after each flush, and again when a column is added.
 */
final class SectionWriter {

  static final int FORMAT_VERSION = 4;
  static final int BATCH_DELTA_VERSION = 4;

  private static final int PREFETCH_ROW_COUNT = 64;

  private final KeyTable table;
  private final ColumnSet columns;
  private final RowDeltas rowDeltas;
  private final KeyCache cache;
  private final long writerId;

  /** Bit sets stay in the cache, and make a checkpoint read the rows in address order. */
  private final BitSet selectedSlots = new BitSet();

  /** The slots that may need a key update, or may have become empty. */
  private final BitSet updatedSlots = new BitSet();

  private SlotSet boundSlots = new SlotSet();

  /** The slots that have had a full update since the last flush. */
  private SlotSet loggedSlots = new SlotSet();

  private final int[] batchSlots = new int[PREFETCH_ROW_COUNT];
  private Encoder encoder = new Encoder();

  /** The count of the columns that a section has named since the last flush. */
  private int namedColumnCount;

  /** Present only while the task is queried. */
  private @Nullable DurableReader durableReader;

  @SuppressWarnings("UnusedVariable") // Keeps the prefetching loads from removal.
  private long loadedBits;

  SectionWriter(
      KeyTable table, ColumnSet columns, RowDeltas rowDeltas, KeyCache cache, long writerId) {
    this.cache = cache;

    this.table = table;
    this.columns = columns;
    this.rowDeltas = rowDeltas;
    this.writerId = writerId;
  }

  void setDurableReader(@Nullable DurableReader reader) {
    durableReader = reader;
  }

  void markSelected(int slot) {
    if (durableReader != null && !selectedSlots.get(slot)) {
      durableReader.saveSlot(slot);
    }
    selectedSlots.set(slot);
    rowDeltas.saveRow(slot);
  }

  void markCellChanged(int slot) {
    markSelected(slot);
    updatedSlots.set(slot);
  }

  /** Precedes a batch of {@code recordCount} records. No key may be active. */
  void beginBatch(int recordCount) {
    rowDeltas.getBatch().finishBatch(boundSlots, updatedSlots);
    rowDeltas.getBatch().countRecords(recordCount);
  }

  /** Returns whether a selection reads the whole row. */
  boolean copiesSelectedRows() {
    return rowDeltas.isSparse();
  }

  int countSelectedSlots() {
    return selectedSlots.cardinality();
  }

  boolean isSelected(int slot) {
    return selectedSlots.get(slot);
  }

  BitSet getSelectedSlots() {
    return selectedSlots;
  }

  /** Follows the filling of a free slot from the runs. */
  void markLoaded(int slot) {
    rowDeltas.markCheckpointed(slot);
  }

  /** Follows the emptying of a slot that is about to be freed. */
  void markFreed(int slot) {
    if (durableReader != null) {
      durableReader.markFreed(slot);
    }
    rowDeltas.markCheckpointed(slot);
    boundSlots.remove(slot);
    loggedSlots.remove(slot);
  }

  /** Makes each key's next update a full one, so that a replay can start with the next section. */
  void markFlushed() {
    boundSlots = new SlotSet();
    loggedSlots = new SlotSet();
    forgetNames();
  }

  /** Makes the next changes name the columns, since no replay may get the earlier ones. */
  void forgetNames() {
    namedColumnCount = 0;
  }

  /** Drops the copies of the rows, which a replay has bypassed or whose slots no longer exist. */
  void forgetRows() {
    rowDeltas.clear();
    selectedSlots.stream().forEach(rowDeltas::saveRow);
  }

  boolean hasChanges() {
    return !selectedSlots.isEmpty();
  }

  /** Returns a view that is valid until the next call. */
  Bytes writeChanges() {
    if (durableReader != null) {
      durableReader.finishSection();
    }
    encoder.reset();
    encoder.writeUnsigned(FORMAT_VERSION);
    encoder.writeUnsigned(writerId);
    boolean needsNames = hasChanges() && namedColumnCount != columns.getNames().size();
    StateSection.NAMES_CODEC.write(encoder, needsNames ? columns.getNames() : List.of());
    namedColumnCount = needsNames ? columns.getNames().size() : namedColumnCount;
    rowDeltas.getBatch().finishBatch(boundSlots, updatedSlots);
    rowDeltas.getBatch().writeDeltas(encoder);
    int selectedCount = selectedSlots.cardinality();
    writeRowDeltas(selectedCount);
    for (int slot = updatedSlots.nextSetBit(0); slot >= 0; ) {
      int count = 0;
      for (; slot >= 0 && count < batchSlots.length; slot = updatedSlots.nextSetBit(slot + 1)) {
        batchSlots[count++] = slot;
      }
      long bits = 0;
      for (int index = 0; index < count; index++) {
        bits +=
            KeyTable.loadWords(
                table.rows, table.getRowOffset(batchSlots[index]), table.getRowOffset(1));
      }
      loadedBits = bits + columns.prefetchChanges(batchSlots, count);
      for (int index = 0; index < count; index++) {
        writeKey(batchSlots[index]);
      }
    }
    selectedSlots.clear();
    updatedSlots.clear();
    rowDeltas.getBatch().finishSection(selectedCount);
    rowDeltas.trim();
    return new Bytes(encoder.getArray(), 0, encoder.getLength());
  }

  /** Drops the buffer of the last section if it exceeds {@code maxBytes}. */
  void trimBuffer(long maxBytes) {
    if (encoder.getArray().length > maxBytes) {
      encoder = new Encoder();
    }
  }

  private void writeKey(int slot) {
    if (columns.hasCellChanges(slot) || hasRowChanges(slot)) {
      // A restore loads the task-level state before the tail, so its updates can be partial.
      writeKeyUpdate(
          slot, !loggedSlots.contains(slot) && !table.getKey(slot).equals(ReservedKeys.TASK_STATE));
      loggedSlots.add(slot);
      cache.markDirty(slot);
    }
    if (columns.isEmpty(slot)) {
      boundSlots.remove(slot);
      cache.releaseEmptySlot(slot);
    }
  }

  /** Follows {@link #writeRowDeltas}, which has written those of the bound slots. */
  private boolean hasRowChanges(int slot) {
    return !boundSlots.contains(slot)
        && (rowDeltas.getBatch().hasUnboundChanges(slot)
            || (rowDeltas.isSaved(slot) && rowDeltas.hasChanges(slot)));
  }

  private void writeRowDeltas(int selectedCount) {
    int previousSlot = -1;
    // The hardware prefetcher covers dense slots, but not sparse ones.
    int prefetchedLimit = selectedCount > table.getSlotLimit() / 2 ? Integer.MAX_VALUE : 0;
    for (int slot = selectedSlots.nextSetBit(0);
        slot >= 0;
        slot = selectedSlots.nextSetBit(slot + 1)) {
      if (!rowDeltas.isSaved(slot)) {
        continue;
      }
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
    for (int count = 0;
        count < PREFETCH_ROW_COUNT && slot >= 0;
        slot = selectedSlots.nextSetBit(slot + 1)) {
      if (rowDeltas.isSaved(slot)) {
        bits += rowDeltas.loadRow(slot);
        count++;
      }
    }
    loadedBits = bits;
    return slot < 0 ? Integer.MAX_VALUE : slot;
  }

  private void writeKeyUpdate(int slot, boolean isFull) {
    boolean bindsSlot = !columns.rowColumns.isEmpty() && (isFull || hasRowChanges(slot));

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
      CellColumn column = columns.cellColumns.get(index);
      if (column.hasChanges(slot) || (isFull && column.hasContent(slot))) {
        encoder.writeUnsigned(index + 1L + columns.rowColumns.size());
        column.writeUpdate(slot, isFull, encoder);
      }
    }
    encoder.writeUnsigned(0);
  }
}
