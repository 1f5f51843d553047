package dev.gtflow.storage;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.simulator.Simulator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One node's lagging view of a {@link FakeController}. */
final class FakeReplica implements ClusterView, LogCatalog, FailureReporter {
  final List<String> probedNodeIds = new ArrayList<>();

  private final Simulator simulator;
  private final FakeController controller;
  private final EventLoop loop;
  private final String nodeId;
  private final List<Runnable> listeners = new ArrayList<>();
  private FakeController.Snapshot snapshot =
      new FakeController.Snapshot(0, Map.of(), Map.of(), Map.of(), Set.of());

  private long staleUntilNanos;

  FakeReplica(Simulator simulator, FakeController controller, EventLoop loop, String nodeId) {
    this.simulator = simulator;
    this.controller = controller;
    this.loop = loop;
    this.nodeId = nodeId;
  }

  boolean isCurrent() {
    return snapshot.version() == controller.getSnapshot().version();
  }

  /** Withholds new metadata, so that superseded owners do not learn of their successors. */
  void withholdMetadata(long durationNanos) {
    staleUntilNanos = simulator.nowNanos() + durationNanos;
  }

  /** After a delay, applies the controller's present metadata and runs {@code action}. */
  void deliverSnapshot(Runnable action) {
    FakeController.Snapshot committed = controller.getSnapshot();
    loop.schedule(
        Math.max(controller.drawDelayNanos(), staleUntilNanos - simulator.nowNanos()),
        () -> {
          if (committed.version() > snapshot.version()) {
            snapshot = committed;
            listeners.forEach(Runnable::run);
          }
          action.run();
        });
  }

  @Override
  public CompletableFuture<SegmentList> publishSegments(
      LogId log, long epoch, long expectedVersion, List<Segment> segments) {
    CompletableFuture<SegmentList> result = new CompletableFuture<>();
    Runnable reject =
        () -> result.completeExceptionally(new RequestException(STALE_EPOCH, "stale"));
    simulator.schedule(
        controller.drawDelayNanos(),
        () -> {
          Optional<SegmentList> segmentList =
              controller.publishSegments(log, epoch, expectedVersion, segments);
          deliverSnapshot(() -> segmentList.ifPresentOrElse(result::complete, reject));
        });
    return result;
  }

  @Override
  public SegmentList getSegmentList(LogId log) {
    return snapshot.segmentLists().getOrDefault(log, SegmentList.EMPTY);
  }

  @Override
  public Map<LogId, SegmentList> getSegmentLists() {
    return snapshot.segmentLists();
  }

  @Override
  public boolean isDeleted(LogId log) {
    return snapshot.deletedTasks().contains(log.task());
  }

  @Override
  public StripeGroups getStripeGroups() {
    return controller.getStripeGroups();
  }

  @Override
  public int getFeatureLevel() {
    return FormatLevel.CURRENT;
  }

  @Override
  public long getClusterId() {
    return 1;
  }

  @Override
  public String getLocalNodeId() {
    return nodeId;
  }

  @Override
  public long getLocalStartId() {
    return controller.getNode(nodeId).startId();
  }

  @Override
  public Collection<NodeInfo> getNodes() {
    return snapshot.nodes().values();
  }

  @Override
  public Optional<NodeInfo> findNode(String id) {
    return Optional.ofNullable(snapshot.nodes().get(id));
  }

  @Override
  public List<NodeInfo> getServers() {
    return List.copyOf(getNodes());
  }

  @Override
  public Collection<JobInfo> getJobs() {
    return List.of();
  }

  @Override
  public Optional<JobInfo> findJob(long jobId) {
    return Optional.empty();
  }

  @Override
  public Optional<JobInfo> findJob(String name) {
    return Optional.empty();
  }

  @Override
  public Optional<TaskAssignment> findAssignment(TaskId task) {
    return Optional.ofNullable(snapshot.assignments().get(task));
  }

  @Override
  public Collection<TaskAssignment> getLocalAssignments() {
    return List.of();
  }

  @Override
  public Cancellable addListener(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  @Override
  public void reportUnresponsive(String id) {
    probedNodeIds.add(id);
  }

  @Override
  public void requestNewEpoch(TaskId task, long epoch) {
    throw new AssertionError("simulated code cannot block");
  }

  @Override
  public void reportCommitStall(TaskId task, long epoch) {}

  @Override
  public boolean isSuspected(String id) {
    return !id.equals(nodeId) && !findNode(id).map(NodeInfo::isRunning).orElse(false);
  }
}
