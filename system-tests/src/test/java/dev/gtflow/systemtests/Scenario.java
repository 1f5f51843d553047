package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.gtflow.bench.BenchMain;
import dev.gtflow.bench.TemporaryCluster;
import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.fault.FaultInjector;
import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.bench.load.LoadOptions;
import dev.gtflow.bench.load.LoadRun;
import dev.gtflow.bench.measure.LatencyRecorder;
import dev.gtflow.bench.measure.NodeMetrics;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.TaskSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One test's cluster of real processes, its job, and a checked load on it. */
final class Scenario implements AfterEachCallback {
  /** The promised time until progress resumes once a majority of machines is healthy. */
  static final Duration PROGRESS_LIMIT = Duration.ofSeconds(30);

  static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(3);
  static final Path FLEET_JAR =
      BenchMain.resolveFleetJar(System.getProperty("gtflow.projectDirectory"));

  /** By default each truck closes a segment every second, so that every key's stall is seen. */
  final LoadOptions load = new LoadOptions();

  LocalCluster cluster;
  JobHandle job;
  LoadRun run;
  FaultInjector faults;
  private String listenHost;
  private TemporaryCluster temporaryCluster;

  Scenario() {
    load.workload.eventsPerSecond = 20_000;
    load.workload.gatewayCount = 2;
    load.workload.truckCount = 1000;
    load.workload.customerCount = 100;
    load.workload.windowMillis = 1000;
    load.workload.planChangesPerMillion = 2000;
    load.workload.badLinesPerMillion = 2000;
    load.hasArchive = true;
  }

  void startCluster(int machineCount) throws Exception {
    startCluster(ClusterLayout.withFreePorts(machineCount, machineCount), Map.of());
  }

  void startCluster(ClusterLayout layout, Map<String, String> properties) throws Exception {
    createCluster(layout, properties);
    cluster.start();
  }

  void createCluster(ClusterLayout layout, Map<String, String> properties) throws IOException {
    listenHost = properties.getOrDefault("listen.host", "127.0.0.1");
    temporaryCluster = new TemporaryCluster(Path.of("target", "clusters"), layout, properties);
    cluster = temporaryCluster.getCluster();
    job = new JobHandle(cluster.getClientConfigFile(), "fleet");
  }

  void deployFleetJob(boolean isFusionEnabled) throws IOException {
    DeployOptions defaults = DeployOptions.DEFAULT;
    job.deployJar(
        FLEET_JAR,
        new DeployOptions(
            load.getJobParameters(),
            defaults.partitionCount(),
            Map.of(),
            isFusionEnabled,
            Map.of()));
  }

  void startLoad() throws IOException {
    run = new LoadRun(job, load, Duration.ofDays(1), new LatencyRecorder(0, Long.MAX_VALUE));
    faults = new FaultInjector(cluster, job, run, new Random(load.workload.seed));
  }

  /** Deploys the fleet job, starts the load and waits until output is current. */
  void startSteadyLoad(boolean isFusionEnabled) throws Exception {
    deployFleetJob(isFusionEnabled);
    startLoad();
    run.getClock().sleepUntil(Duration.ofSeconds(2).toNanos());
    waitForCurrentOutput();
  }

  /** Waits until readers have every record that is due now, for all keys. */
  void waitForCurrentOutput() throws Exception {
    long nowNanos = run.getClock().getElapsedNanos();
    waitUntil(
        "output for every key", PROGRESS_LIMIT, () -> run.getChecker().isCompleteUntil(nowNanos));
  }

  /** Checks that no key's output waited longer than {@code limit} after the window's event. */
  void assertProgress(StallWindow window, Duration limit) throws Exception {
    Thread.sleep(1000);
    waitForCurrentOutput();
    assertThat(window.getStall().recordCount()).isPositive();
    assertThat(window.getStall().resumeMillis())
        .as("%s", window.getStall())
        .isLessThan(limit.toMillis());
  }

  void assertProgress(StallWindow window) throws Exception {
    assertProgress(window, PROGRESS_LIMIT);
  }

  void waitForFullTolerance() throws Exception {
    waitUntil(
        "all nodes up and all logs repaired",
        REPAIR_TIMEOUT,
        () -> {
          ClusterStatus status = job.fetchStatus();
          return status.connected()
              && status.nodes().stream().allMatch(node -> node.state().equals("up"))
              && status.tolerance().present() >= status.tolerance().configured();
        });
  }

  List<SinkBatch> readSink(String jobName, String sinkName) {
    List<SinkBatch> batches = new ArrayList<>();
    try (SinkReader reader = job.getClient().openReader(jobName, sinkName, ReaderOptions.TO_END)) {
      while (!reader.isAtEnd()) {
        reader.poll(PROGRESS_LIMIT).ifPresent(batches::add);
      }
    }
    return batches;
  }

  List<TaskSummary> listTasks(String jobName) {
    return job.fetchStatus().findJob(jobName).orElseThrow().tasks();
  }

  /** Returns the stale-epoch rejections that one component has counted on all running nodes. */
  long sumStaleEpochRejections(String component) throws IOException {
    long count = 0;
    for (LocalNode node : cluster.getNodes()) {
      count +=
          NodeMetrics.fetchMetrics(
                  "http://" + listenHost + ":" + node.httpPort(), job.getConfig().token())
              .sumSamples("gtflow_stale_epoch_rejections_total{component=\"" + component);
    }
    return count;
  }

  /** Ends the load, and checks the whole history of producers and readers. */
  void assertExactHistory() throws InterruptedException {
    run.finishLoad();
    assertNoViolation();
    run.verifyHistory();
    assertNoViolation();
    for (Sink sink : run.getChecker().listSinks()) {
      assertThat(run.getChecker().getMatchedCount(sink)).as(sink.getName()).isPositive();
    }
  }

  void waitUntil(String description, Duration timeout, Callable<Boolean> condition)
      throws Exception {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.call()) {
      assertNoViolation();
      if (System.nanoTime() - deadlineNanos > 0) {
        fail("expected %s within %s; the status is %s", description, timeout, job.fetchStatus());
      }
      Thread.sleep(200);
    }
  }

  private void assertNoViolation() {
    if (run != null) {
      assertThat(run.getChecker().getViolations().getDescriptions()).isEmpty();
    }
  }

  @Override
  public void afterEach(ExtensionContext context) {
    if (run != null) {
      String name = context.getRequiredTestMethod().getName() + " " + context.getDisplayName();
      for (StallWindow.Stall stall : run.getLatencies().listStalls()) {
        System.out.printf(
            "%s: after %s %s, output waited at most %d ms%n",
            name, stall.kind(), stall.detail(), stall.resumeMillis());
      }
    }
    if (temporaryCluster != null && context.getExecutionException().isEmpty()) {
      temporaryCluster.markSucceeded();
    }
    CloseHelper.closeAll(run, job, temporaryCluster);
  }
}
