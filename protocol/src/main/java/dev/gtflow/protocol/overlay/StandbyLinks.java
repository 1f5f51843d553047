package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.overlay.CellMap.Entry;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps the links of both routes open, those between them, which replace a failed relay, and those
 * of the two servers that would succeed the relays. It also decides when this node is ready to
 * relay, so that no frame waits for a new relay's dials while a connected one could take it.
 */
final class StandbyLinks {
  /** Also lets a series of metadata changes end. */
  private static final long ROUND_NANOS = SECONDS.toNanos(2);

  private static final long DIAL_NANOS = SECONDS.toNanos(1);

  /** Dials would compete with the takeovers that follow a failure. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(6);

  /** Networks forget idle paths, and the next packet then waits for the path to be set up. */
  private static final long MAX_IDLE_NANOS = SECONDS.toNanos(15);

  private final LinkTable links;
  private final Supplier<CellMap> cellMaps;
  private final long localStartId;
  private boolean isScheduled;
  private boolean isCandidate;
  private long failureNanos = Network.NEVER;

  StandbyLinks(LinkTable links, Supplier<CellMap> cellMaps, long localStartId) {
    this.links = links;
    this.cellMaps = cellMaps;
    this.localStartId = localStartId;
  }

  void recordFailure() {
    failureNanos = links.nowNanos();
  }

  /** Call this after each change of the map. Rounds continue while that has cells. */
  void scheduleRound() {
    boolean isSparse = cellMaps.get().isSparse();
    if (!isCandidate) {
      links.setReadyToRelay(!isSparse);
    }
    if (!isScheduled && isSparse) {
      isScheduled = true;
      links.schedule(ROUND_NANOS, this::runRound);
    }
  }

  private void runRound() {
    isScheduled = false;
    CellMap cells = cellMaps.get();
    Entry local = cells.findRunningEntry(localStartId);
    if (local != null && cells.isSparse() && links.nowNanos() - failureNanos >= RECOVERY_NANOS) {
      isCandidate = openLinks(cells, local);
      if (isCandidate && !links.isReadyToRelay()) {
        links.schedule(DIAL_NANOS, this::announceReadiness);
      }
    }
    scheduleRound();
  }

  private void announceReadiness() {
    links.setReadyToRelay(true);
    links.listLinks().stream()
        .filter(link -> links.isConnected(link.getNeighbor()))
        .forEach(Link::sendReceipt);
  }

  /** Returns whether this node is a relay or a successor. */
  private boolean openLinks(CellMap cells, Entry local) {
    List<Entry> candidates = listFirstRelays(cells, local.cell, RelaySelector.CANDIDATE_COUNT);
    candidates.forEach(relay -> openLink(relay, local));
    int rank = candidates.indexOf(local);
    for (int cell = 0; rank >= 0 && cell < cells.getCellCount(); cell++) {
      for (Entry relay : listFirstRelays(cells, cell, RelaySelector.STANDBY_COLUMN_COUNT)) {
        // A successor needs only the relays of its own column.
        if (rank < RelaySelector.STANDBY_COLUMN_COUNT || relay.column % 2 == local.column % 2) {
          openLink(relay, local);
        }
      }
    }
    return rank >= 0;
  }

  private void openLink(Entry neighbor, Entry local) {
    if (neighbor == local) {
      return;
    }
    Link link = links.getLink(neighbor);
    if (!link.isProven() || links.getIdleNanos(neighbor.node) >= MAX_IDLE_NANOS) {
      link.sendProbe();
    }
  }

  private static List<Entry> listFirstRelays(CellMap cells, int cell, int maxCount) {
    List<Entry> relays = cells.listRelays(cell, 0);
    return relays.subList(0, Math.min(maxCount, relays.size()));
  }
}
