package dev.gtflow.protocol.system;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The operations of a {@link Disk} on a directory that change nothing. */
abstract class DirectoryDisk implements Disk {
  /** The reason of EMFILE and ENFILE, for which Java has no exception class. */
  private static final String NO_DESCRIPTOR_REASON = "Too many open files";

  private static final long DESCRIPTOR_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long DESCRIPTOR_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  final Path root;

  DirectoryDisk(Path directory) {
    root = directory.toAbsolutePath();
  }

  /** Waits for a free file descriptor, since callers take a failure for a fault of the disk. */
  @Override
  public DiskFile openExisting(String path) throws IOException {
    Path file = root.resolve(path);
    long deadlineNanos = System.nanoTime() + DESCRIPTOR_TIMEOUT_NANOS;
    while (true) {
      try {
        return new OpenFile(file, FileChannel.open(file, StandardOpenOption.READ));
      } catch (FileSystemException e) {
        if (!String.valueOf(e.getReason()).startsWith(NO_DESCRIPTOR_REASON)
            || System.nanoTime() > deadlineNanos
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LockSupport.parkNanos(DESCRIPTOR_RETRY_NANOS);
      }
    }
  }

  @Override
  public boolean exists(String path) throws IOException {
    // Files.exists would report an I/O error as a missing file.
    try {
      root.getFileSystem().provider().checkAccess(root.resolve(path));
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return listNames(directory, BasicFileAttributes::isRegularFile);
  }

  @Override
  public List<String> listDirectories(String directory) throws IOException {
    return listNames(directory, BasicFileAttributes::isDirectory);
  }

  @Override
  public long getFreeBytes() throws IOException {
    long freeBytes = root.toFile().getUsableSpace();
    if (freeBytes == 0) {
      requireRoot();
    }
    return freeBytes;
  }

  @Override
  public long getTotalBytes() {
    return root.toFile().getTotalSpace();
  }

  void requireRoot() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("data directory " + root + " does not exist");
    }
  }

  private List<String> listNames(String directory, Predicate<BasicFileAttributes> filter)
      throws IOException {
    if (!exists(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(root.resolve(directory))) {
      return paths
          .filter(path -> hasAttributes(path, filter))
          .map(path -> path.getFileName().toString())
          .sorted()
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  // Files.isRegularFile would report an I/O error as a missing file.
  private static boolean hasAttributes(Path path, Predicate<BasicFileAttributes> filter) {
    try {
      return filter.test(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
