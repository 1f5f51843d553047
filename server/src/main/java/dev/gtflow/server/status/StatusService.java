package dev.gtflow.server.status;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.admin.CheckHealth;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.ClusterStatus.FailoverSummary;
import dev.gtflow.protocol.admin.ClusterStatus.FaultTolerance;
import dev.gtflow.protocol.admin.ClusterStatus.NodeSummary;
import dev.gtflow.protocol.admin.GetStatus;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.task.NodeServices;
import dev.gtflow.runtime.task.TaskStatus;
import dev.gtflow.storage.Storage;
import dev.gtflow.storage.Tolerance;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Builds the cluster's status from the local metadata and the nodes' reports. Main loop only. */
public final class StatusService {
  private final NodeServices services;
  private final ControlPlane control;
  private final StatusCollector collector;
  private final Storage storage;
  private CompletableFuture<ClusterStatus> latestStatus = CompletableFuture.completedFuture(null);

  public StatusService(
      NodeServices services, ControlPlane control, Storage storage, StatusCollector collector) {
    this.services = services;
    this.control = control;
    this.collector = collector;
    this.storage = storage;
    services
        .metrics()
        .gauge(
            "gtflow_fault_tolerance",
            "Machines that may fail now without loss of data.",
            () -> storage.getTolerance().present());
    services.messenger().serve(GetStatus.class, Permission.READ, (peer, request) -> getStatus());
    services
        .messenger()
        .serve(
            CheckHealth.class,
            Permission.ANY,
            (peer, request) ->
                CompletableFuture.completedFuture(new CheckHealth.Health(control.isConnected())));
  }

  /** Concurrent callers share one round of requests to the nodes. */
  public CompletableFuture<ClusterStatus> getStatus() {
    if (latestStatus.isDone()) {
      latestStatus =
          collector.collectReports(services.cluster().getNodes()).thenApply(this::createStatus);
    }
    return latestStatus;
  }

  /** Returns the spelling of a constant in a status, such as {@code read-only}. */
  static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private ClusterStatus createStatus(Map<String, StatusCollector.NodeReport> reports) {
    Map<TaskId, TaskStatus> taskStatuses = collector.mergeStatuses(reports.values());
    ClusterView cluster = services.cluster();
    Tolerance tolerance = storage.getTolerance();
    List<String> warnings = new ArrayList<>();
    findClusterProblem(tolerance).ifPresent(warnings::add);
    findSharedMachine().ifPresent(warnings::add);
    reports.forEach(
        (nodeId, report) ->
            report.problem().ifPresent(problem -> warnings.add(nodeId + ": " + problem)));
    reports.values().stream()
        .flatMap(report -> report.unreachableNodeIds().stream())
        .distinct()
        .flatMap(nodeId -> cluster.findNode(nodeId).stream())
        .forEach(
            node ->
                warnings.add(
                    "%s: a client cannot reach it at %s, although other nodes can"
                        .formatted(node.id(), node.address())));
    String leaderId = control.findLeaderId().orElse("");
    return new ClusterStatus(
        cluster.getLocalNodeId(),
        control.isConnected(),
        services.environment().getWallClockMillis(),
        new FaultTolerance(tolerance.configured(), tolerance.present()),
        warnings,
        cluster.getNodes().stream().map(node -> summarizeNode(node, leaderId)).toList(),
        cluster.getJobs().stream()
            .map(job -> new JobSummarizer(cluster, job, taskStatuses).summarizeJob())
            .toList(),
        control.getRecentFailovers().stream()
            .map(
                failover ->
                    new FailoverSummary(
                        failover.timeMillis(),
                        failover.nodeId(),
                        failover.cause(),
                        failover.taskCount()))
            .toList());
  }

  private Optional<String> findClusterProblem(Tolerance tolerance) {
    if (!control.isConnected()) {
      return Optional.of(
          "no controller is reachable, so this status may be stale: a majority of machines is down or cut off");
    } else if (tolerance.present() < 0) {
      return Optional.of(
          "too many machines are down to recover every log; tasks wait for them to return");
    } else if (tolerance.configured() == 0) {
      return Optional.of(
          "fault tolerance is 0: one failed machine stops the cluster and may lose data");
    } else if (tolerance.present() < tolerance.configured()) {
      return Optional.of(
          "fault tolerance is %d instead of %d until all machines are up and repair is complete"
              .formatted(tolerance.present(), tolerance.configured()));
    }
    return Optional.empty();
  }

  private Optional<String> findSharedMachine() {
    Set<String> machines = new HashSet<>();
    return services.cluster().getServers().stream()
        .filter(NodeInfo::isRunning)
        .map(NodeInfo::machine)
        .filter(machine -> !machines.add(machine))
        .findFirst()
        .map(
            machine ->
                "machine "
                    + machine
                    + " runs several servers, so its failure counts several times; set role=worker on all but one");
  }

  private static NodeSummary summarizeNode(NodeInfo node, String leaderId) {
    return new NodeSummary(
        node.id(),
        node.machine(),
        formatConstant(node.role()),
        node.address().toString(),
        node.pid(),
        formatConstant(node.state()),
        node.dataDirectory(),
        node.httpUrl(),
        node.id().equals(leaderId));
  }
}
