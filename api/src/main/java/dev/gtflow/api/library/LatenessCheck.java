package dev.gtflow.api.library;

import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.RowState;
import java.time.Duration;

/**
 * Decides whether a record before its key's open window is late, or whether that window has a wrong
 * time. Without this, one timestamp in the future would make every later record late. See
 * journal/type-rules.md.
 */
final class LatenessCheck {
  private enum Field {
    /** The start of the window before the open one, or the least long. */
    PREVIOUS_START_MILLIS,
    /** The records of the open window. */
    RECORD_COUNT,
    /** The late records since the last one that was not late. */
    LATE_RUN_LENGTH
  }

  /** Ordinary disorder does not exceed this, so a larger step back needs no confirmation. */
  private static final long MAX_DISORDER_MILLIS = Duration.ofHours(1).toMillis();

  private static final int CONFIRMING_RECORD_COUNT = 2;
  private static final int MAX_LATE_RUN_LENGTH = 1000;

  private final RowState<Field> row;

  LatenessCheck(KeyedContext<?> context) {
    row = context.getRowState("history", Field.class);
  }

  /** Starts a window that follows one at {@code previousStartMillis}. */
  void openWindow(long previousStartMillis) {
    row.set(Field.PREVIOUS_START_MILLIS, previousStartMillis);
    row.set(Field.RECORD_COUNT, 0);
  }

  void countRecord() {
    row.add(Field.RECORD_COUNT, 1);
    row.set(Field.LATE_RUN_LENGTH, 0);
  }

  /**
   * Counts a record whose window ends before the open one, and returns whether the key's time goes
   * back to it. That is so if the key's time jumped to the open window, and at least as many
   * consecutive records lie within the jump as beyond it.
   */
  boolean tryRewind(long startMillis, long endMillis, long openStartMillis) {
    long runLength = row.add(Field.LATE_RUN_LENGTH, 1);
    boolean isWithinJump =
        startMillis >= row.get(Field.PREVIOUS_START_MILLIS) && endMillis < openStartMillis;
    boolean isFar = Long.compareUnsigned(openStartMillis - endMillis, MAX_DISORDER_MILLIS) > 0;
    long requiredLength = row.get(Field.RECORD_COUNT) + (isFar ? 0 : CONFIRMING_RECORD_COUNT);
    if ((isWithinJump && runLength >= requiredLength) || runLength > MAX_LATE_RUN_LENGTH) {
      openWindow(Math.min(startMillis, row.get(Field.PREVIOUS_START_MILLIS)));
      return true;
    }
    return false;
  }

  long getRecordCount() {
    return row.get(Field.RECORD_COUNT);
  }

  void clear() {
    row.clear();
  }
}
