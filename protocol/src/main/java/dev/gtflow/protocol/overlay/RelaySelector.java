package dev.gtflow.protocol.overlay;

import dev.gtflow.protocol.overlay.CellMap.Entry;
import dev.gtflow.protocol.overlay.Link.Health;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses among a cell's relays by the health of this node's links to them. */
final class RelaySelector {
  /** The relays of both routes, and two that replace them while they are unproven or avoided. */
  static final int CANDIDATE_COUNT = 4;

  /** The first relays of these columns are those of both routes. */
  static final int STANDBY_COLUMN_COUNT = 2;

  private final LinkTable links;

  RelaySelector(LinkTable links) {
    this.links = links;
  }

  /**
   * Returns the best relay for {@code cell} and {@code column} or, if {@code isSecondary} and there
   * is one, the second best. A reliable one is better than an earlier one, so a relay that has just
   * returned gets frames only once it has answered.
   */
  @Nullable Entry findRelay(CellMap cells, int cell, int column, Entry local, boolean isSecondary) {
    List<Entry> relays = cells.listRelays(cell, column);
    Entry firstReliable = null;
    Entry firstOther = null;
    Entry secondOther = null;
    int candidateCount = 0;
    for (int index = 0; index < relays.size() && candidateCount < CANDIDATE_COUNT; index++) {
      Entry relay = relays.get(index);
      Link link = links.findLink(relay);
      if (link != null && link.checkHealth() != Health.PROMPT) {
        continue;
      }
      boolean isRegular = candidateCount++ < 2;
      // This node would dial every other cell, so it replaces no relay that merely is unproven.
      boolean isReady = links.isReadyToRelay() || column >= STANDBY_COLUMN_COUNT;
      if (relay == local ? isRegular && isReady : isReliable(link, column)) {
        if (!isSecondary || firstReliable != null) {
          return relay;
        }
        firstReliable = relay;
        continue;
      }
      // The standby links' next round dials it otherwise.
      if (isRegular && relay != local && links.isConnected(relay.node)) {
        links.getLink(relay).probeIfUnproven();
      }
      if (firstOther == null) {
        firstOther = relay;
      } else if (secondOther == null) {
        secondOther = relay;
      }
    }
    if (firstReliable != null) {
      // A request is better off on the primary route than waiting for a new relay's dials.
      Link link = firstOther == null ? null : links.findLink(firstOther);
      return link != null && link.isNeighborReady() ? firstOther : firstReliable;
    }
    return isSecondary && secondOther != null ? secondOther : firstOther;
  }

  /** Only two columns have standby links. A substitute in another needs new connections too. */
  private static boolean isReliable(@Nullable Link link, int column) {
    boolean hasStandby = column < STANDBY_COLUMN_COUNT;
    return link == null ? !hasStandby : !link.isAvoided() && (link.isProven() || !hasStandby);
  }

  /** Returns the next prompt relay after {@code local}, since earlier ones may have failed. */
  @Nullable Entry findDetour(List<Entry> relays, Entry local, Entry target) {
    int localIndex = relays.indexOf(local);
    for (int offset = 1; offset <= relays.size(); offset++) {
      Entry relay = relays.get((localIndex + offset) % relays.size());
      if (relay != local
          && relay != target
          && links.getLink(relay).checkHealth() == Health.PROMPT) {
        return relay;
      }
    }
    return null;
  }
}
