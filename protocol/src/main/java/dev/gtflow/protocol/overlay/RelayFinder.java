package dev.gtflow.protocol.overlay;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Tells other components which servers the overlay keeps busy. */
public final class RelayFinder {
  private RelayFinder() {}

  /**
   * Returns the regular relays of all cells with default settings; none in a small cluster.
   *
   * @param isRunning false for the servers that are about to be declared down
   */
  public static Set<String> findRelayIds(ClusterView view, Predicate<NodeInfo> isRunning) {
    Set<String> relayIds = new HashSet<>();
    if (view.getServers().size() >= CellMap.MIN_LARGE_SERVER_COUNT) {
      CellMap cells = new CellMap(view, Topology.AUTO);
      for (int cell = 0; cell < cells.getCellCount(); cell++) {
        cells.listRelays(cell, 0).stream()
            .filter(relay -> isRunning.test(relay.node))
            .limit(RelaySelector.STANDBY_COLUMN_COUNT)
            .forEach(relay -> relayIds.add(relay.node.id()));
      }
    }
    return relayIds;
  }
}
