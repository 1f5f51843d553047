package dev.gtflow.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.RecordSplitter;
import dev.gtflow.testsupport.KnownIssue;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrowingFileStreamTest {
  @TempDir Path directory;
  private final List<String> lines = new ArrayList<>();

  @Test
  void unterminatedLineWaitsForItsWriter() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "alice,1\nbob,12");

    splitFile(path, Optional.of(Duration.ofMinutes(1)), "50.75\n", StandardOpenOption.APPEND);

    assertThat(lines).containsExactly("alice,1", "bob,1250.75");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 42})
  void unterminatedLineOfAnUnchangedFileIsARecord(long modificationMillis) throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "bob,12");
    Files.setLastModifiedTime(path, FileTime.fromMillis(modificationMillis));

    splitFile(path, Optional.of(Duration.ofMillis(100)), "", StandardOpenOption.APPEND);

    assertThat(lines).containsExactly("bob,12");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void unterminatedLineOfAFileThatIsOpenForWritingIsNotARecord() throws IOException {
    Path path = directory.resolve("input");
    try (Writer writer = Files.newBufferedWriter(path)) {
      writer.append("alice,1\nbob,12").flush();

      assertThatThrownBy(
              () ->
                  splitFile(
                      path, Optional.of(Duration.ofMillis(10)), "", StandardOpenOption.APPEND))
          .hasMessageContaining("process " + ProcessHandle.current().pid() + " has the file open");
    }
    assertThat(lines).containsExactly("alice,1");
  }

  @Test
  @KnownIssue(
      title = "send stores half a line of a writer that it cannot see",
      failurePattern = "bob,12")
  void unterminatedLineWaitsForAWriterThatReopensTheFile() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "bob,12");

    splitFile(path, Optional.of(Duration.ZERO), "", StandardOpenOption.APPEND);
    Files.writeString(path, "50\n", StandardOpenOption.APPEND);

    assertThat(lines).isSubsetOf(Files.readAllLines(path));
  }

  @Test
  void followingFailsAtATruncationWithoutTheUnterminatedLine() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "alice,1\nbob,12");

    assertThatThrownBy(
            () -> splitFile(path, Optional.empty(), "", StandardOpenOption.TRUNCATE_EXISTING))
        .hasMessageContaining("truncated or replaced after 14 bytes");
    assertThat(lines).containsExactly("alice,1");
  }

  @Test
  void failsWhenTheFileIsOverwrittenWithALongerOne() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "alice,1\nbob,12");
    assertThatThrownBy(
            () ->
                splitFile(
                    path,
                    Optional.of(Duration.ofMinutes(1)),
                    "carol,1\ndave,1000000\n",
                    StandardOpenOption.TRUNCATE_EXISTING))
        .hasMessageContaining("truncated or replaced after 14 bytes");
    assertThat(lines).containsExactly("alice,1");
  }

  @Test
  void truncationAtALineStartIsNotTheEndOfTheFile() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "alice,1\n".repeat(2000));
    try (GrowingFileStream input =
        new GrowingFileStream(
            new FileInputStream(path.toFile()), path, Optional.of(Duration.ZERO))) {
      for (int length : new int[] {8, 8000, 8, 8}) {
        assertThat(input.read(new byte[length])).isEqualTo(length);
      }
      Files.writeString(path, "");
      assertThatThrownBy(input::read)
          .hasMessageContaining("truncated or replaced after 8024 bytes");
    }
  }

  /** Collects the file's lines, and writes {@code laterText} to it when the stream first waits. */
  private void splitFile(
      Path path, Optional<Duration> quietPeriod, String laterText, StandardOpenOption mode)
      throws IOException {
    try (GrowingFileStream input =
        new GrowingFileStream(new FileInputStream(path.toFile()), path, quietPeriod)) {
      input.runAtFirstEnd(
          () ->
              assertThatCode(() -> Files.writeString(path, laterText, mode))
                  .doesNotThrowAnyException());
      RecordSplitter.splitRecords(
          input, Optional.empty(), (line, lineNumber) -> lines.add(line.toString()));
    }
  }
}
