package dev.gtflow.protocol.env;

import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;

/**
 * A process's data directory. Paths are relative and use "/". Every call blocks, so none belongs on
 * the main loop. Creation, renaming and deletion are durable when they return.
 */
public interface Disk {
  /** Opens a file, creating it and its parent directories if they are missing. */
  DiskFile open(String path) throws IOException;

  /** Opens a file for reading, or throws {@link NoSuchFileException} instead of creating it. */
  default DiskFile openExisting(String path) throws IOException {
    if (!exists(path)) {
      throw new NoSuchFileException(path);
    }
    return open(path);
  }

  /** Returns a view for one thread's reads, which bypass the page cache where that is possible. */
  default Disk createUncachedView() {
    return this;
  }

  boolean exists(String path) throws IOException;

  /** Returns the sorted names of the files in {@code directory}; none if it is missing. */
  List<String> list(String directory) throws IOException;

  /** Returns the sorted names of the directories in {@code directory}; none if it is missing. */
  List<String> listDirectories(String directory) throws IOException;

  /**
   * Atomically replaces {@code targetPath}, whose directory must exist. A directory can be renamed
   * to an unused name.
   *
   * @throws java.io.UncheckedIOException if the new name is visible but may not be durable; the
   *     process must not continue
   */
  void rename(String sourcePath, String targetPath) throws IOException;

  /** Deletes the file or empty directory if it exists. */
  void delete(String path) throws IOException;

  long getFreeBytes() throws IOException;

  /** Returns the capacity of the file system. */
  long getTotalBytes() throws IOException;

  /** Returns the content of a small file, or empty if it is missing. */
  default Optional<Bytes> readFile(String path) throws IOException {
    if (!exists(path)) {
      return Optional.empty();
    }
    try (DiskFile file = open(path)) {
      return Optional.of(file.readBytes(0, Math.toIntExact(file.getSize())));
    }
  }

  /** Durably replaces a small file: a crash leaves either the old or the new content. */
  default void replaceFile(String path, Bytes content) throws IOException {
    String temporaryPath = path + ".tmp";
    try (DiskFile file = open(temporaryPath)) {
      file.truncate(0);
      file.write(0, content.asByteBuffer());
      file.sync();
    }
    rename(temporaryPath, path);
  }
}
