package dev.gtflow.control.raft;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.net.Peer;
import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;

/** A member of the Raft group. A server that lost data is a different voter. */
public record Voter(String nodeId, long incarnation, Peer address) implements RaftEndpoint {
  public static Voter of(NodeInfo server) {
    return new Voter(server.id(), server.incarnation(), server.address());
  }

  static List<Voter> castAll(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().map(Voter.class::cast).toList();
  }

  Member toMember() {
    return new Member(nodeId, incarnation);
  }

  @Override
  public Object getId() {
    return nodeId;
  }
}
