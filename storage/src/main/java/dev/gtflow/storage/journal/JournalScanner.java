package dev.gtflow.storage.journal;

import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.storage.journal.BatchMetadata.FileSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a journal's index at start-up, from batch metadata alone.
 *
 * <p>A batch is written only after its predecessor was synced, and every start begins a new file.
 * So only the last batch of the last file can be torn, and any other invalid batch is damage.
 */
final class JournalScanner {
  private static final int SEARCH_BYTES = 1 << 20;

  private final JournalDirectory directory;
  private final ShardIndex index = new ShardIndex();
  private Optional<String> damage = Optional.empty();

  /** The surviving content, and a description of any damage to what was once durable. */
  record Result(ShardIndex index, Optional<String> damage) {}

  private JournalScanner(JournalDirectory directory) {
    this.directory = directory;
  }

  static Result scanJournal(JournalDirectory directory) throws IOException {
    JournalScanner scanner = new JournalScanner(directory);
    List<Long> fileIds = directory.listFileIds();
    for (int last = fileIds.size() - 1; last >= 0; last--) {
      List<StoredBatch> batches = scanner.scanLastFile(fileIds.get(last));
      if (!batches.isEmpty()) {
        scanner.loadOlderFiles(fileIds.subList(0, last), batches);
        batches.forEach(scanner.index::applyBatch);
        break;
      }
    }
    for (long fileId : fileIds) {
      if (!scanner.index.hasFile(fileId)) {
        directory.disk().delete(directory.getFilePath(fileId));
      }
    }
    return new Result(scanner.index, scanner.damage);
  }

  private List<StoredBatch> scanLastFile(long fileId) throws IOException {
    List<StoredBatch> batches = scanFile(fileId, Long.MAX_VALUE);
    int last = batches.size() - 1;
    if (last >= 0 && isTorn(batches.get(last))) {
      batches.remove(last);
    } else if (last >= 0) {
      rewriteRange(
          fileId, last == 0 ? 0 : batches.get(last - 1).endOffset(), batches.get(last).endOffset());
    }
    return batches;
  }

  // After a crash the last batch may be in the page cache only. After a failed sync Linux even
  // marks its pages clean, so that another sync alone would write nothing.
  private void rewriteRange(long fileId, long startOffset, long endOffset) throws IOException {
    try (DiskFile file = directory.disk().open(directory.getFilePath(fileId))) {
      file.write(
          startOffset,
          readBytes(file, startOffset, (int) (endOffset - startOffset)).asByteBuffer());
      file.sync();
    }
  }

  private boolean isTorn(StoredBatch batch) throws IOException {
    try (DiskFile file = directory.disk().open(directory.getFilePath(batch.fileId()))) {
      for (StoredShard shard : batch.listShards()) {
        if (!shard.header().matchesData(readBytes(file, shard.offset(), shard.header().length()))) {
          return true;
        }
      }
    }
    return false;
  }

  private void loadOlderFiles(List<Long> fileIds, List<StoredBatch> lastBatches)
      throws IOException {
    Optional<List<FileSummary>> manifest = lastBatches.get(0).metadata().manifest();
    if (manifest.isEmpty()) {
      for (long fileId : fileIds) {
        scanFile(fileId, Long.MAX_VALUE).forEach(index::applyBatch);
      }
      return;
    }
    Set<Long> releasedIds = new HashSet<>();
    lastBatches.forEach(batch -> releasedIds.addAll(batch.metadata().releasedFileIds()));
    for (FileSummary file : manifest.get()) {
      if (!releasedIds.contains(file.id())) {
        List<StoredBatch> batches = scanFile(file.id(), file.length());
        if (batches.size() != file.batchCount()) {
          recordDamage(
              file.id(), "has %d of its %d batches".formatted(batches.size(), file.batchCount()));
        }
        batches.forEach(index::applyBatch);
      }
    }
  }

  private List<StoredBatch> scanFile(long fileId, long maxLength) throws IOException {
    List<StoredBatch> batches = new ArrayList<>();
    try (DiskFile file = directory.disk().open(directory.getFilePath(fileId))) {
      long length = Math.min(maxLength, file.getSize());
      long validLength = 0;
      long offset = 0;
      while (offset + BatchHeader.BYTES <= length) {
        StoredBatch batch = readBatch(file, fileId, offset, length);
        if (batch == null) {
          offset = findHeader(file, fileId, offset + BatchHeader.BYTES, length);
          continue;
        }
        if (offset != validLength) {
          recordDamage(fileId, "is corrupt at offset " + validLength);
        }
        batches.add(batch);
        offset = batch.endOffset();
        validLength = offset;
      }
    }
    return batches;
  }

  private static @Nullable StoredBatch readBatch(
      DiskFile file, long fileId, long offset, long length) throws IOException {
    BatchHeader header = BatchHeader.decode(readBytes(file, offset, BatchHeader.BYTES), fileId);
    if (header == null || offset + header.batchLength() > length) {
      return null;
    }
    Bytes metadata = readBytes(file, offset + BatchHeader.BYTES, header.metadataLength());
    if (metadata.computeChecksum() != header.metadataChecksum()) {
      return null;
    }
    return new StoredBatch(
        fileId,
        header.position(),
        offset + BatchHeader.BYTES + metadata.length(),
        offset + header.batchLength(),
        WireFormat.of(BatchMetadata.class).decode(metadata));
  }

  /** Returns the offset of the next valid header, or {@code length}. */
  private static long findHeader(DiskFile file, long fileId, long start, long length)
      throws IOException {
    for (long offset = start; offset < length; offset += SEARCH_BYTES) {
      Bytes chunk = readBytes(file, offset, (int) Math.min(SEARCH_BYTES, length - offset));
      for (int skipped = 0;
          skipped + BatchHeader.BYTES <= chunk.length();
          skipped += BatchHeader.BYTES) {
        if (BatchHeader.decode(chunk.slice(skipped, BatchHeader.BYTES), fileId) != null) {
          return offset + skipped;
        }
      }
    }
    return length;
  }

  private static Bytes readBytes(DiskFile file, long offset, int length) throws IOException {
    Bytes bytes = Bytes.wrap(new byte[length]);
    file.read(offset, bytes.asByteBuffer());
    return bytes;
  }

  private void recordDamage(long fileId, String description) {
    damage = Optional.of(directory.getFilePath(fileId) + " " + description);
  }
}
