package dev.gtflow.runtime.state;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves values and map buckets to the {@link SpillFile} just below the state limit. A task that
 * paused there would also stop the expiry and the marks that free its state.
 */
final class CellSpiller {
  static final int BLOCK_HANDLE_BYTES = 32;

  /** Spilling less would free too little beside the handle and the key. */
  private static final int MIN_BLOCK_BYTES = 128;

  /** After a whole sweep, the next one waits until the store has grown by this fraction. */
  private static final int SWEEP_GROWTH_DIVISOR = 256;

  record Block(long position, int length, int checksum) {}

  private final KeyedStore store;
  private final List<Block> releasedBlocks = new ArrayList<>();
  private int nextSlot;
  private long loadedBytes;
  private long sweptBytes;
  private boolean isSpillDeferred;

  CellSpiller(KeyedStore store) {
    this.store = store;
  }

  boolean isSpillNeeded() {
    return isSpillAllowed() && store.getNodeMemory().isShareNearlyExhausted();
  }

  /** Returns whether the feature level now allows a spill that {@link #spillCells} has skipped. */
  boolean isDeferredSpillDue() {
    return isSpillDeferred && isSpillAllowed();
  }

  /** Below level 3, a node may return to a release that restores all cells into its heap. */
  private boolean isSpillAllowed() {
    return store.getFormatLevel() >= FormatLevel.V3;
  }

  /** Sweeps the slots in a cycle until enough is free. No invocation may be running. */
  void spillCells(List<UpdatedColumn> columns, int slotLimit) {
    freeReleasedBlocks();
    sweptBytes = Math.min(sweptBytes, store.getUsedBytes());
    if (store.getUsedBytes() - sweptBytes <= sweptBytes / SWEEP_GROWTH_DIVISOR) {
      return;
    }
    for (int remaining = slotLimit; remaining > 0; remaining--) {
      for (UpdatedColumn column : columns) {
        if (isSpillNeeded()) {
          column.spillCell(nextSlot);
        }
      }
      if (!isSpillNeeded()) {
        sweptBytes = 0;
        return;
      }
      nextSlot = (nextSlot + 1) % slotLimit;
    }
    sweptBytes = store.getUsedBytes();
  }

  /** Returns false after a sweep that has spilled all it could. */
  boolean mayHaveCells() {
    return sweptBytes == 0;
  }

  void permitSweep() {
    sweptBytes = 0;
  }

  /** No scan may refer to the block. */
  void freeBlock(Block block) {
    store.spillFile.freeBlock(block.position(), block.length());
  }

  /** Returns null if {@code content} is too small, or the disk cannot take it. */
  @Nullable Block writeBlock(Bytes content) {
    long position = content.length() < MIN_BLOCK_BYTES ? -1 : store.spillFile.writeBlock(content);
    return position < 0 ? null : new Block(position, content.length(), content.computeChecksum());
  }

  byte[] readBlock(Block block) {
    return store.spillFile.readBlock(block.position(), block.length(), block.checksum());
  }

  /** The block stays readable until {@link #freeReleasedBlocks}, for a scan that refers to it. */
  void releaseBlock(Block block) {
    releasedBlocks.add(block);
  }

  /** No invocation may be running. */
  void freeReleasedBlocks() {
    releasedBlocks.forEach(this::freeBlock);
    releasedBlocks.clear();
    isSpillDeferred = !isSpillAllowed() && store.getNodeMemory().isShareNearlyExhausted();
  }

  /** Returns a stub that replaces {@code bucket}, or the bucket if it stays as it is. */
  byte[] spillBucket(byte[] bucket) {
    Block block =
        MapBucket.isStub(bucket)
            ? null
            : writeBlock(new Bytes(bucket, 0, MapBucket.getEnd(bucket)));
    return block == null ? bucket : MapBucket.createStub(bucket, block);
  }

  /** Returns the content of a bucket or stub, only for reading. */
  byte[] readBucket(byte[] bucket) {
    return MapBucket.isStub(bucket) ? readBlock(MapBucket.getBlock(bucket)) : bucket;
  }

  /** Like {@link #readBucket}, but the result must replace {@code bucket}. */
  byte[] loadBucket(byte[] bucket) {
    if (!MapBucket.isStub(bucket)) {
      return bucket;
    }
    loadedBytes += MapBucket.getEnd(bucket);
    releaseBucket(bucket);
    return readBucket(bucket);
  }

  /** Returns the total size of the buckets that {@link #loadBucket} has read. */
  long getLoadedBytes() {
    return loadedBytes;
  }

  void releaseBucket(byte[] bucket) {
    if (MapBucket.isStub(bucket)) {
      releaseBlock(MapBucket.getBlock(bucket));
    }
  }
}
