package dev.gtflow.cli.records;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Reads a regular file to which another process may be appending. The stream does not end in the
 * middle of a line that the writer may still complete.
 */
final class GrowingFileStream extends InputStream {
  private static final long POLL_MILLIS = 50;

  private final InputStream input;
  private final Path path;
  private final Object fileKey;
  private final Optional<Duration> quietPeriod;
  private Runnable endAction = () -> {};
  private long offset;
  private boolean isAtLineStart = true;

  /**
   * Wraps {@code input}, which is at the start of the file at {@code path}.
   *
   * @param quietPeriod how long a file with an unterminated last line must be unchanged before the
   *     stream ends; without it, the stream never ends
   */
  GrowingFileStream(InputStream input, Path path, Optional<Duration> quietPeriod)
      throws IOException {
    this.input = input;
    this.path = path;
    this.quietPeriod = quietPeriod;
    fileKey = readAttributes().fileKey();
  }

  /** Runs {@code action} once, before the stream first waits for the file to grow. */
  void runAtFirstEnd(Runnable action) {
    endAction = action;
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int bufferOffset, int length) throws IOException {
    long startNanos = System.nanoTime();
    int readCount;
    while ((readCount = input.read(buffer, bufferOffset, length)) < 0) {
      if (quietPeriod.isPresent() && (isAtLineStart || isQuiet(quietPeriod.get(), startNanos))) {
        return -1;
      }
      endAction.run();
      endAction = () -> {};
      requireSameFile();
      LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MILLIS));
    }
    if (readCount > 0) {
      offset += readCount;
      isAtLineStart = buffer[bufferOffset + readCount - 1] == '\n';
    }
    return readCount;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** The monotonic clock bounds the wait if the modification time is in the future. */
  private boolean isQuiet(Duration period, long waitStartNanos) throws IOException {
    Instant modificationTime = readAttributes().lastModifiedTime().toInstant();
    return (modificationTime.plus(period).isBefore(Instant.now())
            || System.nanoTime() - waitStartNanos >= period.toNanos())
        && input.available() == 0;
  }

  private void requireSameFile() throws IOException {
    BasicFileAttributes attributes = readAttributes();
    if ((!Objects.equals(attributes.fileKey(), fileKey) || attributes.size() < offset)
        && input.available() == 0) {
      throw new IOException(
          path + " was truncated or replaced after " + offset + " bytes were read");
    }
  }

  private BasicFileAttributes readAttributes() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class);
  }
}
