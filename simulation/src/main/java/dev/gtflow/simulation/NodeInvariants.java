package dev.gtflow.simulation;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.util.List;
import java.util.function.BiConsumer;

/** What must hold for every running node at all times. A workload checks it every 100 ms. */
final class NodeInvariants {
  // Bounds are checked between invocations, so the output of one batch may exceed them.
  private static final long BOUND_EXCESS_BYTES = 128 << 10;

  /** A replay holds the tail of a checkpoint log, and the flushes that it cannot store yet. */
  private static final long LOG_TAIL_BYTES = 2 << 20;

  /** Each throws a {@link Violation}. */
  private static final List<BiConsumer<SimulatedNode, ClusterShape>> INVARIANTS =
      List.of(
          NodeInvariants::checkTasks,
          NodeInvariants::checkMemoryBudget,
          NodeInvariants::checkStateMemory);

  private NodeInvariants() {}

  static void checkNode(SimulatedNode node, ClusterShape shape) {
    if (node.getProcess().isAlive()) {
      INVARIANTS.forEach(invariant -> invariant.accept(node, shape));
    }
  }

  private static void checkTasks(SimulatedNode node, ClusterShape shape) {
    long maxRetainedBytes = shape.tasks().retainedOutputBytes() + BOUND_EXCESS_BYTES;
    for (TaskStatus status : node.getNode().getTaskStatuses()) {
      if (isSuspendedByFailure(status) || status.retainedOutputBytes() > maxRetainedBytes) {
        throw new Violation(
            "a task of " + node + " is suspended or above its memory bound: " + status);
      }
    }
  }

  /** A new task refuses an upgrade by its suspension, and the administrator judges that refusal. */
  private static boolean isSuspendedByFailure(TaskStatus status) {
    return status.state() == TaskState.SUSPENDED
        && !status.stallCause().orElse("").contains("its keys cannot be checked");
  }

  /** Jobs within their share may add a quarter of the limit, and each task one step of input. */
  private static void checkStateMemory(SimulatedNode node, ClusterShape shape) {
    StateMemory memory = node.getNode().getTaskHost().getStateMemory();
    long excessBytes = memory.getUsedBytes() - memory.getLimitBytes() / 4 * 5 - LOG_TAIL_BYTES;
    if (excessBytes > BOUND_EXCESS_BYTES * (node.getNode().getTaskStatuses().size() + 1)) {
      throw new Violation(
          "the state on %s has %d bytes, with a limit of %d and %d tasks"
              .formatted(
                  node,
                  memory.getUsedBytes(),
                  memory.getLimitBytes(),
                  node.getNode().getTaskStatuses().size()));
    }
  }

  private static void checkMemoryBudget(SimulatedNode node, ClusterShape shape) {
    MemoryBudget budget = node.getProcess().getMemoryBudget();
    long excessBytes = budget.getUsedBytes() - budget.getLimitBytes();
    // An empty journal admits one shard of any size, which a drawn budget may be smaller than.
    int shardBytes = node.getNode().getStorage().getLargestQueuedShardBytes();
    if (shardBytes > budget.getLimitBytes() / 2) {
      excessBytes -= shardBytes;
    }
    if (excessBytes > BOUND_EXCESS_BYTES * node.getNode().getTaskStatuses().size()) {
      throw new Violation(node + " exceeds its memory budget by " + excessBytes + " bytes");
    }
  }
}
