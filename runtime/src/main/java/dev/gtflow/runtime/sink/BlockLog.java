package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.TaskLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private static final int MAX_READ_BLOCK_COUNT = 64;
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

  void restoreRanges(BlockRanges suffix) {
    ranges = ranges.replaceSuffix(suffix);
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
                  Futures.reportFailure(
                      log.append(entry)
                          .thenRun(
                              () -> {
                                cacheHeader(ranges.getBlockCount(), header);
                                ranges = ranges.addEntry(logIndex);
                                onDurable.run();
                              }));
                });
  }

  /** Reads about {@code maxBytes} from the first untrimmed block that ends after {@code offset}. */
  CompletableFuture<List<Block>> readBlocksAt(long offset, int maxBytes) {
    return enqueueSearch(
        log ->
            search(log, header -> header.endOffset() > offset, maxBytes)
                .thenCompose(
                    search ->
                        search.low < search.blockCount && search.matches.isEmpty()
                            ? readBlocks(log, search.low, maxBytes)
                            : CompletableFuture.completedFuture(search.matches)));
  }

  /** Deletes the blocks before the first one that {@code isNeeded} accepts. */
  CompletableFuture<Void> trimBlocks(Predicate<Block.Header> isNeeded) {
    if (ranges.getBlockCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    return enqueueSearch(
        log ->
            search(log, isNeeded, 1)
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

  private CompletableFuture<Search> search(
      TaskLog log, Predicate<Block.Header> isAtOrAfter, int firstProbeBytes) {
    Search search = new Search(log, isAtOrAfter);
    cachedHeaders.forEach(search::narrowRange);
    // A sequential reader needs the block after a cached one, so that is the first guess.
    return search.probeBlock(search.low, firstProbeBytes);
  }

  private CompletableFuture<List<Block>> readBlocks(TaskLog log, long blockIndex, int maxBytes) {
    long logIndex = ranges.getLogIndex(blockIndex);
    long maxCount = Math.min(MAX_READ_BLOCK_COUNT, ranges.countConsecutiveBlocks(logIndex));
    return log.read(logIndex, maxBytes)
        .thenApply(
            entries -> {
              List<Block> blocks = entries.stream().limit(maxCount).map(Block::decode).toList();
              int lastIndex = blocks.size() - 1;
              cacheHeader(blockIndex + lastIndex, blocks.get(lastIndex).header());
              return blocks;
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
    List<Block> matches = List.of();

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

    CompletableFuture<Search> probeBlock(long blockIndex, int maxBytes) {
      if (low >= high) {
        return CompletableFuture.completedFuture(this);
      }
      return readBlocks(log, blockIndex, maxBytes)
          .thenCompose(
              blocks -> {
                narrowRange(blockIndex, blocks.get(0).header());
                if (high == blockIndex) {
                  matches = blocks;
                }
                return probeBlock((low + high) >>> 1, 1);
              });
    }
  }
}
