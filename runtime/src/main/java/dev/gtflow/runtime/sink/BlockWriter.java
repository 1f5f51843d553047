package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Appends a sink's blocks to its log in groups, so that several share each server's sync. */
final class BlockWriter {
  /** How long a checkpoint waits for blocks, before it includes copies of them instead. */
  private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each such amount adds that wait again. Large copies would slow saturated disks further. */
  private static final long BYTES_PER_WAIT = 1 << 20;

  private final BlockLog log;
  private final EventLoop loop;
  private final IntSupplier capacityBytes;
  private final Runnable onDurable;
  private final Deque<Block> pendingBlocks = new ArrayDeque<>();
  private final List<Block> unsentBlocks = new ArrayList<>();
  private long pendingBytes;
  private long unsentBytes;
  private long durableOffset;
  private long awaitedOffset;
  private Cancellable waitTimer = Cancellable.NONE;

  /** {@code capacityBytes} bounds the uncompressed size of the blocks that are not durable. */
  BlockWriter(BlockLog log, EventLoop loop, IntSupplier capacityBytes, Runnable onDurable) {
    this.log = log;
    this.loop = loop;
    this.capacityBytes = capacityBytes;
    this.onDurable = onDurable;
  }

  void restoreDurableOffset(long offset) {
    durableOffset = offset;
  }

  long getDurableOffset() {
    return durableOffset;
  }

  long getEndOffset() {
    return pendingBlocks.isEmpty() ? durableOffset : pendingBlocks.getLast().header().endOffset();
  }

  boolean hasCapacity() {
    return pendingBytes < capacityBytes.getAsInt();
  }

  List<Block> listPendingBlocksAfter(long offset) {
    return pendingBlocks.stream().filter(block -> block.header().endOffset() > offset).toList();
  }

  void addBlock(Block block) {
    pendingBlocks.add(block);
    unsentBlocks.add(block);
    pendingBytes += block.uncompressedBytes();
    unsentBytes += block.uncompressedBytes();
    if (unsentBytes >= capacityBytes.getAsInt() / 2) {
      sendBlocks();
    }
  }

  void sendBlocks() {
    unsentBlocks.forEach(block -> log.appendBlock(block, this::completeOldestBlock));
    unsentBlocks.clear();
    unsentBytes = 0;
  }

  /** Makes {@link #isWaiting} true until the blocks added so far are durable, or a timeout. */
  void startWait() {
    sendBlocks();
    awaitedOffset = getEndOffset();
    waitTimer.cancel();
    if (isWaiting()) {
      waitTimer =
          loop.schedule(WAIT_NANOS * (1 + pendingBytes / BYTES_PER_WAIT), () -> awaitedOffset = 0);
    }
  }

  boolean isWaiting() {
    return durableOffset < awaitedOffset;
  }

  private void completeOldestBlock() {
    Block block = pendingBlocks.remove();
    durableOffset = block.header().endOffset();
    pendingBytes -= block.uncompressedBytes();
    if (!isWaiting()) {
      waitTimer.cancel();
    }
    onDurable.run();
  }
}
