package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;

/** One node's copy of the metadata, which a test controls. */
public final class MemoryClusterView implements ClusterView, FailureReporter {
  private final String localNodeId;
  private JobInfo job;
  private final Map<String, NodeInfo> nodes;
  private final List<Runnable> listeners = new ArrayList<>();
  private Map<TaskId, TaskAssignment> assignments = Map.of();
  private long version;
  private LongConsumer epochRequestListener =
      epoch -> {
        throw new AssertionError("simulated code cannot block");
      };

  public MemoryClusterView(String localNodeId, JobInfo job, Map<String, NodeInfo> nodes) {
    this.localNodeId = localNodeId;
    this.job = job;
    this.nodes = nodes;
  }

  void setEpochRequestListener(LongConsumer listener) {
    epochRequestListener = listener;
  }

  public void applyAssignments(
      long newVersion, JobInfo newJob, Map<TaskId, TaskAssignment> newAssignments) {
    if (newVersion > version) {
      version = newVersion;
      job = newJob;
      assignments = newAssignments;
      listeners.forEach(Runnable::run);
    }
  }

  @Override
  public long getClusterId() {
    return 1;
  }

  @Override
  public String getLocalNodeId() {
    return localNodeId;
  }

  @Override
  public long getLocalStartId() {
    return 1;
  }

  @Override
  public Collection<NodeInfo> getNodes() {
    return nodes.values();
  }

  @Override
  public Optional<NodeInfo> findNode(String nodeId) {
    return Optional.ofNullable(nodes.get(nodeId));
  }

  @Override
  public List<NodeInfo> getServers() {
    return List.of();
  }

  @Override
  public Collection<JobInfo> getJobs() {
    return List.of(job);
  }

  @Override
  public Optional<JobInfo> findJob(long jobId) {
    return Optional.of(job);
  }

  @Override
  public Optional<JobInfo> findJob(String name) {
    return Optional.of(job).filter(each -> each.name().equals(name));
  }

  @Override
  public Optional<TaskAssignment> findAssignment(TaskId task) {
    return Optional.ofNullable(assignments.get(task));
  }

  @Override
  public Collection<TaskAssignment> getLocalAssignments() {
    return assignments.values().stream().filter(each -> each.nodeId().equals(localNodeId)).toList();
  }

  @Override
  public Cancellable addListener(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  @Override
  public void reportUnresponsive(String nodeId) {}

  @Override
  public void requestNewEpoch(TaskId task, long epoch) {
    epochRequestListener.accept(epoch);
  }

  @Override
  public void reportCommitStall(TaskId task, long epoch) {}

  @Override
  public boolean isSuspected(String nodeId) {
    return false;
  }
}
