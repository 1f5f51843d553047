package dev.gtflow.server.identity;

import dev.gtflow.protocol.net.ServerAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Chooses the peers that record a server's writes. Two servers witness each other, or neither. */
final class WitnessSelector {
  /** Up to this size, every server witnesses every other. */
  static final int MAX_COMPLETE_SERVER_COUNT = 90;

  private static final int NEIGHBOR_COUNT_PER_SIDE = 16;

  // By hash, because servers with adjacent identifiers tend to fail together.
  private static final Comparator<ServerAddress> RING_ORDER =
      Comparator.<ServerAddress>comparingLong(
              server -> new SplittableRandom(server.nodeId().hashCode()).nextLong())
          .thenComparing(ServerAddress::nodeId);

  private WitnessSelector() {}

  /** Returns all other servers or, in a large cluster, the neighbors on a ring. */
  static List<ServerAddress> selectWitnesses(ServerAddress subject, List<ServerAddress> servers) {
    List<ServerAddress> ring =
        servers.stream()
            .filter(server -> !server.nodeId().equals(subject.nodeId()))
            .sorted(RING_ORDER)
            .toList();
    if (servers.size() <= MAX_COMPLETE_SERVER_COUNT) {
      return ring;
    }
    int index = -Collections.binarySearch(ring, subject, RING_ORDER) - 1;
    return IntStream.range(index - NEIGHBOR_COUNT_PER_SIDE, index + NEIGHBOR_COUNT_PER_SIDE)
        .mapToObj(neighborIndex -> ring.get(Math.floorMod(neighborIndex, ring.size())))
        .toList();
  }
}
