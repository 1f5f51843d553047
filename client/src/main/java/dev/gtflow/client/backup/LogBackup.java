package dev.gtflow.client.backup;

import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.LogRange;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Copies the entries of one log's range that no stored chunk holds. Main loop only. */
final class LogBackup {
  private static final int CHUNK_BYTES = 8 << 20;

  private final Transfer transfer;
  private final long runId;
  private final LogRange range;
  private final CopyScheduler.Permit permit;
  private final NavigableMap<Long, BackupManifest.Chunk> chunksByFirstIndex;
  private final LongConsumer onBytesCopied;
  private final List<Bytes> unwrittenEntries = new ArrayList<>();
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
  private long nextIndex;

  /** {@code chunksByFirstIndex} has the log's stored chunks, and in the end those of the range. */
  LogBackup(
      Transfer transfer,
      long runId,
      LogRange range,
      CopyScheduler.Permit permit,
      NavigableMap<Long, BackupManifest.Chunk> chunksByFirstIndex,
      LongConsumer onBytesCopied) {
    this.transfer = transfer;
    this.runId = runId;
    this.range = range;
    this.permit = permit;
    this.chunksByFirstIndex = chunksByFirstIndex;
    this.onBytesCopied = onBytesCopied;
    nextIndex = range.firstIndex();
  }

  /** Returns the first entry that may still be read. */
  long getNextIndex() {
    return nextIndex;
  }

  CompletableFuture<?> start() {
    chunksByFirstIndex
        .values()
        .removeIf(
            chunk -> chunk.endIndex() <= range.firstIndex() || chunk.endIndex() > range.endIndex());
    return discardDivergedChunks()
        .thenCompose(
            unused ->
                transfer.repeatWhile(() -> nextIndex < range.endIndex(), this::copyNextEntries))
        .thenCompose(unused -> lastWrite)
        .exceptionallyCompose(
            failure -> lastWrite.thenCompose(unused -> CompletableFuture.failedFuture(failure)));
  }

  /** A cluster whose directories were restored from older copies has reused log indexes. */
  private CompletableFuture<Void> discardDivergedChunks() {
    if (chunksByFirstIndex.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    BackupManifest.Chunk last = chunksByFirstIndex.lastEntry().getValue();
    return readEntries(last.endIndex() - 1, last.endIndex())
        .thenAccept(
            entries -> {
              if (entries.get(0).computeChecksum() != last.lastEntryChecksum()) {
                chunksByFirstIndex.clear();
              }
            });
  }

  private CompletableFuture<?> copyNextEntries() {
    Map.Entry<Long, BackupManifest.Chunk> stored = chunksByFirstIndex.floorEntry(nextIndex);
    if (stored != null && stored.getValue().endIndex() > nextIndex) {
      nextIndex = stored.getValue().endIndex();
      return CompletableFuture.completedFuture(null);
    }
    long gapEndIndex =
        Objects.requireNonNullElse(chunksByFirstIndex.higherKey(nextIndex), range.endIndex());
    return readEntries(nextIndex, gapEndIndex)
        .thenCompose(
            entries -> permit.reserveBytes(Bytes.sumLengths(entries)).thenApply(unused -> entries))
        .thenCompose(
            entries -> {
              unwrittenEntries.addAll(entries);
              nextIndex += entries.size();
              return nextIndex == gapEndIndex || Bytes.sumLengths(unwrittenEntries) >= CHUNK_BYTES
                  ? lastWrite.thenRun(this::startWrite)
                  : CompletableFuture.completedFuture(null);
            });
  }

  /** The next chunk is read meanwhile. */
  private void startWrite() {
    List<Bytes> entries = List.copyOf(unwrittenEntries);
    unwrittenEntries.clear();
    long firstIndex = nextIndex - entries.size();
    lastWrite =
        transfer
            .callRepository(repository -> repository.writeChunk(runId, firstIndex, entries))
            .thenAccept(
                chunk -> {
                  chunksByFirstIndex.put(firstIndex, chunk);
                  onBytesCopied.accept(chunk.sizeBytes());
                });
  }

  private CompletableFuture<List<Bytes>> readEntries(long firstIndex, long endIndex) {
    return transfer
        .callOwner(
            range.log().task(),
            new BackupMessages.ReadLog(new LogRange(range.log(), firstIndex, endIndex)),
            BackupMessages.Entries.class)
        .thenApply(BackupMessages.Entries::entries);
  }
}
