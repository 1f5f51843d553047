package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.net.Peer;

/**
 * One process of the cluster.
 *
 * @param machine the failure domain
 * @param incarnation identifies the content of a server's disk; changes when data was lost
 * @param startId identifies one run of the process
 */
public record NodeInfo(
    String id,
    String machine,
    NodeRole role,
    Peer address,
    long incarnation,
    long startId,
    NodeState state,
    long pid,
    String dataDirectory,
    String httpUrl) {
  public boolean isRunning() {
    return state != NodeState.DOWN;
  }

  public NodeInfo withState(NodeState newState) {
    return new NodeInfo(
        id, machine, role, address, incarnation, startId, newState, pid, dataDirectory, httpUrl);
  }
}
