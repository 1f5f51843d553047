package dev.gtflow.protocol.system;

import com.sun.nio.file.ExtendedOpenOption;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A {@link DiskFile} on a file channel. */
class OpenFile implements DiskFile {
  // The JDK copies a heap buffer through a cached direct buffer of the same size.
  private static final int MAX_HEAP_TRANSFER_BYTES = 512 << 10;

  private static final int UNCACHED_READ_BYTES = (128 << 10) + PAGE_BYTES;
  private static final ThreadLocal<ByteBuffer> UNCACHED_BUFFER =
      ThreadLocal.withInitial(
          () ->
              ByteBuffer.allocateDirect(UNCACHED_READ_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES));

  /** Finding a file store parses the table of mounts, which is too slow for each extent. */
  private static final Map<Object, Long> BLOCK_SIZES_BY_DEVICE = new ConcurrentHashMap<>();

  private final Path path;
  private final FileChannel channel;
  private @Nullable FileChannel uncachedChannel;
  private volatile @Nullable FileChannel uncachedReadChannel;

  OpenFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    long origin = position - target.position();
    while (target.hasRemaining()) {
      int byteCount = channel.read(sliceTransfer(target), origin + target.position());
      if (byteCount < 0) {
        throw new EOFException(path + " ends before position " + (origin + target.limit()));
      }
      target.position(target.position() + byteCount);
    }
  }

  @Override
  public Bytes readUncached(long position, int length) throws IOException {
    FileChannel source = openUncachedReadChannel();
    byte[] content = new byte[length];
    ByteBuffer buffer = UNCACHED_BUFFER.get();
    for (int offset = 0; offset < length; ) {
      int skipped = (int) ((position + offset) % PAGE_BYTES);
      int byteCount = Math.min(length - offset, UNCACHED_READ_BYTES - skipped);
      buffer.clear().limit((skipped + byteCount + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES);
      byteCount = Math.min(byteCount, source.read(buffer, position + offset - skipped) - skipped);
      if (byteCount <= 0) {
        throw new EOFException(path + " ends before position " + (position + length));
      }
      buffer.get(skipped, content, offset, byteCount);
      offset += byteCount;
    }
    return Bytes.wrap(content);
  }

  private synchronized FileChannel openUncachedReadChannel() {
    FileChannel opened = uncachedReadChannel;
    if (opened == null) {
      opened = tryOpenUncached(path, StandardOpenOption.READ).orElse(channel);
      uncachedReadChannel = opened;
    }
    return opened;
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    long origin = position - source.position();
    while (source.hasRemaining()) {
      int byteCount = channel.write(sliceTransfer(source), origin + source.position());
      source.position(source.position() + byteCount);
    }
  }

  @Override
  public void writeUncached(long position, ByteBuffer source) throws IOException {
    if (uncachedChannel == null) {
      uncachedChannel = tryOpenUncached(path, StandardOpenOption.WRITE).orElse(channel);
    }
    int byteCount = uncachedChannel.write(source, position);
    // The remainder of a short write may not be aligned.
    write(position + byteCount, source);
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    FileChannel readChannel = uncachedReadChannel;
    try (channel;
        readChannel) {
      if (uncachedChannel != null) {
        uncachedChannel.close();
      }
    }
  }

  /** Returns empty if the file system has no O_DIRECT for pages. */
  static Optional<FileChannel> tryOpenUncached(Path path, StandardOpenOption mode) {
    try {
      Object device = Files.getAttribute(path, "unix:dev");
      if (!BLOCK_SIZES_BY_DEVICE.containsKey(device)) {
        BLOCK_SIZES_BY_DEVICE.put(device, Files.getFileStore(path).getBlockSize());
      }
      return PAGE_BYTES % BLOCK_SIZES_BY_DEVICE.getOrDefault(device, 1L) == 0
          ? Optional.of(FileChannel.open(path, mode, ExtendedOpenOption.DIRECT))
          : Optional.empty();
    } catch (IOException | UnsupportedOperationException e) {
      return Optional.empty();
    }
  }

  private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
    int limit = buffer.isDirect() ? Integer.MAX_VALUE : MAX_HEAP_TRANSFER_BYTES;
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), limit));
  }
}
