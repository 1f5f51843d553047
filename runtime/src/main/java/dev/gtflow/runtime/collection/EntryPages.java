package dev.gtflow.runtime.collection;

import dev.gtflow.api.codec.Text;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of one collection that are in memory, as sorted pages of which none is empty. */
final class EntryPages {
  static final int MAX_PAGE_BYTES = 512;

  private static final EntryPage[] NO_PAGES = {};

  /** This object and the header of its array. */
  private static final int OVERHEAD_BYTES = 96;

  /** Shared by the collections without pages. Only {@link #putEntry} would change it. */
  static final EntryPages EMPTY = new EntryPages();

  /** An entry whose texts are views, which are valid until the next change. */
  record View(int flags, Text subkey, Text value) {
    boolean isRemoved() {
      return (flags & EntryPage.REMOVED) != 0;
    }
  }

  private EntryPage[] pages = NO_PAGES;
  private int pageCount;
  private long heapBytes;
  private long presentCount;

  /** No entry lies outside these positions, so appends and expiry need not load any page. */
  private long minPosition = Long.MAX_VALUE;

  private long maxPosition = Long.MIN_VALUE;

  /** No unlogged entry lies outside these positions. */
  private long minUnloggedPosition = Long.MAX_VALUE;

  private long maxUnloggedPosition = Long.MIN_VALUE;

  long getHeapBytes() {
    return pageCount == 0 ? 0 : OVERHEAD_BYTES + heapBytes;
  }

  boolean isEmpty() {
    return pageCount == 0;
  }

  /** Returns whether all entries are below {@code position}. */
  boolean endsBefore(long position) {
    return pageCount == 0 || maxPosition < position;
  }

  long getPresentCount() {
    return presentCount;
  }

  /** There must be an entry. */
  long getFirstPosition() {
    return pages[0].getFirstPosition();
  }

  /** There must be an entry. */
  long findLastPosition() {
    EntryPage page = pages[pageCount - 1];
    int entry = 0;
    while (page.skipEntry(entry) < page.getEnd()) {
      entry = page.skipEntry(entry);
    }
    return Subkeys.getPosition(page.getSubkey(entry));
  }

  /** See {@link LargeCollection#prefetch}. Appends use the last page, and expiry the first. */
  long prefetch(int depth) {
    if (depth == 0 || pageCount == 0) {
      return heapBytes + maxUnloggedPosition;
    }
    EntryPage first = pages[0];
    EntryPage last = pages[pageCount - 1];
    return switch (depth) {
      case 1 -> first == null || last == null ? 0 : 1;
      case 2 -> (long) first.getEnd() + last.getEnd();
      default -> first.loadEnds() + last.loadEnds();
    };
  }

  @Nullable View findEntry(Text subkey, long position) {
    if (pageCount == 0 || position > maxPosition || position < minPosition) {
      return null;
    }
    EntryPage page = pages[findPage(subkey, position)];
    int entry = page.findEntry(subkey, position);
    return entry < 0 ? null : createView(page, entry);
  }

  /** Returns the first entry at or above {@code subkey}. */
  @Nullable View findCeiling(Text subkey) {
    if (pageCount == 0) {
      return null;
    }
    long position = Subkeys.getPosition(subkey);
    int index = findPage(subkey, position);
    int found = pages[index].findEntry(subkey, position);
    int entry = found < 0 ? ~found : found;
    if (entry < pages[index].getEnd()) {
      return createView(pages[index], entry);
    }
    return index + 1 < pageCount ? createView(pages[index + 1], 0) : null;
  }

  void putEntry(int flags, Text subkey, long position, Text value) {
    int size = EntryPage.computeEntrySize(subkey, value);
    if (pageCount == 0) {
      insertPage(0, new EntryPage(size));
    }
    int index = findPage(subkey, position);
    int found = pages[index].findEntry(subkey, position);
    int end = pages[index].getEnd();
    if (index == pageCount - 1 && ~found == end && end > 0 && end + size > MAX_PAGE_BYTES) {
      // Ascending subkeys leave full pages behind.
      insertPage(++index, new EntryPage(Math.max(size, MAX_PAGE_BYTES / 2)));
      found = ~0;
    }
    EntryPage page = pages[index];
    addToTotals(page, -1);
    page.putEntry(found, flags, subkey, position, value);
    if (page.getEnd() > MAX_PAGE_BYTES) {
      splitPage(index);
    }
    addToTotals(page, 1);
    minPosition = Math.min(minPosition, position);
    maxPosition = Math.max(maxPosition, position);
    if ((flags & EntryPage.UNLOGGED) != 0) {
      minUnloggedPosition = Math.min(minUnloggedPosition, position);
      maxUnloggedPosition = Math.max(maxUnloggedPosition, position);
    }
  }

  /** Drops the entry of {@code subkey}, if there is one, without recording a removal. */
  void dropEntry(Text subkey, long position) {
    if (pageCount > 0) {
      int index = findPage(subkey, position);
      int entry = pages[index].findEntry(subkey, position);
      if (entry >= 0) {
        removeEntries(pages[index], entry, pages[index].skipEntry(entry));
        removeEmptyPages(index, index + 1);
      }
    }
  }

  /** Drops the entries of a range of positions, and adds them to {@code droppedPages} if given. */
  void dropRange(long first, long last, @Nullable List<EntryPage> droppedPages) {
    if (pageCount == 0 || last < minPosition || first > maxPosition) {
      return;
    }
    int startIndex = findFirstPage(first);
    int index = startIndex;
    for (; index < pageCount && pages[index].getFirstPosition() <= last; index++) {
      EntryPage page = pages[index];
      int fromEntry = page.findPosition(first);
      int toEntry = last == Long.MAX_VALUE ? page.getEnd() : page.findPosition(last + 1);
      boolean isWhole = fromEntry == 0 && toEntry == page.getEnd();
      if (droppedPages != null && fromEntry < toEntry) {
        droppedPages.add(isWhole ? page : page.copyEntries(fromEntry, toEntry));
      }
      if (isWhole) {
        addToTotals(page, -1);
        pages[index] = null;
      } else {
        removeEntries(page, fromEntry, toEntry);
      }
    }
    removeEmptyPages(startIndex, index);
  }

  /** Returns an action that puts the entries of {@code droppedPages} back. */
  Runnable createUndoAction(List<EntryPage> droppedPages) {
    return () -> {
      for (EntryPage page : droppedPages) {
        for (int entry = 0; entry < page.getEnd(); entry = page.skipEntry(entry)) {
          Text subkey = page.getSubkey(entry);
          putEntry(page.getFlags(entry), subkey, Subkeys.getPosition(subkey), page.getValue(entry));
        }
      }
    };
  }

  /** Passes all entries in order, or at least the unlogged ones, to {@code editor}. */
  void editEntries(boolean includesLogged, EntryPage.Editor editor) {
    if (pageCount == 0 || (!includesLogged && minUnloggedPosition > maxUnloggedPosition)) {
      return;
    }
    long last = includesLogged ? Long.MAX_VALUE : maxUnloggedPosition;
    int startIndex = includesLogged ? 0 : findFirstPage(minUnloggedPosition);
    int index = startIndex;
    for (; index < pageCount && pages[index].getFirstPosition() <= last; index++) {
      if (includesLogged || pages[index].hasUnloggedEntries()) {
        addToTotals(pages[index], -1);
        pages[index].editEntries(includesLogged, editor);
        addToTotals(pages[index], 1);
      }
    }
    removeEmptyPages(startIndex, index);
    minUnloggedPosition = Long.MAX_VALUE;
    maxUnloggedPosition = Long.MIN_VALUE;
  }

  private static View createView(EntryPage page, int entry) {
    return new View(page.getFlags(entry), page.getSubkey(entry), page.getValue(entry));
  }

  /** Returns the last page that starts at or below {@code subkey}, or the first page. */
  private int findPage(Text subkey, long position) {
    int high = pageCount - 1;
    if (high == 0 || position > maxPosition) {
      return high;
    }
    int low = 0;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (pages[middle].startsAfter(subkey, position)) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }

  /** Returns the first page that may have entries at or above {@code position}. */
  private int findFirstPage(long position) {
    int low = 0;
    for (int high = position <= minPosition ? 0 : pageCount - 1; low < high; ) {
      // Changes are usually in the last page, so that is tried first.
      int middle = high == pageCount - 1 ? high : (low + high + 1) >>> 1;
      if (pages[middle].getFirstPosition() >= position) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }

  /** The totals exclude the page at {@code index} meanwhile. A page keeps at least one entry. */
  private void splitPage(int index) {
    EntryPage page = pages[index];
    int entry = page.skipEntry(0);
    while (entry < page.getEnd() / 2 && page.skipEntry(entry) < page.getEnd()) {
      entry = page.skipEntry(entry);
    }
    if (entry < page.getEnd()) {
      insertPage(index + 1, page.copyEntries(entry, page.getEnd()));
      page.removeEntries(entry, page.getEnd());
      page.trimCapacity();
    }
  }

  private void insertPage(int index, EntryPage page) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, pageCount + pageCount / 2 + 2);
    }
    System.arraycopy(pages, index, pages, index + 1, pageCount++ - index);
    pages[index] = page;
    addToTotals(page, 1);
  }

  private void removeEntries(EntryPage page, int fromEntry, int toEntry) {
    addToTotals(page, -1);
    page.removeEntries(fromEntry, toEntry);
    addToTotals(page, 1);
  }

  private void removeEmptyPages(int fromIndex, int toIndex) {
    int keptIndex = fromIndex;
    for (int index = fromIndex; index < toIndex; index++) {
      EntryPage page = pages[index];
      if (page != null && page.getEnd() == 0) {
        addToTotals(page, -1);
      } else if (page != null && keptIndex++ != index) {
        pages[keptIndex - 1] = page;
      }
    }
    if (keptIndex < toIndex) {
      System.arraycopy(pages, toIndex, pages, keptIndex, pageCount - toIndex);
      Arrays.fill(pages, pageCount - (toIndex - keptIndex), pageCount, null);
      pageCount -= toIndex - keptIndex;
      pages = pageCount < pages.length / 4 ? Arrays.copyOf(pages, 2 * pageCount) : pages;
    }
    if (pageCount == 0) {
      minPosition = Long.MAX_VALUE;
      maxPosition = Long.MIN_VALUE;
    } else if (fromIndex == 0) {
      minPosition = pages[0].getFirstPosition();
    }
  }

  private void addToTotals(EntryPage page, long sign) {
    heapBytes += sign * page.getHeapBytes();
    presentCount += sign * page.getPresentCount();
  }
}
