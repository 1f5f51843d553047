package dev.gtflow.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Writes to a stream on a thread of its own, and drops output beyond a bound. Otherwise a log
 * collector that stops reading would block every thread that logs.
 */
final class NonBlockingOutput extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;

  private final PrintStream target;
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          SECONDS,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("gtflow-log", true));
  private ByteArrayOutputStream queue = new ByteArrayOutputStream();
  private long droppedBytes;

  NonBlockingOutput(PrintStream target) {
    this.target = target;
    // A thread that a task started would inherit, and so retain, the job's class loader.
    writer.prestartCoreThread();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] source, int offset, int length) {
    if (queue.size() == 0 && droppedBytes == 0 && length > 0) {
      writer.execute(this::writeQueue);
    }
    if (droppedBytes > 0 || queue.size() + length > MAX_QUEUED_BYTES) {
      droppedBytes += length;
    } else {
      queue.write(source, offset, length);
    }
  }

  /** Waits until the output so far is written, but no longer than {@code timeout}. */
  void awaitWritten(Duration timeout) {
    CompletableFuture.runAsync(() -> {}, writer)
        .completeOnTimeout(null, timeout.toMillis(), MILLISECONDS)
        .join();
  }

  private void writeQueue() {
    target.writeBytes(takeQueue());
    target.flush();
  }

  private synchronized byte[] takeQueue() {
    if (droppedBytes > 0) {
      queue.writeBytes(
          "%ngtflow: dropped %d bytes of output, which was not being read%n"
              .formatted(droppedBytes)
              .getBytes(StandardCharsets.UTF_8));
    }
    byte[] content = queue.toByteArray();
    queue = new ByteArrayOutputStream();
    droppedBytes = 0;
    return content;
  }
}
