package dev.gtflow.protocol.overlay;

import dev.gtflow.protocol.cluster.ClusterView;
import java.util.HashSet;
import java.util.Set;

/** Tells other components which servers the overlay keeps busy. */
public final class RelayFinder {
  private RelayFinder() {}

  /** Returns the regular relays of all cells with default settings; none in a small cluster. */
  public static Set<String> findRelayIds(ClusterView view) {
    Set<String> relayIds = new HashSet<>();
    if (view.getServers().size() >= CellMap.MIN_LARGE_SERVER_COUNT) {
      CellMap cells = new CellMap(view, Topology.AUTO);
      for (int cell = 0; cell < cells.getCellCount(); cell++) {
        cells.listRelays(cell, 0).stream()
            .limit(RelaySelector.STANDBY_COLUMN_COUNT)
            .forEach(relay -> relayIds.add(relay.node.id()));
      }
    }
    return relayIds;
  }
}
