package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.RecordAttributes;
import dev.gtflow.protocol.read.SinkChunk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.chain.SinkAnnotator;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.task.SinkWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The records that one task emits to one sink. A checkpoint holds the list of durable blocks and
 * the records after them. Readers see nothing beyond the last durable checkpoint.
 *
 * <p>A busy sink, which fills a block between two checkpoints, writes its records only as blocks,
 * and its checkpoint waits for them. A slow sink's records are checkpointed first, and become a
 * block when there are enough.
 */
final class SinkPartition implements SinkWriter, SinkAnnotator, CheckpointParticipant {
  /** A failover can add a range, so only snapshots list all of them. */
  private static final int MAX_REPEATED_RANGE_COUNT = 8;

  private static final long NO_EVENT_TIME = Long.MIN_VALUE;
  private static final WireFormat<Annotations> ANNOTATIONS = WireFormat.of(Annotations.class);
  private static final WireFormat<Section> FORMAT = WireFormat.of(Section.class);

  /** Blocks hold the records before {@code rolledOffset}; this and earlier sections, the rest. */
  record Section(
      BlockRanges blocks, long rolledOffset, List<Block> pendingBlocks, List<SinkChunk> chunks) {
    Section withoutRecords() {
      return new Section(blocks, rolledOffset, List.of(), List.of());
    }

    List<RecordAttributes> listAttributes() {
      return Stream.concat(
              pendingBlocks.stream().map(Block::attributes),
              chunks.stream().map(SinkChunk::attributes))
          .toList();
    }

    Section withAttributes(List<RecordAttributes> attributes) {
      Iterator<RecordAttributes> next = attributes.iterator();
      return new Section(
          blocks,
          rolledOffset,
          pendingBlocks.stream().map(block -> block.withAttributes(next.next().copy())).toList(),
          chunks.stream().map(chunk -> chunk.withAttributes(next.next().copy())).toList());
    }
  }

  /** Follows the history since format level 4, because a section starts with no version. */
  record Annotations(List<RecordAttributes> attributes, long markMillis) {}

  private final Supplier<SinkSettings> settings;
  private final BlockLog blocks;
  private final BlockWriter writer;
  private final SinkHistory history;
  private final Counter recordCounter;
  private final ReadLease lease;

  /** All uncommitted chunks and those in no durable block, and some older ones. */
  private final SinkTail tail = new SinkTail();

  private Runnable commitListener = () -> {};
  private WireWriter openChunk = new WireWriter();

  /** A section that changes nothing after the last one. */
  private Section emptySection = new Section(BlockRanges.EMPTY, 0, List.of(), List.of());

  private final RecordAttributes.Builder openAttributes = new RecordAttributes.Builder();
  private RecordAttributes.Kind kind = RecordAttributes.Kind.UNKNOWN;
  private long eventTimeMillis = NO_EVENT_TIME;
  private long markMillis = RecordAttributes.NO_MARK;
  private long checkpointedMarkMillis = RecordAttributes.NO_MARK;
  private long committedMarkMillis = RecordAttributes.NO_MARK;
  private int openRecordCount;
  private long sealedOffset;
  private long checkpointedOffset;
  private long checkpointedRolledOffset;
  private long committedOffset;

  /** The {@code rolledOffset} of the last durable checkpoint. */
  private long committedRolledOffset;

  /** The size of the sealed chunks that are in no block. */
  private long unrolledBytes;

  private boolean isSnapshotDue;
  private boolean isSectionPrepared;

  SinkPartition(
      Supplier<SinkSettings> settings,
      BlockLog blocks,
      EventLoop loop,
      SinkHistory history,
      Counter recordCounter) {
    this.settings = settings;
    this.blocks = blocks;
    this.history = history;
    this.recordCounter = recordCounter;
    lease = new ReadLease(loop);
    writer =
        new BlockWriter(
            blocks, loop, () -> settings.get().bufferBytes(), this::evictUncommittedChunks);
  }

  /** Decodes a section, and applies its trailer to {@code history} and {@code markListener}. */
  static Section readSection(WireReader reader, SinkHistory history, LongConsumer markListener) {
    Section section = FORMAT.read(reader);
    // A section of release 0.1.0 ends here.
    if (reader.hasRemaining()) {
      history.restoreUpdate(reader);
    }
    if (!reader.hasRemaining()) {
      return section;
    }
    Annotations annotations = ANNOTATIONS.read(reader, FormatLevel.V4);
    markListener.accept(annotations.markMillis());
    return section.withAttributes(annotations.attributes());
  }

  ReadLease getLease() {
    return lease;
  }

  void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  SinkHistory getHistory() {
    return history;
  }

  long getCommittedOffset() {
    return committedOffset;
  }

  /** Returns a time that no record from the committed offset on precedes. */
  long getCommittedMarkMillis() {
    return committedMarkMillis;
  }

  boolean isCommittingRecords() {
    return checkpointedOffset > committedOffset;
  }

  @Override
  public SinkAnnotator getAnnotator() {
    return this;
  }

  @Override
  public void setKind(RecordAttributes.Kind newKind) {
    kind = newKind;
  }

  @Override
  public void setKeyField(RecordAttributes.KeyField field) {
    openAttributes.setKeyField(field);
  }

  @Override
  public void addHash(int routingHash) {
    openAttributes.addHash(routingHash);
  }

  @Override
  public void setTime(long timeMillis) {
    eventTimeMillis = timeMillis;
  }

  @Override
  public void advanceMark(long newMarkMillis) {
    markMillis = Math.max(markMillis, newMarkMillis);
  }

  @Override
  public void write(byte[] array, int offset, int length) {
    openChunk.writeVarInt(length);
    openChunk.writeRaw(array, offset, length);
    openRecordCount++;
    if (eventTimeMillis != NO_EVENT_TIME) {
      openAttributes.addTime(eventTimeMillis);
    }
    if (openChunk.getSize() + openAttributes.getByteCount() >= settings.get().blockBytes()) {
      rollOpenChunk();
    }
  }

  @Override
  public boolean hasCapacity() {
    return writer.hasCapacity();
  }

  @Override
  public boolean hasChanges() {
    // A block can be trimmed only once a checkpoint lists it, also if no more records follow.
    return hasUrgentChanges()
        || writer.getDurableOffset() > checkpointedRolledOffset
        || history.hasChanges();
  }

  /** Each commit causes a commit time, which would double the checkpoints of a bursty task. */
  @Override
  public boolean hasUrgentChanges() {
    return sealedOffset + openRecordCount > checkpointedOffset
        || markMillis > checkpointedMarkMillis
        || unrolledBytes >= settings.get().getMinBlockBytes()
        || history.hasUnwrittenDeletion();
  }

  @Override
  public boolean prepareSection() {
    if (!isSectionPrepared && isBusy()) {
      isSectionPrepared = true;
      rollOpenChunk();
      writer.startWait();
    }
    return !writer.isWaiting();
  }

  @Override
  public CheckpointSection writeSection() {
    if (isBusy()) {
      rollOpenChunk();
    } else {
      sealOpenChunk();
    }
    long rolledOffset = writer.getDurableOffset();
    long startOffset = isSnapshotDue ? rolledOffset : Math.max(rolledOffset, checkpointedOffset);
    Section section =
        new Section(
            blocks
                .getRanges()
                .takeLastRanges(isSnapshotDue ? Integer.MAX_VALUE : MAX_REPEATED_RANGE_COUNT),
            rolledOffset,
            writer.listPendingBlocksAfter(startOffset),
            tail.listChunksAfter(Math.max(startOffset, writer.getEndOffset())));
    if (sealedOffset > checkpointedOffset) {
      history.recordWrite(checkpointedOffset);
    }
    emptySection = section.withoutRecords();
    WireWriter trailer = new WireWriter();
    Runnable onHistoryDurable =
        history.writeUpdate(trailer, isSnapshotDue ? 0 : checkpointedOffset);
    long sectionMarkMillis = markMillis;
    ANNOTATIONS.write(
        trailer, new Annotations(section.listAttributes(), markMillis), FormatLevel.V4);
    checkpointedMarkMillis = markMillis;
    isSnapshotDue = false;
    isSectionPrepared = false;
    checkpointedOffset = sealedOffset;
    checkpointedRolledOffset = rolledOffset;
    rollSealedChunks(settings.get().getMinBlockBytes());
    writer.sendBlocks();
    long endOffset = sealedOffset;
    Runnable renewLease = lease.prepareRenewal();
    return new CheckpointSection(
        List.of(FORMAT.encode(section), trailer.toBytes()),
        () -> {
          renewLease.run();
          committedMarkMillis = sectionMarkMillis;
          commitRecords(endOffset, rolledOffset);
          onHistoryDurable.run();
        });
  }

  /** Returns a section with only the history's changes, which a task in any state may commit. */
  CheckpointSection writeHistorySection() {
    WireWriter trailer = new WireWriter();
    Runnable onDurable = history.writeUpdate(trailer, checkpointedOffset);
    return new CheckpointSection(
        List.of(FORMAT.encode(emptySection), trailer.toBytes()), onDurable);
  }

  @Override
  public void restoreSection(Bytes data) {
    Section section = readSection(new WireReader(data), history, this::advanceMark);
    emptySection = section.withoutRecords();
    blocks.restoreRanges(section.blocks());
    writer.restoreDurableOffset(section.rolledOffset());
    tail.removeChunks(0, section.rolledOffset());
    sealedOffset = Math.max(sealedOffset, section.rolledOffset());
    section.pendingBlocks().forEach(block -> restoreChunk(block.toChunk().decode()));
    for (SinkChunk chunk : section.chunks()) {
      restoreChunk(
          new SinkChunk(
              chunk.firstOffset(),
              chunk.recordCount(),
              Bytes.wrap(chunk.records().toArray()),
              chunk.attributes()));
    }
  }

  /** Makes the restored records readable. */
  void finishRestore() {
    lease.recordTakeover();
    long rolledOffset = writer.getDurableOffset();
    checkpointedRolledOffset = rolledOffset;
    committedRolledOffset = rolledOffset;
    checkpointedOffset = sealedOffset;
    committedOffset = sealedOffset;
    checkpointedMarkMillis = markMillis;
    committedMarkMillis = markMillis;
    unrolledBytes =
        tail.listChunksAfter(rolledOffset).stream()
            .mapToLong(chunk -> chunk.records().length())
            .sum();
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
   * Reads committed records from {@code requestedOffset} on, or from the first untrimmed one if
   * that is later. The result is empty only at the end, or if {@code isSizeStrict}.
   */
  CompletableFuture<List<EncodedChunk>> readRecords(
      long requestedOffset, int maxBytes, boolean isSizeStrict) {
    long offset = Math.max(requestedOffset, history.getDeletedOffset());
    if (offset >= Math.min(tail.getFirstOffset(), committedOffset)) {
      return CompletableFuture.completedFuture(
          tail.readChunks(offset, committedOffset, maxBytes, isSizeStrict));
    }
    if (isSizeStrict) {
      return CompletableFuture.completedFuture(List.of());
    }
    return blocks
        .readBlocksAt(offset, maxBytes)
        .thenApply(found -> sliceCommitted(found, offset))
        .thenApply(
            chunks ->
                chunks.isEmpty()
                    ? tail.readChunks(offset, committedOffset, maxBytes, false)
                    : chunks);
  }

  /** Turns the records of a partition that has ended into blocks, if there are enough. */
  void rollRecords(int minBlockBytes) {
    rollSealedChunks(minBlockBytes);
    writer.sendBlocks();
  }

  /** Deletes the committed blocks before the first one that {@code isNeeded} accepts. */
  CompletableFuture<Void> trimBlocks(Predicate<Block.Header> isNeeded) {
    long limitOffset = committedRolledOffset;
    // It is 0 during a restore, which renumbers the blocks, so no search may run then.
    if (limitOffset == 0) {
      return CompletableFuture.completedFuture(null);
    }
    return blocks.trimBlocks(
        header -> {
          if (isNeeded.test(header) || header.endOffset() > limitOffset) {
            return true;
          }
          history.hideRecords(header.endOffset());
          return false;
        });
  }

  private List<EncodedChunk> sliceCommitted(List<Block> found, long offset) {
    return found.stream()
        .map(Block::toChunk)
        .filter(chunk -> chunk.firstOffset() < committedOffset)
        .map(chunk -> chunk.slice(offset, committedOffset))
        .toList();
  }

  private boolean isBusy() {
    return writer.getEndOffset() > checkpointedOffset
        || openChunk.getSize() >= settings.get().getMinBlockBytes();
  }

  private void restoreChunk(SinkChunk chunk) {
    if (chunk.firstOffset() > sealedOffset) {
      throw new IllegalStateException(
          "the checkpoint log lacks sink offsets " + sealedOffset + " to " + chunk.firstOffset());
    }
    tail.addChunk(EncodedChunk.of(chunk));
    sealedOffset = Math.max(sealedOffset, chunk.getEndOffset());
  }

  private SinkChunk takeOpenChunk(Bytes records) {
    SinkChunk chunk =
        new SinkChunk(
            sealedOffset,
            openRecordCount,
            records,
            openAttributes.takeAttributes(kind, markMillis));
    sealedOffset = chunk.getEndOffset();
    openRecordCount = 0;
    return chunk;
  }

  private void sealOpenChunk() {
    int length = openChunk.getSize();
    if (length > 0) {
      tail.addChunk(EncodedChunk.of(takeOpenChunk(openChunk.toBytes().compact())));
      unrolledBytes += length;
      openChunk = new WireWriter(length + length / 8 + 16);
    }
  }

  /** Only the compressed form is retained, so the buffer is reused. */
  private void rollOpenChunk() {
    rollSealedChunks(1);
    if (openRecordCount > 0) {
      Block block = Block.compress(takeOpenChunk(openChunk.toBytes()), history.advanceTimestamp());
      openChunk.reset();
      tail.addChunk(block.toChunk());
      writer.addBlock(block);
    }
  }

  /** After a restore there may be many blocks' worth of records, too many for one log entry. */
  private void rollSealedChunks(int minBlockBytes) {
    if (unrolledBytes < minBlockBytes) {
      return;
    }
    Iterator<SinkChunk> unrolled = tail.listChunksAfter(writer.getEndOffset()).iterator();
    while (unrolledBytes >= minBlockBytes) {
      List<SinkChunk> selected = new ArrayList<>();
      long targetBytes = Math.max(0, unrolledBytes - settings.get().getMinBlockBytes());
      while (unrolledBytes > targetBytes) {
        SinkChunk chunk = unrolled.next();
        if (!selected.isEmpty() && !selected.get(0).attributes().canJoin(chunk.attributes())) {
          addBlock(selected);
          selected.clear();
        }
        selected.add(chunk);
        unrolledBytes -= chunk.records().length();
      }
      addBlock(selected);
    }
  }

  private void addBlock(List<SinkChunk> chunks) {
    writer.addBlock(Block.compress(SinkChunk.concatenate(chunks), history.advanceTimestamp()));
  }

  private void commitRecords(long endOffset, long rolledOffset) {
    // This checkpoint's records stay in memory for readers, however many they are.
    tail.evictChunks(writer.getDurableOffset(), committedOffset, settings.get().cacheBytes());
    recordCounter.add(endOffset - committedOffset);
    committedOffset = endOffset;
    committedRolledOffset = rolledOffset;
    history.recordCommit(endOffset);
    commitListener.run();
  }

  /** Bounds the tail when blocks become durable but checkpoints do not. */
  private void evictUncommittedChunks() {
    tail.evictChunks(
        writer.getDurableOffset(), writer.getDurableOffset(), settings.get().bufferBytes());
  }
}
