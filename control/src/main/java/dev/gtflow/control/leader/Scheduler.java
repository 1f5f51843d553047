package dev.gtflow.control.leader;

import dev.gtflow.control.balance.LoadBalancer;
import dev.gtflow.control.balance.Surplus;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.overlay.RelayFinder;
import java.util.Map;
import java.util.function.Predicate;

/** Decides when tasks move. {@link Placement} chooses their targets. */
final class Scheduler {

  private final ControlContext context;
  private final MovePreparer preparer;
  private final LoadBalancer balancer = new LoadBalancer();
  private Map<TaskId, Surplus> surpluses = Map.of();
  private long rebalanceNanos;
  private long rebalanceDeadlineNanos = Long.MAX_VALUE;

  Scheduler(ControlContext context, MovePreparer preparer) {
    this.context = context;
    this.preparer = preparer;
  }

  /** Returns the new owners that {@code draft} calls for. */
  Map<TaskId, String> planMoves(Metadata draft, HealthMonitor health) {
    Timeouts timeouts = context.timeouts();
    int nodeCount = draft.getNodeTable().getRecords().size();
    int stepMoveCount = 1 + nodeCount / Tuning.NODES_PER_MOVE;
    Placement placement =
        new Placement(
            draft,
            health,
            RelayFinder.findRelayIds(
                context.replica(),
                node -> draft.getNodeTable().isRunning(node.id(), node.startId())));
    placement.moveDisplacedTasks();
    surpluses = Map.of();
    preparer.removeObsolete(
        draft,
        node ->
            node.isRunning()
                && (health.getCondition(draft, node).rank < Condition.SUSPECTED.rank
                    || placement.getMoves().containsValue(node.id())));
    if (placement.getMoves().size() > stepMoveCount) {
      // A mass failover always gets its whole recovery time.
      rebalanceDeadlineNanos = Long.MAX_VALUE;
    }
    if (!placement.getMoves().isEmpty()) {
      postponeRebalancing(timeouts.getStepNanos() + timeouts.getRecoveryNanos(nodeCount));
    } else if (context.getLoop().nowNanos() >= rebalanceNanos && !preparer.isPreparing()) {
      rebalanceDeadlineNanos = Long.MAX_VALUE;
      boolean isSparse = context.replica().getServers().size() >= Timeouts.MIN_SPARSE_SERVER_COUNT;
      int maxMoveCount =
          isSparse ? Math.min(stepMoveCount, Tuning.MAX_SPARSE_MOVE_COUNT) : stepMoveCount;
      Predicate<TaskId> isPinned = task -> health.isInterrupted(draft, task);
      placement.rebalanceTasks(maxMoveCount, isPinned);
      if (placement.getMoves().isEmpty()) {
        surpluses =
            placement.balanceLoads(balancer, maxMoveCount, isPinned, context.getLoop().nowNanos());
      }
    }
    Map<TaskId, String> moves =
        preparer.selectDueMoves(
            draft, placement.getMoves(), owner -> health.isWorking(draft, owner));
    if (!moves.isEmpty() || !placement.getMoves().isEmpty()) {
      postponeRebalancing(timeouts.getStepNanos());
    }
    return moves;
  }

  /** Returns the parts of tasks that the last step could not move without a split. */
  Map<TaskId, Surplus> getSurpluses() {
    return surpluses;
  }

  /** Delays the next step of rebalancing, whose moves would prolong a recovery. */
  void postponeRebalancing(long delayNanos) {
    long now = context.getLoop().nowNanos();
    rebalanceDeadlineNanos = Math.min(rebalanceDeadlineNanos, now + Tuning.BASE_PENALTY_NANOS);
    rebalanceNanos = Math.min(rebalanceDeadlineNanos, Math.max(rebalanceNanos, now + delayNanos));
  }
}
