package dev.gtflow.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.cli.local.ClusterLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** A process that a test started, with its output in a file. Closing it sends SIGKILL. */
public record ChildProcess(Process process, Path outputFile) implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(120);

  public static ChildProcess startCommand(Path directory, List<String> command) throws IOException {
    Path outputFile = Files.createTempFile(directory, "process", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    return new ChildProcess(builder.start(), outputFile);
  }

  public static ChildProcess startJava(Path directory, String mainClass, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx512m"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    return startCommand(directory, command);
  }

  public static int findFreePort() {
    return ClusterLayout.withFreePorts(1, 1).basePort();
  }

  /** Waits for the exit code, and returns the output. */
  public String awaitExit(int expectedCode) throws IOException, InterruptedException {
    boolean hasExited = process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    close();
    String output = Files.readString(outputFile);
    assertThat(hasExited).as(output).isTrue();
    assertThat(process.exitValue()).as(output).isEqualTo(expectedCode);
    return output;
  }

  /** Waits for a condition, while this process keeps running. */
  public void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(process.isAlive() && System.nanoTime() < deadlineNanos)
          .as(Files.readString(outputFile))
          .isTrue();
      Thread.sleep(20);
    }
  }

  public void waitForOutput(String text) throws Exception {
    waitUntil(() -> Files.readString(outputFile).contains(text));
  }

  public void sendSignal(String signalName) throws IOException, InterruptedException {
    String command = "kill -" + signalName + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
