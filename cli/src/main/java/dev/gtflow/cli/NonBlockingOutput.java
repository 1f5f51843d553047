package dev.gtflow.cli;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Keeps a full pipe or a hung disk under the log from blocking the node. A write normally waits for
 * its completion, so that the last lines before a halt are kept. While the target blocks, a bounded
 * queue takes the writes, and the oldest are dropped.
 */
final class NonBlockingOutput extends OutputStream {
  private static final int MAX_QUEUED_WRITE_COUNT = 256;
  private static final long TIMEOUT_MILLIS = 20;

  private final PrintStream target;
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_WRITE_COUNT),
          new DefaultThreadFactory("gtflow-log", true),
          new ThreadPoolExecutor.DiscardOldestPolicy());
  private Future<?> lastWrite = CompletableFuture.completedFuture(null);

  NonBlockingOutput(PrintStream target) {
    this.target = target;
    writer.prestartCoreThread();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    boolean isBlocked = !lastWrite.isDone();
    lastWrite =
        writer.submit(
            () -> {
              target.write(copy, 0, length);
              target.flush();
            });
    try {
      lastWrite.get(isBlocked ? 0 : TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      // There is nowhere to report a failure of the log.
    }
  }
}
