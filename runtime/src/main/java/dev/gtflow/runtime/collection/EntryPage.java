package dev.gtflow.runtime.collection;

import static dev.gtflow.runtime.collection.PackedBytes.computeItemSize;
import static dev.gtflow.runtime.collection.PackedBytes.getItem;
import static dev.gtflow.runtime.collection.PackedBytes.setItem;
import static dev.gtflow.runtime.collection.PackedBytes.skipItem;

import dev.gtflow.api.codec.Text;
import java.util.Arrays;

/**
 * A few dozen sorted entries in one byte array. An entry is identified by its offset.
 *
 * <pre>entry = flags, subkey, value</pre>
 */
final class EntryPage {
  /** No checkpoint holds the entry. */
  static final int UNLOGGED = 1;

  /** No run holds the entry. */
  static final int UNFLUSHED = 2;

  /** The entry records a removal. */
  static final int REMOVED = 4;

  /** As the result of an {@link Editor}, drops the entry. */
  static final int DROP = -1;

  private static final int NO_ENTRY = Integer.MAX_VALUE;

  /** The page, its array's header and its reference in a list. */
  private static final long OVERHEAD_BYTES = 72;

  /** Visits an entry, and returns its new flags or {@link #DROP}. It must not change REMOVED. */
  interface Editor {
    int editEntry(int flags, Text subkey, Text value);
  }

  private byte[] bytes;
  private int end;
  private int presentCount;

  /** No unlogged entry precedes this one. It is {@link #NO_ENTRY} if there is none. */
  private int firstUnloggedEntry = NO_ENTRY;

  /** A search among pages needs only this, and so does not load their arrays. */
  private long firstPosition;

  /** No entry exceeds this position. */
  private long lastPositionBound = Long.MIN_VALUE;

  EntryPage(int capacityBytes) {
    bytes = new byte[capacityBytes];
  }

  static int computeEntrySize(Text subkey, Text value) {
    return 1 + computeItemSize(subkey.getLength()) + computeItemSize(value.getLength());
  }

  int getEnd() {
    return end;
  }

  int getPresentCount() {
    return presentCount;
  }

  long getHeapBytes() {
    return OVERHEAD_BYTES + bytes.length;
  }

  boolean hasUnloggedEntries() {
    return firstUnloggedEntry != NO_ENTRY;
  }

  long getFirstPosition() {
    return firstPosition;
  }

  int getFlags(int entry) {
    return bytes[entry];
  }

  Text getSubkey(int entry) {
    return getItem(bytes, entry + 1);
  }

  Text getValue(int entry) {
    return getItem(bytes, skipItem(bytes, entry + 1));
  }

  int skipEntry(int entry) {
    return skipItem(bytes, skipItem(bytes, entry + 1));
  }

  /** Loads both ends of the entries into the processor's cache. */
  long loadEnds() {
    return (long) bytes[0] + bytes[Math.min(end, bytes.length - 1)];
  }

  boolean startsAfter(Text subkey, long position) {
    return firstPosition != position
        ? firstPosition > position
        : getSubkey(0).compareTo(subkey) > 0;
  }

  /** Returns the entry of {@code subkey}, or the complement of the offset at which it belongs. */
  int findEntry(Text subkey, long position) {
    for (int entry = findPosition(position); entry < end; entry = skipEntry(entry)) {
      int order = getSubkey(entry).compareTo(subkey);
      if (order >= 0) {
        return order == 0 ? entry : ~entry;
      }
    }
    return ~end;
  }

  /** Returns the first entry at or above {@code position}, or the end. */
  int findPosition(long position) {
    int entry = position > lastPositionBound ? end : 0;
    while (entry < end && Subkeys.getPosition(getSubkey(entry)) < position) {
      entry = skipEntry(entry);
    }
    return entry;
  }

  /** Inserts or replaces an entry. {@code found} is the result of {@link #findEntry}. */
  void putEntry(int found, int flags, Text subkey, long position, Text value) {
    int entry = found < 0 ? ~found : found;
    presentCount += countPresent(flags) - (found < 0 ? 0 : countPresent(bytes[entry]));
    moveTail(found < 0 ? entry : skipEntry(entry), entry + computeEntrySize(subkey, value));
    bytes[entry] = (byte) flags;
    setItem(bytes, setItem(bytes, entry + 1, subkey), value);
    if ((flags & UNLOGGED) != 0 || hasUnloggedEntries()) {
      firstUnloggedEntry = Math.min(firstUnloggedEntry, entry);
    }
    firstPosition = entry == 0 ? position : firstPosition;
    lastPositionBound = Math.max(lastPositionBound, position);
  }

  /** Returns a new page with the entries from {@code fromEntry} to before {@code toEntry}. */
  EntryPage copyEntries(int fromEntry, int toEntry) {
    EntryPage copy = new EntryPage(toEntry - fromEntry);
    System.arraycopy(bytes, fromEntry, copy.bytes, 0, toEntry - fromEntry);
    copy.end = toEntry - fromEntry;
    copy.presentCount = countPresentEntries(fromEntry, toEntry);
    copy.firstUnloggedEntry = hasUnloggedEntries() ? 0 : NO_ENTRY;
    copy.lastPositionBound = lastPositionBound;
    copy.finishRemoval();
    return copy;
  }

  void removeEntries(int fromEntry, int toEntry) {
    presentCount -= countPresentEntries(fromEntry, toEntry);
    moveTail(toEntry, fromEntry);
    if (hasUnloggedEntries()) {
      firstUnloggedEntry = Math.min(firstUnloggedEntry, fromEntry);
    }
    finishRemoval();
  }

  /**
   * Passes all entries, or at least the unlogged ones, to {@code editor}, which must clear that
   * flag.
   */
  void editEntries(boolean includesLogged, Editor editor) {
    int keptEnd = includesLogged ? 0 : firstUnloggedEntry;
    for (int entry = keptEnd; entry < end; ) {
      int length = skipEntry(entry) - entry;
      int flags = editor.editEntry(bytes[entry], getSubkey(entry), getValue(entry));
      if (flags == DROP) {
        presentCount -= countPresent(bytes[entry]);
      } else {
        if (keptEnd != entry) {
          System.arraycopy(bytes, entry, bytes, keptEnd, length);
        }
        bytes[keptEnd] = (byte) flags;
        keptEnd += length;
      }
      entry += length;
    }
    firstUnloggedEntry = NO_ENTRY;
    if (keptEnd < end) {
      end = keptEnd;
      finishRemoval();
    }
  }

  void trimCapacity() {
    bytes = Arrays.copyOf(bytes, end);
  }

  private void finishRemoval() {
    if (end > 0) {
      firstPosition = Subkeys.getPosition(getSubkey(0));
      bytes = end < bytes.length / 3 ? Arrays.copyOf(bytes, end) : bytes;
    }
  }

  private int countPresentEntries(int fromEntry, int toEntry) {
    int count = 0;
    for (int entry = fromEntry; entry < toEntry; entry = skipEntry(entry)) {
      count += countPresent(bytes[entry]);
    }
    return count;
  }

  private static int countPresent(int flags) {
    return (flags & REMOVED) == 0 ? 1 : 0;
  }

  private void moveTail(int fromOffset, int toOffset) {
    int newEnd = Math.addExact(toOffset, end - fromOffset);
    if (newEnd > bytes.length) {
      // A page that is appended to will probably fill.
      int capacity = bytes.length + (fromOffset == end ? bytes.length : bytes.length / 8);
      bytes = Arrays.copyOf(bytes, Math.max(newEnd, Math.min(capacity, EntryPages.MAX_PAGE_BYTES)));
    }
    System.arraycopy(bytes, fromOffset, bytes, toOffset, end - fromOffset);
    end = newEnd;
  }
}
