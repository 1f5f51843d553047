package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.storage.journal.BatchMetadata.FileSummary;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the journal files and extent directories that were deleted while the server runs. Writes to
 * an open file succeed after its deletion, and the next scrub may be a day away. Main loop only.
 */
final class MissingFileDetector {
  private static final Logger LOG = LoggerFactory.getLogger(MissingFileDetector.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Listing(Set<Long> fileIds, Set<ExtentGroup> groups) {}

  private final DiskLoop extentLoop;
  private final JournalDirectory directory;
  private final ShardIndex index;
  private final ExtentStore extents;
  private final Function<SegmentId, IndexRange> neededRanges;
  private final Runnable onCorruption;

  MissingFileDetector(
      DiskLoop extentLoop,
      JournalDirectory directory,
      ShardIndex index,
      ExtentStore extents,
      Function<SegmentId, IndexRange> neededRanges,
      Runnable onCorruption) {
    this.extentLoop = extentLoop;
    this.directory = directory;
    this.index = index;
    this.extents = extents;
    this.neededRanges = neededRanges;
    this.onCorruption = onCorruption;
  }

  void scheduleCheck() {
    extentLoop.mainLoop().schedule(INTERVAL_NANOS, this::checkFiles);
  }

  private void checkFiles() {
    // Another loop creates journal files, so only these are certain to precede the listing.
    List<FileSummary> expectedFiles = index.summarizeFiles();
    extentLoop.submit(
        () ->
            new Listing(
                Set.copyOf(directory.listFileIds()),
                Set.copyOf(directory.getExtents().listGroups())),
        listing -> {
          expectedFiles.stream()
              .map(FileSummary::id)
              .filter(fileId -> !listing.fileIds().contains(fileId))
              .forEach(this::recordMissingFile);
          extents.listGroups().stream()
              .filter(group -> !listing.groups().contains(group))
              .forEach(this::recordMissingGroup);
          scheduleCheck();
        },
        failure -> scheduleCheck());
  }

  private void recordMissingFile(long fileId) {
    if (!index.isFileInUse(fileId) || index.isFileCorrupt(fileId)) {
      return;
    }
    LOG.warn("{} was deleted, and its shards are being repaired", directory.getFilePath(fileId));
    index.markFileCorrupt(fileId);
    for (StoredShard shard : index.listShardsOfFile(fileId)) {
      index.getUnreadableShards().addShard(shard.header().segment(), shard.header().index());
    }
    onCorruption.run();
  }

  /** One unreadable shard makes the owner audit the segment, which finds the others. */
  private void recordMissingGroup(ExtentGroup group) {
    SegmentId segment = group.segment();
    IndexRange lostRange =
        neededRanges
            .apply(segment)
            .intersectWith(group.getRange())
            .intersectWith(new IndexRange(0, index.getMarks(segment.log()).durableIndex()));
    UnreadableShards unreadable = index.getUnreadableShards();
    if (!lostRange.isEmpty() && !unreadable.containsShard(segment, lostRange.start())) {
      LOG.warn("the extents in {} were deleted, and are being repaired", group.getName());
      unreadable.addShard(segment, lostRange.start());
      onCorruption.run();
    }
  }
}
