package dev.gtflow.protocol.system;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The operations of a {@link Disk} on a directory that change nothing. */
abstract class DirectoryDisk implements Disk {
  final Path root;

  DirectoryDisk(Path directory) {
    root = directory.toAbsolutePath();
  }

  @Override
  public DiskFile openExisting(String path) throws IOException {
    Path file = root.resolve(path);
    return new OpenFile(file, FileChannel.open(file, StandardOpenOption.READ));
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
