package dev.gtflow.runtime.state;

import org.jspecify.annotations.Nullable;

/** A column whose content for one key a {@link SectionUndo} can copy, and show to a query. */
interface UndoableColumn {
  /** Returns the slot's content, which the caller must copy to keep. */
  byte @Nullable [] viewCell(int slot);

  /** Shows {@code cell} to reads of the slot, until a second call passes this one's result. */
  byte @Nullable [] swapCell(int slot, byte @Nullable [] cell);
}
