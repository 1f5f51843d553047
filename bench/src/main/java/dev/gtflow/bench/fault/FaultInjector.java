package dev.gtflow.bench.fault;

import dev.gtflow.bench.check.OutputRecord;
import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.bench.load.LoadRun;
import dev.gtflow.bench.measure.MemoryMeter;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.admin.UpgradeOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.IoUtil;

/** Fails and restores nodes of a local cluster under load. Each action opens a stall window. */
public final class FaultInjector {
  private static final long SLOW_PAUSE_MILLIS = 450;
  private static final long SLOW_RUN_MILLIS = 20;

  private final LocalCluster cluster;
  private final JobHandle job;
  private final LoadRun run;
  private final Random random;
  private final FailoverCounter failovers = new FailoverCounter();

  /** The nodes that are paused or killed now, and the tasks that they had when they failed. */
  private final Map<LocalNode, List<TaskSummary>> tasksByFailedNode = new HashMap<>();

  private Predicate<OutputRecord> affectedKeys = record -> true;

  public FaultInjector(LocalCluster cluster, JobHandle job, LoadRun run, Random random) {
    this.cluster = cluster;
    this.job = job;
    this.run = run;
    this.random = random;
  }

  /** Chooses {@code count} running nodes at random. */
  public List<LocalNode> selectNodes(FaultTarget target, int count) {
    List<String> ids = target.listNodeIds(job);
    List<LocalNode> candidates = new ArrayList<>(cluster.getNodes());
    candidates.removeIf(node -> !ids.contains(node.id()) || cluster.findProcess(node).isEmpty());
    if (candidates.size() < count) {
      throw new IllegalStateException(
          "the fault needs %d nodes of kind %s, but %d run"
              .formatted(count, target, candidates.size()));
    }
    Collections.shuffle(candidates, random);
    return List.copyOf(candidates.subList(0, count));
  }

  public StallWindow killNodes(List<LocalNode> nodes) throws IOException {
    return killNodes(nodes, fetchStatus());
  }

  /** Kills without the delay of a status request; {@code status} must have the present owners. */
  StallWindow killNodes(List<LocalNode> nodes, ClusterStatus status) throws IOException {
    StallWindow window = openFaultWindow("kill", nodes, status);
    cluster.killNodes(nodes);
    return window;
  }

  public StallWindow terminateNodes(List<LocalNode> nodes) throws IOException {
    StallWindow window = openFaultWindow("terminate", nodes, fetchStatus());
    cluster.terminateNodes(nodes);
    return window;
  }

  /** Kills nodes and deletes their disks. */
  public StallWindow destroyNodes(List<LocalNode> nodes) throws IOException {
    StallWindow window = killNodes(nodes);
    nodes.forEach(node -> IoUtil.delete(node.dataDirectory().toFile(), false));
    return window;
  }

  void restartWithoutPageCache() throws IOException, InterruptedException {
    openWindow("cold restart", "of all nodes");
    failovers.expectFailovers(listIds(cluster.getNodes()));
    cluster.killNodes(cluster.getNodes());
    for (LocalNode node : cluster.getNodes()) {
      MemoryMeter.evictFiles(node);
    }
    cluster.startNodes(cluster.getNodes());
  }

  void upgradeJob() {
    openWindow("upgrade", "of the job");
    job.getAdmin().upgradeJob(job.getName(), UpgradeOptions.DEFAULT).join();
  }

  void doublePartitions(FaultTarget target) {
    int partitionCount = 2 * job.listTasks(fetchStatus(), target.getStageName()).size();
    openWindow("repartitioning", "to " + partitionCount);
    job.getAdmin().repartitionJob(job.getName(), Optional.of(partitionCount), Map.of()).join();
  }

  /** Waits until {@code endNanos} at most, and returns a line for the report. */
  String measureRepair(long endNanos) throws InterruptedException {
    long startNanos = run.getClock().getElapsedNanos();
    while (run.getClock().getElapsedNanos() < endNanos) {
      ClusterStatus.FaultTolerance tolerance = fetchStatus().tolerance();
      if (tolerance.present() >= tolerance.configured()) {
        return "full tolerance %d s after the start of an empty server"
            .formatted(
                TimeUnit.NANOSECONDS.toSeconds(run.getClock().getElapsedNanos() - startNanos));
      }
      TimeUnit.SECONDS.sleep(1);
    }
    return "full tolerance was not reached before the end of the measurement";
  }

  public StallWindow restartNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    StallWindow window = openFaultWindow("restart", nodes, fetchStatus());
    nodes.forEach(tasksByFailedNode::remove);
    cluster.killNodes(nodes);
    cluster.startNodes(nodes);
    return window;
  }

  public StallWindow pauseNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    StallWindow window = openFaultWindow("pause", nodes, fetchStatus());
    for (LocalNode node : nodes) {
      cluster.pauseNode(node);
    }
    return window;
  }

  /**
   * Lets {@code nodes} run for about 4% of {@code durationNanos}, too often to be declared down.
   */
  public void slowDownNodes(List<LocalNode> nodes, long durationNanos)
      throws IOException, InterruptedException {
    openFaultWindow("slow", nodes, fetchStatus());
    long endNanos = run.getClock().getElapsedNanos() + durationNanos;
    while (run.getClock().getElapsedNanos() < endNanos) {
      for (LocalNode node : nodes) {
        cluster.pauseNode(node);
      }
      Thread.sleep(SLOW_PAUSE_MILLIS);
      for (LocalNode node : nodes) {
        cluster.resumeNode(node);
      }
      Thread.sleep(SLOW_RUN_MILLIS);
    }
    openRepairWindow("resume", nodes);
  }

  public StallWindow resumeNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    StallWindow window = openRepairWindow("resume", nodes);
    for (LocalNode node : nodes) {
      cluster.resumeNode(node);
    }
    return window;
  }

  /** Starts nodes and waits until they are ready. The window includes their start-up time. */
  public StallWindow startNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    StallWindow window = openRepairWindow("start", nodes);
    cluster.startNodes(nodes);
    return window;
  }

  /** Opens a window for an event that may affect every key. */
  public StallWindow openWindow(String kind, String detail) {
    return openWindow(kind, detail, record -> true);
  }

  StallWindow openWindow(String kind, String detail, Predicate<OutputRecord> isAffected) {
    return run.getLatencies()
        .openWindow(kind, detail, run.getClock().getElapsedNanos(), isAffected);
  }

  /** Returns the report line that counts the failovers that no injected fault caused. */
  public String describeFailovers(long warmupNanos) {
    fetchStatus();
    return failovers.describeFailovers(
        run.getClock().originUnixMillis() + TimeUnit.NANOSECONDS.toMillis(warmupNanos));
  }

  RangeChanges createRangeChanges(FaultTarget target) {
    return new RangeChanges(this, job, target.getStageName(), random);
  }

  BacklogFaults createBacklogFaults() {
    return new BacklogFaults(this, cluster, job, run);
  }

  /** A status lists only the latest failovers, so those of every status are counted. */
  ClusterStatus fetchStatus() {
    ClusterStatus status = job.fetchStatus();
    failovers.addFailovers(status.failovers());
    return status;
  }

  /** The affected keys remain those of the fault, whose delayed records may still arrive. */
  private StallWindow openRepairWindow(String kind, List<LocalNode> nodes) {
    nodes.forEach(tasksByFailedNode::remove);
    return openWindow(kind, listIds(nodes).toString(), affectedKeys);
  }

  private StallWindow openFaultWindow(String kind, List<LocalNode> nodes, ClusterStatus status) {
    List<String> ids = listIds(nodes);
    failovers.expectFailovers(ids);
    JobSummary summary = status.findJob(job.getName()).orElseThrow();
    for (LocalNode node : nodes) {
      tasksByFailedNode.put(
          node, summary.tasks().stream().filter(task -> task.node().equals(node.id())).toList());
    }
    affectedKeys =
        new AffectedKeys(tasksByFailedNode.values().stream().flatMap(List::stream).toList());
    boolean hasController =
        status.nodes().stream().anyMatch(node -> node.controller() && ids.contains(node.id()));
    boolean hasLedger =
        job.listTasks(status, "ledger").stream().anyMatch(task -> ids.contains(task.node()));
    return openWindow(
        kind,
        ids + (hasController ? " controller" : "") + (hasLedger ? " ledger" : ""),
        affectedKeys);
  }

  private static List<String> listIds(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::id).toList();
  }
}
