package dev.gtflow.runtime.state.format;

import static dev.gtflow.runtime.collection.PackedBytes.addToInt;
import static dev.gtflow.runtime.collection.PackedBytes.computeItemSize;
import static dev.gtflow.runtime.collection.PackedBytes.getInt;
import static dev.gtflow.runtime.collection.PackedBytes.getItem;
import static dev.gtflow.runtime.collection.PackedBytes.setInt;
import static dev.gtflow.runtime.collection.PackedBytes.setItem;
import static dev.gtflow.runtime.collection.PackedBytes.skipItem;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A short list in one byte array. Between checkpoints elements are only appended, so restoring the
 * header undoes any changes.
 *
 * <pre>list = first index, element count, count since the last checkpoint, start, end, element*
 * </pre>
 */
public final class PackedList {
  private static final int MAX_BYTES = 2048;
  private static final int FIRST_INDEX = 0;
  private static final int SIZE = 8;
  private static final int APPENDED_COUNT = 12;
  private static final int START = 16;
  private static final int END = 20;
  private static final int HEADER_BYTES = 24;

  private PackedList() {}

  public static byte[] create(long firstIndex) {
    byte[] list = new byte[HEADER_BYTES];
    Words.setWord(list, FIRST_INDEX, firstIndex);
    setInt(list, START, HEADER_BYTES);
    setInt(list, END, HEADER_BYTES);
    return list;
  }

  public static long getFirstIndex(byte[] list) {
    return Words.getWord(list, FIRST_INDEX);
  }

  public static int getSize(byte[] list) {
    return getInt(list, SIZE);
  }

  /** Returns how many of the first elements a checkpoint holds. */
  public static int getWrittenCount(byte[] list) {
    return Math.max(0, getSize(list) - getInt(list, APPENDED_COUNT));
  }

  public static Text getFirst(byte[] list) {
    return getItem(list, getInt(list, START));
  }

  public static boolean hasRoom(byte @Nullable [] list, Text element) {
    return (list == null ? 0 : getLiveBytes(list)) + element.getLength() <= MAX_BYTES;
  }

  /** Returns the list, or its replacement. */
  public static byte[] append(byte[] list, Text element) {
    int itemSize = computeItemSize(element.getLength());
    byte[] result = list;
    if (getInt(list, END) + itemSize > list.length) {
      result = new byte[HEADER_BYTES + 2 * getLiveBytes(list) + itemSize];
      compact(list, result);
    }
    setInt(result, END, setItem(result, getInt(result, END), element));
    addToInt(result, SIZE, 1);
    addToInt(result, APPENDED_COUNT, 1);
    return result;
  }

  /** Appends the elements of {@code source}. Returns {@code list}, or its replacement. */
  public static byte[] appendAll(byte[] list, byte[] source) {
    byte[] result = list;
    for (int position = getInt(source, START);
        position < getInt(source, END);
        position = skipItem(source, position)) {
      result = append(result, getItem(source, position));
    }
    return result;
  }

  public static void removeFirst(byte[] list, long count) {
    for (long remaining = count; remaining > 0; remaining--) {
      setInt(list, START, skipItem(list, getInt(list, START)));
      addToInt(list, SIZE, -1);
      Words.setWord(list, FIRST_INDEX, getFirstIndex(list) + 1);
    }
  }

  public static void visitElements(byte[] list, Consumer<Text> visitor) {
    for (int position = getInt(list, START), end = getInt(list, END);
        position < end;
        position = skipItem(list, position)) {
      visitor.accept(getItem(list, position));
    }
  }

  public static Runnable createUndoAction(byte[] list) {
    long firstIndex = getFirstIndex(list);
    long counts = Words.getWord(list, SIZE);
    long positions = Words.getWord(list, START);
    return () -> {
      Words.setWord(list, FIRST_INDEX, firstIndex);
      Words.setWord(list, SIZE, counts);
      Words.setWord(list, START, positions);
    };
  }

  /**
   * Writes {@code count} elements after the first {@code skippedCount}, with their index and count.
   */
  public static void writeRange(byte[] list, int skippedCount, int count, Encoder encoder) {
    encoder.writeUnsigned(getFirstIndex(list) + skippedCount);
    encoder.writeUnsigned(count);
    int position = getInt(list, START);
    for (int index = 0; index < skippedCount + count; index++) {
      if (index >= skippedCount) {
        Codecs.TEXT.write(encoder, getItem(list, position));
      }
      position = skipItem(list, position);
    }
  }

  /** Notes that a checkpoint holds all elements, and reclaims the space of the removed ones. */
  public static void markWritten(byte[] list) {
    setInt(list, APPENDED_COUNT, 0);
    compact(list, list);
  }

  private static int getLiveBytes(byte[] list) {
    return getInt(list, END) - getInt(list, START);
  }

  private static void compact(byte[] list, byte[] target) {
    int liveBytes = getLiveBytes(list);
    System.arraycopy(list, 0, target, 0, HEADER_BYTES);
    System.arraycopy(list, getInt(list, START), target, HEADER_BYTES, liveBytes);
    setInt(target, START, HEADER_BYTES);
    setInt(target, END, HEADER_BYTES + liveBytes);
  }
}
