package dev.gtflow.cli.records;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Reads a regular file to which another process may be appending. The stream does not end in the
 * middle of a line that the writer may still complete.
 */
final class GrowingFileStream extends InputStream {
  private static final long POLL_MILLIS = 50;
  private static final int MAX_TAIL_BYTES = 4096;

  /** How many quiet periods an unterminated line waits for a writer that keeps the file open. */
  private static final int MAX_OPEN_PERIOD_COUNT = 6;

  private final FileInputStream input;
  private final Path path;
  private final Object fileKey;
  private final Optional<Duration> quietPeriod;
  private Runnable endAction = () -> {};
  private Runnable pollAction = () -> {};
  private long offset;

  /** The last bytes read, which end at {@code offset}. */
  private byte[] tail = {};

  /**
   * Wraps {@code input}, which is at the start of a line of the file at {@code path}.
   *
   * @param quietPeriod how long a file with an unterminated last line must be unchanged before the
   *     stream ends, unless a process has it open for writing; without it, the stream never ends
   */
  GrowingFileStream(FileInputStream input, Path path, Optional<Duration> quietPeriod)
      throws IOException {
    this.input = input;
    this.path = path;
    this.quietPeriod = quietPeriod;
    fileKey = readAttributes().fileKey();
    offset = input.getChannel().position();
  }

  /** Runs {@code action} once, before the stream first waits for the file to grow. */
  void runAtFirstEnd(Runnable action) {
    endAction = action;
  }

  /** Runs {@code action}, which may throw, repeatedly while the stream waits. */
  void runWhileWaiting(Runnable action) {
    pollAction = action;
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
    while ((readCount = readAfterTail(buffer, bufferOffset, length)) < 0) {
      boolean isAtLineStart = tail.length == 0 || tail[tail.length - 1] == '\n';
      if (quietPeriod.isPresent() && (isAtLineStart || isQuiet(quietPeriod.get(), startNanos))) {
        return -1;
      }
      endAction.run();
      endAction = () -> {};
      pollAction.run();
      requireSameFile();
      LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MILLIS));
    }
    int addedCount = Math.min(readCount, MAX_TAIL_BYTES);
    int tailEnd = tail.length + addedCount;
    tail = Arrays.copyOfRange(tail, Math.max(0, tailEnd - MAX_TAIL_BYTES), tailEnd);
    System.arraycopy(
        buffer, bufferOffset + readCount - addedCount, tail, tail.length - addedCount, addedCount);
    offset += readCount;
    return readCount;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** The monotonic clock bounds the wait if the modification time is in the future. */
  private boolean isQuiet(Duration period, long waitStartNanos) throws IOException {
    Instant modificationTime = readAttributes().lastModifiedTime().toInstant();
    long waitNanos = System.nanoTime() - waitStartNanos;
    if (!modificationTime.plus(period).isBefore(Instant.now()) && waitNanos < period.toNanos()) {
      return false;
    }
    Optional<Long> writerId = FileWriters.findProcessId(path);
    if (input.available() > 0) {
      return false;
    }
    if (writerId.isPresent() && waitNanos >= MAX_OPEN_PERIOD_COUNT * period.toNanos()) {
      throw new IOException(
          ("the last line of %s was not sent, because it has no line end and process %s has the file open"
                  + " for writing; end the line or close the file, then repeat this command")
              .formatted(path, writerId.get()));
    }
    return writerId.isEmpty();
  }

  /** A file that was truncated and has grown again keeps its key, so only its content tells. */
  private int readAfterTail(byte[] buffer, int bufferOffset, int length) throws IOException {
    int readCount = input.read(buffer, bufferOffset, length);
    ByteBuffer currentTail = ByteBuffer.allocate(tail.length);
    while (currentTail.hasRemaining()) {
      if (input.getChannel().read(currentTail, offset - currentTail.remaining()) < 0) {
        throw createReplacedError();
      }
    }
    if (!Arrays.equals(currentTail.array(), tail)) {
      throw createReplacedError();
    }
    return readCount;
  }

  private void requireSameFile() throws IOException {
    if (!Objects.equals(readAttributes().fileKey(), fileKey) && input.available() == 0) {
      throw createReplacedError();
    }
  }

  private IOException createReplacedError() {
    return new IOException(
        path + " was truncated or replaced after " + offset + " bytes were read");
  }

  private BasicFileAttributes readAttributes() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class);
  }
}
