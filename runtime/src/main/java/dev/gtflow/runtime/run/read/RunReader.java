package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.Address;
import dev.gtflow.runtime.run.format.IndexPage;
import dev.gtflow.runtime.run.format.PageDecoder;
import dev.gtflow.runtime.run.format.Position;
import dev.gtflow.runtime.run.format.RecordKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A store's reads. They block its loop, so the references cannot change during one. */
public final class RunReader {
  /** Bounds the memory of a batch, and is several times the depth that saturates a disk. */
  private static final int MAX_PARALLEL_PAGE_COUNT = 128;

  /** Consecutive calls for one key read the same pages of each of its runs. */
  private static final int RECENT_PAGE_COUNT = 256;

  private static final int MIN_RECENT_PAGE_COUNT = 32;

  /** What one run says about an entry. */
  private enum Probe {
    UNMENTIONED,
    DECIDED,
    MISSING_INDEX,
    MISSING_DATA
  }

  private final RunFetcher fetcher;
  private final PageCache cache;
  private final RandomPageSource source;
  private final BackgroundReads backgroundReads;
  private final ReadWaiter waiter;
  private final ExpiryTimes expiryTimes;
  private final int blockBytes;
  private final long pageBytes;
  private final PageDecoder decoder = new PageDecoder();
  private List<RunReference> references = List.of();

  /** The references' ranges, as starts and ends. Most are those of other hashes of the base. */
  private long[] hashBounds = new long[0];

  private long version;
  private long lookupCount;

  /** A scan reads {@code blockBytes} at a time. {@code pageBytes} is the usual size of a page. */
  public RunReader(
      RunFetcher fetcher,
      PageCache cache,
      ReadWaiter waiter,
      ExpiryTimes expiryTimes,
      int pageBytes,
      int blockBytes) {
    this.fetcher = fetcher;
    this.cache = cache;
    this.waiter = waiter;
    this.expiryTimes = expiryTimes;
    this.blockBytes = blockBytes;
    this.pageBytes = pageBytes;
    source = new RandomPageSource(fetcher, cache, (long) RECENT_PAGE_COUNT * pageBytes);
    backgroundReads = new BackgroundReads(fetcher, source, waiter);
  }

  public BackgroundReads getBackgroundReads() {
    return backgroundReads;
  }

  /** Returns the references, newest first. */
  public List<RunReference> getReferences() {
    return references;
  }

  /** Replaces the references, and releases the runs that no longer have one. */
  public void setReferences(List<RunReference> next) {
    List<Run> removed = new ArrayList<>(RunReference.listRuns(references));
    removed.removeAll(RunReference.listRuns(next));
    references = List.copyOf(next);
    hashBounds =
        next.stream()
            .map(RunReference::range)
            .flatMapToLong(range -> LongStream.of(range.start(), range.end()))
            .toArray();
    version++;
    if (!removed.isEmpty()) {
      removed.forEach(Run::release);
      cache.removeReleasedPages();
      source.removeReleasedPages();
    }
  }

  public void limitRecentBytes(long byteCount) {
    source.setMaxRecentBytes(
        Math.max(
            MIN_RECENT_PAGE_COUNT * pageBytes, Math.min(byteCount, RECENT_PAGE_COUNT * pageBytes)));
  }

  public long getLookupCount() {
    return lookupCount;
  }

  /** Returns the pages that look-ups and cursors of single keys have read from logs. */
  public long getReadPageCount() {
    return source.getReadPageCount();
  }

  /** Excludes the node's page cache. */
  public boolean tryDropRecentPages() {
    return source.tryDropPages();
  }

  public long getHeapBytes() {
    return source.getHeapBytes()
        + RunReference.listRuns(references).stream().mapToLong(Run::getHeapBytes).sum();
  }

  /** Sets the result of each look-up, and reads their pages in parallel. */
  public void lookUp(List<Lookup> lookups) {
    lookupCount += lookups.size();
    List<Lookup> blocked = new ArrayList<>();
    int nextIndex = 0;
    while (true) {
      blocked.removeIf(this::tryResolve);
      while (nextIndex < lookups.size() && source.getMissingPageCount() < MAX_PARALLEL_PAGE_COUNT) {
        Lookup lookup = lookups.get(nextIndex++);
        lookup.reset();
        if (!tryResolve(lookup)) {
          blocked.add(lookup);
        }
      }
      if (blocked.isEmpty() && nextIndex == lookups.size()) {
        source.endRead();
        return;
      }
      source.awaitPages(waiter);
    }
  }

  /** Opens a cursor over the key of {@code start}, up to but excluding {@code end}. */
  public EntryCursor openKeyCursor(Address start, Position end) {
    return new EntryCursor(this, start, end, from -> MergeCursor.openKey(references, from, source));
  }

  public EntryCursor openScan(HashRange range, Supplier<List<RunReference>> scanned) {
    return new EntryCursor(
        this,
        Address.createHashStart(range.start()),
        Position.KEY_END,
        from -> MergeCursor.openScan(scanned.get(), from, range.end(), fetcher, blockBytes));
  }

  /** Returns a number that changes with the references. */
  long getVersion() {
    return version;
  }

  boolean isExpired(PageDecoder put) {
    return expiryTimes.isExpired(put);
  }

  void awaitPages(MergeCursor cursor) {
    cursor.awaitPages(waiter);
  }

  private boolean tryResolve(Lookup lookup) {
    long hash = lookup.address.hash();

    boolean isBlocked = false;
    for (int i = lookup.referenceIndex; i < references.size(); i++) {
      if (hash < hashBounds[2 * i] || hash >= hashBounds[2 * i + 1]) {
        continue;
      }
      Probe probe = probeRun(references.get(i).run(), lookup, isBlocked);
      if (probe == Probe.DECIDED) {
        return true;
      }
      isBlocked |= probe != Probe.UNMENTIONED;
      lookup.referenceIndex = isBlocked ? lookup.referenceIndex : i + 1;
      // The newest run of a key normally has its entry without a subkey. Runs whose bounds include
      // a subkey may well lack it, so those are read at once.
      if (probe == Probe.MISSING_DATA && !lookup.hasSubkey) {
        break;
      }
    }
    return !isBlocked;
  }

  /** With {@code isPrefetch} it only requests pages, because a newer run may still decide. */
  private Probe probeRun(Run run, Lookup lookup, boolean isPrefetch) {
    Run.TopIndex top = run.tryGetTopIndex(source);
    IndexPage partition =
        top == null ? null : source.tryGetPartition(run, top, top.page().findChild(lookup.address));
    if (partition == null) {
      return Probe.MISSING_INDEX;
    }
    if (!partition.mayContainKey(lookup.fingerprint)) {
      return Probe.UNMENTIONED;
    }
    int pageIndex = partition.findChild(lookup.address);
    if (lookup.hasSubkey
        && !partition.mayMentionSubkey(pageIndex, lookup.fingerprint, lookup.address.position())) {
      return Probe.UNMENTIONED;
    }
    Bytes page = source.tryGetDataPage(run, partition, pageIndex);
    return page == null || isPrefetch ? Probe.MISSING_DATA : searchPage(page, lookup);
  }

  private Probe searchPage(Bytes page, Lookup lookup) {
    decoder.openPage(page);
    if (!decoder.seekKey(lookup.address) || decoder.compareKey(lookup.address) != 0) {
      return Probe.UNMENTIONED;
    }
    boolean isCovered = false;
    while (decoder.nextRecord()) {
      int order = decoder.getPosition().compareWith(lookup.address.position());
      if (order > 0) {
        break;
      }
      if (order == 0) {
        if (decoder.getKind() == RecordKind.PUT && !isExpired(decoder)) {
          lookup.setResult(decoder);
        }
        return decoder.getKind() == RecordKind.RANGE_END ? Probe.UNMENTIONED : Probe.DECIDED;
      }
      isCovered = decoder.coversSuccessors();
      decoder.skipSimilarRecords(lookup.address.position(), Integer.MAX_VALUE);
    }
    return isCovered ? Probe.DECIDED : Probe.UNMENTIONED;
  }
}
