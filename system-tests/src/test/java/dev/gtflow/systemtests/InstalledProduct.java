package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The distribution archive, unpacked outside the checkout and run through its script. */
final class InstalledProduct {
  private static final int TIMEOUT_SECONDS = 120;

  record Result(int exitCode, String output, String errors) {}

  private final Path directory;

  InstalledProduct(Path directory) throws IOException, InterruptedException {
    this(
        directory,
        Path.of(
            System.getProperty("gtflow.projectDirectory"), "distribution/target/gtflow.tar.gz"));
  }

  InstalledProduct(Path directory, Path archive) throws IOException, InterruptedException {
    this.directory = Files.createDirectories(directory);
    extractArchive(archive);
  }

  void extractArchive(Path archive) throws IOException, InterruptedException {
    Result result = runProcess(List.of("tar", "-xzf", archive.toAbsolutePath().toString()));
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  Path resolvePath(String path) {
    return directory.resolve(path);
  }

  /** Runs gtflow with space-separated arguments, requires success and returns standard output. */
  String runCommand(String arguments) throws IOException, InterruptedException {
    Result result = tryCommand(arguments);
    assertThat(result.exitCode()).as("gtflow %s: %s", arguments, result.errors()).isZero();
    return result.output();
  }

  Result tryCommand(String arguments) throws IOException, InterruptedException {
    return runProcess(buildCommand(arguments));
  }

  /** Starts gtflow with pipes as its standard streams. */
  Process startCommand(String arguments) throws IOException {
    return createBuilder(buildCommand(arguments)).start();
  }

  private List<String> buildCommand(String arguments) {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.add(0, resolvePath("gtflow/bin/gtflow").toString());
    return command;
  }

  private ProcessBuilder createBuilder(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("GTFLOW_CONFIG", "data/client.properties");
    builder.environment().put("XDG_STATE_HOME", resolvePath("state").toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  Result runProcess(List<String> command) throws IOException, InterruptedException {
    Path output = resolvePath("stdout");
    Path errors = resolvePath("stderr");
    Process process =
        createBuilder(command)
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS))
          .as("%s exits", command)
          .isTrue();
      return new Result(process.exitValue(), Files.readString(output), Files.readString(errors));
    } finally {
      process.destroyForcibly();
    }
  }
}
