package dev.gtflow.runtime.state.table;

import dev.gtflow.api.codec.Encoder;
import dev.gtflow.runtime.state.memory.MemoryAccount;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Copies of the rows that one batch of records has selected. Their deltas are encoded right after
 * that batch, while the processor's cache holds both. A checkpoint would load each from memory.
 */
public final class BatchRows {
  /** The rows and records of one batch should take a fraction of the second-level cache. */
  public static final int MAX_ROW_COUNT = 1024;

  private final KeyTable table;
  private final MemoryAccount account;
  private final int fieldCount;

  private int[] slots = new int[0];
  private long[] copies = new long[0];
  private int rowCount;

  /** The slots of this batch. */
  private final SlotSet batchSlots = new SlotSet();

  /** The slots of earlier batches since the last section, which thus get two deltas at most. */
  private SlotSet encodedSlots = new SlotSet();

  /** Those of them that have changed, but have no binding for a delta. */
  private SlotSet changedUnboundSlots = new SlotSet();

  private Encoder deltas = new Encoder();
  private long recordCount;
  private boolean isEnabled;

  public BatchRows(KeyTable table, MemoryAccount account, int fieldCount) {
    this.table = table;
    this.account = account;
    this.fieldCount = fieldCount;
  }

  /** Returns false if the row needs a copy that lasts until the next section. */
  boolean trySaveRow(int slot) {
    if (batchSlots.contains(slot)) {
      return true;
    } else if (!isEnabled || rowCount == MAX_ROW_COUNT || encodedSlots.contains(slot)) {
      return false;
    }
    if (rowCount == slots.length) {
      resize(Math.min(MAX_ROW_COUNT, 2 * rowCount + 1));
    }
    System.arraycopy(table.rows, getFieldOffset(slot), copies, rowCount * fieldCount, fieldCount);
    slots[rowCount++] = slot;
    batchSlots.add(slot);
    return true;
  }

  public void countRecords(int count) {
    recordCount += count;
  }

  /** Encodes the deltas of the bound slots, and adds those that may need an update to a set. */
  public void finishBatch(SlotSet boundSlots, BitSet updatedSlots) {
    long[] rows = table.rows;
    for (int index = 0; index < rowCount; index++) {
      int slot = slots[index];
      int start = getFieldOffset(slot);
      int copyStart = index * fieldCount;
      boolean hasRowState = false;
      if (!Arrays.equals(
          rows, start, start + fieldCount, copies, copyStart, copyStart + fieldCount)) {
        if (boundSlots.contains(slot)) {
          deltas.writeUnsigned(slot + 1L);
          hasRowState = RowDeltas.writeDelta(rows, start, copies, copyStart, fieldCount, deltas);
        } else {
          changedUnboundSlots.add(slot);
        }
      }
      if (!hasRowState) {
        updatedSlots.set(slot);
      }
      batchSlots.remove(slot);
      encodedSlots.add(slot);
    }
    rowCount = 0;
  }

  public boolean hasUnboundChanges(int slot) {
    return changedUnboundSlots.contains(slot);
  }

  /** Writes the deltas of the finished batches. */
  public void writeDeltas(Encoder encoder) {
    encoder.writeRaw(deltas.getArray(), 0, deltas.getLength());
    encoder.writeUnsigned(0);
  }

  /**
   * Follows a section with {@code selectedCount} keys. Batches stay off while keys repeat, since a
   * second delta would enlarge the log.
   */
  public void finishSection(int selectedCount) {
    isEnabled = fieldCount > 0 && selectedCount > recordCount / 3 * 2;
    recordCount = 0;
    encodedSlots = new SlotSet();
    changedUnboundSlots = new SlotSet();
    if (deltas.getArray().length > Math.min(4L * deltas.getLength(), account.getUsedBytes() / 16)) {
      deltas = new Encoder();
      resize(0);
    }
    deltas.reset();
  }

  /** Drops the copies of the unfinished batch. */
  public void clear() {
    for (; rowCount > 0; rowCount--) {
      batchSlots.remove(slots[rowCount - 1]);
    }
  }

  private void resize(int capacity) {
    account.addBytes((long) Long.BYTES * fieldCount * (capacity - slots.length));
    slots = Arrays.copyOf(slots, capacity);
    copies = Arrays.copyOf(copies, capacity * fieldCount);
  }

  private int getFieldOffset(int slot) {
    return table.getRowOffset(slot) + KeyTable.KEY_WORD_COUNT;
  }
}
