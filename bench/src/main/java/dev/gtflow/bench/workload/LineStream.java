package dev.gtflow.bench.workload;

import java.io.Closeable;
import java.io.IOException;

/**
 * One gateway's lines in schedule order. All lines of a truck, plans included, are in one stream.
 */
public interface LineStream extends Closeable {
  /** Passes the next line to {@code consumer}, or returns false at the end. */
  boolean readLine(LineConsumer consumer) throws IOException;

  /** Passes the remaining lines to {@code consumer}, and returns their number. */
  default long readAllLines(LineConsumer consumer) throws IOException {
    long lineCount = 0;
    while (readLine(consumer)) {
      lineCount++;
    }
    return lineCount;
  }

  /** Ends the stream early, after the lines that complete it. Any thread may call this. */
  void requestEnd();
}
