package dev.gtflow.bench.workload;

import java.io.Closeable;
import java.io.IOException;

/**
 * One gateway's lines in schedule order. All lines of a truck, plans included, are in one stream.
 */
public interface LineStream extends Closeable {
  /** Passes at most a few lines to {@code consumer}, or returns false at the end. */
  boolean readLine(LineConsumer consumer) throws IOException;

  /** Passes the remaining lines to {@code consumer}, and returns their number. */
  default long readAllLines(LineConsumer consumer) throws IOException {
    long[] lineCount = {0};
    LineConsumer counter =
        (source, scheduledNanos, bytes, offset, length) -> {
          lineCount[0]++;
          consumer.acceptLine(source, scheduledNanos, bytes, offset, length);
        };
    boolean hasMoreLines = true;
    while (hasMoreLines) {
      hasMoreLines = readLine(counter);
    }
    return lineCount[0];
  }

  /** Ends the stream early, after the lines that complete it. Any thread may call this. */
  void requestEnd();
}
