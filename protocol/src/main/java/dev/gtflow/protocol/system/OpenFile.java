package dev.gtflow.protocol.system;

import com.sun.nio.file.ExtendedOpenOption;
import dev.gtflow.protocol.env.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A {@link DiskFile} on a file channel. */
class OpenFile implements DiskFile {
  // The JDK copies a heap buffer through a cached direct buffer of the same size.
  private static final int MAX_HEAP_TRANSFER_BYTES = 512 << 10;

  private final Path path;
  private final FileChannel channel;
  private @Nullable FileChannel uncachedChannel;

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
    try (channel) {
      if (uncachedChannel != null) {
        uncachedChannel.close();
      }
    }
  }

  /** Returns empty if the file system has no O_DIRECT for pages. */
  static Optional<FileChannel> tryOpenUncached(Path path, StandardOpenOption mode) {
    try {
      return PAGE_BYTES % Files.getFileStore(path).getBlockSize() == 0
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
