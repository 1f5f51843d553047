package dev.gtflow.runtime.state.table;

import dev.gtflow.api.codec.Encoder;
import dev.gtflow.runtime.state.memory.MemoryAccount;
import java.util.Arrays;

/**
 * Encodes a slot's row fields as differences from their last checkpointed values: for each group of
 * 64 fields, a mask of those that changed and then their differences. Comparing with a copy keeps
 * change tracking off the per-record path. A large table has copies only of its recently selected
 * rows. If most of those are selected once, {@link BatchRows} takes each first selection.
 */
public final class RowDeltas {
  private static final int MAX_RETAINED_WORD_COUNT = 1 << 21;

  private final KeyTable table;
  private final MemoryAccount account;
  private final int fieldCount;
  private final BatchRows batch;
  private long[] copies = new long[0];
  private int copiesLength;

  /** All slots below this are saved. */
  private int savedPrefixLength;

  /** Whether only the selected rows are saved, until the next {@link #clear}. */
  private boolean isSparse;

  private SlotSet savedSlots = new SlotSet();

  /** For each saved slot, the index of its fields in {@link #copies}. */
  private int[] copyOffsets = new int[0];

  public RowDeltas(KeyTable table, MemoryAccount account) {
    this.table = table;
    this.account = account;
    fieldCount = table.getRowOffset(1) - KeyTable.KEY_WORD_COUNT;
    batch = new BatchRows(table, account, fieldCount);
  }

  public boolean isSparse() {
    return isSparse;
  }

  public BatchRows getBatch() {
    return batch;
  }

  /** Returns whether the slot has a copy that lasts until the next section. */
  public boolean isSaved(int slot) {
    return savedSlots.contains(slot);
  }

  /** Must precede a row's changes. The other methods take only slots saved since {@link #trim}. */
  public void saveRow(int slot) {
    if (slot >= savedPrefixLength && !savedSlots.contains(slot)) {
      saveMissingRow(slot);
    }
  }

  /**
   * Drops the copies if the table is large, or memory is scarce. All changes must have been
   * written.
   */
  public void trim() {
    if (isSparse || account.isNodeMemoryScarce()) {
      // A buffer that an idle task keeps must be a small part of its state.
      boolean isReused =
          copiesLength >= copies.length / 4
              && (long) Long.BYTES * copies.length <= account.getUsedBytes() / 8;
      long[] reused = isReused ? copies : new long[0];
      int[] reusedOffsets = copyOffsets;
      clear();
      setCopies(reused);
      copyOffsets = reusedOffsets;
    }
  }

  /** Drops all copies. All changes must have been written. */
  public void clear() {
    batch.clear();
    savedSlots = new SlotSet();
    setCopies(new long[0]);
    copyOffsets = new int[0];
    copiesLength = 0;
    savedPrefixLength = 0;
    isSparse = account.isNodeMemoryScarce();
  }

  public void markCheckpointed(int slot) {
    if (savedSlots.contains(slot)) {
      System.arraycopy(table.rows, getFieldOffset(slot), copies, copyOffsets[slot], fieldCount);
    }
  }

  /** Copies a small table in the order of its slots, in which checkpoints read it. */
  private void saveMissingRow(int slot) {
    boolean isSmall = (long) table.getSlotLimit() * fieldCount <= MAX_RETAINED_WORD_COUNT;

    if (isSmall && !isSparse) {
      while (savedPrefixLength <= slot) {
        appendCopy(savedPrefixLength++);
      }
    } else {
      isSparse = true;
      if (!batch.trySaveRow(slot)) {
        appendCopy(slot);
      }
    }
  }

  private void appendCopy(int slot) {
    if (slot >= copyOffsets.length) {
      copyOffsets = Arrays.copyOf(copyOffsets, table.rows.length / table.getRowOffset(1));
    }
    if (copiesLength + fieldCount > copies.length) {
      setCopies(Arrays.copyOf(copies, copiesLength + copiesLength / 2 + fieldCount));
    }

    copyOffsets[slot] = copiesLength;
    copiesLength += fieldCount;
    savedSlots.add(slot);
    markCheckpointed(slot);
  }

  /** Loads the slot's row and its copy into the cache, and returns an arbitrary sum of them. */
  public long loadRow(int slot) {
    return fieldCount == 0
        ? 0
        : KeyTable.loadWords(table.rows, getFieldOffset(slot), fieldCount)
            + KeyTable.loadWords(copies, copyOffsets[slot], fieldCount);
  }

  public boolean hasChanges(int slot) {
    int start = getFieldOffset(slot);
    int copyStart = copyOffsets[slot];
    return !Arrays.equals(
        table.rows, start, start + fieldCount, copies, copyStart, copyStart + fieldCount);
  }

  /** Writes the slot's changes, and returns whether any changed field is now nonzero. */
  public boolean writeDelta(int slot, Encoder encoder) {
    return writeDelta(
        table.rows, getFieldOffset(slot), copies, copyOffsets[slot], fieldCount, encoder);
  }

  /** Like {@link #writeDelta(int, Encoder)}, for the fields and their copies at two offsets. */
  public static boolean writeDelta(
      long[] rows,
      int fieldOffset,
      long[] copies,
      int copyOffset,
      int fieldCount,
      Encoder encoder) {
    long usedBits = 0;
    for (int group = 0; group < fieldCount; group += Long.SIZE) {
      int start = fieldOffset + group;
      int copyStart = copyOffset + group;
      long mask = 0;
      for (int field = Math.min(fieldCount - group, Long.SIZE) - 1; field >= 0; field--) {
        mask = mask + mask + (rows[start + field] != copies[copyStart + field] ? 1 : 0);
      }
      encoder.writeUnsigned(mask);
      for (; mask != 0; mask &= mask - 1) {
        int field = Long.numberOfTrailingZeros(mask);
        long value = rows[start + field];
        encoder.writeLong(value - copies[copyStart + field]);
        copies[copyStart + field] = value;
        usedBits |= value;
      }
    }
    return usedBits != 0;
  }

  private int getFieldOffset(int slot) {
    return table.getRowOffset(slot) + KeyTable.KEY_WORD_COUNT;
  }

  private void setCopies(long[] next) {
    account.addBytes((long) Long.BYTES * (next.length - copies.length));
    copies = next;
  }
}
