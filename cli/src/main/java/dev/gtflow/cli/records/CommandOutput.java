package dev.gtflow.cli.records;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.system.DurableFiles;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Passes records to a shell command, and moves the cursor only when that has exited with 0. */
final class CommandOutput implements RecordOutput {
  private final String commandLine;
  private final CursorFile cursorFile;
  private final boolean isFollowing;
  private @Nullable ShellCommand process;

  /** With {@code isFollowing} there is no end, so each write starts the command anew. */
  CommandOutput(String commandLine, CursorFile cursorFile, boolean isFollowing) {
    this.commandLine = commandLine;
    this.cursorFile = cursorFile;
    this.isFollowing = isFollowing;
  }

  @Override
  public void writeLines(byte[] lines, Cursor cursor) throws IOException {
    if (process == null && lines.length == 0) {
      cursorFile.writeCursor(cursor);
      return;
    }
    cursorFile.getUnconfirmedFile().writeCursor(cursor);
    if (process == null) {
      process = ShellCommand.start(commandLine);
    }
    Optional<String> failure = process.writeInput(lines);
    if (failure.isPresent()) {
      throw discardProgress(failure.get());
    }
    if (isFollowing) {
      finishOutput();
    }
  }

  @Override
  public void finishOutput() throws IOException {
    if (process == null) {
      return;
    }
    Optional<String> failure = process.awaitExit();
    process = null;
    if (failure.isPresent()) {
      throw discardProgress(failure.get());
    }
    DurableFiles.moveFile(cursorFile.getUnconfirmedFile().path(), cursorFile.path());
  }

  private IOException discardProgress(String outcome) throws IOException {
    DurableFiles.deleteFile(cursorFile.getUnconfirmedFile().path());
    return new IOException(
        "command \"%s\" %s; the next read with cursor %s passes its records again"
            .formatted(commandLine, outcome, cursorFile.path()));
  }
}
