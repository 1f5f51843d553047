package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.ClockSteps;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.MachineQuota;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the metadata. Raft and other replicas may feed it in any mixture: both supply
 * the same committed batches, and those already applied are skipped.
 */
public final class Replica implements ClusterView {
  private static final int MAX_HISTORY_COUNT = 256;
  private static final int MAX_HISTORY_BYTES = 1 << 20;

  private final EventLoop loop;
  private final String localNodeId;
  private final long localStartId;
  private final List<Runnable> listeners = new ArrayList<>();

  /** Every batch after {@code historyBaseIndex}. */
  private final NavigableMap<Long, Bytes> history = new TreeMap<>();

  private long historyBaseIndex;
  private long historyBytes;
  private Metadata metadata = Metadata.createEmpty();
  private boolean isNotificationPending;
  private @Nullable Bytes cachedSnapshot;

  private @Nullable NavigableMap<String, NodeInfo> cachedServersByMachine;
  private @Nullable MachineQuota cachedMachineQuota;
  private @Nullable List<TaskAssignment> cachedLocalAssignments;

  public Replica(EventLoop loop, String localNodeId, long localStartId) {
    this.loop = loop;
    this.localNodeId = localNodeId;
    this.localStartId = localStartId;
  }

  /** Returns the present state, which the caller must neither change nor retain. */
  public Metadata getMetadata() {
    return metadata;
  }

  /** Returns whether the metadata shows this run of this node as running. */
  public boolean isRegistered() {
    return metadata.getNodeTable().isRunning(localNodeId, localStartId);
  }

  /**
   * Returns the run that has replaced {@code startId}.
   *
   * @param registeredIndex an index at which the metadata showed {@code startId}, or 0 if none did
   */
  public Optional<NodeInfo> findLaterRun(String nodeId, long startId, long registeredIndex) {
    return registeredIndex == 0 || metadata.getIndex() < registeredIndex
        ? Optional.empty()
        : findNode(nodeId).filter(node -> node.startId() != startId);
  }

  /** Returns the server that watches a worker: its machine's, or while that is down, the next. */
  public Optional<NodeInfo> findWatcher(NodeInfo worker) {
    if (cachedServersByMachine == null) {
      cachedServersByMachine =
          getServers().stream()
              .filter(NodeInfo::isRunning)
              .collect(
                  Collectors.toMap(
                      NodeInfo::machine, server -> server, (first, second) -> first, TreeMap::new));
    }
    Map.Entry<String, NodeInfo> watcher = cachedServersByMachine.ceilingEntry(worker.machine());
    return Optional.ofNullable(watcher != null ? watcher : cachedServersByMachine.firstEntry())
        .map(Map.Entry::getValue);
  }

  /** Applies a committed batch. Every earlier batch must have been applied. */
  public void applyBatch(long index, Bytes batch) {
    if (index <= metadata.getIndex()) {
      return;
    }
    for (Command command : MetadataCodec.decodeValue(Command.Batch.class, batch).commands()) {
      metadata.applyCommand(index, command);
    }
    history.put(index, batch);
    historyBytes += batch.length();
    while (history.size() > MAX_HISTORY_COUNT || historyBytes > MAX_HISTORY_BYTES) {
      Map.Entry<Long, Bytes> oldest = history.pollFirstEntry();
      historyBaseIndex = oldest.getKey();
      historyBytes -= oldest.getValue().length();
    }
    publishChange();
  }

  /** Adopts {@code snapshot} if it is ahead of this replica. */
  public void installSnapshot(Bytes snapshot) {
    Metadata.Snapshot decoded = MetadataCodec.decodeValue(Metadata.Snapshot.class, snapshot);
    if (decoded.index() > metadata.getIndex()) {
      metadata = new Metadata(decoded);
      history.clear();
      historyBytes = 0;
      historyBaseIndex = decoded.index();
      publishChange();
    }
  }

  public Bytes encodeSnapshot() {
    if (cachedSnapshot == null) {
      cachedSnapshot =
          MetadataCodec.encodeValue(
              Metadata.Snapshot.class, metadata.toSnapshot(), getFeatureLevel());
    }
    return cachedSnapshot;
  }

  /** Returns what a replica at {@code appliedIndex} lacks. */
  public MetadataUpdate createUpdate(long appliedIndex) {
    return appliedIndex < historyBaseIndex
        ? new MetadataUpdate(Optional.of(encodeSnapshot()), Map.of())
        : new MetadataUpdate(Optional.empty(), new TreeMap<>(history.tailMap(appliedIndex, false)));
  }

  public void applyUpdate(MetadataUpdate update) {
    update.snapshot().ifPresent(this::installSnapshot);
    update.batches().forEach(this::applyBatch);
  }

  private void publishChange() {
    cachedSnapshot = null;

    cachedServersByMachine = null;
    cachedMachineQuota = null;
    cachedLocalAssignments = null;
    notifyListeners();
  }

  /** Runs the listeners soon, once for any number of calls. */
  public void notifyListeners() {
    if (!isNotificationPending) {
      isNotificationPending = true;
      loop.execute(
          () -> {
            isNotificationPending = false;
            for (Runnable listener : List.copyOf(listeners)) {
              // An earlier listener may have cancelled this one.
              if (listeners.contains(listener)) {
                listener.run();
              }
            }
          });
    }
  }

  /** Returns a future that completes when {@code condition} first holds, now or after a change. */
  public CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Runnable check =
        () -> {
          if (condition.getAsBoolean()) {
            result.complete(null);
          }
        };
    Cancellable registration = addListener(check);
    Futures.onCompletion(result, (ignored, failure) -> registration.cancel());
    check.run();
    return result;
  }

  @Override
  public Cancellable addListener(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  @Override
  public long getClusterId() {
    return getMetadata().getClusterId();
  }

  @Override
  public long getHistoryId() {
    return metadata.getLineage().historyId();
  }

  @Override
  public int getFeatureLevel() {
    // The stored level is lower until this release has committed its first term.
    return Math.max(FormatLevel.MIN_RUNNING, getMetadata().getFeatureLevel());
  }

  @Override
  public String getLocalNodeId() {
    return localNodeId;
  }

  @Override
  public long getLocalStartId() {
    return localStartId;
  }

  @Override
  public List<NodeInfo> getNodes() {
    return metadata.getNodeTable().getNodes();
  }

  @Override
  public Optional<NodeInfo> findNode(String nodeId) {
    return metadata.getNodeTable().findNode(nodeId);
  }

  @Override
  public List<NodeInfo> getServers() {
    return metadata.getNodeTable().listServers();
  }

  @Override
  public Set<String> getContendedNodeIds() {
    return metadata.getHealthTable().getContendedNodeIds();
  }

  @Override
  public Map<String, String> getSlowNodes() {
    return metadata.getHealthTable().getSlowNodes();
  }

  @Override
  public long getStateBytes(TaskId task) {
    return metadata.getHealthTable().getStateBytes(task);
  }

  @Override
  public long getResidentStateBytes(TaskId task) {
    return metadata.getResidentStateBytes(task);
  }

  @Override
  public Optional<String> findSuspensionCause(TaskId task) {
    return metadata.getHealthTable().findSuspensionCause(task);
  }

  @Override
  public StripeGroups getStripeGroups() {
    return metadata.getStripeGroups();
  }

  @Override
  public ClockSteps getClockSteps() {
    return metadata.getClockSteps();
  }

  @Override
  public MachineQuota getMachineQuota() {
    if (cachedMachineQuota == null) {
      cachedMachineQuota = metadata.computeMachineQuota(getServers());
    }
    return cachedMachineQuota;
  }

  @Override
  public List<JobInfo> getJobs() {
    return metadata.getJobTable().getJobs();
  }

  @Override
  public Optional<JobInfo> findJob(long jobId) {
    return metadata.getJobTable().findJob(jobId);
  }

  @Override
  public Optional<JobInfo> findJob(String name) {
    return metadata.getJobTable().findJob(name);
  }

  @Override
  public Optional<TaskAssignment> findAssignment(TaskId task) {
    return metadata.getJobTable().findAssignment(task);
  }

  @Override
  public List<TaskAssignment> getLocalAssignments() {
    if (cachedLocalAssignments == null) {
      cachedLocalAssignments =
          metadata.getJobTable().getAssignments().stream()
              .filter(
                  owner -> owner.startId() == localStartId && owner.nodeId().equals(localNodeId))
              .toList();
    }
    return cachedLocalAssignments;
  }
}
