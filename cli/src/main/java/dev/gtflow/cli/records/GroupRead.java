package dev.gtflow.cli.records;

import dev.gtflow.client.GroupReader;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.net.RequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Delivers the records of one member of a reader group, and commits after each delivery. */
record GroupRead(GroupReader reader, GroupRead.Output output) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** Returns once whole JSON lines are safe. */
  interface Output {
    void writeLines(byte[] lines) throws IOException;
  }

  /** Runs a shell command for each delivery. */
  static Output createCommandOutput(String commandLine) {
    return lines -> {
      ShellCommand command = ShellCommand.start(commandLine);
      Optional<String> failure = command.writeInput(lines);
      failure = failure.isPresent() ? failure : command.awaitExit();
      if (failure.isPresent()) {
        throw new IOException(
            "command \"%s\" %s; the group gets its records again"
                .formatted(commandLine, failure.get()));
      }
    };
  }

  /** Syncs each delivery. A line that a killed member has cut is ended first. */
  static Output createFileOutput(Path path, FileChannel channel) throws IOException {
    if (Files.isReadable(path) && Files.size(path) > 0) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
        file.seek(file.length() - 1);
        if (file.read() != '\n') {
          FileOutput.appendBytes(channel, path, new byte[] {'\n'});
        }
      }
    }
    return lines -> {
      FileOutput.appendBytes(channel, path, lines);
      channel.force(false);
    };
  }

  void deliverRecords(BooleanSupplier isStopRequested) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    while (!reader.isAtEnd() && !isStopRequested.getAsBoolean()) {
      try {
        lines.reset();
        for (SinkBatch batch : reader.poll(POLL_TIMEOUT)) {
          batch.writeJsonLines(lines);
        }
        if (lines.size() > 0) {
          output.writeLines(lines.toByteArray());
          reader.commit();
        }
      } catch (RequestException e) {
        if (!e.getCode().equals(GroupErrors.SUPERSEDED)) {
          throw e;
        }
        System.err.println("gtflow: " + e.getMessage());
      }
    }
  }
}
