package dev.gtflow.control.failure;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.control.raft.RaftGroup;
import dev.gtflow.protocol.cluster.NodeInfo;
import java.util.List;

/**
 * Keeps the first few candidates of the next election connected to every server. Opening a thousand
 * connections takes a candidate so long that dozens of others would stand, and dial, meanwhile.
 */
public final class StandbyConnector {

  /** With 45% of the machines lost, one of these survives with probability 99.8%. */
  private static final int STANDBY_COUNT = 8;

  private static final int STEPS_PER_ROUND = 12;

  private final ControlContext context;
  private final RaftGroup raft;
  private final Prober prober;

  public StandbyConnector(ControlContext context, RaftGroup raft, Prober prober) {
    this.context = context;
    this.raft = raft;
    this.prober = prober;
  }

  public void start() {
    pingServers(0);
  }

  private void pingServers(int step) {
    // The replica is empty at the start.
    int serverCount = Math.max(context.seeds().size(), context.replica().getServers().size());
    boolean isLarge = serverCount >= Timeouts.MIN_SPARSE_SERVER_COUNT;
    if (isLarge
        && !raft.isLeader()
        && raft.findLeader().isPresent()
        && raft.computeCandidacyRank() < STANDBY_COUNT) {
      List<NodeInfo> servers = context.listOtherRunningServers();
      for (int index = step; index < servers.size(); index += STEPS_PER_ROUND) {
        prober.probeNode(servers.get(index), context.timeouts().getFailureNanos());
      }
    }
    long delayNanos = context.timeouts().getHeartbeatNanos() * (isLarge ? 1 : STEPS_PER_ROUND);
    context.getLoop().schedule(delayNanos, () -> pingServers((step + 1) % STEPS_PER_ROUND));
  }
}
