package dev.gtflow.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.cluster.TaskId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordOutputTest {
  private static final Cursor FIRST = new Cursor(1, "out", Map.of(new TaskId(1, 1, 0), 1L));
  private static final Cursor THIRD = new Cursor(1, "out", Map.of(new TaskId(1, 1, 0), 3L));

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6, 8, 9})
  void interruptedAppendIsCompletedExactlyOnce(int survivingBytes) throws IOException {
    Path path = interruptAppend(survivingBytes);

    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.APPEND)) {
      RecordOutput output = new FileOutput(getCursorFile(), path, channel);
      assertThat(FileOutput.completeInterruptedAppend(getCursorFile(), output)).contains(THIRD);
      assertThat(FileOutput.completeInterruptedAppend(getCursorFile(), output)).isEmpty();
    }

    assertThat(path).content().isEqualTo("11\n22\n33\n");
    assertThat(getCursorFile().readCursor()).isEqualTo(THIRD);
  }

  @Test
  void outputThatChangedAfterAnInterruptionIsNotModified() throws IOException {
    Path path = interruptAppend(4);
    Files.writeString(path, "other", StandardOpenOption.APPEND);

    assertThatThrownBy(
            () -> FileOutput.completeInterruptedAppend(getCursorFile(), (lines, cursor) -> {}))
        .hasMessageContaining("has changed since");
    assertThat(path).content().isEqualTo("11\n2other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rotationAfterAnInterruptedFirstAppendIsAnError(boolean isRenamed) throws IOException {
    Path path = Files.createFile(directory.resolve("output"));
    Files.setLastModifiedTime(path, FileTime.fromMillis(0));
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.APPEND)) {
      Files.createDirectory(directory.resolve("cursor.tmp"));
      assertThatThrownBy(
              () ->
                  new FileOutput(getCursorFile(), path, channel)
                      .writeLines("11\n".getBytes(UTF_8), FIRST))
          .isInstanceOf(IOException.class);
    }
    if (isRenamed) {
      Files.move(path, directory.resolve("output.1"));
    }
    Files.writeString(path, "");

    assertThatThrownBy(
            () -> FileOutput.completeInterruptedAppend(getCursorFile(), (lines, cursor) -> {}))
        .hasMessageContaining("has changed since");
  }

  @Test
  void firstAppendThatWroteNothingIsCompleted() throws IOException {
    Path path = Files.createFile(directory.resolve("output"));
    try (FileChannel readOnly = FileChannel.open(path);
        FileChannel channel = FileChannel.open(path, StandardOpenOption.APPEND)) {
      assertThatThrownBy(
              () ->
                  new FileOutput(getCursorFile(), path, readOnly)
                      .writeLines("11\n".getBytes(UTF_8), FIRST))
          .isInstanceOf(NonWritableChannelException.class);

      FileOutput.completeInterruptedAppend(
          getCursorFile(), new FileOutput(getCursorFile(), path, channel));
    }

    assertThat(path).content().isEqualTo("11\n");
  }

  @Test
  void appendOnAFullDiskKeepsTheModificationTimeOfAnEmptyFile() throws IOException {
    Path path = Files.createFile(directory.resolve("output"));
    FileTime expectedTime = Files.getLastModifiedTime(path);
    WritableByteChannel fullDisk =
        new WritableByteChannel() {
          @Override
          public int write(ByteBuffer source) throws IOException {
            Files.setLastModifiedTime(path, FileTime.from(expectedTime.toInstant().plusSeconds(1)));
            throw new IOException("No space left on device");
          }

          @Override
          public boolean isOpen() {
            return true;
          }

          @Override
          public void close() {}
        };

    assertThatThrownBy(() -> FileOutput.appendBytes(fullDisk, path, "11\n".getBytes(UTF_8)))
        .hasMessage("No space left on device");
    assertThat(Files.getLastModifiedTime(path)).isEqualTo(expectedTime);
  }

  @Test
  void cursorMovesOnlyWhenTheCommandSucceeds() throws IOException {
    RecordOutput failing = new CommandOutput("cat >/dev/null; exit 7", getCursorFile(), false);
    failing.writeLines("11\n".getBytes(UTF_8), FIRST);
    assertThatThrownBy(getCursorFile()::requireConfirmed)
        .hasMessageContaining("cursor.unconfirmed");
    assertThatThrownBy(failing::finishOutput).hasMessageContaining("exited with 7");
    assertThat(getCursorFile().hasCursor()).isFalse();
    getCursorFile().requireConfirmed();

    Path path = directory.resolve("output");
    new CommandOutput("cat >" + path, getCursorFile(), true)
        .writeLines("11\n".getBytes(UTF_8), FIRST);

    assertThat(path).content().isEqualTo("11\n");
    assertThat(getCursorFile().readCursor()).isEqualTo(FIRST);
  }

  /** Leaves the files as a crash does after the second append has written some of its bytes. */
  private Path interruptAppend(int survivingBytes) throws IOException {
    Path path = Files.createFile(directory.resolve("output"));
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.APPEND)) {
      RecordOutput output = new FileOutput(getCursorFile(), path, channel);
      output.writeLines("11\n".getBytes(UTF_8), FIRST);
      Path blockingDirectory = Files.createDirectory(directory.resolve("cursor.tmp"));
      assertThatThrownBy(() -> output.writeLines("22\n33\n".getBytes(UTF_8), THIRD))
          .isInstanceOf(IOException.class);
      Files.delete(blockingDirectory);
      channel.truncate(survivingBytes);
    }
    return path;
  }

  private CursorFile getCursorFile() {
    return new CursorFile(directory.resolve("cursor"));
  }
}
