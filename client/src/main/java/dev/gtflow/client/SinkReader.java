package dev.gtflow.client;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;

/**
 * Reads the committed records of one sink, each key's in order. Use it from one thread at a time.
 */
public final class SinkReader implements AutoCloseable {
  /** The size at which {@link #transferBatches} stops taking batches. */
  private static final int TRANSFER_BYTES = 256 << 10;

  private final LoopBridge bridge;
  private final EventLoop loop;
  private final AsyncReader reader;
  private final Deque<SinkBatch> transferredBatches = new ConcurrentLinkedDeque<>();
  private volatile boolean isAtEnd;
  private volatile boolean isClosed;

  SinkReader(LoopBridge bridge, EventLoop loop, AsyncReader reader) {
    this.bridge = bridge;
    this.loop = loop;
    this.reader = reader;
  }

  /**
   * Returns the next batch, or empty after {@code timeout} or at the end. Node failures only delay
   * it.
   *
   * @throws dev.gtflow.protocol.net.RequestException if the job was deleted or the cursor is
   *     invalid
   */
  public Optional<SinkBatch> poll(Duration timeout) {
    if (transferredBatches.isEmpty() || isClosed) {
      bridge.await(loop, () -> whenReadable(timeout).thenRun(this::transferBatches));
    }
    return Optional.ofNullable(transferredBatches.poll());
  }

  /**
   * Like {@link #poll(Duration)}, but the batch ends with the record that reaches {@code maxBytes}.
   */
  public Optional<SinkBatch> poll(Duration timeout, int maxBytes) {
    return poll(timeout)
        .map(
            batch -> {
              SinkBatch prefix = batch.takePrefix(maxBytes);
              if (prefix.recordCount() < batch.recordCount()) {
                transferredBatches.addFirst(batch.removePrefix(prefix));
              }
              return prefix;
            });
  }

  /** Returns whether a reader that does not follow has returned its last batch. */
  public boolean isAtEnd() {
    return isAtEnd && transferredBatches.isEmpty();
  }

  /**
   * Returns the position after the batches returned so far. To process each record exactly once,
   * store it atomically with their effects.
   */
  public Cursor getCursor() {
    return bridge.compute(loop, () -> reader.getCursorBefore(transferredBatches));
  }

  @Override
  public void close() {
    isClosed = true;
    loop.execute(reader::close);
  }

  private CompletableFuture<Void> whenReadable(Duration timeout) {
    CompletableFuture<Void> readable = reader.whenReadable();
    Cancellable timer =
        readable.isDone()
            ? Cancellable.NONE
            : loop.schedule(TimeUnit.NANOSECONDS.convert(timeout), () -> readable.complete(null));
    return readable.thenRun(timer::cancel);
  }

  /**
   * Takes the batches of many partitions at once, because on a busy machine each switch between the
   * loop and the caller's thread takes milliseconds.
   */
  private void transferBatches() {
    reader.compactPositions();
    for (int byteCount = 0; byteCount < TRANSFER_BYTES; ) {
      Optional<SinkBatch> batch = reader.pollBatch();
      if (batch.isEmpty()) {
        break;
      }
      transferredBatches.add(batch.get());
      byteCount += batch.get().records().length();
      if (reader.hasFailed()) {
        // The caller gets these batches first, and the failure with its next poll.
        break;
      }
    }
    isAtEnd = reader.isAtEnd();
  }
}
