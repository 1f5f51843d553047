package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.cli.Main;
import dev.gtflow.cli.records.SendExit;
import dev.gtflow.client.ClientConfig;
import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The {@code send} command as a producer process that is killed, paused and repeated. */
class SendRecoveryTest {
  @RegisterExtension final Scenario scenario = new Scenario();
  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  /** Runs a command, and then shuts down as SIGTERM does just before the exit. */
  public static final class LateSignalMain {
    private LateSignalMain() {}

    public static void main(String[] arguments) {
      SendExit.installShutdownHook();
      Main.createCommandLine().execute(arguments);
      System.exit(143);
    }
  }

  /** Runs {@link Main} with a shutdown that never completes, so only {@link SendExit} ends it. */
  public static final class BlockedShutdownMain {
    private BlockedShutdownMain() {}

    public static void main(String[] arguments) {
      Runtime.getRuntime().addShutdownHook(new Thread(new Semaphore(0)::acquireUninterruptibly));
      Main.main(arguments);
    }
  }

  /** Runs {@link Main} until {@link SendExit} is about to delete the state. */
  public static final class BlockedExitMain {
    private BlockedExitMain() {}

    public static void main(String[] arguments) {
      synchronized (SendExit.class) {
        Thread command = new Thread(() -> Main.main(arguments));
        command.start();
        new Semaphore(0).acquireUninterruptibly();
      }
    }
  }

  /** Suspends the partition of the line "invalid". */
  public static final class FailingJob implements Job {
    @Override
    public void define(Pipeline pipeline, JobParameters parameters) {
      pipeline
          .readLines("lines", Key.ofString("key"), ',', 0)
          .filter("parse", line -> Integer.parseInt(line.toString()) >= 0)
          .writeTo("numbers", Guarantee.unordered().exactlyOnce());
    }
  }

  @AfterEach
  void killProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void addsNothingTwiceAfterKillPauseAndRepetition() throws Exception {
    scenario.startCluster(3);
    scenario.deployFleetJob(true);
    GeneratedInput input = new GeneratedInput(scenario.load.workload, Duration.ofSeconds(30));
    Files.write(directory.resolve("telemetry.txt"), GeneratedInput.encodeLines(input.telemetry));
    Files.write(directory.resolve("plans.txt"), GeneratedInput.encodeLines(input.plans));
    String send = "send fleet telemetry telemetry.txt --producer gateway --complete-input";

    Process killed = startCommand(send + " --rate 10000");
    waitForMoreInput();
    assertThat(killed.destroyForcibly().waitFor()).isNotZero();
    Process paused = startCommand(send + " --rate 10000");
    waitForMoreInput();
    sendSignal(paused, "STOP");
    Process replacement = startCommand(send + " --rate 60000");
    waitForMoreInput();
    sendSignal(paused, "CONT");

    assertThat(paused.waitFor()).as("exit code of the replaced producer").isOne();
    assertThat(scenario.sumStaleEpochRejections("source")).isPositive();
    assertThat(replacement.waitFor()).isZero();
    runCommand(send);
    assertThat(
            startCommand("send fleet telemetry plans.txt --producer gateway --complete-input")
                .waitFor())
        .as("exit code for different input")
        .isOne();
    runCommand("send fleet plans plans.txt --complete-input");
    runCommand("flush fleet");
    input.assertExactOutput(sinkName -> runCommand("read fleet " + sinkName));
  }

  @Test
  void signalAfterTheStateIsDeletedIsASuccess() throws Exception {
    scenario.startCluster(1);
    scenario.deployFleetJob(true);
    Files.writeString(directory.resolve("input"), "invalid\n");
    assertThat(startCommand(LateSignalMain.class, "send fleet telemetry input").waitFor()).isZero();

    Process blocked = startCommand(BlockedShutdownMain.class, "send fleet telemetry input");
    scenario.waitUntil(
        "the exit by Main's shutdown hook", Scenario.PROGRESS_LIMIT, () -> !blocked.isAlive());
    assertThat(blocked.exitValue()).isZero();
  }

  @Test
  void sendResumesAfterAKillBetweenTheReleaseOfItsIdAndItsExit() throws Exception {
    scenario.startCluster(1);
    scenario.deployFleetJob(true);

    killAfterRelease("first\n", 1);
    killAfterRelease("first\nsecond\n", 2);
    killAfterRelease("changed\nsecond\n", 4);
    killAfterRelease("changed\n", 5);
    runCommand("send fleet telemetry input");
    scenario.job.flushJob(Scenario.PROGRESS_LIMIT);
    assertThat(countArchivedLines()).isEqualTo(5);

    runCommand("send fleet telemetry input");
    scenario.job.flushJob(Scenario.PROGRESS_LIMIT);
    assertThat(countArchivedLines()).as("after a repeat of a successful run").isEqualTo(6);
  }

  @Test
  void followerThatStartsBesideASuspendedPartitionFeedsTheOthers() throws Exception {
    scenario.startCluster(1);
    scenario
        .job
        .getAdmin()
        .deployJob(
            "failing",
            JobJars.buildJar(FailingJob.class),
            new DeployOptions(Map.of(), Optional.of(2), Map.of(), true, Map.of()))
        .join();
    List<String> numbers = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
    Path file = Files.writeString(directory.resolve("input"), "invalid\n");
    Files.write(file, numbers, StandardOpenOption.APPEND);
    LongSupplier outputCount =
        () ->
            scenario.readSink("failing", "numbers").stream()
                .mapToLong(SinkBatch::recordCount)
                .sum();
    startCommand("send failing lines input --follow");
    scenario.waitUntil(
        "the first lines", Scenario.PROGRESS_LIMIT, () -> outputCount.getAsLong() > 0);

    for (int round = 0; round < numbers.size(); round++) {
      Files.write(file, numbers, StandardOpenOption.APPEND);
    }

    scenario.waitUntil(
        "appended lines", Scenario.PROGRESS_LIMIT, () -> outputCount.getAsLong() > numbers.size());
  }

  @Test
  void idleFollowerFailsIfItsLinkIsRotatedOrItsIdIsRetired() throws Exception {
    scenario.startCluster(1);
    scenario.deployFleetJob(true);
    Path link =
        Files.createSymbolicLink(
            directory.resolve("current"),
            Files.writeString(directory.resolve("monday"), "invalid\n"));
    Process rotated = startCommand("send fleet telemetry current --follow");
    Process retired = startCommand("send fleet telemetry monday --follow --producer gateway");
    scenario.waitUntil("both lines", Scenario.PROGRESS_LIMIT, () -> countArchivedLines() == 2);

    Files.move(
        Files.createSymbolicLink(
            directory.resolve("next"), Files.createFile(directory.resolve("tuesday"))),
        link,
        StandardCopyOption.ATOMIC_MOVE);
    assertFailure(rotated, "was truncated or replaced");
    runCommand("retire-producer fleet telemetry gateway");
    Files.writeString(directory.resolve("monday"), "later\n", StandardOpenOption.APPEND);
    assertFailure(retired, "is retired");
  }

  @Test
  @KnownIssue(
      title = "send without --producer cannot resume without its state file",
      failurePattern = "but was: 3L")
  void sendResumesWithoutItsStateFile() throws Exception {
    scenario.startCluster(1);
    scenario.deployFleetJob(true);
    Files.write(directory.resolve("input"), List.of("first", "x".repeat(2 << 20)));
    assertFailure(startCommand("send fleet telemetry input"), "line 2 is longer");
    Files.move(directory.resolve("gtflow"), directory.resolve("other-user"));
    Files.write(directory.resolve("input"), List.of("first", "second"));

    runCommand("send fleet telemetry input");

    scenario.job.flushJob(Scenario.PROGRESS_LIMIT);
    assertThat(countArchivedLines()).isEqualTo(2);
  }

  private static void assertFailure(Process process, String expectedMessage) throws Exception {
    assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
    assertThat(process.exitValue()).isOne();
    assertThat(process.errorReader().lines()).anyMatch(line -> line.contains(expectedMessage));
  }

  private void killAfterRelease(String content, long expectedLineCount) throws Exception {
    Files.writeString(directory.resolve("input"), content);
    Process process = startCommand(BlockedExitMain.class, "send fleet telemetry input");
    try (GtflowClient client =
        GtflowClient.connect(ClientConfig.load(scenario.cluster.getClientConfigFile()))) {
      scenario.waitUntil(
          "the release of the producer id",
          Scenario.PROGRESS_LIMIT,
          () ->
              countArchivedLines() >= expectedLineCount
                  && client.listProducers("fleet", "telemetry", "").stream()
                      .allMatch(producer -> producer.recordCount() == 0));
    }
    assertThat(process.destroyForcibly().waitFor()).isNotZero();
    scenario.job.flushJob(Scenario.PROGRESS_LIMIT);
    assertThat(countArchivedLines()).isEqualTo(expectedLineCount);
  }

  private void waitForMoreInput() throws Exception {
    scenario.job.flushJob(Scenario.PROGRESS_LIMIT);
    long minimumCount = countArchivedLines() + 8000;
    scenario.waitUntil(
        "more input", Scenario.PROGRESS_LIMIT, () -> countArchivedLines() > minimumCount);
  }

  private long countArchivedLines() {
    return scenario.readSink("fleet", "archive").stream().mapToLong(SinkBatch::recordCount).sum();
  }

  private List<String> runCommand(String arguments) throws Exception {
    Process process = startCommand(arguments);
    List<String> lines = process.inputReader(StandardCharsets.UTF_8).lines().toList();
    assertThat(process.waitFor())
        .as("%s: %s", arguments, process.errorReader().lines().toList())
        .isZero();
    return lines;
  }

  private Process startCommand(String arguments) throws IOException {
    return startCommand(Main.class, arguments);
  }

  private Process startCommand(Class<?> mainClass, String arguments) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder =
        new ProcessBuilder(
            java,
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName());
    builder.command().addAll(List.of(arguments.split(" ")));
    builder.environment().put("GTFLOW_CONFIG", scenario.cluster.getClientConfigFile().toString());
    builder.environment().put("XDG_STATE_HOME", directory.toString());
    Process process = builder.directory(directory.toFile()).start();
    processes.add(process);
    return process;
  }

  private static void sendSignal(Process process, String signal) throws Exception {
    String command = "kill -" + signal + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
