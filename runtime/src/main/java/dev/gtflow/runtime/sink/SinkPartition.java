package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.read.SinkChunk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.task.SinkWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The records that one task emits to one sink.
 *
 * <p>Records become a block of the output log as soon as there are enough, without waiting for a
 * checkpoint. A checkpoint holds the list of durable blocks and only the records after them, so a
 * busy sink writes most records once. Readers see nothing beyond the last durable checkpoint.
 */
final class SinkPartition implements SinkWriter, CheckpointParticipant {
  private static final WireFormat<Section> FORMAT = WireFormat.of(Section.class);

  /** Blocks hold the records before {@code rolledOffset}; this and earlier sections, the rest. */
  record Section(
      BlockRanges blocks, long rolledOffset, List<Block> pendingBlocks, List<SinkChunk> chunks) {}

  private final SinkConfig config;
  private final BlockLog blocks;
  private final LongSupplier wallClockMillis;
  private final Counter recordCounter;

  /** The memory tail, by end offset: all uncommitted or unrolled chunks, and some older ones. */
  private final NavigableMap<Long, SinkChunk> chunks = new TreeMap<>();

  /** Submitted but not durable. A checkpoint includes them in this compressed form. */
  private final Deque<Block> pendingBlocks = new ArrayDeque<>();

  private Runnable commitListener = () -> {};
  private WireWriter openChunk = new WireWriter();
  private int openRecordCount;

  private long sealedOffset;
  private long submittedOffset;
  private long rolledOffset;
  private long checkpointedOffset;
  private long checkpointedRolledOffset;
  private long committedOffset;

  /** The {@code rolledOffset} of the last durable checkpoint. */
  private long committedRolledOffset;

  private long unsubmittedBytes;
  private long unrolledBytes;
  private long committedTailBytes;
  private boolean isSnapshotDue;

  SinkPartition(
      SinkConfig config, BlockLog blocks, LongSupplier wallClockMillis, Counter recordCounter) {
    this.config = config;
    this.blocks = blocks;
    this.wallClockMillis = wallClockMillis;
    this.recordCounter = recordCounter;
  }

  void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  long getCommittedOffset() {
    return committedOffset;
  }

  @Override
  public void write(byte[] array, int offset, int length) {
    openChunk.writeVarInt(length);
    openChunk.writeRaw(array, offset, length);
    openRecordCount++;
    if (unsubmittedBytes + openChunk.getSize() >= config.blockBytes()) {
      rollFullBlocks();
    }
  }

  @Override
  public boolean hasCapacity() {
    return unrolledBytes - unsubmittedBytes < config.bufferBytes();
  }

  @Override
  public boolean hasChanges() {
    // A block can be trimmed only once a checkpoint lists it, also if no more records follow.
    return sealedOffset + openRecordCount > checkpointedOffset
        || rolledOffset > checkpointedRolledOffset
        || unsubmittedBytes >= config.blockBytes();
  }

  @Override
  public CheckpointSection writeSection() {
    rollFullBlocks();
    long startOffset = isSnapshotDue ? rolledOffset : Math.max(rolledOffset, checkpointedOffset);
    List<Block> newBlocks =
        pendingBlocks.stream().filter(block -> block.header().endOffset() > startOffset).toList();
    List<SinkChunk> newChunks = listChunksAfter(Math.max(startOffset, submittedOffset));
    Bytes section =
        FORMAT.encode(new Section(blocks.getRanges(), rolledOffset, newBlocks, newChunks));
    isSnapshotDue = false;
    checkpointedOffset = sealedOffset;
    long endOffset = sealedOffset;
    long blockEndOffset = rolledOffset;
    checkpointedRolledOffset = rolledOffset;
    return new CheckpointSection(section, () -> commitRecords(endOffset, blockEndOffset));
  }

  @Override
  public void restoreSection(Bytes data) {
    Section section = FORMAT.decode(data);
    blocks.restoreRanges(section.blocks());
    rolledOffset = section.rolledOffset();
    chunks.headMap(rolledOffset, true).clear();
    sealedOffset = Math.max(sealedOffset, rolledOffset);
    section.pendingBlocks().forEach(block -> restoreChunk(block.decompress()));
    for (SinkChunk chunk : section.chunks()) {
      restoreChunk(
          new SinkChunk(
              chunk.firstOffset(), chunk.recordCount(), Bytes.wrap(chunk.records().toArray())));
    }
  }

  /** Makes the restored records readable. */
  void finishRestore() {
    submittedOffset = rolledOffset;
    checkpointedRolledOffset = rolledOffset;
    committedRolledOffset = rolledOffset;
    checkpointedOffset = sealedOffset;
    committedOffset = sealedOffset;
    unrolledBytes = sumBytes(chunks.values());
    unsubmittedBytes = unrolledBytes;
    committedTailBytes = unrolledBytes;
  }

  @Override
  public void beginSnapshot() {
    isSnapshotDue = true;
  }

  @Override
  public boolean isSnapshotComplete() {
    return !isSnapshotDue;
  }

  /**
   * Reads committed records from {@code offset} on, or from the first untrimmed one if that is
   * later. The result is empty only at the end, or if {@code isSizeStrict}.
   */
  CompletableFuture<Optional<SinkChunk>> readRecords(
      long offset, int maxBytes, boolean isSizeStrict) {
    long tailOffset =
        chunks.isEmpty() ? sealedOffset : chunks.firstEntry().getValue().firstOffset();
    if (offset >= Math.min(tailOffset, committedOffset)) {
      return CompletableFuture.completedFuture(readTail(offset, maxBytes, isSizeStrict));
    }
    if (isSizeStrict) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return blocks
        .readBlockAt(offset)
        .thenApply(
            block ->
                block
                    .map(chunk -> sliceCommitted(chunk.sliceFrom(offset)))
                    .orElseGet(() -> readTail(offset, maxBytes, false)));
  }

  /** Deletes the committed blocks before the first one that {@code isNeeded} accepts. */
  CompletableFuture<Void> trimBlocks(Predicate<Block.Header> isNeeded) {
    long limitOffset = committedRolledOffset;
    return blocks.trimBlocks(isNeeded.or(header -> header.endOffset() > limitOffset));
  }

  /** Adds a chunk, which replaces the restored ones that it covers. */
  private void restoreChunk(SinkChunk chunk) {
    if (chunk.firstOffset() > sealedOffset) {
      throw new IllegalStateException(
          "the checkpoint log lacks sink offsets " + sealedOffset + " to " + chunk.firstOffset());
    }
    chunks.subMap(chunk.firstOffset(), false, chunk.getEndOffset(), true).clear();
    chunks.put(chunk.getEndOffset(), chunk);
    sealedOffset = Math.max(sealedOffset, chunk.getEndOffset());
  }

  private Optional<SinkChunk> readTail(long offset, int maxBytes, boolean isSizeStrict) {
    List<SinkChunk> selected = new ArrayList<>();
    int byteCount = 0;
    for (SinkChunk chunk : chunks.subMap(offset, false, committedOffset, true).values()) {
      byteCount += chunk.records().length();
      if (byteCount > maxBytes && (isSizeStrict || !selected.isEmpty())) {
        break;
      }
      selected.add(chunk.sliceFrom(offset));
    }
    return selected.isEmpty() ? Optional.empty() : Optional.of(SinkChunk.concatenate(selected));
  }

  private Optional<SinkChunk> sliceCommitted(SinkChunk chunk) {
    long recordCount = committedOffset - chunk.firstOffset();
    if (recordCount >= chunk.recordCount()) {
      return Optional.of(chunk);
    }
    if (recordCount <= 0) {
      return Optional.empty();
    }
    int length = chunk.records().length() - chunk.sliceFrom(committedOffset).records().length();
    return Optional.of(
        new SinkChunk(chunk.firstOffset(), (int) recordCount, chunk.records().slice(0, length)));
  }

  private void sealChunk() {
    if (openRecordCount == 0) {
      return;
    }
    Bytes records = openChunk.toBytes();
    SinkChunk chunk = new SinkChunk(sealedOffset, openRecordCount, records.compact());
    sealedOffset = chunk.getEndOffset();
    chunks.put(sealedOffset, chunk);
    unsubmittedBytes += records.length();
    unrolledBytes += records.length();
    openChunk = new WireWriter(records.length() + records.length() / 8 + 16);
    openRecordCount = 0;
  }

  /** After a restore there may be many blocks' worth of records, too many for one log entry. */
  private void rollFullBlocks() {
    sealChunk();
    while (unsubmittedBytes >= config.blockBytes()) {
      List<SinkChunk> selected = new ArrayList<>();
      Iterator<SinkChunk> unsubmitted = chunks.tailMap(submittedOffset, false).values().iterator();
      for (int byteCount = 0; byteCount < config.blockBytes(); ) {
        SinkChunk chunk = unsubmitted.next();
        selected.add(chunk);
        byteCount += chunk.records().length();
      }
      submitBlock(SinkChunk.concatenate(selected));
    }
  }

  private void submitBlock(SinkChunk records) {
    Block block = Block.compress(records, wallClockMillis.getAsLong());
    long endOffset = records.getEndOffset();
    int byteCount = records.records().length();
    submittedOffset = endOffset;
    unsubmittedBytes -= byteCount;
    pendingBlocks.add(block);
    blocks.appendBlock(
        block,
        () -> {
          pendingBlocks.remove();
          rolledOffset = endOffset;
          unrolledBytes -= byteCount;
          evictUncommittedChunks();
        });
  }

  private void commitRecords(long endOffset, long blockEndOffset) {
    // Evicting first keeps this checkpoint's records in memory for readers, however many they are.
    while (committedTailBytes > config.cacheBytes() && chunks.firstKey() <= rolledOffset) {
      evictFirstChunk();
    }
    committedTailBytes += sumBytes(chunks.subMap(committedOffset, false, endOffset, true).values());
    recordCounter.add(endOffset - committedOffset);
    committedOffset = endOffset;
    committedRolledOffset = blockEndOffset;
    commitListener.run();
  }

  /** Bounds the tail when blocks become durable but checkpoints do not. */
  private void evictUncommittedChunks() {
    long excessBytes = sumBytes(chunks.headMap(rolledOffset, true).values()) - config.bufferBytes();
    while (excessBytes > 0) {
      excessBytes -= evictFirstChunk();
    }
  }

  private int evictFirstChunk() {
    SinkChunk chunk = chunks.pollFirstEntry().getValue();
    if (chunk.getEndOffset() <= committedOffset) {
      committedTailBytes -= chunk.records().length();
    }
    return chunk.records().length();
  }

  private List<SinkChunk> listChunksAfter(long offset) {
    return List.copyOf(chunks.tailMap(offset, false).values());
  }

  private static long sumBytes(Collection<SinkChunk> selected) {
    long byteCount = 0;
    for (SinkChunk chunk : selected) {
      byteCount += chunk.records().length();
    }
    return byteCount;
  }
}
