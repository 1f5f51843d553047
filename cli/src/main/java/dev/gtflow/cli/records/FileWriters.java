package dev.gtflow.cli.records;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the processes that have a file open for writing, as far as Linux shows them to this user.
 */
final class FileWriters {
  private FileWriters() {}

  static Optional<Long> findProcessId(Path path) throws IOException {
    Path realPath = path.toFile().getCanonicalFile().toPath();
    return ProcessHandle.allProcesses()
        .map(ProcessHandle::pid)
        .filter(
            processId ->
                Stream.ofNullable(new File("/proc/" + processId + "/fd").listFiles())
                    .flatMap(Stream::of)
                    .anyMatch(descriptor -> isWritingTo(descriptor.toPath(), realPath)))
        .findFirst();
  }

  private static boolean isWritingTo(Path descriptor, Path realPath) {
    try {
      // The link's permissions are the access mode. Other files may be on an unresponsive mount.
      return Files.readSymbolicLink(descriptor).endsWith(realPath.getFileName())
          && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE)
          && Files.isSameFile(descriptor, realPath);
    } catch (IOException e) {
      // The descriptor was closed meanwhile, or the file has no name.
      return false;
    }
  }
}
