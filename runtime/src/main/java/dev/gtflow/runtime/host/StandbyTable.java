package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.PrepareMove;
import dev.gtflow.protocol.cluster.StandbyPlacement;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.StateMemory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** This node's standbys: those for planned moves, and the hot ones. Main loop only. */
final class StandbyTable {
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final NodeServices services;
  private final ClusterView cluster;
  private final StateMemory stateMemory;
  private final BiFunction<TaskId, Long, Optional<TaskSpec>> specFactory;
  private final Function<TaskSpec, Standby> standbyFactory;
  private final Map<TaskId, Standby> standbys = new LinkedHashMap<>();

  /** The owner's epoch of each task whose hot standby belongs on this node. */
  private Map<TaskId, Long> hotEpochs = Map.of();

  /** The owner's epoch of each task whose copy was discarded for lack of memory. */
  private final Map<TaskId, Long> oversizedEpochs = new LinkedHashMap<>();

  private long historyId;

  StandbyTable(
      NodeServices services,
      StateMemory stateMemory,
      BiFunction<TaskId, Long, Optional<TaskSpec>> specFactory,
      Function<TaskSpec, Standby> standbyFactory) {
    this.services = services;
    this.stateMemory = stateMemory;
    this.specFactory = specFactory;
    this.standbyFactory = standbyFactory;
    cluster = services.cluster();
  }

  CompletableFuture<PrepareMove.Response> prepareMove(PrepareMove request) {
    startStandby(request.task(), request.epoch());
    Standby standby = standbys.get(request.task());
    return standby == null
        ? CompletableFuture.completedFuture(new PrepareMove.Response())
        : standby.whenReady();
  }

  /** Returns false if no standby can run the assignment that {@code spec} describes. */
  boolean promoteStandby(TaskSpec spec) {
    Standby standby = standbys.remove(spec.id());
    if (standby != null && historyId == cluster.getHistoryId() && standby.canRun(spec)) {
      standby.promote();
      return true;
    }
    if (standby != null) {
      standby.discard("its copy is outdated");
    }
    return false;
  }

  void discardOutdatedStandbys() {
    boolean isNewHistory = historyId != cluster.getHistoryId();
    historyId = cluster.getHistoryId();
    for (Standby standby : List.copyOf(standbys.values())) {
      TaskSpec spec = standby.getSpec();
      if (isNewHistory
          || !isRemoteEpoch(spec.id(), spec.epoch() - 1)
          || cluster.findJob(spec.id().jobId()).orElseThrow().version() != spec.job().version()) {
        discardStandby(standby, "its copy is outdated");
      }
    }
  }

  /**
   * Starts and discards hot standbys as {@link StandbyPlacement} assigns them. Without {@code
   * includesAllTasks}, only tasks with large state get one.
   */
  void updateHotStandbys(boolean includesAllTasks) {
    Map<TaskId, Long> previousEpochs = hotEpochs;
    hotEpochs = new LinkedHashMap<>();
    oversizedEpochs.entrySet().removeIf(entry -> !isRemoteEpoch(entry.getKey(), entry.getValue()));
    for (JobInfo job : cluster.getJobs()) {
      job.groups().stream()
          .filter(group -> group.kind() == TaskGroup.Kind.CHAIN)
          .flatMap(group -> group.listRoutedTasks(job.id()).stream())
          .flatMap(task -> cluster.findAssignment(task).stream())
          .filter(owner -> includesAllTasks || shouldCopyLargeState(owner))
          .filter(this::isHotStandbyLocal)
          .forEach(owner -> hotEpochs.put(owner.task(), owner.epoch()));
    }
    for (Standby standby : List.copyOf(standbys.values())) {
      TaskId task = standby.getSpec().id();
      if (previousEpochs.containsKey(task) && !hotEpochs.containsKey(task)) {
        discardStandby(standby, "its copy belongs on another node");
      }
    }
    hotEpochs.forEach(this::startStandby);
  }

  void discardJobStandbys(long jobId, String reason) {
    List.copyOf(standbys.values()).stream()
        .filter(standby -> standby.getSpec().id().jobId() == jobId)
        .forEach(standby -> discardStandby(standby, reason));
  }

  void close() {
    standbys.values().forEach(standby -> standby.discard("the node is stopping"));
  }

  /** The copy must leave a quarter of the limit free, beside this node's tasks and other copies. */
  private boolean shouldCopyLargeState(TaskAssignment owner) {
    long stateBytes = cluster.getResidentStateBytes(owner.task());
    if (!StandbyPlacement.isLargeState(stateBytes) || oversizedEpochs.containsKey(owner.task())) {
      return false;
    }
    long usedBytes =
        Stream.concat(
                cluster.getLocalAssignments().stream().map(TaskAssignment::task),
                hotEpochs.keySet().stream())
            .mapToLong(cluster::getResidentStateBytes)
            .sum();
    return cluster
        .findNode(cluster.getLocalNodeId())
        .filter(node -> usedBytes + stateBytes <= node.profile().stateLimitBytes() / 4 * 3)
        .isPresent();
  }

  private boolean isHotStandbyLocal(TaskAssignment assignment) {
    return cluster
        .findNode(assignment.nodeId())
        .flatMap(owner -> StandbyPlacement.chooseNode(assignment.task(), owner, cluster.getNodes()))
        .filter(node -> node.id().equals(cluster.getLocalNodeId()))
        .isPresent();
  }

  private void startStandby(TaskId task, long ownerEpoch) {
    if (isRemoteEpoch(task, ownerEpoch) && !standbys.containsKey(task)) {
      specFactory
          .apply(task, ownerEpoch + 1)
          .filter(spec -> spec.job().state() == JobState.RUNNING && spec.isCheckpointed())
          // A child may yet discard its log, and a closed parent has no state.
          .filter(spec -> spec.listUnimportedParents().isEmpty() && !spec.isClosed())
          .map(standbyFactory)
          .ifPresent(this::addStandby);
    }
  }

  private void addStandby(Standby standby) {
    standbys.put(standby.getSpec().id(), standby);
    reviewStandby(standby, services.getMainLoop().nowNanos() + 2 * PrepareMove.TIMEOUT_NANOS);
  }

  /** A hot standby must not pause the input of running tasks. Any other one expires. */
  private void reviewStandby(Standby standby, long expiryNanos) {
    TaskId task = standby.getSpec().id();
    if (hotEpochs.containsKey(task) && stateMemory.isScarce()) {
      oversizedEpochs.put(task, standby.getSpec().epoch() - 1);
      discardStandby(standby, "the keyed state of this node is near its limit");
    } else if (!hotEpochs.containsKey(task) && services.getMainLoop().nowNanos() >= expiryNanos) {
      discardStandby(standby, "its move has expired");
    } else if (standbys.get(task) == standby) {
      services
          .getMainLoop()
          .schedule(REVIEW_INTERVAL_NANOS, () -> reviewStandby(standby, expiryNanos));
    }
  }

  private void discardStandby(Standby standby, String reason) {
    if (standbys.remove(standby.getSpec().id(), standby)) {
      standby.discard(reason);
    }
  }

  /** Returns whether another node owns {@code task} in {@code epoch}. */
  private boolean isRemoteEpoch(TaskId task, long epoch) {
    return cluster
        .findAssignment(task)
        .filter(owner -> owner.epoch() == epoch && !owner.nodeId().equals(cluster.getLocalNodeId()))
        .isPresent();
  }
}
