package dev.gtflow.storage.witness;

import dev.gtflow.protocol.cluster.ServerAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The peers that record a server's position, of which {@code quorum} must answer at its start. */
record WitnessSet(List<ServerAddress> peers, int quorum) {
  private static final int MAX_COMPLETE_SIZE = 89;
  private static final int SAMPLE_SIZE = 32;
  // Far below half, so that a random minority of the cluster almost never blocks a start.
  private static final int SAMPLE_QUORUM = 4;

  /** Returns all other servers or, in a large cluster, a pseudorandom sample of them. */
  static WitnessSet select(String nodeId, List<ServerAddress> servers) {
    List<ServerAddress> peers =
        servers.stream()
            .filter(server -> !server.nodeId().equals(nodeId))
            .sorted(Comparator.comparing(ServerAddress::nodeId))
            .toList();
    if (peers.size() <= MAX_COMPLETE_SIZE) {
      return new WitnessSet(peers, (peers.size() + 1) / 2);
    }
    // Rendezvous hashing keeps the sample nearly the same when servers join or leave.
    Comparator<ServerAddress> byRank =
        Comparator.comparingLong(
            peer ->
                new SplittableRandom(((long) nodeId.hashCode() << 32) + peer.nodeId().hashCode())
                    .nextLong());
    return new WitnessSet(peers.stream().sorted(byRank).limit(SAMPLE_SIZE).toList(), SAMPLE_QUORUM);
  }

  /** Returns the same peers, with the address that {@code servers} has for each that it lists. */
  WitnessSet withAddresses(List<ServerAddress> servers) {
    Map<String, ServerAddress> serversById = new HashMap<>();
    servers.forEach(server -> serversById.put(server.nodeId(), server));
    return new WitnessSet(
        peers.stream().map(peer -> serversById.getOrDefault(peer.nodeId(), peer)).toList(), quorum);
  }
}
