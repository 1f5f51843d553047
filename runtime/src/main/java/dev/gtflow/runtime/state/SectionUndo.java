package dev.gtflow.runtime.state;

import dev.gtflow.runtime.state.table.SlotArray;
import dev.gtflow.runtime.state.table.SlotSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the keys of one section held before it: copies of some row fields and small cells. */
final class SectionUndo {
  static final int NO_ENTRY = -1;

  /** Cells are changed in place, so each selected key pays for a copy, changed or not. */
  private static final int MAX_SAVED_CELL_BYTES = 4096;

  private static final byte[] UNSAVED_CELL = new byte[0];

  private final KeyedStore store;
  private final int[] words;
  private final List<UndoableColumn> cellColumns;

  /** An element is valid only if {@link #slots} confirms it, so a reset clears nothing. */
  private int[] entriesBySlot = new int[0];

  private int[] slots = new int[0];
  private long[] fields = new long[0];

  /** For each entry, bit {@code index % 64} is set if the cell column of that index has changed. */
  private long[] changeMasks = new long[0];

  private final List<byte @Nullable []> cells = new ArrayList<>();
  private SlotSet freedSlots = new SlotSet();
  private Set<Integer> freedKeyHashes = new HashSet<>();
  private int entryCount;
  private long cellBytes;
  private long number;
  private boolean isWritten;

  /** Saves the {@code words} of each row, and its cells in {@code cellColumns}. */
  SectionUndo(KeyedStore store, int[] words, List<UndoableColumn> cellColumns) {
    this.store = store;
    this.words = words;
    this.cellColumns = cellColumns;
  }

  void resetEntries(long sectionNumber) {
    number = sectionNumber;
    isWritten = false;
    entryCount = 0;
    cellBytes = 0;
    cells.clear();
    freedSlots = new SlotSet();
    freedKeyHashes = new HashSet<>();
  }

  long getNumber() {
    return number;
  }

  long estimateBytes() {
    return (long) Integer.BYTES * (entriesBySlot.length + slots.length + cells.size())
        + (long) Long.BYTES * (fields.length + changeMasks.length)
        + cellBytes;
  }

  int findEntry(int slot) {
    int entry = slot >= 0 && slot < entriesBySlot.length ? entriesBySlot[slot] : entryCount;
    return entry < entryCount && slots[entry] == slot ? entry : NO_ENTRY;
  }

  /** Must precede the slot's first change in this section. */
  void saveSlot(int slot) {
    if (slot >= entriesBySlot.length) {
      entriesBySlot = Arrays.copyOf(entriesBySlot, slot + slot / 2 + 1);
    }
    if (entryCount == slots.length) {
      int capacity = entryCount + entryCount / 2 + 1;
      slots = Arrays.copyOf(slots, capacity);
      changeMasks = Arrays.copyOf(changeMasks, capacity);
      fields = Arrays.copyOf(fields, capacity * words.length);
    }
    long[] rows = store.getTable().rows;
    int row = store.getRowOffset(slot);
    for (int index = 0; index < words.length; index++) {
      fields[entryCount * words.length + index] = rows[row + words[index]];
    }
    for (int index = 0; index < cellColumns.size(); index++) {
      byte[] cell = cellColumns.get(index).viewCell(slot);
      if (cell != null) {
        cell = cell.length > MAX_SAVED_CELL_BYTES ? UNSAVED_CELL : cell.clone();
        cellBytes += SlotArray.estimateBytes(cell);
      }
      cells.add(cell);
    }
    entriesBySlot[slot] = entryCount;
    slots[entryCount++] = slot;
  }

  /** Must precede the writing of the section, which clears the columns' change flags. */
  void recordChangedColumns() {
    for (int entry = 0; entry < entryCount; entry++) {
      changeMasks[entry] = getChangeMask(entry);
    }
    isWritten = true;
  }

  long getChangeMask(int entry) {
    if (isWritten) {
      return changeMasks[entry];
    }
    List<CellColumn> columns = store.getColumns().cellColumns;
    long mask = 0;
    for (int index = 0; index < columns.size(); index++) {
      mask |= columns.get(index).hasChanges(slots[entry]) ? 1L << index : 0;
    }
    return mask;
  }

  /** Follows the deletion or the eviction of the key in {@code slot}, which another may reuse. */
  void markFreed(int slot) {
    if (findEntry(slot) != NO_ENTRY) {
      freedSlots.add(slot);
      freedKeyHashes.add(store.hashBytes(store.getTable().getKey(slot)));
    }
  }

  /** Returns whether a key may have changed in this section without an entry that describes it. */
  boolean mayLackEntry(int slot, int keyHash) {
    return (slot >= 0 && freedSlots.contains(slot)) || freedKeyHashes.contains(keyHash);
  }

  /** Returns whether {@link #swapContent} restores the entry's cell of {@code column}. */
  @SuppressWarnings("ReferenceEquality") // The marker differs from an empty cell by its identity.
  boolean hasSavedCell(int entry, CellColumn column) {
    int index = column instanceof UndoableColumn cellColumn ? cellColumns.indexOf(cellColumn) : -1;
    return index >= 0 && cells.get(entry * cellColumns.size() + index) != UNSAVED_CELL;
  }

  /** Exchanges the slot's content with its copy. A second call must follow before any change. */
  @SuppressWarnings("ReferenceEquality") // The marker differs from an empty cell by its identity.
  void swapContent(int entry) {
    int slot = slots[entry];
    long[] rows = store.getTable().rows;
    int row = store.getRowOffset(slot);
    for (int index = 0; index < words.length; index++) {
      long field = rows[row + words[index]];
      rows[row + words[index]] = fields[entry * words.length + index];
      fields[entry * words.length + index] = field;
    }
    for (int index = 0; index < cellColumns.size(); index++) {
      int cellIndex = entry * cellColumns.size() + index;
      if (cells.get(cellIndex) != UNSAVED_CELL) {
        cells.set(cellIndex, cellColumns.get(index).swapCell(slot, cells.get(cellIndex)));
      }
    }
  }
}
