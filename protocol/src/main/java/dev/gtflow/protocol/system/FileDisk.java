package dev.gtflow.protocol.system;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A {@link Disk} on a directory, locked against other processes until it is closed. Only the owner
 * can access what it creates.
 */
public final class FileDisk extends DirectoryDisk implements AutoCloseable {
  /** Deeper directories grow in number with the history, and no file in them is renamed. */
  private static final int SYNCED_DEPTH = 2;

  /** Revision 1b45a35 created these with the umask's permissions. */
  private static final List<String> LEGACY_DIRECTORIES =
      List.of("controller", "jars", "journal", "spill");

  /** The fsync of an open directory, which tests observe and fail. */
  interface DirectorySyncer {
    void syncDirectory(Path directory, FileChannel channel) throws IOException;
  }

  private final DirectorySyncer syncer;
  private final FileChannel lockFile;

  public FileDisk(Path directory) throws IOException {
    this(directory, (path, channel) -> channel.force(true));
  }

  FileDisk(Path directory, DirectorySyncer syncer) throws IOException {
    super(directory);
    this.syncer = syncer;
    createDirectories(root);
    lockFile = PrivateFiles.openFile(root.resolve("lock"));
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("data directory " + root + " is in use by another process");
    }
    for (String name : LEGACY_DIRECTORIES) {
      if (Files.isDirectory(root.resolve(name))) {
        PrivateFiles.restrictToOwner(root.resolve(name));
      }
    }
    // A killed predecessor may have left a rename or deletion that is visible but not yet durable.
    syncDirectoryTree(root, SYNCED_DEPTH);
  }

  @Override
  public DiskFile open(String path) throws IOException {
    Path file = root.resolve(path);
    boolean isNew = !Files.exists(file) || Files.size(file) == 0;
    if (isNew) {
      // New files in a deleted or emptied data directory would hide the loss of the others.
      if (!exists("lock")) {
        throw new IOException("data directory " + root + " was deleted or unmounted");
      }
      createDirectories(getParent(file));
      if (!getParent(file).equals(root)) {
        // An earlier release may have created it.
        PrivateFiles.restrictToOwner(getParent(file));
      }
    }
    FileChannel channel = PrivateFiles.openFile(file);
    try {
      // An earlier release may have created it with wider permissions.
      PrivateFiles.restrictToOwner(file);
      if (isNew) {
        syncParent(file);
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    return new OpenFile(file, channel);
  }

  @Override
  public Disk createUncachedView() {
    return new UncachedDisk(this);
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    Path target = root.resolve(targetPath);
    // Opened first, so that an IOException means that nothing was renamed.
    try (FileChannel directory = FileChannel.open(getParent(target), StandardOpenOption.READ)) {
      Files.move(root.resolve(sourcePath), target, StandardCopyOption.ATOMIC_MOVE);
      try {
        syncer.syncDirectory(getParent(target), directory);
        if (!getParent(target).equals(getParent(root.resolve(sourcePath)))) {
          syncParent(root.resolve(sourcePath));
        }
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
      PrivateFiles.createDirectories(directory);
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
  private void syncDirectoryTree(Path directory, int depth) throws IOException {
    syncDirectory(directory);
    if (depth == 0) {
      return;
    }
    try (Stream<Path> children = Files.list(directory)) {
      for (Path child : children.filter(Files::isDirectory).filter(Files::isReadable).toList()) {
        syncDirectoryTree(child, depth - 1);
      }
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }
}
