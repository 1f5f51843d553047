package dev.gtflow.cli.records;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/** Reads a regular file to which another process may be appending. */
final class GrowingFileStream extends InputStream {
  private static final long POLL_MILLIS = 50;
  private static final int MAX_TAIL_BYTES = 4096;

  private final FileInputStream input;
  private final Path path;
  private final Object fileKey;
  private final boolean isFollowing;
  private Runnable endAction = () -> {};
  private Runnable pollAction = () -> {};
  private long offset;

  /** The last bytes read, which end at {@code offset}. */
  private byte[] tail = {};

  /**
   * Wraps {@code input}, which is at the start of a line of the file at {@code path}.
   *
   * @param isFollowing whether the stream waits at the end of the file, and so never ends
   */
  GrowingFileStream(FileInputStream input, Path path, boolean isFollowing) throws IOException {
    this.input = input;
    this.path = path;
    this.isFollowing = isFollowing;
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
    int readCount;
    while ((readCount = readAfterTail(buffer, bufferOffset, length)) < 0) {
      if (!isFollowing) {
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
