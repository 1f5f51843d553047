package dev.gtflow.protocol.system;

import static dev.gtflow.protocol.env.DiskFile.PAGE_BYTES;

import dev.gtflow.protocol.env.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Reads with O_DIRECT, because a cached page hides a bad sector. Its files share one buffer, so
 * only one thread may use it.
 */
final class UncachedDisk extends ReadOnlyDisk {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int RANDOM_READ_BYTES = 128 << 10;

  /** A read that starts within this distance after the previous one continues a scan. */
  private static final int MAX_SCAN_GAP_BYTES = 256 << 10;

  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(BUFFER_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES);
  private @Nullable FileChannel bufferedChannel;
  private long bufferPosition;
  private int readBytes = RANDOM_READ_BYTES;

  UncachedDisk(DirectoryDisk disk) {
    super(disk);
  }

  /** Returns an ordinary file if the file system has no O_DIRECT for pages. */
  @Override
  public DiskFile openExisting(String path) throws IOException {
    Path file = root.resolve(path);
    FileChannel channel = OpenFile.tryOpenUncached(file, StandardOpenOption.READ).orElse(null);
    if (channel == null) {
      return super.openExisting(path);
    }
    return new OpenFile(file, channel) {
      @Override
      public void read(long position, ByteBuffer target) throws IOException {
        long origin = position - target.position();
        while (target.hasRemaining()) {
          ByteBuffer part = readPart(channel, origin + target.position(), target.remaining());
          if (!part.hasRemaining()) {
            throw new EOFException(file + " ends before position " + (origin + target.limit()));
          }
          target.put(part);
        }
      }
    };
  }

  /** Returns up to {@code maxBytes} from {@code position} on; none at the end of the file. */
  private ByteBuffer readPart(FileChannel channel, long position, int maxBytes) throws IOException {
    if (!channel.equals(bufferedChannel)
        || position < bufferPosition
        || position >= bufferPosition + buffer.limit()) {
      // Most of the CPU time is spent for each request to the device, not for each byte.
      boolean isScan =
          position >= bufferPosition && position < bufferPosition + readBytes + MAX_SCAN_GAP_BYTES;
      readBytes = isScan ? Math.min(BUFFER_BYTES, 4 * readBytes) : RANDOM_READ_BYTES;
      bufferedChannel = null;
      bufferPosition = position - position % PAGE_BYTES;
      try {
        channel.read(buffer.clear().limit(readBytes), bufferPosition);
      } catch (IOException e) {
        // The bad sector may be beyond the requested bytes.
        readBytes = PAGE_BYTES;
        channel.read(buffer.clear().limit(PAGE_BYTES), bufferPosition);
      }
      buffer.flip();
      bufferedChannel = channel;
    }
    int offset = Math.min((int) (position - bufferPosition), buffer.limit());
    return buffer.slice(offset, Math.min(maxBytes, buffer.limit() - offset));
  }
}
