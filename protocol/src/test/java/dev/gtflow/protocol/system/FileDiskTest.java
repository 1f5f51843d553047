package dev.gtflow.protocol.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
