package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.storage.journal.BatchMetadata.FileSummary;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the journal files and extent directories that were deleted while the server runs. Writes to
 * an open file succeed after its deletion, and the next scrub may be hours away. For the same
 * reason, it checks that the newest file can be read. Main loop only.
 */
final class MissingFileDetector {
  private static final Logger LOG = LoggerFactory.getLogger(MissingFileDetector.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Listing(
      Set<Long> fileIds, Set<ExtentGroup> groups, Optional<String> readFailure) {}

  private final DiskLoop extentLoop;
  private final JournalDirectory directory;
  private final ShardIndex index;
  private final ExtentStore extents;
  private final Function<SegmentId, IndexRange> neededRanges;
  private final Runnable onCorruption;
  private Optional<String> readFailure = Optional.empty();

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

  /** Returns why the journal cannot read what it writes, if that is the case. */
  Optional<String> findReadFailure() {
    return readFailure;
  }

  private void checkFiles() {
    // Another loop creates journal files, so only these are certain to precede the listing.
    List<FileSummary> expectedFiles = index.summarizeFiles();
    extentLoop.submit(
        () ->
            new Listing(
                Set.copyOf(directory.listFileIds()),
                Set.copyOf(directory.getExtents().listGroups()),
                expectedFiles.stream()
                    .filter(file -> file.length() > 0)
                    .reduce((older, newer) -> newer)
                    .flatMap(this::probeFile)),
        listing -> {
          readFailure = listing.readFailure();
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

  /**
   * Runs on the disk loop. One readable end suffices, because repair handles single bad sectors.
   */
  private Optional<String> probeFile(FileSummary summary) {
    Optional<String> failure = Optional.empty();
    for (long position : new long[] {0, summary.length() - 1}) {
      try (DiskFile file = directory.openFile(summary.id())) {
        file.readBytes(position, 1);
        return Optional.empty();
      } catch (NoSuchFileException | EOFException e) {
        // The file was recycled or deleted meanwhile.
        return Optional.empty();
      } catch (IOException e) {
        failure = Optional.of("cannot read the files in " + directory.path());
      }
    }
    return failure;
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
