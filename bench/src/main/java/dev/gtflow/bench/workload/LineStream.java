package dev.gtflow.bench.workload;

import java.io.Closeable;
import java.io.IOException;

/**
 * One gateway's lines in schedule order. All lines of a truck, plans included, are in one stream.
 */
public interface LineStream extends Closeable {
  /** Passes the next line to {@code consumer}, or returns false at the end. */
  boolean readLine(LineConsumer consumer) throws IOException;

  /** Ends the stream early, after the lines that complete it. Any thread may call this. */
  void requestEnd();
}
