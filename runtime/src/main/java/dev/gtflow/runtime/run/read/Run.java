package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.format.ChunkedBytes;
import dev.gtflow.runtime.run.format.IndexPage;
import dev.gtflow.runtime.run.format.RunDescriptor;
import dev.gtflow.runtime.run.manifest.RunLocation;
import org.jspecify.annotations.Nullable;

/** An open run. Its store's loop and one compaction may read it at the same time. */
public final class Run {
  /** Where the pages are read from. */
  public sealed interface Content {}

  /** A flush that is not stored yet, or an inline run. */
  public record InMemory(ChunkedBytes bytes) implements Content {}

  /** A run in a log. */
  public record InLog(LogId log, RunLocation.Logged location) implements Content {}

  private final RunDescriptor descriptor;
  private volatile Content content;
  private volatile @Nullable TopIndex topIndex;
  private volatile boolean isReleased;

  /** The resident index, with the slots that the {@link PageCache} fills and clears. */
  record TopIndex(IndexPage page, PageCache.@Nullable Slot[] partitions) {}

  public Run(RunDescriptor descriptor, Content content) {
    this.descriptor = descriptor;
    this.content = content;
  }

  public RunDescriptor getDescriptor() {
    return descriptor;
  }

  public Content getContent() {
    return content;
  }

  public boolean isInMemory() {
    return content instanceof InMemory;
  }

  /** Drops the copy in memory. Offsets stay the same, so cached indexes remain valid. */
  public void moveToLog(InLog stored) {
    content = stored;
  }

  /** Returns the size of the content, if that is in memory, and of the top index. */
  public long getHeapBytes() {
    TopIndex top = topIndex;
    return (isInMemory() ? descriptor.byteCount() : 0)
        + (top == null ? 0 : top.page.getHeapBytes() + (long) Long.BYTES * top.partitions.length);
  }

  /** Ends the retries of its reads, since its entries may be trimmed from now on. */
  public void release() {
    isReleased = true;
  }

  boolean isReleased() {
    return isReleased;
  }

  @Nullable TopIndex tryGetTopIndex(PageSource source) {
    TopIndex top = topIndex;
    if (top == null) {
      Bytes page =
          source.tryGetIndexPage(this, descriptor.getTopIndexOffset(), descriptor.topIndexBytes());
      if (page != null) {
        IndexPage index = new IndexPage(page);
        top = new TopIndex(index, new PageCache.Slot[index.getChildCount()]);
        topIndex = top;
      }
    }
    return top;
  }
}
