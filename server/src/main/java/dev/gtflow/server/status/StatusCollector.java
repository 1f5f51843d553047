package dev.gtflow.server.status;

import dev.gtflow.protocol.admin.DiskUsage;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.task.NodeServices;
import dev.gtflow.runtime.task.TaskStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Gathers what only each node knows, with one request per node. Main loop only. */
public final class StatusCollector {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  // Opening 1,000 connections in one pass would block the main loop for seconds.
  private static final int REQUESTS_PER_BATCH = 16;
  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  @MessageType(id = 530, urgent = true)
  record GetNodeReport() implements Message {}

  /**
   * What a node knows about itself.
   *
   * @param fault why it fails its self-check, or empty; without a majority the metadata lacks this
   * @param problem a lesser problem with its storage
   * @param unreachableNodeIds the nodes that clients have reported to it
   */
  public record NodeReport(
      List<TaskStatus> tasks,
      String fault,
      Optional<String> problem,
      DiskUsage disk,
      List<String> unreachableNodeIds) {}

  private final ClusterView cluster;
  private final Messenger messenger;
  private final EventLoop loop;

  /** Also serves {@code localReport} to other nodes. */
  public StatusCollector(NodeServices services, Supplier<NodeReport> localReport) {
    cluster = services.cluster();
    loop = services.getMainLoop();
    messenger = services.messenger();
    messenger.serve(
        GetNodeReport.class,
        Permission.NODE,
        (peer, request) -> CompletableFuture.completedFuture(localReport.get()));
  }

  /** Returns the statuses of those {@code tasks} whose owners answer in time. Never fails. */
  public CompletableFuture<Map<TaskId, TaskStatus>> collectStatuses(Collection<TaskId> tasks) {
    Set<TaskId> selection = new HashSet<>(tasks);
    List<NodeInfo> owners =
        tasks.stream().flatMap(task -> cluster.findOwner(task).stream()).distinct().toList();
    return collectReports(owners)
        .thenApply(
            reports -> {
              Map<TaskId, TaskStatus> statuses = mergeStatuses(reports.values());
              statuses.keySet().retainAll(selection);
              return statuses;
            });
  }

  /** Returns the reports of those running {@code nodes} that answer in time. */
  CompletableFuture<Map<String, NodeReport>> collectReports(Collection<NodeInfo> nodes) {
    Map<String, NodeReport> reports = new TreeMap<>();
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    CompletableFuture<Void> batchStart = CompletableFuture.completedFuture(null);
    for (NodeInfo node : nodes.stream().filter(NodeInfo::isRunning).toList()) {
      requests.add(
          batchStart
              .thenCompose(started -> requestReport(node))
              .thenAccept(report -> reports.put(node.id(), report))
              .exceptionally(failure -> null));
      if (requests.size() % REQUESTS_PER_BATCH == 0) {
        batchStart =
            batchStart.thenRunAsync(
                () -> {}, action -> loop.schedule(BATCH_INTERVAL_NANOS, action));
      }
    }
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> reports);
  }

  /** Omits statuses of superseded epochs. */
  Map<TaskId, TaskStatus> mergeStatuses(Collection<NodeReport> reports) {
    Map<TaskId, TaskStatus> statuses = new TreeMap<>();
    reports.stream()
        .flatMap(report -> report.tasks().stream())
        .filter(
            status ->
                cluster
                    .findAssignment(status.task())
                    .filter(assignment -> assignment.epoch() == status.epoch())
                    .isPresent())
        .forEach(status -> statuses.put(status.task(), status));
    return statuses;
  }

  private CompletableFuture<NodeReport> requestReport(NodeInfo node) {
    return messenger.call(
        node.address(), new GetNodeReport(), NodeReport.class, CALL_TIMEOUT_NANOS);
  }
}
