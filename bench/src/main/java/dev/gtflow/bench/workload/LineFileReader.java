package dev.gtflow.bench.workload;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Splits a file at LF without decoding it; drops a byte order mark, CR before LF, empty lines. */
final class LineFileReader implements Closeable {
  static final int MAX_LINE_BYTES = 1 << 20;

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final Path file;
  private final InputStream input;
  private final byte[] buffer = new byte[MAX_LINE_BYTES + 2];
  private int start;
  private int limit;

  LineFileReader(Path file) throws IOException {
    this.file = file;
    input = Files.newInputStream(file);
    limit = input.readNBytes(buffer, 0, BYTE_ORDER_MARK.length);
    if (Arrays.equals(buffer, 0, limit, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
      limit = 0;
    }
  }

  boolean readLine(Source source, long scheduledNanos, LineConsumer consumer) throws IOException {
    while (true) {
      int end = start;
      while (end < limit && buffer[end] != '\n') {
        end++;
      }
      boolean isTerminated = end < limit;
      int length = end - start;
      if (!isTerminated && refillBuffer()) {
        continue;
      }
      int offset = start;
      start += isTerminated ? length + 1 : length;
      if (isTerminated && length > 0 && buffer[end - 1] == '\r') {
        length--;
      }
      if (length > 0) {
        consumer.acceptLine(source, scheduledNanos, buffer, offset, length);
        return true;
      }
      if (!isTerminated) {
        return false;
      }
    }
  }

  private boolean refillBuffer() throws IOException {
    limit -= start;
    if (limit == buffer.length) {
      throw new IOException(file + " has a line longer than " + MAX_LINE_BYTES + " bytes");
    }
    System.arraycopy(buffer, start, buffer, 0, limit);
    start = 0;
    int readCount = input.readNBytes(buffer, limit, buffer.length - limit);
    limit += readCount;
    return readCount > 0;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
