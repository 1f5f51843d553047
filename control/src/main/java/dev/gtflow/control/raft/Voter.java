package dev.gtflow.control.raft;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.net.Peer;

/** A member of the Raft group. A server that lost its Raft store is a different voter. */
public record Voter(String nodeId, long incarnation, Peer address) {
  public static Voter of(NodeInfo server) {
    return new Voter(server.id(), server.voterIncarnation(), server.address());
  }

  Member toMember() {
    return new Member(nodeId, incarnation);
  }
}
