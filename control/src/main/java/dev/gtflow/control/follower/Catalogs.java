package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.Change;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The catalogs: reads come from the replica, and changes go through the {@link CommandClient}. */
public final class Catalogs implements LogCatalog, JobCatalog, NodeCatalog {
  private final Replica replica;
  private final CommandClient client;

  public Catalogs(Replica replica, CommandClient client) {
    this.replica = replica;
    this.client = client;
  }

  @Override
  public SegmentList getSegmentList(LogId log) {
    return getSegmentLists().getOrDefault(log, SegmentList.EMPTY);
  }

  @Override
  public Map<LogId, SegmentList> getSegmentLists() {
    return replica.getMetadata().getJobTable().getSegmentLists();
  }

  @Override
  public boolean isDeleted(LogId log) {
    return replica.getMetadata().getJobTable().isDeleted(log.task());
  }

  @Override
  public CompletableFuture<SegmentList> publishSegments(
      LogId log, long epoch, long expectedVersion, List<Segment> segments) {
    List<Segment> published = List.copyOf(segments);
    return client
        .submitChange(
            new Change.PublishSegments(log, epoch, expectedVersion, published).encodeSegments())
        .thenApply(outcome -> new SegmentList(expectedVersion + 1, published));
  }

  @Override
  public CompletableFuture<JobInfo> createJob(
      String name, JobState state, List<TaskGroup> groups, Bytes definition) {
    long jobId = replica.getMetadata().getJobTable().getNextJobId();
    return updateJob(new JobInfo(jobId, name, 0, state, List.copyOf(groups), definition), false);
  }

  @Override
  public CompletableFuture<JobInfo> updateJob(JobInfo job, boolean restartTasks) {
    return client
        .submitChange(new Change.UpdateJob(removeLayouts(job), restartTasks, Optional.empty()))
        .thenApply(outcome -> job.withNextVersion());
  }

  @Override
  public CompletableFuture<JobInfo> updateUnmovedJob(JobInfo job, long expectedEpochSum) {
    return client
        .submitChange(new Change.UpdateJob(removeLayouts(job), true, Optional.of(expectedEpochSum)))
        .thenApply(outcome -> job.withNextVersion());
  }

  @Override
  public CompletableFuture<Void> changeRanges(long jobId, int groupId, RangeStep step) {
    return client
        .submitChange(new Change.ChangeRanges(jobId, groupId, step, Optional.empty()))
        .thenAccept(outcome -> {});
  }

  @Override
  public CompletableFuture<Void> beginRangeChange(JobInfo job, int groupId, RangeStep.Begin step) {
    return client
        .submitChange(new Change.ChangeRanges(job.id(), groupId, step, Optional.of(job.version())))
        .thenAccept(outcome -> {});
  }

  @Override
  public CompletableFuture<Void> deleteJob(long jobId) {
    return client.submitChange(new Change.DeleteJob(jobId)).thenAccept(outcome -> {});
  }

  @Override
  public CompletableFuture<Void> restartTask(TaskId task, long epoch) {
    return client.submitChange(new Change.RestartTask(task, epoch)).thenAccept(outcome -> {});
  }

  @Override
  public CompletableFuture<Void> raiseEpochs(long jobId, long minEpoch) {
    return client.submitChange(new Change.RaiseEpochs(jobId, minEpoch)).thenAccept(outcome -> {});
  }

  @Override
  public CompletableFuture<Void> recordTime(ClockReading reading, boolean isAfterOutage) {
    return client
        .submitChange(new Change.RecordTime(reading, isAfterOutage))
        .thenAccept(outcome -> {});
  }

  @Override
  public Optional<ClockReading> findRecordedTime() {
    return replica.getMetadata().getJobTable().findRecordedTime();
  }

  @Override
  public CompletableFuture<Void> drainNode(String nodeId) {
    return client
        .submitChange(new Change.DrainNode(nodeId, false))
        .thenCompose(outcome -> replica.waitUntil(() -> hasDrainEnded(nodeId)));
  }

  @Override
  public CompletableFuture<Void> removeNode(String nodeId) {
    return client
        .submitChange(new Change.DrainNode(nodeId, true))
        .thenCompose(
            outcome ->
                replica.waitUntil(
                    () ->
                        replica
                            .findNode(nodeId)
                            .map(node -> node.state() == NodeState.UP)
                            .orElse(true)));
  }

  @Override
  public CompletableFuture<Void> finalizeUpgrade() {
    int level =
        replica.getNodes().stream().mapToInt(node -> node.profile().formatLevel()).max().orElse(0);
    return client.submitChange(new Change.RaiseFeatureLevel(level)).thenAccept(outcome -> {});
  }

  /** An update keeps the stored layouts of existing groups, so they need not fit in a proposal. */
  private JobInfo removeLayouts(JobInfo job) {
    Optional<JobInfo> stored = replica.findJob(job.id());
    List<TaskGroup> groups =
        job.groups().stream()
            .map(
                group ->
                    stored.flatMap(old -> old.findGroup(group.id())).isPresent()
                        ? new TaskGroup(group.id(), group.kind(), group.partitionCount())
                        : group)
            .toList();
    return job.withContent(job.state(), groups, job.definition());
  }

  private boolean hasDrainEnded(String nodeId) {
    Metadata metadata = replica.getMetadata();
    boolean mustYieldLeadership =
        metadata.getLeaderId().equals(nodeId)
            && replica.getServers().stream().anyMatch(server -> server.state() == NodeState.UP);
    return (metadata.getJobTable().countTasks(nodeId) == 0 && !mustYieldLeadership)
        || replica.findNode(nodeId).filter(node -> node.state() == NodeState.UP).isPresent();
  }
}
