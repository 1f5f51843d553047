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
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A few dozen map entries in one byte array, in the order of insertion. An entry is identified by
 * its position. A removed one stays until a checkpoint holds its removal.
 *
 * <pre>
 * bucket = end position, entry count, count of present entries, last found entry or 0, entry*
 * entry  = six hash bits and two flags, key, value
 * </pre>
 */
public final class MapBucket {
  public static final int FIRST_ENTRY = 4 * Integer.BYTES;
  public static final int NO_ENTRY = -1;

  private static final int MAX_ENTRY_COUNT = 32;
  private static final int MAX_BYTES = 1024;

  private static final int END = 0;
  private static final int ENTRY_COUNT = Integer.BYTES;
  private static final int PRESENT_COUNT = 2 * Integer.BYTES;
  private static final int LAST_FOUND = 3 * Integer.BYTES;
  private static final int CHANGED = 1;
  private static final int REMOVED = 2;
  private static final int FLAGS = CHANGED | REMOVED;

  private MapBucket() {}

  public static byte[] create() {
    byte[] bucket = new byte[FIRST_ENTRY];
    setInt(bucket, END, FIRST_ENTRY);
    return bucket;
  }

  public static int getEnd(byte[] bucket) {
    return getInt(bucket, END);
  }

  /** Returns whether the bucket is too slow to scan or to shift. */
  public static boolean isOverloaded(byte[] bucket) {
    int entryCount = getInt(bucket, ENTRY_COUNT);
    return entryCount > MAX_ENTRY_COUNT || (entryCount > 1 && getEnd(bucket) > MAX_BYTES);
  }

  public static int getPresentCount(byte[] bucket) {
    return getInt(bucket, PRESENT_COUNT);
  }

  public static int skipEntry(byte[] bucket, int entry) {
    return skipItem(bucket, skipItem(bucket, entry + 1));
  }

  public static Text getKey(byte[] bucket, int entry) {
    return getItem(bucket, entry + 1);
  }

  public static Text getValue(byte[] bucket, int entry) {
    return getItem(bucket, skipItem(bucket, entry + 1));
  }

  public static boolean isPresent(byte[] bucket, int entry) {
    return entry != NO_ENTRY && (bucket[entry] & REMOVED) == 0;
  }

  /** Returns the entry that {@link #findEntry} has found last, or 0. */
  public static int getLastFound(byte[] bucket) {
    return getInt(bucket, LAST_FOUND);
  }

  /** Returns the key's entry, which may be a removed one, or {@link #NO_ENTRY}. */
  public static int findEntry(byte[] bucket, Text key, int hash) {
    int tag = computeTag(hash);
    // A put usually follows a get of its key.
    int lastFound = getLastFound(bucket);
    if (lastFound != 0 && hasKey(bucket, lastFound, tag, key)) {
      return lastFound;
    }
    for (int entry = FIRST_ENTRY, end = getEnd(bucket);
        entry < end;
        entry = skipEntry(bucket, entry)) {
      if (hasKey(bucket, entry, tag, key)) {
        setInt(bucket, LAST_FOUND, entry);
        return entry;
      }
    }
    return NO_ENTRY;
  }

  /** Changes the value of the entry found last, if that has {@code key} and an equal length. */
  public static boolean tryReplaceLastFound(byte[] bucket, Text key, Text value) {
    int entry = getLastFound(bucket);
    if (entry == 0 || !isPresent(bucket, entry) || !getKey(bucket, entry).equals(key)) {
      return false;
    }
    int valuePosition = skipItem(bucket, entry + 1);
    if (getItem(bucket, valuePosition).getLength() != value.getLength()) {
      return false;
    }
    bucket[entry] |= CHANGED;
    setItem(bucket, valuePosition, value);
    return true;
  }

  /** Sets a value, or with null removes it. Returns the bucket, or its larger replacement. */
  public static byte[] putEntry(
      byte[] bucket, Text key, int hash, @Nullable Text value, boolean isChange) {
    int found = findEntry(bucket, key, hash);
    if (value == null && !isPresent(bucket, found)) {
      return bucket;
    }
    addToInt(bucket, PRESENT_COUNT, (value == null ? 0 : 1) - (isPresent(bucket, found) ? 1 : 0));
    addToInt(bucket, ENTRY_COUNT, found == NO_ENTRY ? 1 : 0);
    int entry = found == NO_ENTRY ? getEnd(bucket) : found;
    int oldEnd = found == NO_ENTRY ? entry : skipEntry(bucket, entry);
    if (value == null && !isChange) {
      addToInt(bucket, ENTRY_COUNT, -1);
      return moveTail(bucket, oldEnd, entry);
    }
    Text content = value == null ? key.slice(0, 0) : value;
    byte[] result =
        moveTail(
            bucket,
            oldEnd,
            entry + 1 + computeItemSize(key.getLength()) + computeItemSize(content.getLength()));
    result[entry] =
        (byte) (computeTag(hash) | (isChange ? CHANGED : 0) | (value == null ? REMOVED : 0));
    setItem(result, setItem(result, entry + 1, key), content);
    return result;
  }

  /** Writes the changed entries or all, drops the removed ones, and returns how many it wrote. */
  public static int writeEntries(byte[] bucket, boolean isFull, Encoder encoder) {
    int writtenCount = 0;
    int keptEnd = FIRST_ENTRY;
    for (int entry = FIRST_ENTRY, end = getEnd(bucket); entry < end; ) {
      int length = skipEntry(bucket, entry) - entry;
      if (isFull || (bucket[entry] & CHANGED) != 0) {
        bucket[entry] &= ~CHANGED;
        Codecs.TEXT.write(encoder, getKey(bucket, entry));
        OptionalBytes.write(encoder, isPresent(bucket, entry) ? getValue(bucket, entry) : null);
        writtenCount++;
      }
      if (isPresent(bucket, entry)) {
        if (keptEnd != entry) {
          System.arraycopy(bucket, entry, bucket, keptEnd, length);
        }
        keptEnd += length;
      }
      entry += length;
    }
    setInt(bucket, END, keptEnd);
    setInt(bucket, LAST_FOUND, 0);
    setInt(bucket, ENTRY_COUNT, getPresentCount(bucket));
    return writtenCount;
  }

  /** Returns the bucket, or a smaller replacement if it is more than half empty. */
  public static byte[] trim(byte[] bucket) {
    return getEnd(bucket) < bucket.length / 2 ? Arrays.copyOf(bucket, getEnd(bucket)) : bucket;
  }

  private static boolean hasKey(byte[] bucket, int entry, int tag, Text key) {
    return (bucket[entry] & ~FLAGS) == tag && getKey(bucket, entry).equals(key);
  }

  private static int computeTag(int hash) {
    return (hash >> (Integer.SIZE - Byte.SIZE)) & ~FLAGS;
  }

  private static byte[] moveTail(byte[] bucket, int fromPosition, int toPosition) {
    if (fromPosition == toPosition) {
      return bucket;
    }
    int length = getEnd(bucket) - fromPosition;
    int end = Math.addExact(toPosition, length);
    byte[] result =
        end <= bucket.length
            ? bucket
            : Arrays.copyOf(bucket, Math.max(end, bucket.length + bucket.length / 4));
    System.arraycopy(result, fromPosition, result, toPosition, length);
    setInt(result, END, end);
    setInt(result, LAST_FOUND, 0);
    return result;
  }
}
