package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.storage.journal.BatchMetadata.FileSummary;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a journal's metadata, shards and extents after each start, and then for a tenth of the
 * time, or for more if a pass is long. Main loop only.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final int STEP_BYTES = 2 << 20;
  private static final int MIN_STEP_BYTES = 128 << 10;
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long MAX_PAUSE_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final int PAUSE_TO_PASS_RATIO = 9;

  private final DiskLoop diskLoop;
  private final JournalDirectory directory;
  private final ShardIndex index;
  private final ExtentStore extents;
  private final ShardReader reader;
  private final RandomGenerator random;
  private final BooleanSupplier isJournalUnreadable;
  private final Runnable onCorruption;
  private final Deque<Runnable> steps = new ArrayDeque<>();
  private long passStartNanos;

  Scrubber(
      DiskLoop diskLoop,
      JournalDirectory directory,
      ShardIndex index,
      ExtentStore extents,
      ShardReader reader,
      RandomGenerator random,
      BooleanSupplier isJournalUnreadable,
      Runnable onCorruption) {
    this.isJournalUnreadable = isJournalUnreadable;
    this.diskLoop = diskLoop;
    this.directory = directory;
    this.index = index;
    this.extents = extents;
    this.reader = reader;
    this.random = random;
    this.onCorruption = onCorruption;
  }

  void startPass() {
    passStartNanos = diskLoop.mainLoop().nowNanos();
    // The newest file comes first, because only its metadata cannot be rebuilt by repair.
    index.summarizeFiles().forEach(file -> steps.push(() -> scrubMetadata(file)));
    // A random start covers all groups even if the server restarts more often than a pass takes.
    List<ExtentGroup> groups = new ArrayList<>(extents.listGroups());
    Collections.rotate(groups, random.nextInt(groups.size() + 1));
    groups.forEach(group -> steps.add(() -> scrubGroup(group)));
    runNextStep();
  }

  private void runNextStep() {
    if (steps.isEmpty()) {
      long pauseNanos = PAUSE_TO_PASS_RATIO * (diskLoop.mainLoop().nowNanos() - passStartNanos);
      diskLoop
          .mainLoop()
          .schedule(
              Math.max(MIN_PAUSE_NANOS, Math.min(MAX_PAUSE_NANOS, pauseNanos)), this::startPass);
    } else if (isJournalUnreadable.getAsBoolean()) {
      // The server already counts as failed, and marking every file corrupt would outlast the
      // fault.
      scheduleNextStep(STEP_BYTES);
    } else {
      steps.pop().run();
    }
  }

  private void scheduleNextStep(long byteCount) {
    diskLoop
        .mainLoop()
        .schedule(STEP_NANOS * Math.max(MIN_STEP_BYTES, byteCount) / STEP_BYTES, this::runNextStep);
  }

  private void scrubMetadata(FileSummary file) {
    Consumer<Boolean> onResult =
        isIntact -> {
          if (!isIntact && index.isFileInUse(file.id()) && !index.isFileCorrupt(file.id())) {
            LOG.warn(
                "{} has corrupt or unreadable batch metadata, and is being replaced",
                directory.getFilePath(file.id()));
            index.markFileCorrupt(file.id());
            onCorruption.run();
          }
          scrubShards(index.listShardsOfFile(file.id()).iterator());
        };
    diskLoop.submit(() -> hasIntactMetadata(file), onResult, failure -> onResult.accept(false));
  }

  private boolean hasIntactMetadata(FileSummary summary) throws IOException {
    try (FileScanner file = new FileScanner(directory, summary.id(), summary.length(), false)) {
      return file.countIntactBytes() == summary.length();
    }
  }

  private void scrubShards(Iterator<StoredShard> remaining) {
    List<StoredShard> shards =
        ShardIndex.takeShards(remaining, STEP_BYTES).stream().filter(index::isLive).toList();
    if (remaining.hasNext()) {
      steps.push(() -> scrubShards(remaining));
    }
    reader.readShards(
        shards,
        unused ->
            scheduleNextStep(shards.stream().mapToLong(shard -> shard.header().length()).sum()));
  }

  private void scrubGroup(ExtentGroup group) {
    diskLoop.submit(
        () -> directory.getExtents().listExtents(group),
        firstIndexes -> {
          firstIndexes.forEach(
              firstIndex ->
                  steps.push(() -> scrubExtent(group.segment(), ExtentFile.getRange(firstIndex))));
          runNextStep();
        },
        failure -> scheduleNextStep(0));
  }

  private void scrubExtent(SegmentId segment, IndexRange range) {
    reader.readExtent(
        segment,
        range,
        STEP_BYTES,
        shards -> {
          if (!shards.isEmpty() && range.contains(shards.lastKey() + 1)) {
            IndexRange remaining = range.sliceFrom(shards.lastKey() + 1);
            steps.push(() -> scrubExtent(segment, remaining));
          }
          scheduleNextStep(
              shards.values().stream()
                  .flatMap(Optional::stream)
                  .mapToLong(shard -> shard.data().length())
                  .sum());
        });
  }
}
