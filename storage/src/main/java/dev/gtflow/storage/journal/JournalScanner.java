package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.storage.journal.BatchMetadata.FileSummary;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Rebuilds a journal's index from batch metadata, and changes no file.
 *
 * <p>A batch is written only after its predecessor was synced, and every start begins a new file.
 * So only the last batch of the last file can be torn. The last file's first batch has all marks
 * and lists the older files' shards, so a loss in those is a known set of unreadable shards. Only a
 * lost batch of the last file is damage: it may have held any seal or shard.
 */
final class JournalScanner {
  private final JournalDirectory directory;
  private final boolean isSalvage;
  private final ShardIndex index = new ShardIndex();
  private Optional<String> damage = Optional.empty();

  /** The surviving content, and a description of any damage. */
  record Result(ShardIndex index, Optional<StoredBatch> lastBatch, Optional<String> damage) {
    long getClusterId() {
      return index.copyAllMarks().isEmpty()
          ? 0
          : lastBatch.map(batch -> batch.header().clusterId()).orElse(0L);
    }
  }

  private JournalScanner(JournalDirectory directory, boolean isSalvage) {
    this.isSalvage = isSalvage;
    this.directory = directory;
  }

  /** With {@code isSalvage}, any number of unreadable sectors count as corrupt. */
  static Result scanJournal(JournalDirectory directory, boolean isSalvage) throws IOException {
    JournalScanner scanner = new JournalScanner(directory, isSalvage);
    List<Long> fileIds = directory.listFileIds();
    for (int last = fileIds.size() - 1; last >= 0; last--) {
      List<StoredBatch> batches = scanner.scanLastFile(fileIds.get(last));
      if (!batches.isEmpty()) {
        scanner.loadFiles(fileIds.subList(0, last), batches);
        return new Result(
            scanner.index, Optional.of(batches.get(batches.size() - 1)), scanner.damage);
      }
    }
    return new Result(scanner.index, Optional.empty(), scanner.damage);
  }

  private List<StoredBatch> scanLastFile(long fileId) throws IOException {
    try (FileScanner file = new FileScanner(directory, fileId, Long.MAX_VALUE, isSalvage)) {
      List<StoredBatch> batches = file.scanBatches();
      long endOffset = 0;
      for (StoredBatch batch : batches) {
        if (batch.offset() != endOffset) {
          recordDamage(fileId, endOffset);
        }
        endOffset = batch.getEndOffset();
      }
      StoredBatch last = batches.isEmpty() ? null : batches.get(batches.size() - 1);
      if ((last == null || last.header().format() != FileFormat.V1)
          && file.hasCorruptBatch(endOffset)) {
        recordDamage(fileId, endOffset);
      } else if (last != null && file.isTorn(last)) {
        batches.remove(batches.size() - 1);
      }
      return batches;
    } catch (IOException e) {
      handleUnreadableFile(fileId, e);
      return List.of();
    }
  }

  private void loadFiles(List<Long> olderFileIds, List<StoredBatch> lastBatches)
      throws IOException {
    Set<Long> releasedIds = new HashSet<>();
    lastBatches.forEach(batch -> releasedIds.addAll(batch.metadata().releasedFileIds()));
    BatchMetadata first = lastBatches.get(0).metadata();
    List<FileSummary> files =
        first
            .manifest()
            .orElseGet(
                () ->
                    olderFileIds.stream()
                        .map(id -> new FileSummary(id, Long.MAX_VALUE, 0))
                        .toList());
    boolean hasLostBatches = false;
    for (FileSummary file : files) {
      if (!releasedIds.contains(file.id())) {
        hasLostBatches |= loadOlderFile(file) < file.batchCount();
      }
    }
    lastBatches.forEach(index::applyBatch);
    if (hasLostBatches) {
      recordLostShards(first.olderShards());
    }
    for (StoredBatch batch : lastBatches) {
      recordLostShards(batch.metadata().unreadableShards());
    }
  }

  /** Returns the number of batches found. */
  private int loadOlderFile(FileSummary summary) throws IOException {
    try (FileScanner file = new FileScanner(directory, summary.id(), summary.length(), isSalvage)) {
      List<StoredBatch> batches = file.scanBatches();
      batches.forEach(index::applyBatch);
      return batches.size();
    } catch (NoSuchFileException e) {
      return 0;
    } catch (IOException e) {
      handleUnreadableFile(summary.id(), e);
      return 0;
    }
  }

  /** A server must not take a transient failure for a loss, but a salvage reads all that it can. */
  private void handleUnreadableFile(long fileId, IOException cause) throws IOException {
    if (!isSalvage) {
      throw cause;
    }
    damage =
        damage.or(() -> Optional.of(directory.getFilePath(fileId) + " cannot be opened: " + cause));
  }

  /** Marks those of {@code expectedShards} as unreadable that no file and no extent holds. */
  private void recordLostShards(Map<SegmentId, long[]> expectedShards) {
    ExtentDirectory extents = directory.getExtents();
    expectedShards.forEach(
        (segment, bounds) ->
            IndexRanges.fromBounds(bounds)
                .streamFrom(index.getMarks(segment.log()).deleteIndex())
                .filter(
                    entryIndex ->
                        index.findShard(segment, entryIndex) == null
                            && !extents.hasShard(segment, entryIndex))
                .forEach(entryIndex -> index.getUnreadableShards().addShard(segment, entryIndex)));
  }

  private void recordDamage(long fileId, long offset) {
    damage = Optional.of(directory.getFilePath(fileId) + " is corrupt at offset " + offset);
  }
}
