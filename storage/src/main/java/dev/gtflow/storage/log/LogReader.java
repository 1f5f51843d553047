package dev.gtflow.storage.log;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Repeats an owner's reads until they succeed, each time with the present segment list. */
final class LogReader {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int PREFETCH_BYTES = 2 << 20;
  private static final int MAX_PREFETCHED_SEGMENT_COUNT = 4;

  /** A task that has followed the previous owner never reads what was prefetched. */
  private static final long PREFETCH_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final StripedLog log;
  private final OwnedSegments segmentList;
  private final Set<Long> unreadableIndexes = new TreeSet<>();

  /** By the index of their first entry; empty after a failed read. */
  private final Map<Long, CompletableFuture<List<Bytes>>> prefetchedEntries = new HashMap<>();

  LogReader(EventLoop loop, StripedLog log, OwnedSegments segmentList) {
    this.loop = loop;
    this.log = log;
    this.segmentList = segmentList;
  }

  /** Reads the start of the oldest segments at once, while a takeover rewrites the tail. */
  void prefetchEntries(LogRecovery.Result recovered) {
    long[] firstIndexes =
        segmentList.getSegments().stream()
            .mapToLong(segment -> Math.max(segment.firstIndex(), recovered.trimIndex()))
            .filter(index -> index < recovered.durableIndex())
            .distinct()
            .limit(MAX_PREFETCHED_SEGMENT_COUNT)
            .toArray();
    for (long index : firstIndexes) {
      CompletableFuture<List<Bytes>> entries = new CompletableFuture<>();
      prefetchedEntries.put(index, entries);
      segmentList.readEntries(index, recovered.durableIndex(), PREFETCH_BYTES, entries::complete);
    }
    prefetchedEntries.put(
        recovered.durableIndex(), CompletableFuture.completedFuture(recovered.tail()));
    loop.schedule(PREFETCH_LIFETIME_NANOS, prefetchedEntries::clear);
  }

  void readEntries(long fromIndex, int maxBytes, CompletableFuture<List<Bytes>> result) {
    if (log.isClosed()) {
      return;
    }
    if (fromIndex < log.getFirstIndex()) {
      unreadableIndexes.remove(fromIndex);
      result.complete(List.of());
      return;
    }
    CompletableFuture<List<Bytes>> prefetched = prefetchedEntries.remove(fromIndex);
    if (prefetched != null) {
      Futures.reportFailure(
          prefetched.thenAccept(
              entries -> {
                if (entries.isEmpty() || log.isClosed() || Bytes.sumLengths(entries) > maxBytes) {
                  readEntries(fromIndex, maxBytes, result);
                } else {
                  result.complete(entries);
                }
              }));
      return;
    }
    segmentList.readEntries(
        fromIndex,
        log.getMarks().durableIndex(),
        maxBytes,
        entries -> {
          if (entries.isEmpty()) {
            unreadableIndexes.add(fromIndex);
            loop.schedule(RETRY_NANOS, () -> readEntries(fromIndex, maxBytes, result));
          } else if (!log.isClosed()) {
            unreadableIndexes.remove(fromIndex);
            result.complete(entries);
          }
        });
  }

  Optional<String> findStallCause() {
    return unreadableIndexes.stream()
        .findFirst()
        .map(
            index ->
                "log entry "
                    + index
                    + " has too few readable shards; waiting for servers to return");
  }
}
