package dev.gtflow.protocol.system;

import com.sun.nio.file.ExtendedOpenOption;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on a directory, locked against other processes until it is closed. */
public final class FileDisk implements Disk, AutoCloseable {
  // The JDK copies a heap buffer through a cached direct buffer of the same size.
  private static final int MAX_HEAP_TRANSFER_BYTES = 512 << 10;

  /** The fsync of an open directory, which tests observe and fail. */
  interface DirectorySyncer {
    void syncDirectory(Path directory, FileChannel channel) throws IOException;
  }

  private final Path root;
  private final DirectorySyncer syncer;
  private final FileChannel lockFile;

  public FileDisk(Path directory) throws IOException {
    this(directory, (path, channel) -> channel.force(true));
  }

  FileDisk(Path directory, DirectorySyncer syncer) throws IOException {
    this.syncer = syncer;
    root = directory.toAbsolutePath();
    createDirectories(root);
    lockFile =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("data directory " + root + " is in use by another process");
    }
    // A killed predecessor may have left a rename or deletion that is visible but not yet durable.
    syncDirectoryTree(root);
  }

  @Override
  public DiskFile open(String path) throws IOException {
    Path file = root.resolve(path);
    createDirectories(getParent(file));
    boolean isNew = !Files.exists(file) || Files.size(file) == 0;
    FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    if (isNew) {
      try {
        syncParent(file);
      } catch (IOException e) {
        channel.close();
        throw e;
      }
    }
    return new OpenFile(file, channel);
  }

  @Override
  public boolean exists(String path) {
    return Files.exists(root.resolve(path));
  }

  @Override
  public List<String> list(String directory) throws IOException {
    if (!exists(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files
          .filter(Files::isRegularFile)
          .map(file -> file.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    Path target = root.resolve(targetPath);
    // Opened first, so that an IOException means that nothing was renamed.
    try (FileChannel directory = FileChannel.open(getParent(target), StandardOpenOption.READ)) {
      Files.move(root.resolve(sourcePath), target, StandardCopyOption.ATOMIC_MOVE);
      try {
        syncer.syncDirectory(getParent(target), directory);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot sync the directory of " + target, e);
      }
    }
  }

  @Override
  public void delete(String path) throws IOException {
    if (Files.deleteIfExists(root.resolve(path))) {
      syncParent(root.resolve(path));
    }
  }

  @Override
  public long getFreeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public void close() {
    try {
      lockFile.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      try {
        syncParent(directory);
      } catch (IOException e) {
        // Otherwise a retry would find the directory and skip the sync.
        Files.deleteIfExists(directory);
        throw e;
      }
    }
  }

  // fsync(2): syncing a file does not make its directory entry durable.
  private void syncParent(Path path) throws IOException {
    syncDirectory(getParent(path));
  }

  private void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      syncer.syncDirectory(directory, channel);
    }
  }

  // Unreadable directories, such as a mount point's lost+found, are not the node's.
  private void syncDirectoryTree(Path directory) throws IOException {
    syncDirectory(directory);
    try (Stream<Path> children = Files.list(directory)) {
      for (Path child : children.filter(Files::isDirectory).filter(Files::isReadable).toList()) {
        syncDirectoryTree(child);
      }
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }

  private static final class OpenFile implements DiskFile {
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
        uncachedChannel = openUncachedChannel();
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

    /** Returns the ordinary channel if the file system has no O_DIRECT for pages. */
    private FileChannel openUncachedChannel() {
      try {
        return PAGE_BYTES % Files.getFileStore(path).getBlockSize() == 0
            ? FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)
            : channel;
      } catch (IOException | UnsupportedOperationException e) {
        return channel;
      }
    }

    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
      int limit = buffer.isDirect() ? Integer.MAX_VALUE : MAX_HEAP_TRANSFER_BYTES;
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), limit));
    }
  }
}
