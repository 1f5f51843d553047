package dev.gtflow.protocol.system;

import static java.util.Objects.requireNonNull;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations that survive a power loss once they have returned. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces a file's content atomically. */
  public static void replaceFile(Path path, byte[]... parts) throws IOException {
    Path temporary = addSuffix(path, ".tmp");
    try (FileOutputStream output = new FileOutputStream(temporary.toFile())) {
      for (byte[] part : parts) {
        output.write(part);
      }
      output.getFD().sync();
    }
    moveFile(temporary, path);
  }

  public static void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncParent(target);
  }

  public static void deleteFile(Path path) throws IOException {
    Files.deleteIfExists(path);
    syncParent(path);
  }

  public static void syncParent(Path path) throws IOException {
    try (FileChannel directory =
        FileChannel.open(requireNonNull(path.toAbsolutePath().getParent()))) {
      directory.force(true);
    }
  }

  public static Path addSuffix(Path path, String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }
}
