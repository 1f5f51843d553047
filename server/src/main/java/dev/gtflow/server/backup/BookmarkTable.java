package dev.gtflow.server.backup;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.source.SectionFormat;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/** The latest bookmark of each producer of one source. Beyond its limit it drops the oldest. */
final class BookmarkTable implements CheckpointParticipant {
  /** Kept even if the node's memory budget is exhausted. */
  private static final int MIN_SIZE = 4 << 20;

  private static final int MAX_SIZE = 64 << 20;
  private static final int SNAPSHOT_SIZE_PER_SECTION = 1 << 20;
  private static final int ENTRY_OVERHEAD = 2 * ProducerRequest.MAX_ID_LENGTH;

  record Section(Map<String, String> bookmarksByProducerId) {}

  private final Map<String, String> bookmarks = new LinkedHashMap<>();
  private final Map<String, String> unwrittenBookmarks = new LinkedHashMap<>();
  private final IntSupplier featureLevel;
  private final Deque<String> snapshotIds = new ArrayDeque<>();
  private final MemoryBudget memory;
  private CompletableFuture<Void> nextSection = new CompletableFuture<>();

  BookmarkTable(IntSupplier featureLevel, MemoryBudget memory) {
    this.memory = memory;
    this.featureLevel = featureLevel;
  }

  Optional<String> findBookmark(String producerId) {
    return Optional.ofNullable(bookmarks.get(producerId));
  }

  void setBookmark(String producerId, String bookmark) {
    removeBookmark(producerId);
    bookmarks.put(producerId, bookmark);
    unwrittenBookmarks.put(producerId, bookmark);
    memory.acquireBytes(ENTRY_OVERHEAD + (long) bookmark.length());
    while (memory.getUsedBytes() > (memory.getAvailableBytes() > 0 ? MAX_SIZE : MIN_SIZE)) {
      removeBookmark(bookmarks.keySet().iterator().next());
    }
  }

  void close() {
    memory.close();
  }

  /** Completes when the next section is durable. */
  CompletableFuture<Void> whenDurable() {
    return nextSection;
  }

  @Override
  public boolean hasChanges() {
    return !unwrittenBookmarks.isEmpty();
  }

  @Override
  public CheckpointSection writeSection() {
    for (int sectionSize = 0; sectionSize < SNAPSHOT_SIZE_PER_SECTION && !snapshotIds.isEmpty(); ) {
      String producerId = snapshotIds.remove();
      String bookmark = bookmarks.get(producerId);
      if (bookmark != null) {
        unwrittenBookmarks.put(producerId, bookmark);
        sectionSize += ENTRY_OVERHEAD + bookmark.length();
      }
    }
    List<Bytes> parts =
        SectionFormat.encode(
            Section.class, new Section(unwrittenBookmarks), featureLevel.getAsInt());
    unwrittenBookmarks.clear();
    CompletableFuture<Void> section = nextSection;
    nextSection = new CompletableFuture<>();
    return new CheckpointSection(parts, () -> section.complete(null));
  }

  @Override
  public void restoreSection(Bytes data) {
    SectionFormat.decode(Section.class, data).bookmarksByProducerId().forEach(this::setBookmark);
    unwrittenBookmarks.clear();
  }

  @Override
  public void beginSnapshot() {
    snapshotIds.clear();
    snapshotIds.addAll(bookmarks.keySet());
  }

  @Override
  public boolean isSnapshotComplete() {
    return snapshotIds.isEmpty();
  }

  private void removeBookmark(String producerId) {
    unwrittenBookmarks.remove(producerId);
    String removed = bookmarks.remove(producerId);
    memory.releaseBytes(removed == null ? 0 : ENTRY_OVERHEAD + (long) removed.length());
  }
}
