package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.TaskLog;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one sink partition. There is no index to recover or to grow: a block is found by
 * binary search, narrowed by a bounded cache of headers.
 */
final class BlockLog {
  private static final int MAX_CACHED_HEADER_COUNT = 256;
  private static final int MAX_QUEUED_SEARCH_COUNT = 256;

  private final Supplier<CompletableFuture<TaskLog>> opener;
  private final Map<Long, Block.Header> cachedHeaders = new LinkedHashMap<>();
  private @Nullable CompletableFuture<TaskLog> opening;

  // The dependents of one future run in no defined order, so each step depends on the previous one.
  private CompletableFuture<?> lastSubmission = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> lastSearch = CompletableFuture.completedFuture(null);
  private int queuedSearchCount;
  private BlockRanges ranges = BlockRanges.EMPTY;

  BlockLog(Supplier<CompletableFuture<TaskLog>> opener) {
    this.opener = opener;
  }

  /** Returns the durable blocks, without the ranges that are known to be trimmed. */
  BlockRanges getRanges() {
    return opening == null || !opening.isDone() || opening.isCompletedExceptionally()
        ? ranges
        : ranges.removeRangesBefore(opening.join().getFirstIndex());
  }

  void restoreRanges(BlockRanges restored) {
    ranges = restored;
  }

  /** Opens the log unless that has begun. */
  CompletableFuture<TaskLog> openLog() {
    if (opening == null) {
      opening = opener.get();
    }
    return opening;
  }

  /** Appends a block; {@code onDurable} runs in block order. */
  void appendBlock(Block block, Runnable onDurable) {
    Bytes entry = block.encode();
    Block.Header header = block.header();
    lastSubmission =
        lastSubmission
            .thenCompose(unused -> openLog())
            .thenAccept(
                log -> {
                  long logIndex = log.getEndIndex();
                  log.append(entry)
                      .thenRun(
                          () -> {
                            cacheHeader(ranges.getBlockCount(), header);
                            ranges = ranges.addEntry(logIndex);
                            onDurable.run();
                          });
                });
  }

  /** Reads the first untrimmed block that ends after {@code offset}, if there is one. */
  CompletableFuture<Optional<EncodedChunk>> readBlockAt(long offset) {
    return enqueueSearch(
        log ->
            search(log, header -> header.endOffset() > offset)
                .thenCompose(
                    search -> {
                      if (search.low == search.blockCount) {
                        return CompletableFuture.completedFuture(Optional.empty());
                      }
                      CompletableFuture<Block> block =
                          search.match != null
                              ? CompletableFuture.completedFuture(search.match)
                              : readBlock(log, search.low);
                      return block.thenApply(found -> Optional.of(found.toChunk()));
                    }));
  }

  /** Deletes the blocks before the first one that {@code isNeeded} accepts. */
  CompletableFuture<Void> trimBlocks(Predicate<Block.Header> isNeeded) {
    if (ranges.getBlockCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    return enqueueSearch(
        log ->
            search(log, isNeeded)
                .thenAccept(
                    search -> {
                      if (search.low > 0) {
                        log.trim(ranges.getLogIndex(search.low - 1) + 1);
                      }
                    }));
  }

  /** Runs searches one at a time, which bounds their memory and keeps trims away from reads. */
  private <T> CompletableFuture<T> enqueueSearch(
      Function<TaskLog, CompletableFuture<T>> operation) {
    if (queuedSearchCount >= MAX_QUEUED_SEARCH_COUNT) {
      return CompletableFuture.failedFuture(
          new RequestException(
              RequestException.UNAVAILABLE,
              "the sink partition has " + MAX_QUEUED_SEARCH_COUNT + " reads waiting"));
    }
    queuedSearchCount++;
    CompletableFuture<T> result =
        lastSearch.thenCompose(unused -> openLog()).thenCompose(operation);
    lastSearch = result.handle((value, failure) -> queuedSearchCount--);
    return result;
  }

  private CompletableFuture<Search> search(TaskLog log, Predicate<Block.Header> isAtOrAfter) {
    Search search = new Search(log, isAtOrAfter);
    cachedHeaders.forEach(search::narrowRange);
    // A sequential reader needs the block after a cached one, so that is the first guess.
    return search.probeBlock(search.low);
  }

  private CompletableFuture<Block> readBlock(TaskLog log, long blockIndex) {
    return log.read(ranges.getLogIndex(blockIndex), 1)
        .thenApply(
            entries -> {
              Block block = Block.decode(entries.get(0));
              cacheHeader(blockIndex, block.header());
              return block;
            });
  }

  private void cacheHeader(long blockIndex, Block.Header header) {
    cachedHeaders.remove(blockIndex);
    cachedHeaders.put(blockIndex, header);
    if (cachedHeaders.size() > MAX_CACHED_HEADER_COUNT) {
      cachedHeaders.remove(cachedHeaders.keySet().iterator().next());
    }
  }

  /** Ends with {@code low} at the first matching block, or at {@code blockCount}. */
  private final class Search {
    final TaskLog log;
    final Predicate<Block.Header> isAtOrAfter;
    final long blockCount = ranges.getBlockCount();
    long low;
    long high = blockCount;
    @Nullable Block match;

    Search(TaskLog log, Predicate<Block.Header> isAtOrAfter) {
      this.log = log;
      this.isAtOrAfter = isAtOrAfter;
      low = ranges.countBlocksBefore(log.getFirstIndex());
    }

    void narrowRange(long blockIndex, Block.Header header) {
      if (blockIndex < low || blockIndex >= high) {
        return;
      }
      if (isAtOrAfter.test(header)) {
        high = blockIndex;
      } else {
        low = blockIndex + 1;
      }
    }

    CompletableFuture<Search> probeBlock(long blockIndex) {
      if (low >= high) {
        return CompletableFuture.completedFuture(this);
      }
      return readBlock(log, blockIndex)
          .thenCompose(
              block -> {
                narrowRange(blockIndex, block.header());
                if (high == blockIndex) {
                  match = block;
                }
                return probeBlock((low + high) >>> 1);
              });
    }
  }
}
