package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.IndexPage;
import org.jspecify.annotations.Nullable;

/** Supplies verified pages to one thread, and remembers those that it lacks. */
abstract class PageSource {
  /** Returns the page of a run that is in a log, or null if it must be loaded first. */
  abstract @Nullable Bytes tryGetLoggedPage(RunFetcher.Span page, boolean isData);

  /** Returns the partition's index, or null if it must be loaded first. */
  abstract @Nullable IndexPage tryGetPartition(Run run, Run.TopIndex top, int partition);

  /** Blocks until the missing pages are loaded. */
  abstract void awaitPages(ReadWaiter waiter);

  final @Nullable Bytes tryGetIndexPage(Run run, long offset, int length) {
    return tryGetPage(run, offset, length, false);
  }

  final @Nullable Bytes tryGetDataPage(Run run, IndexPage partition, int page) {
    return tryGetPage(run, partition.getChildOffset(page), partition.getChildLength(page), true);
  }

  final @Nullable IndexPage tryDecodePartition(Run run, Run.TopIndex top, int partition) {
    Bytes page =
        tryGetIndexPage(
            run, top.page().getChildOffset(partition), top.page().getChildLength(partition));
    return page == null ? null : new IndexPage(page);
  }

  private @Nullable Bytes tryGetPage(Run run, long offset, int length, boolean isData) {
    return run.getContent() instanceof Run.InMemory memory
        ? memory.bytes().getRange(offset, length)
        : tryGetLoggedPage(new RunFetcher.Span(run, offset, length), isData);
  }
}
