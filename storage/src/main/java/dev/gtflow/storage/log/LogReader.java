package dev.gtflow.storage.log;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Repeats an owner's reads until they succeed, each time with the present segment list. */
final class LogReader {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final StripedLog log;
  private final OwnedSegments segmentList;
  private final Set<Long> unreadableIndexes = new TreeSet<>();

  LogReader(EventLoop loop, StripedLog log, OwnedSegments segmentList) {
    this.loop = loop;
    this.log = log;
    this.segmentList = segmentList;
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
