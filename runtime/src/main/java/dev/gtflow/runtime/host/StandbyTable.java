package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.PrepareMove;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The standbys that prepare planned moves to this node. Main loop only. */
final class StandbyTable {

  private final NodeServices services;
  private final ClusterView cluster;
  private final BiFunction<TaskId, Long, Optional<TaskSpec>> specFactory;
  private final Function<TaskSpec, Standby> standbyFactory;
  private final Map<TaskId, Standby> standbys = new LinkedHashMap<>();

  private long historyId;

  StandbyTable(
      NodeServices services,
      BiFunction<TaskId, Long, Optional<TaskSpec>> specFactory,
      Function<TaskSpec, Standby> standbyFactory) {
    this.services = services;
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

  void discardJobStandbys(long jobId, String reason) {
    List.copyOf(standbys.values()).stream()
        .filter(standby -> standby.getSpec().id().jobId() == jobId)
        .forEach(standby -> discardStandby(standby, reason));
  }

  void close() {
    standbys.values().forEach(standby -> standby.discard("the node is stopping"));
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
    services
        .getMainLoop()
        .schedule(
            2 * PrepareMove.TIMEOUT_NANOS, () -> discardStandby(standby, "its move has expired"));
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
