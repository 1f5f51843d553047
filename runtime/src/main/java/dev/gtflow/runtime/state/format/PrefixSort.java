package dev.gtflow.runtime.state.format;

import dev.gtflow.api.codec.Text;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Sorts entries by distinct byte strings, three bytes at a time. Each step sorts primitive numbers,
 * whereas a comparator would follow two references for every comparison.
 */
public final class PrefixSort {
  private static final int STEP_BYTES = 3;

  /** Entries whose first {@code depth} bytes are equal. */
  private record Group(int start, int end, int depth) {}

  private PrefixSort() {}

  /**
   * Sorts the elements from {@code start} to before {@code end}. Their low halves are the entries,
   * and their high halves are overwritten. {@code getBytes} may return a reused view.
   */
  public static void sortEntries(long[] order, int start, int end, IntFunction<Text> getBytes) {
    ArrayDeque<Group> groups = new ArrayDeque<>();
    groups.push(new Group(start, end, 0));
    while (!groups.isEmpty()) {
      Group group = groups.pop();
      for (int index = group.start; index < group.end; index++) {
        int entry = (int) order[index];
        order[index] = (readStep(getBytes.apply(entry), group.depth) << Integer.SIZE) | entry;
      }
      Arrays.sort(order, group.start, group.end);
      for (int first = group.start, next; first < group.end; first = next) {
        next = findGroupEnd(order, first, group.end);
        if (next - first > 1) {
          groups.push(new Group(first, next, group.depth + STEP_BYTES));
        }
      }
    }
  }

  /** Returns the end of the sorted elements that share the high half of {@code order[start]}. */
  public static int findGroupEnd(long[] order, int start, int limit) {
    int end = start + 1;
    while (end < limit && order[end] >> Integer.SIZE == order[start] >> Integer.SIZE) {
      end++;
    }
    return end;
  }

  /** Each byte counts from 1 in nine bits, so that a shorter string sorts first. */
  private static long readStep(Text bytes, int depth) {
    if (depth > bytes.getLength()) {
      throw new IllegalArgumentException("two entries to sort have the same bytes");
    }
    long step = 0;
    for (int index = depth; index < depth + STEP_BYTES; index++) {
      int next = index < bytes.getLength() ? 1 + Byte.toUnsignedInt(bytes.getByte(index)) : 0;
      step = (step << (Byte.SIZE + 1)) | next;
    }
    return step;
  }
}
