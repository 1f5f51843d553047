package dev.gtflow.server.status;

import dev.gtflow.client.ReaderGroups;
import dev.gtflow.control.ControlPlane;
import dev.gtflow.control.metadata.Failover;
import dev.gtflow.protocol.admin.CheckHealth;
import dev.gtflow.protocol.admin.CheckUpgradeSupport;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.ClusterStatus.FailoverSummary;
import dev.gtflow.protocol.admin.ClusterStatus.FaultTolerance;
import dev.gtflow.protocol.admin.ClusterStatus.MovedTask;
import dev.gtflow.protocol.admin.ClusterStatus.NodeSummary;
import dev.gtflow.protocol.admin.DiskUsage;
import dev.gtflow.protocol.admin.GetStatus;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.SinkConsumer;
import dev.gtflow.protocol.admin.StageSeries;
import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.MachineQuota;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.server.access.Caller;
import dev.gtflow.server.upstream.ConsumerStatuses;
import dev.gtflow.storage.node.Storage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the cluster's status from the local metadata and the nodes' reports. Main loop only. */
public final class StatusService {
  private final NodeServices services;
  private final ControlPlane control;
  private final StatusCollector collector;
  private final Supplier<List<ServerAddress>> knownServers;
  private final ToleranceCalculator tolerances;
  private final StageSeriesService series;
  private CompletableFuture<ClusterStatus> latestStatus = CompletableFuture.completedFuture(null);

  /** {@code knownServers} does not depend on the metadata, which a starting node lacks. */
  public StatusService(
      NodeServices services,
      ControlPlane control,
      Storage storage,
      StatusCollector collector,
      Supplier<List<TaskStatus>> localTasks,
      Supplier<List<ServerAddress>> knownServers,
      Authenticator authenticator) {
    this.knownServers = knownServers;
    this.services = services;
    this.control = control;
    this.collector = collector;
    tolerances = new ToleranceCalculator(control, storage);
    series = new StageSeriesService(services, collector, localTasks);
    services
        .metrics()
        .gauge(
            "gtflow_fault_tolerance",
            "Machines that may fail now without loss of data or progress.",
            () ->
                tolerances
                    .computeTolerance(
                        node ->
                            !node.id().equals(services.cluster().getLocalNodeId())
                                || hasIntactDisk(
                                    storage.hasImpairedWrites(), storage.getDiskUsage()),
                        Map.of(),
                        warning -> {})
                    .present());
    services
        .messenger()
        .serve(
            GetStatus.class,
            Permission.READ,
            (peer, request) -> {
              Caller caller = Caller.of(services.messenger().getInboundPrincipal(), authenticator);
              return getStatus().thenApply(caller::filterStatus);
            });
    services
        .messenger()
        .serve(
            CheckHealth.class,
            Permission.ANY,
            (peer, request) ->
                CompletableFuture.completedFuture(new CheckHealth.Health(control.isConnected())));
    services
        .messenger()
        .serve(
            CheckUpgradeSupport.class,
            Permission.ANY,
            (peer, request) ->
                CompletableFuture.completedFuture(new CheckHealth.Health(control.isConnected())));
  }

  /** Concurrent callers share one round of requests to the nodes. */
  public CompletableFuture<ClusterStatus> getStatus() {
    if (latestStatus.isDone()) {
      var reports = collector.collectReports(services.cluster().getNodes());
      var startupReports =
          collector.collectByAddress(control.isConnected() ? List.of() : knownServers.get());
      var consumers = ConsumerStatuses.collectConsumers(services);
      latestStatus =
          CompletableFuture.allOf(reports, startupReports, consumers)
              .thenApply(
                  unused -> createStatus(reports.join(), startupReports.join(), consumers.join()));
    }
    return latestStatus;
  }

  public CompletableFuture<List<StageSeries>> getStageSeries() {
    return series.collectSeries();
  }

  /** Returns the spelling of a constant in a status, such as {@code read-only}. */
  static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private ClusterStatus createStatus(
      Map<String, StatusCollector.NodeReport> reports,
      Map<String, StatusCollector.NodeReport> startupReports,
      Map<Long, List<SinkConsumer>> consumersByJobId) {
    Map<TaskId, TaskStatus> taskStatuses = collector.mergeStatuses(reports.values());
    ClusterView cluster = services.cluster();
    List<String> warnings = new ArrayList<>();
    FaultTolerance tolerance =
        tolerances.computeTolerance(
            node ->
                reports.containsKey(node.id())
                    && reports.get(node.id()).fault().isEmpty()
                    && hasIntactDisk(
                        reports.get(node.id()).hasImpairedWrites(), reports.get(node.id()).disk()),
            reports,
            warnings::add);
    startupReports.keySet().removeAll(reports.keySet());
    startupReports.forEach(
        (nodeId, report) ->
            report.problem().ifPresent(problem -> warnings.add(nodeId + ": " + problem)));
    findSharedMachine().ifPresent(warnings::add);
    findIgnoredSetting().ifPresent(warnings::add);
    for (NodeInfo node : cluster.getNodes()) {
      findProblem(node, reports.get(node.id()))
          .ifPresent(problem -> warnings.add(node.id() + ": " + problem));
    }
    reports.values().stream()
        .flatMap(report -> report.unreachableNodeIds().stream())
        .distinct()
        .flatMap(nodeId -> cluster.findNode(nodeId).stream())
        .forEach(
            node ->
                warnings.add(
                    "%s: a client cannot reach it at %s, although other nodes can"
                        .formatted(node.id(), node.address())));
    cluster
        .getSlowNodes()
        .forEach(
            (nodeId, cause) ->
                warnings.add(
                    nodeId + ": slow, so it gets no tasks until it passes a test; " + cause));
    Map<Long, JobSummary> jobs = new LinkedHashMap<>();
    for (JobInfo job : cluster.getJobs()) {
      jobs.put(
          job.id(),
          new JobSummarizer(cluster, job, taskStatuses)
              .summarizeJob(
                  reports.values().stream()
                      .map(report -> report.partitionings().get(job.id()))
                      .filter(Objects::nonNull)
                      .toList(),
                  cluster
                      .findOwner(ReaderGroups.getCoordinatorTask(job.id()))
                      .map(owner -> reports.get(owner.id()))
                      .map(report -> report.readerGroups().get(job.id()))
                      .orElse(List.of()),
                  consumersByJobId.getOrDefault(job.id(), List.of())));
    }
    int spareVoterCount =
        control
            .getVoters()
            .countSpareVoters(
                cluster.getServers().stream()
                    .filter(node -> reports.containsKey(node.id()))
                    .toList());
    // Without a majority, no controller can record that a node is down.
    String silentState = spareVoterCount >= 0 ? "unreachable" : formatConstant(NodeState.DOWN);
    String leaderId = control.findLeaderId().orElse("");
    return new ClusterStatus(
        cluster.getLocalNodeId(),
        control.isConnected(),
        services.clock().getTimeMillis(),
        tolerance,
        Math.max(0, -spareVoterCount),
        warnings,
        cluster.getNodes().stream()
            .map(
                node ->
                    summarizeNode(
                        node,
                        node.isRunning() && !reports.containsKey(node.id())
                            ? silentState
                            : formatConstant(node.state()),
                        leaderId,
                        reports.containsKey(node.id())
                            ? reports.get(node.id()).disk()
                            : DiskUsage.UNKNOWN))
            .toList(),
        List.copyOf(jobs.values()),
        control.getRecentFailovers().stream()
            .map(
                failover ->
                    new FailoverSummary(
                        failover.timeMillis(),
                        failover.nodeId(),
                        failover.cause(),
                        failover.taskCount(),
                        listMovedTasks(failover, jobs)))
            .toList());
  }

  private static List<MovedTask> listMovedTasks(Failover failover, Map<Long, JobSummary> jobs) {
    Set<TaskId> movedIds = Set.copyOf(failover.tasks());
    List<MovedTask> moved = new ArrayList<>();
    jobs.forEach(
        (jobId, job) ->
            job.tasks().stream()
                .filter(
                    task -> movedIds.contains(new TaskId(jobId, task.group(), task.partition())))
                .map(task -> new MovedTask(job.name(), task.name(), task.node(), task.state()))
                .forEach(moved::add));
    return moved;
  }

  private static boolean hasIntactDisk(boolean hasImpairedWrites, DiskUsage disk) {
    return !hasImpairedWrites && disk.corruptSegmentCount() == 0;
  }

  private static Optional<String> findProblem(
      NodeInfo node, StatusCollector.@Nullable NodeReport report) {
    if (report == null) {
      return node.isRunning() ? Optional.of("does not answer") : Optional.empty();
    }
    return report.fault().isEmpty()
        ? report.problem()
        : Optional.of(
            report.fault()
                + report
                    .problem()
                    .filter(problem -> !problem.equals(report.fault()))
                    .map(problem -> "; " + problem)
                    .orElse(""));
  }

  private Optional<String> findIgnoredSetting() {
    int maxTolerance = services.cluster().getStripeGroups().maxTolerance();
    // A registration below format level 3 reports any higher setting as BASE_MAX_TOLERANCE.
    int minSetting = Math.min(maxTolerance, StripeGroups.BASE_MAX_TOLERANCE);
    return services.cluster().getServers().stream()
        .filter(
            node ->
                node.isRunning()
                    && node.profile().getToleranceSetting()
                        < (node.profile().extraTolerance() > 0 ? maxTolerance : minSetting))
        .findFirst()
        .map(
            node ->
                "%s: max.fault.tolerance is %d, but the cluster uses %d, the highest value of any server"
                    .formatted(node.id(), node.profile().getToleranceSetting(), maxTolerance));
  }

  private Optional<String> findSharedMachine() {
    if (MachineQuota.countMinorityMachines(services.cluster().getServers()) > 0) {
      return Optional.empty();
    }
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

  private static NodeSummary summarizeNode(
      NodeInfo node, String state, String leaderId, DiskUsage disk) {
    return new NodeSummary(
        node.id(),
        node.machine(),
        node.profile().zone(),
        formatConstant(node.role()),
        node.address().toString(),
        node.pid(),
        state,
        node.dataDirectory(),
        node.httpUrl(),
        node.findKafkaAddress().map(Object::toString).orElse(""),
        node.id().equals(leaderId),
        disk);
  }
}
