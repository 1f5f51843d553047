package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.IndexPage;
import dev.gtflow.runtime.run.read.RunFetcher.Span;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Loads single pages, all missing ones at once. Indexes go to the node's cache. Of data pages it
 * keeps only the latest, since the keyed store caches their entries, and the kernel their files.
 */
final class RandomPageSource extends PageSource {
  /** A read needs an index from one load and a data page from the next. */
  private static final int RETAINED_LOAD_COUNT = 2;

  private static final class RecentPage {
    final Bytes bytes;
    long loadNumber;

    RecentPage(Bytes bytes, long loadNumber) {
      this.bytes = bytes;
      this.loadNumber = loadNumber;
    }
  }

  /** What a read does about a page that is in no cache. */
  private enum Mode {
    WAITING,
    ATTEMPTING,
    /** The attempt has missed a page. */
    ABORTED
  }

  private final RunFetcher fetcher;
  private final PageCache cache;
  private long maxRecentBytes;
  private final Map<Span, RecentPage> recentPages = new LinkedHashMap<>(16, 0.75f, true);
  private final Set<Span> missingPages = new LinkedHashSet<>();

  /** The pages that attempts have missed. */
  private final Set<Span> postponedPages = new LinkedHashSet<>();

  private Mode mode = Mode.WAITING;
  private long recentBytes;
  private long loadNumber;
  private long readPageCount;

  RandomPageSource(RunFetcher fetcher, PageCache cache, long maxRecentBytes) {
    this.fetcher = fetcher;
    this.cache = cache;
    this.maxRecentBytes = maxRecentBytes;
  }

  void setMaxRecentBytes(long byteCount) {
    maxRecentBytes = byteCount;
  }

  int getMissingPageCount() {
    return missingPages.size();
  }

  long getReadPageCount() {
    return readPageCount;
  }

  long getHeapBytes() {
    return recentBytes;
  }

  @Override
  @Nullable Bytes tryGetLoggedPage(Span page, boolean isData) {
    RecentPage recent = recentPages.get(page);
    if (recent == null) {
      missingPages.add(page);
      return null;
    }
    recent.loadNumber = loadNumber;
    return recent.bytes;
  }

  @Override
  @Nullable IndexPage tryGetPartition(Run run, Run.TopIndex top, int partition) {
    IndexPage index = PageCache.findPage(top, partition);
    if (index == null) {
      index = tryDecodePartition(run, top, partition);
      if (index != null) {
        cache.addPage(run, top, partition, index);
      }
    }
    return index;
  }

  @Override
  void awaitPages(ReadWaiter waiter) {
    List<Span> spans = List.copyOf(missingPages);
    missingPages.clear();
    List<Bytes> pages =
        waiter.runRead(onStall -> fetcher.readLocalPages(spans, mode == Mode.WAITING, onStall));
    List<Span> remaining = spans.subList(pages.size(), spans.size());
    if (!remaining.isEmpty() && mode == Mode.WAITING) {
      CompletableFuture<List<Bytes>> read = fetcher.fetchPages(remaining);
      waiter.await(read);
      pages.addAll(read.join());
    }
    if (!pages.isEmpty()) {
      addPages(spans, pages);
    }
    if (pages.size() < spans.size()) {
      postponedPages.addAll(remaining);
      mode = Mode.ABORTED;
      throw new PagesMissingError();
    }
  }

  /** Adds the pages of the first spans. */
  void addPages(List<Span> spans, List<Bytes> pages) {
    loadNumber++;
    readPageCount += pages.size();
    for (int i = 0; i < pages.size(); i++) {
      // A remote page is a view of a frame that may hold many others.
      if (recentPages.put(spans.get(i), new RecentPage(pages.get(i).compact(), loadNumber))
          == null) {
        recentBytes += spans.get(i).length();
      }
    }
    evictPages(loadNumber - RETAINED_LOAD_COUNT);
  }

  void beginAttempt() {
    mode = Mode.ATTEMPTING;
  }

  boolean endAttempt() {
    boolean isComplete = mode == Mode.ATTEMPTING;
    mode = Mode.WAITING;
    return isComplete;
  }

  int getPostponedPageCount() {
    return postponedPages.size();
  }

  List<Span> takePostponedPages() {
    List<Span> spans = List.copyOf(postponedPages);
    postponedPages.clear();
    return spans;
  }

  /** Lets go of the pages that were retained for a read that has ended. */
  void endRead() {
    missingPages.clear();
    evictPages(loadNumber);
  }

  /** Returns whether there were any. */
  boolean tryDropPages() {
    boolean hasPages = recentBytes > 0;
    recentPages.clear();
    recentBytes = 0;
    return hasPages;
  }

  void removeReleasedPages() {
    recentPages.keySet().removeIf(page -> page.run().isReleased());
    recentBytes = recentPages.keySet().stream().mapToLong(Span::length).sum();
  }

  private void evictPages(long maxLoadNumber) {
    if (recentBytes <= maxRecentBytes) {
      return;
    }
    Iterator<RecentPage> pages = recentPages.values().iterator();
    while (recentBytes > maxRecentBytes) {
      RecentPage eldest = pages.next();
      if (eldest.loadNumber > maxLoadNumber) {
        return;
      }
      recentBytes -= eldest.bytes.length();
      pages.remove();
    }
  }
}
