package dev.gtflow.protocol.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @TempDir private Path root;

  /** Each directory's entries at its last successful sync, which a power loss would leave. */
  private final Map<Path, List<String>> durableEntries = new HashMap<>();

  private boolean failsNextSync;

  @Test
  void makesCreationRenamingAndDeletionDurable() throws IOException {
    try (FileDisk disk = openDisk()) {
      disk.open("a/b/file").close();
      assertThat(listDurableEntries("")).contains("a");
      assertThat(listDurableEntries("a")).containsExactly("b");
      assertThat(listDurableEntries("a/b")).containsExactly("file");

      disk.rename("a/b/file", "a/b/renamed");
      assertThat(listDurableEntries("a/b")).containsExactly("renamed");

      disk.delete("a/b/renamed");
      assertThat(listDurableEntries("a/b")).isEmpty();
    }
  }

  @Test
  void failsAListingInsteadOfOmittingAFileWithUnreadableAttributes() throws IOException {
    try (FileDisk disk = openDisk()) {
      Files.createSymbolicLink(root.resolve("loop"), root.resolve("loop"));

      assertThatIOException().isThrownBy(() -> disk.list(""));
    }
  }

  @Test
  void syncsANewDirectoryOnTheRetryOfAFailedSync() throws IOException {
    try (FileDisk disk = openDisk()) {
      failsNextSync = true;
      assertThatIOException().isThrownBy(() -> disk.open("a/file"));

      disk.open("a/file").close();

      assertThat(listDurableEntries("")).contains("a");
    }
  }

  @Test
  void syncsANewFileOnTheRetryOfAFailedSync() throws IOException {
    try (FileDisk disk = openDisk()) {
      failsNextSync = true;
      assertThatIOException().isThrownBy(() -> disk.open("file"));

      disk.open("file").close();

      assertThat(listDurableEntries("")).contains("file");
    }
  }

  @Test
  void reportsAnUnsyncedRenameAsFatal() throws IOException {
    try (FileDisk disk = openDisk()) {
      disk.open("file").close();
      failsNextSync = true;

      // Callers retry after an IOException, and would then write to a name that is not durable.
      assertThatThrownBy(() -> disk.rename("file", "renamed"))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void syncsTheEntriesThatAKilledProcessLeft() throws IOException {
    Files.createFile(Files.createDirectories(root.resolve("a/b")).resolve("file"));

    openDisk().close();

    assertThat(listDurableEntries("")).contains("a");
    assertThat(listDurableEntries("a/b")).containsExactly("file");
  }

  @Test
  void givesOnlyTheOwnerAccess() throws IOException {
    Path directory = root.resolve("data");
    try (FileDisk disk = new FileDisk(directory)) {
      Files.setPosixFilePermissions(
          Files.createDirectory(directory.resolve("old")),
          PosixFilePermissions.fromString("rwxr-xr-x"));
      disk.open("old/file").close();
      disk.replaceFile("a/b/file", Bytes.EMPTY);
    }

    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths)
          .hasSize(7)
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .endsWith("------"));
    }
  }

  @Test
  void restrictsTheFilesOfAnEarlierRelease() throws IOException {
    Path file = Files.writeString(root.resolve("file"), "content");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

    try (FileDisk disk = new FileDisk(root)) {
      disk.open("file").close();
    }

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void restrictsOnlyItsOwnDirectoriesOfAnEarlierRelease() throws IOException {
    for (String name : List.of("jars", "journal", "unrelated")) {
      Files.setPosixFilePermissions(
          Files.createDirectory(root.resolve(name)), PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    new FileDisk(root).close();

    for (String name : List.of("jars", "journal", "unrelated")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(name))))
          .isEqualTo(name.equals("unrelated") ? "rwxr-xr-x" : "rwx------");
    }
  }

  @Test
  void cachedAndUncachedAccessesToOneFileAgree() throws IOException {
    int pageBytes = DiskFile.PAGE_BYTES;
    Random random = new Random(1);
    byte[] expected = new byte[800 * pageBytes + 100];
    ByteBuffer aligned = ByteBuffer.allocateDirect(9 * pageBytes).alignedSlice(pageBytes);
    try (FileDisk disk = new FileDisk(root);
        DiskFile file = disk.open("file")) {
      file.write(0, ByteBuffer.wrap(expected));
      Disk uncached = disk.createUncachedView();
      for (int step = 0; step < 100; step++) {
        byte[] pages = new byte[random.nextInt(1, 8) * pageBytes];
        random.nextBytes(pages);
        int position = random.nextInt(792) * pageBytes;
        System.arraycopy(pages, 0, expected, position, pages.length);
        if (random.nextBoolean()) {
          file.writeUncached(position, aligned.clear().put(pages).flip());
        } else {
          file.write(position, ByteBuffer.wrap(pages));
        }
        int offset = random.nextInt(position + 1);
        for (Disk view : List.of(disk, uncached)) {
          try (DiskFile reader = view.openExisting("file")) {
            assertThat(reader.readBytes(offset, expected.length - offset).asByteBuffer())
                .isEqualTo(ByteBuffer.wrap(expected, offset, expected.length - offset));
            assertThatIOException()
                .isThrownBy(() -> reader.readBytes(expected.length - 1, 2))
                .isInstanceOf(EOFException.class);
          }
        }
      }
    }
  }

  @Test
  void anUncachedReadTakesAnyRange() throws IOException {
    Random random = new Random(1);
    byte[] content = new byte[500_001];
    random.nextBytes(content);
    try (FileDisk disk = new FileDisk(root);
        DiskFile file = disk.open("file")) {
      file.write(0, ByteBuffer.wrap(content));
      for (int step = 0; step < 50; step++) {
        int start = random.nextInt(content.length);
        int end = step % 5 == 0 ? content.length : random.nextInt(start, content.length);
        assertThat(file.readUncached(start, end - start).toArray())
            .isEqualTo(Arrays.copyOfRange(content, start, end));
      }
      assertThatThrownBy(() -> file.readUncached(500_000, 2)).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void doesNotRecreateADeletedDataDirectory() throws IOException {
    Path directory = root.resolve("data");
    try (FileDisk disk = new FileDisk(directory)) {
      Files.delete(directory.resolve("lock"));
      Files.delete(directory);

      assertThatIOException()
          .isThrownBy(() -> disk.open("a/file"))
          .withMessageContaining("was deleted");
      assertThat(directory).doesNotExist();
    }
  }

  private List<String> listDurableEntries(String directory) {
    return durableEntries.getOrDefault(root.resolve(directory), List.of());
  }

  private FileDisk openDisk() throws IOException {
    return new FileDisk(
        root,
        (directory, channel) -> {
          if (failsNextSync) {
            failsNextSync = false;
            throw new IOException("Input/output error");
          }
          durableEntries.put(directory, List.of(directory.toFile().list()));
        });
  }
}
