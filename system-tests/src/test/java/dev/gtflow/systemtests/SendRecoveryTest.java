package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.bench.fault.FaultSchedule;
import dev.gtflow.bench.fault.FaultTarget;
import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.check.OutputChecker;
import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.LineStream;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import dev.gtflow.cli.Main;
import org.junit.jupiter.api.AfterEach;

/** The {@code send} command as a producer process that is killed, paused and repeated. */
class SendRecoveryTest {
  @RegisterExtension final Scenario scenario = new Scenario();
  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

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
    String send = "send fleet telemetry telemetry.txt --producer gateway";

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
    assertThat(startCommand("send fleet telemetry plans.txt --producer gateway").waitFor())
        .as("exit code for different input")
        .isOne();
    runCommand("send fleet plans plans.txt");
    runCommand("flush fleet");
    input.assertExactOutput(sinkName -> runCommand("read fleet " + sinkName));
  }

  private void waitForMoreInput() throws Exception {
    scenario.job.flushJob(Scenario.PROGRESS_LIMIT);
    long minimumCount = countArchivedLines() + 8000;
    scenario.waitUntil("more input", Scenario.PROGRESS_LIMIT, () -> countArchivedLines() > minimumCount);
  }

  private long countArchivedLines() {
    return scenario.readSink("fleet", "archive").stream().mapToLong(SinkBatch::recordCount).sum();
  }

  private List<String> runCommand(String arguments) throws Exception {
    Process process = startCommand(arguments);
    List<String> lines = process.inputReader(StandardCharsets.UTF_8).lines().toList();
    assertThat(process.waitFor()).as("%s: %s", arguments, process.errorReader().lines().toList()).isZero();
    return lines;
  }

  private Process startCommand(String arguments) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder =
        new ProcessBuilder(java, "-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path"), Main.class.getName());
    builder.command().addAll(List.of(arguments.split(" ")));
    builder.environment().put("GTFLOW_CONFIG", scenario.cluster.getClientConfigFile().toString());
    Process process = builder.directory(directory.toFile()).start();
    processes.add(process);
    return process;
  }

  private static void sendSignal(Process process, String signal) throws Exception {
    String command = "kill -" + signal + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
