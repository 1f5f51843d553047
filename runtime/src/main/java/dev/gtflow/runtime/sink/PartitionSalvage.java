package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.SinkChunk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.runtime.checkpoint.CheckpointDecoder;
import dev.gtflow.storage.log.OfflineLog;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Recovers one sink partition's records, in order, from logs that may lack any entry. */
public final class PartitionSalvage {
  private static final long UNKNOWN_OFFSET = -1;

  private final Consumer<SinkChunk> onRecords;
  private final Consumer<String> onGap;

  /** The records within checkpoints, by their end offset. */
  private final NavigableMap<Long, EncodedChunk> checkpointedChunks = new TreeMap<>();

  private final SinkHistory history = new SinkHistory(() -> 0, 0);
  private BlockRanges blocks = BlockRanges.EMPTY;
  private long rolledOffset;
  private long endOffset;
  private long confirmedOffset;
  private long nextOffset;

  /** Whether a checkpoint is missing after the last one that shows where the partition ends. */
  private boolean isEndUnknown;

  public PartitionSalvage(Consumer<SinkChunk> onRecords, Consumer<String> onGap) {
    this.onRecords = onRecords;
    this.onGap = onGap;
  }

  /** Returns a description of each part of the result that the logs cannot prove. */
  public List<String> salvageRecords(
      String sinkName, OfflineLog checkpointLog, OfflineLog outputLog) {
    replayCheckpoints(sinkName, checkpointLog);
    readBlocks(outputLog);
    emitCheckpointedChunks(endOffset);
    skipTo(endOffset);
    if (isEndUnknown) {
      onGap.accept(
          "records from offset "
              + endOffset
              + " on may be missing, because the latest checkpoints are");
    }
    List<String> uncertainties = new ArrayList<>();
    long firstUnconfirmedOffset = Math.max(confirmedOffset, history.getDeletedOffset());
    if (firstUnconfirmedOffset < endOffset) {
      uncertainties.add(
          "the last %d records, at offsets %d to %d, may never have been committed"
              .formatted(
                  endOffset - firstUnconfirmedOffset, firstUnconfirmedOffset, endOffset - 1));
    }
    if (!isEndUnknown && !checkpointLog.isEndProven()) {
      uncertainties.add(
          "the missing servers may have committed records from offset " + endOffset + " on");
    }
    return uncertainties;
  }

  private void replayCheckpoints(String sinkName, OfflineLog log) {
    CheckpointDecoder decoder =
        new CheckpointDecoder(
            (name, section) -> {
              if (name.equals(SinkPlugin.getSectionName(sinkName))) {
                applySection(new WireReader(Bytes.wrap(section.toArray())));
              }
            });
    for (long index = log.getFirstIndex(); index < log.getEndIndex(); index++) {
      Optional<Bytes> entry = log.readEntry(index);
      isEndUnknown |= entry.isEmpty();
      entry.ifPresentOrElse(decoder::decodeEntry, decoder::skipMissingEntry);
      if (index < log.getDurableIndex()) {
        confirmedOffset = endOffset;
      }
    }
  }

  private void applySection(WireReader reader) {
    SinkPartition.Section section = SinkPartition.readSection(reader, history, markMillis -> {});
    blocks = blocks.replaceSuffix(section.blocks());
    rolledOffset = section.rolledOffset();
    Stream.concat(
            section.pendingBlocks().stream().map(Block::toChunk),
            section.chunks().stream().map(EncodedChunk::of))
        .forEach(
            chunk ->
                checkpointedChunks.merge(
                    chunk.getEndOffset(),
                    chunk,
                    (first, second) ->
                        first.firstOffset() <= second.firstOffset() ? first : second));
    endOffset =
        Math.max(rolledOffset, checkpointedChunks.isEmpty() ? 0 : checkpointedChunks.lastKey());
    // A section without records may follow a missing one with records that are in no block yet.
    isEndUnknown &= section.pendingBlocks().isEmpty() && section.chunks().isEmpty();
  }

  private void readBlocks(OfflineLog log) {
    // Blocks are trimmed before a checkpoint records that, and release 0.1.0 never recorded it.
    boolean startsAtNextBlock = log.getFirstIndex() > 0;
    nextOffset =
        startsAtNextBlock && history.getDeletedOffset() == 0
            ? UNKNOWN_OFFSET
            : history.getDeletedOffset();
    for (BlockRanges.Range range : blocks.ranges()) {
      for (long index = Math.max(range.start(), log.getFirstIndex());
          index < range.end();
          index++) {
        Block block = log.readEntry(index).map(Block::decode).orElse(null);
        if (block != null) {
          if (startsAtNextBlock) {
            nextOffset = Math.max(nextOffset, block.header().firstOffset());
          }
          emitCheckpointedChunks(block.header().firstOffset());
          emitChunk(block.toChunk());
        }
        startsAtNextBlock = false;
      }
    }
    if (startsAtNextBlock) {
      nextOffset = Math.max(nextOffset, rolledOffset);
    }
  }

  private void emitCheckpointedChunks(long limitOffset) {
    for (EncodedChunk chunk : checkpointedChunks.tailMap(nextOffset, false).values()) {
      if (chunk.firstOffset() >= limitOffset) {
        return;
      }
      emitChunk(chunk);
    }
  }

  private void emitChunk(EncodedChunk chunk) {
    skipTo(chunk.firstOffset());
    if (chunk.getEndOffset() > nextOffset) {
      onRecords.accept(chunk.decode().sliceFrom(nextOffset));
      nextOffset = chunk.getEndOffset();
    }
  }

  private void skipTo(long offset) {
    if (offset > nextOffset) {
      onGap.accept(
          nextOffset == UNKNOWN_OFFSET
              ? "the retained records before offset " + offset + " are missing"
              : "%d records are missing, at offsets %d to %d"
                  .formatted(offset - nextOffset, nextOffset, offset - 1));
      nextOffset = offset;
    }
  }
}
