package dev.gtflow.protocol.system;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;

/** Creates files and directories that only their owner can access, whatever the umask. */
public final class PrivateFiles {
  private static final String DIRECTORY_PERMISSIONS = "rwx------";
  private static final String FILE_PERMISSIONS = "rw-------";

  private PrivateFiles() {}

  /** Returns the user's state directory; empty without XDG_STATE_HOME and a writable home. */
  public static Optional<Path> findStateDirectory() {
    String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    if (!stateHome.isEmpty()) {
      return Optional.of(Path.of(stateHome, "gtflow"));
    }
    return Optional.of(
            Path.of(System.getenv().getOrDefault("HOME", System.getProperty("user.home"))))
        .filter(Files::isWritable)
        .map(home -> home.resolve(".local/state/gtflow"));
  }

  /** Creates {@code directory} and its missing parents. Existing ones keep their permissions. */
  public static Path createDirectories(Path directory) throws IOException {
    // JDK 17 refuses a symbolic link to a directory.
    return Files.isDirectory(directory)
        ? directory
        : Files.createDirectories(directory, toAttribute(DIRECTORY_PERMISSIONS));
  }

  /** Opens {@code file} for reading and writing, and creates it if it is missing. */
  public static FileChannel openFile(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
        toAttribute(FILE_PERMISSIONS));
  }

  /** Creates an empty file or, if it exists, keeps its content and restricts its permissions. */
  public static Path createFile(Path file) throws IOException {
    openFile(file).close();
    restrictToOwner(file);
    return file;
  }

  /** Removes other users' access to a file or directory, if this process's user owns it. */
  static void restrictToOwner(Path path) throws IOException {
    Set<PosixFilePermission> permissions =
        PosixFilePermissions.fromString(
            Files.isDirectory(path) ? DIRECTORY_PERMISSIONS : FILE_PERMISSIONS);
    if (!permissions.containsAll(Files.getPosixFilePermissions(path))
        && Files.getOwner(path).getName().equals(System.getProperty("user.name"))) {
      Files.setPosixFilePermissions(path, permissions);
    }
  }

  private static FileAttribute<?> toAttribute(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }
}
