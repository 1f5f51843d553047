package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.runtime.run.format.PageLayout;
import dev.gtflow.storage.EntryRange;
import dev.gtflow.storage.RangeReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads bytes of runs from their logs. Thread-safe; futures complete on any thread. */
public final class RunFetcher {
  /** A range of a run that is in a log. */
  record Span(Run run, long offset, int length) {
    // The generated method would compute the run's identity hash code in each look-up.
    @Override
    public int hashCode() {
      return Long.hashCode(offset);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Span that
          && offset == that.offset
          && length == that.length
          && run.equals(that.run);
    }

    boolean matchesChecksum(Bytes page) {
      return PageLayout.isIntact(page, run.getDescriptor().id(), offset);
    }
  }

  private final EventLoop mainLoop;
  private final RangeReader reader;

  public RunFetcher(EventLoop mainLoop, RangeReader reader) {
    this.mainLoop = mainLoop;
    this.reader = reader;
  }

  /**
   * Reads the first pages from this server's disk, as far as that is faster than {@link
   * #fetchPages}. Unless {@code mayWait}, that requires them to be in the page cache. It blocks,
   * and returns a mutable list.
   */
  List<Bytes> readLocalPages(List<Span> spans, boolean mayWait, Runnable onStall) {
    List<Bytes> pages = new ArrayList<>(spans.size());
    List<EntryRange> ranges = new ArrayList<>(2);
    for (Span span : spans) {
      ranges.clear();
      addRanges(span, ranges);
      List<Bytes> parts = new ArrayList<>(ranges.size());
      for (EntryRange range : ranges) {
        int pendingCount =
            mayWait ? spans.size() - pages.size() + ranges.size() / 2 : Integer.MAX_VALUE;
        Bytes part = reader.tryReadLocalRange(range, pendingCount, onStall);
        if (part == null) {
          return pages;
        }
        parts.add(part);
      }
      Bytes page = parts.size() == 1 ? parts.get(0) : Bytes.concatenate(parts);
      if (!span.matchesChecksum(page)) {
        break;
      }
      pages.add(page);
    }
    return pages;
  }

  /** Reads pages. One with a wrong checksum is read again, from shards that are verified whole. */
  CompletableFuture<List<Bytes>> fetchPages(List<Span> spans) {
    return fetchBytes(spans, false)
        .thenCompose(
            pages -> {
              CompletableFuture<List<Bytes>> result = CompletableFuture.completedFuture(pages);
              for (int i = 0; i < spans.size(); i++) {
                if (!spans.get(i).matchesChecksum(pages.get(i))) {
                  int index = i;
                  result =
                      result
                          .thenCompose(unused -> fetchVerifiedPage(spans.get(index)))
                          .thenApply(
                              page -> {
                                pages.set(index, page);
                                return pages;
                              });
                }
              }
              return result;
            });
  }

  CompletableFuture<Bytes> fetchVerifiedPage(Span span) {
    return fetchBytes(List.of(span), true)
        .thenApply(
            pages -> {
              if (!span.matchesChecksum(pages.get(0))) {
                throw new MalformedDataException(
                    "the page at offset %d of the run at %s has a wrong checksum in intact shards"
                        .formatted(span.offset(), span.run().getContent()));
              }
              return pages.get(0);
            });
  }

  /** Returns a mutable list with the bytes of each span. */
  CompletableFuture<List<Bytes>> fetchBytes(List<Span> spans, boolean isVerified) {
    List<EntryRange> ranges = new ArrayList<>(spans.size());
    int[] rangeEnds = new int[spans.size()];
    for (int i = 0; i < spans.size(); i++) {
      addRanges(spans.get(i), ranges);
      rangeEnds[i] = ranges.size();
    }
    BooleanSupplier isCancelled = () -> spans.stream().anyMatch(span -> span.run().isReleased());
    CompletableFuture<List<Bytes>> parts = new CompletableFuture<>();
    mainLoop.execute(() -> reader.readRanges(ranges, isVerified, isCancelled, parts::complete));
    return parts.thenApply(
        results -> {
          List<Bytes> joined = new ArrayList<>(rangeEnds.length);
          int start = 0;
          for (int end : rangeEnds) {
            joined.add(
                end == start + 1
                    ? results.get(start)
                    : Bytes.concatenate(results.subList(start, end)));
            start = end;
          }
          return joined;
        });
  }

  private static void addRanges(Span span, List<EntryRange> ranges) {
    Run.InLog stored = (Run.InLog) span.run().getContent();
    int entryBytes = stored.location().entryBytes();
    long runBytes = span.run().getDescriptor().byteCount();
    long end = span.offset() + span.length();
    for (long offset = span.offset(); offset < end; ) {
      long entryStart = offset - offset % entryBytes;
      int length = (int) (Math.min(end, entryStart + entryBytes) - offset);
      ranges.add(
          new EntryRange(
              stored.log(),
              stored.location().firstIndex() + offset / entryBytes,
              (int) Math.min(entryBytes, runBytes - entryStart),
              (int) (offset - entryStart),
              length));
      offset += length;
    }
  }
}
