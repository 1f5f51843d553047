package dev.gtflow.cli.local;

import dev.gtflow.protocol.system.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Starts the process of one node, and finds it again through its pid file. */
final class NodeLauncher {
  /** Set by bin/gtflow. */
  private static final String ZSTD_PATH_PROPERTY = "ZstdNativePath";

  private static final long POLL_INTERVAL_MILLIS = 10;
  private static final int LOG_TAIL_LINES = 10;

  private final LocalNode node;
  private final Path runDirectory;
  private final Path pidFile;
  private final Path readyFile;

  NodeLauncher(LocalNode node, Path runDirectory) {
    this.node = node;
    this.runDirectory = runDirectory;
    pidFile = runDirectory.resolve(node.id() + ".pid");
    readyFile = runDirectory.resolve(node.id() + ".ready");
  }

  /** Returns a command that runs {@code mainClass} with this JVM's runtime and class path. */
  static List<String> createJavaCommand(List<String> options, Class<?> mainClass) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Optional.ofNullable(System.getProperty(ZSTD_PATH_PROPERTY))
        .ifPresent(path -> command.add("-D" + ZSTD_PATH_PROPERTY + "=" + path));
    command.addAll(options);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    return command;
  }

  Process launchProcess(Path configFile, List<String> jvmOptions) throws IOException {
    List<String> options = new ArrayList<>(jvmOptions);
    options.add(0, getReadyFileOption());
    List<String> command = createJavaCommand(options, NodeMain.class);
    command.addAll(
        List.of(
            configFile.toString(),
            "node.id=" + node.id(),
            "machine=" + node.machine(),
            "role=" + node.role(),
            "address=" + node.getAddress(),
            "http.port=" + node.httpPort(),
            "kafka.port=" + node.kafkaPort(),
            "data.directory=" + node.dataDirectory()));
    Files.deleteIfExists(readyFile);
    PrivateFiles.createDirectories(Objects.requireNonNull(node.logFile().getParent()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(PrivateFiles.createFile(node.logFile()).toFile()));
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    // The servers' host markers must not outlive the cluster's directory.
    builder.environment().put("XDG_STATE_HOME", runDirectory.toAbsolutePath().toString());
    Process process = builder.start();
    process.getOutputStream().close();
    Files.writeString(PrivateFiles.createFile(pidFile), Long.toString(process.pid()));
    return process;
  }

  /** Returns the running process. A zombie or a reused pid does not match the command line. */
  Optional<ProcessHandle> findProcess() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
          .filter(
              process -> process.info().commandLine().orElse("").contains(getReadyFileOption()));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void waitUntilReady(Process process, long deadlineNanos)
      throws IOException, InterruptedException {
    while (!Files.exists(readyFile)) {
      if (process.waitFor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        if (process.exitValue() == 0) {
          // Only a node that was removed from the cluster exits like this.
          return;
        }
        throw createStartFailure("exited with code " + process.exitValue());
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw createStartFailure("was not ready before the start timeout");
      }
    }
  }

  /** Returns whether {@code condition} held before the deadline. */
  static boolean waitUntil(BooleanSupplier condition, long deadlineNanos)
      throws InterruptedException {
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return true;
  }

  /**
   * A killed process holds its ports and file locks until its last thread exits, which can be
   * seconds after {@link #findProcess} stops finding it. It then counts as alive until its parent
   * reaps it, which process 1 of a container may never do.
   */
  static boolean hasReleasedResources(ProcessHandle process) {
    if (!process.isAlive()) {
      return true;
    }
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
    } catch (IOException e) {
      // The process was reaped after isAlive, so the next call returns true.
      return false;
    }
  }

  private String getReadyFileOption() {
    return "-D" + NodeMain.READY_FILE_PROPERTY + "=" + readyFile;
  }

  private IOException createStartFailure(String problem) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(node.logFile()), StandardCharsets.UTF_8).lines().toList();
    List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
    return new IOException(
        node.id()
            + " "
            + problem
            + "; "
            + node.logFile()
            + " ends with:\n"
            + String.join("\n", tail));
  }
}
