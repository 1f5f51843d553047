package dev.gtflow.cli.records;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.PrintWriter;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/** Shows the progress of a send on a terminal, and reports stalls everywhere. */
final class SendProgress implements AutoCloseable {
  private static final int STALL_REPORT_SECONDS = 10;

  private final PrintWriter errorOutput;

  @SuppressWarnings("SystemConsoleNull") // JDK 17 and 25 have a console only on a terminal.
  private final boolean isTerminal = System.console() != null;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong sentCount = new AtomicLong();
  private volatile long acknowledgedCount;
  private volatile boolean isOpen;
  private long reportedCount;
  private int stalledSeconds;

  SendProgress(PrintWriter errorOutput) {
    this.errorOutput = errorOutput;
    timer.scheduleWithFixedDelay(this::printProgress, 1, 1, SECONDS);
  }

  void markOpen() {
    isOpen = true;
  }

  /** Counts a sent line. Only one thread may call it. */
  void countLine() {
    sentCount.setRelease(sentCount.getPlain() + 1);
  }

  void setAcknowledgedCount(long count) {
    acknowledgedCount = count;
  }

  @Override
  public synchronized void close() {
    timer.shutdownNow();
    if (isTerminal && sentCount.get() > 0) {
      errorOutput
          .printf("\r\033[K%,d of %,d lines acknowledged%n", acknowledgedCount, sentCount.get())
          .flush();
    }
  }

  private synchronized void printProgress() {
    long count = acknowledgedCount;
    long pendingCount = sentCount.get() - count;
    stalledSeconds =
        (!isOpen || (count == reportedCount && pendingCount > 0)) ? stalledSeconds + 1 : 0;
    if (stalledSeconds > 0 && stalledSeconds % STALL_REPORT_SECONDS == 0) {
      errorOutput.printf(
          "%sno acknowledgment for %d s; still retrying (`gtflow status` shows the cause)%n",
          isTerminal ? "\n" : "", stalledSeconds);
    }
    if (isTerminal && sentCount.get() > 0) {
      errorOutput.printf(
          "\r\033[K%,d lines acknowledged, %,d/s, %,d pending",
          count, count - reportedCount, pendingCount);
    }
    errorOutput.flush();
    reportedCount = count;
  }
}
