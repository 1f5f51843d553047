package dev.gtflow.bench.fault;

import dev.gtflow.bench.check.OutputRecord;
import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.bench.load.LoadRun;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.cli.local.LocalCluster;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;

/** Fails and restores nodes of a local cluster under load. Each action opens a stall window. */
public final class FaultInjector {
  private final LocalCluster cluster;
  private final JobHandle job;
  private final LoadRun run;
  private final Random random;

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
    StallWindow window = openFaultWindow("kill", nodes);
    cluster.killNodes(nodes);
    return window;
  }

  public StallWindow restartNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    StallWindow window = openFaultWindow("restart", nodes);
    cluster.killNodes(nodes);
    cluster.startNodes(nodes);
    return window;
  }

  public StallWindow pauseNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    StallWindow window = openFaultWindow("pause", nodes);
    for (LocalNode node : nodes) {
      cluster.pauseNode(node);
    }
    return window;
  }

  public StallWindow resumeNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    StallWindow window = openWindow("resume", listIds(nodes).toString());
    for (LocalNode node : nodes) {
      cluster.resumeNode(node);
    }
    return window;
  }

  /** Starts nodes and waits until they are ready. The window includes their start-up time. */
  public StallWindow startNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    StallWindow window = openWindow("start", listIds(nodes).toString());
    cluster.startNodes(nodes);
    return window;
  }

  /** Opens a window for an event that may affect every key. */
  public StallWindow openWindow(String kind, String detail) {
    return openWindow(kind, detail, record -> true);
  }

  private StallWindow openWindow(String kind, String detail, Predicate<OutputRecord> isAffected) {
    return run.getLatencies()
        .openWindow(kind, detail, run.getClock().getElapsedNanos(), isAffected);
  }

  private StallWindow openFaultWindow(String kind, List<LocalNode> nodes) {
    List<String> ids = listIds(nodes);
    ClusterStatus status = job.fetchStatus();
    boolean hasController =
        status.nodes().stream().anyMatch(node -> node.controller() && ids.contains(node.id()));
    boolean hasLedger =
        job.listTasks(status, "ledger").stream().anyMatch(task -> ids.contains(task.node()));
    return openWindow(
        kind,
        ids + (hasController ? " controller" : "") + (hasLedger ? " ledger" : ""),
        new AffectedKeys(status.findJob(job.getName()).orElseThrow(), ids));
  }

  private static List<String> listIds(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::id).toList();
  }
}
