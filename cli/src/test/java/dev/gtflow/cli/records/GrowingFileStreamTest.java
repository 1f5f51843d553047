package dev.gtflow.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.RecordSplitter;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrowingFileStreamTest {
  @TempDir Path directory;
  private final List<String> lines = new ArrayList<>();

  @Test
  void followingWaitsForTheRestOfALine() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "alice,1\nbob,12");
    try (GrowingFileStream input =
        new GrowingFileStream(new FileInputStream(path.toFile()), path, /* isFollowing= */ true)) {
      input.runAtFirstEnd(() -> writeText(path, "50\n", StandardOpenOption.APPEND));

      assertThat(input.readNBytes(17)).asString(UTF_8).isEqualTo("alice,1\nbob,1250\n");
    }
  }

  @Test
  void followingFailsAtATruncationWithoutTheUnterminatedLine() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "alice,1\nbob,12");

    assertThatThrownBy(() -> followFile(path, "", StandardOpenOption.TRUNCATE_EXISTING))
        .hasMessageContaining("truncated or replaced after 14 bytes");
    assertThat(lines).containsExactly("alice,1");
  }

  @Test
  void failsWhenTheFileIsOverwrittenWithALongerOne() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "alice,1\nbob,12");
    assertThatThrownBy(
            () -> followFile(path, "carol,1\ndave,1000000\n", StandardOpenOption.TRUNCATE_EXISTING))
        .hasMessageContaining("truncated or replaced after 14 bytes");
    assertThat(lines).containsExactly("alice,1");
  }

  @Test
  void truncationAtALineStartIsNotTheEndOfTheFile() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "alice,1\n".repeat(2000));
    try (GrowingFileStream input =
        new GrowingFileStream(new FileInputStream(path.toFile()), path, /* isFollowing= */ false)) {
      for (int length : new int[] {8, 8000, 8, 8}) {
        assertThat(input.read(new byte[length])).isEqualTo(length);
      }
      Files.writeString(path, "");
      assertThatThrownBy(input::read)
          .hasMessageContaining("truncated or replaced after 8024 bytes");
    }
  }

  private static void writeText(Path path, String text, StandardOpenOption mode) {
    assertThatCode(() -> Files.writeString(path, text, mode)).doesNotThrowAnyException();
  }

  /** Collects the file's lines, and writes {@code laterText} to it when the stream first waits. */
  private void followFile(Path path, String laterText, StandardOpenOption mode) throws IOException {
    try (GrowingFileStream input =
        new GrowingFileStream(new FileInputStream(path.toFile()), path, /* isFollowing= */ true)) {
      input.runAtFirstEnd(() -> writeText(path, laterText, mode));
      RecordSplitter.splitRecords(
          input, Optional.empty(), (line, lineNumber) -> lines.add(line.toString()));
    }
  }
}
