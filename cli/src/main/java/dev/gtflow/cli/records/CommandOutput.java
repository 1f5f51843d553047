package dev.gtflow.cli.records;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.system.DurableFiles;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Passes records to a shell command, and moves the cursor only when that has exited with 0. */
final class CommandOutput implements RecordOutput {
  private final String commandLine;
  private final CursorFile cursorFile;
  private final boolean isFollowing;
  private @Nullable Process process;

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
      process =
          new ProcessBuilder("sh", "-c", commandLine)
              .inheritIO()
              .redirectInput(ProcessBuilder.Redirect.PIPE)
              .start();
    }
    try {
      process.getOutputStream().write(lines);
      process.getOutputStream().flush();
    } catch (IOException e) {
      int exitCode = process.onExit().join().exitValue();
      throw discardProgress("exited with " + exitCode + " before it had read all records");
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
    process.getOutputStream().close();
    int exitCode = process.onExit().join().exitValue();
    process = null;
    if (exitCode != 0) {
      throw discardProgress("exited with " + exitCode);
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
