package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.NodeInfo;
import java.util.List;

/**
 * The Raft membership as the leader last published it, so that workers know it too.
 *
 * @param voterCount includes voters whose servers were removed or have lost their disks
 * @param nonVoterIds the servers whose present incarnation has no vote
 */
public record VoterSummary(int voterCount, List<String> nonVoterIds) {
  static final VoterSummary EMPTY = new VoterSummary(0, List.of());

  /** Returns how many of {@code healthyServers} may fail before no majority is left. */
  public int countSpareVoters(List<NodeInfo> healthyServers) {
    long healthyCount =
        healthyServers.stream().filter(server -> !nonVoterIds.contains(server.id())).count();
    return (int) healthyCount - (voterCount / 2 + 1);
  }
}
