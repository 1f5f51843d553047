package dev.gtflow.protocol.cluster;

import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Chooses the node of a task's hot standby by rendezvous hashing. That node and any leader derive
 * the same choice from the metadata, so it needs no message and survives an election.
 */
public final class StandbyPlacement {
  /** Takes 5 to 10 s to restore, and longer if the log holds many later changes. */
  private static final long LARGE_STATE_BYTES = 1L << 30;

  private StandbyPlacement() {}

  /** Returns whether a task gets a hot standby without {@code hot.standbys}, if there is room. */
  public static boolean isLargeState(long stateBytes) {
    return stateBytes >= LARGE_STATE_BYTES;
  }

  /** Returns an available node other than {@code owner}, on another machine if possible. */
  public static Optional<NodeInfo> chooseNode(
      TaskId task, NodeInfo owner, Collection<NodeInfo> nodes) {
    long taskBits = (long) task.toString().hashCode() << Integer.SIZE;
    return nodes.stream()
        .filter(node -> node.state() == NodeState.UP && !node.id().equals(owner.id()))
        .max(
            Comparator.comparing((NodeInfo node) -> !node.machine().equals(owner.machine()))
                .thenComparingLong(
                    node -> new SplittableRandom(taskBits + node.id().hashCode()).nextLong()));
  }
}
