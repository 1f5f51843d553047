package dev.gtflow.cli.records;

import java.io.IOException;
import java.util.Optional;

/**
 * A running shell command that takes records as its input. Its methods return how it has failed.
 */
record ShellCommand(Process process) {
  static ShellCommand start(String commandLine) throws IOException {
    return new ShellCommand(
        new ProcessBuilder("sh", "-c", commandLine)
            .inheritIO()
            .redirectInput(ProcessBuilder.Redirect.PIPE)
            .start());
  }

  Optional<String> writeInput(byte[] lines) {
    try {
      process.getOutputStream().write(lines);
      process.getOutputStream().flush();
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          "exited with " + process.onExit().join().exitValue() + " before it had read all records");
    }
  }

  /** Ends the input first. */
  Optional<String> awaitExit() throws IOException {
    process.getOutputStream().close();
    int exitCode = process.onExit().join().exitValue();
    return exitCode == 0 ? Optional.empty() : Optional.of("exited with " + exitCode);
  }
}
