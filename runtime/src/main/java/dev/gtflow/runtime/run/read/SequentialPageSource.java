package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.ChunkedBytes;
import dev.gtflow.runtime.run.format.IndexPage;
import dev.gtflow.runtime.run.read.RunFetcher.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Loads one run in ascending blocks, ahead of its cursor, and adds nothing to the cache. */
final class SequentialPageSource extends PageSource {
  private static final int READ_AHEAD_BLOCK_COUNT = 2;

  private final RunFetcher fetcher;
  private final int blockBytes;
  private final NavigableMap<Long, CompletableFuture<Bytes>> blocks = new TreeMap<>();

  /** Pages whose blocks were corrupt, by offset. */
  private final NavigableMap<Long, CompletableFuture<Bytes>> rereadPages = new TreeMap<>();

  /** An index follows its data pages, and stays here until the cursor has passed it. */
  private final NavigableMap<Long, CompletableFuture<List<Bytes>>> indexPages = new TreeMap<>();

  private CompletableFuture<?> awaitedRead = CompletableFuture.completedFuture(null);

  SequentialPageSource(RunFetcher fetcher, int blockBytes) {
    this.fetcher = fetcher;
    this.blockBytes = blockBytes;
  }

  /** Returns the read that the last missing page needs. */
  CompletableFuture<?> getAwaitedRead() {
    return awaitedRead;
  }

  @Override
  void awaitPages(ReadWaiter waiter) {
    if (!awaitedRead.isDone()) {
      waiter.await(awaitedRead);
    }
  }

  @Override
  @Nullable IndexPage tryGetPartition(Run run, Run.TopIndex top, int partition) {
    if (partition + 1 < top.page().getChildCount()) {
      tryGetIndexPage(
          run, top.page().getChildOffset(partition + 1), top.page().getChildLength(partition + 1));
    }
    return tryDecodePartition(run, top, partition);
  }

  @Override
  @Nullable Bytes tryGetLoggedPage(Span page, boolean isData) {
    if (!isData) {
      List<Bytes> pages =
          tryGetResult(
              indexPages.computeIfAbsent(
                  page.offset(), unused -> fetcher.fetchPages(List.of(page))));
      return pages == null ? null : pages.get(0);
    }
    indexPages.headMap(page.offset()).clear();
    rereadPages.headMap(page.offset()).clear();
    Bytes bytes = tryJoinBlocks(page);
    return bytes == null || page.matchesChecksum(bytes)
        ? bytes
        : tryGetResult(
            rereadPages.computeIfAbsent(page.offset(), unused -> fetcher.fetchVerifiedPage(page)));
  }

  private @Nullable Bytes tryJoinBlocks(Span page) {
    long firstBlock = page.offset() / blockBytes;
    long lastBlock = (page.offset() + page.length() - 1) / blockBytes;
    blocks.headMap(firstBlock).clear();
    long runBytes = page.run().getDescriptor().byteCount();
    long endBlock = Math.min(lastBlock + READ_AHEAD_BLOCK_COUNT, (runBytes - 1) / blockBytes) + 1;
    long nextBlock = blocks.isEmpty() ? firstBlock : blocks.lastKey() + 1;
    for (long block = nextBlock; block < endBlock; block++) {
      long offset = block * blockBytes;
      Span span = new Span(page.run(), offset, (int) Math.min(blockBytes, runBytes - offset));
      blocks.put(block, fetcher.fetchBytes(List.of(span), false).thenApply(parts -> parts.get(0)));
    }
    List<Bytes> parts = new ArrayList<>(2);
    for (CompletableFuture<Bytes> block : blocks.headMap(lastBlock, true).values()) {
      Bytes part = tryGetResult(block);
      if (part == null) {
        return null;
      }
      parts.add(part);
    }
    return new ChunkedBytes(parts, blockBytes).getRange(page.offset() % blockBytes, page.length());
  }

  private <T> @Nullable T tryGetResult(CompletableFuture<T> read) {
    if (read.isDone()) {
      return read.join();
    }
    awaitedRead = read;
    return null;
  }
}
