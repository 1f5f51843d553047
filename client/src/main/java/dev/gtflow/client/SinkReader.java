package dev.gtflow.client;

import dev.gtflow.client.reader.AsyncReader;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Reads the committed records of one sink, each key's in order. Use it from one thread at a time.
 */
public final class SinkReader implements AutoCloseable {
  private final LoopBridge bridge;
  private final EventLoop loop;
  private final AsyncReader reader;
  private volatile boolean isAtEnd;

  SinkReader(LoopBridge bridge, EventLoop loop, AsyncReader reader) {
    this.bridge = bridge;
    this.loop = loop;
    this.reader = reader;
  }

  /**
   * Returns the next batch, or empty after {@code timeout} or at the end. Node failures only delay
   * it.
   *
   * @throws RequestException if the job was deleted or the cursor is invalid
   */
  public Optional<SinkBatch> poll(Duration timeout) {
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    return bridge.await(
        loop,
        () -> {
          CompletableFuture<Void> readable = reader.whenReadable();
          Cancellable timer =
              readable.isDone()
                  ? Cancellable.NONE
                  : loop.schedule(timeoutNanos, () -> readable.complete(null));
          return readable.thenApply(
              unused -> {
                timer.cancel();
                Optional<SinkBatch> batch = reader.pollBatch();
                isAtEnd = reader.isAtEnd();
                return batch;
              });
        });
  }

  /** Returns whether a reader that does not follow has returned its last batch. */
  public boolean isAtEnd() {
    return isAtEnd;
  }

  /**
   * Returns the position after the batches returned so far. To process each record exactly once,
   * store it atomically with their effects.
   */
  public Cursor getCursor() {
    return bridge.compute(loop, reader::getCursor);
  }

  @Override
  public void close() {
    loop.execute(reader::close);
  }
}
