package dev.gtflow.control.raft;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Peer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the routes from the local voter to one row of the {@link RelayGrid}. It keeps a route
 * while that answers. Otherwise it repeats the latest broadcast over 2, 4, 8 and more further
 * routes, until one answers or all were tried.
 */
final class RowRouter {
  private static final long MIN_TIMEOUT_NANOS = 3 * RaftSettings.RELAY_LINGER_NANOS;

  private final EventLoop loop;
  private final RaftNetwork network;
  private final Predicate<Voter> isRunning;
  private final long heartbeatNanos;
  private List<Voter> targets = List.of();
  private Set<Peer> addresses = Set.of();
  private List<List<Voter>> gridRoutes = List.of();
  private List<Peer> route = List.of();
  private @Nullable RaftMessage lastBroadcast;
  private @Nullable Search search;
  private long roundTripNanos = RaftSettings.RELAY_LINGER_NANOS;
  private int gridDetourIndex;
  private int directDetourIndex;

  /** Lasts from a broadcast until the next reply from the row. */
  private static final class Search {
    final long startNanos;
    final Set<List<Peer>> triedRoutes = new HashSet<>();
    Cancellable timer = Cancellable.NONE;

    Search(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  RowRouter(
      EventLoop loop,
      RaftNetwork network,
      Voter local,
      Predicate<Voter> isRunning,
      long heartbeatNanos) {
    // Competing candidates must not all connect to the same member.
    directDetourIndex = local.nodeId().hashCode();
    this.loop = loop;
    this.network = network;
    this.isRunning = isRunning;
    this.heartbeatNanos = heartbeatNanos;
  }

  /** Sets the row's members other than the local voter, and the route to each as the relay. */
  void setTargets(List<Voter> newTargets, List<List<Voter>> newGridRoutes) {
    targets = newTargets;
    addresses = newTargets.stream().map(Voter::address).collect(Collectors.toSet());
    gridRoutes = newGridRoutes;
    if (streamRoutes().noneMatch(route::equals)) {
      route = streamRoutes().findFirst().orElse(List.of());
    }
    endSearch();
  }

  boolean hasRelay(Peer relay) {
    return addresses.contains(relay);
  }

  void broadcast(RaftMessage message) {
    lastBroadcast = message;
    send(targets, message);
    if (search == null) {
      scheduleRetry(startSearch(), 2);
    }
  }

  void send(List<Voter> rowTargets, RaftMessage message) {
    network.sendRequest(route, rowTargets, message);
  }

  /**
   * Repeats the latest broadcast to overdue members over one other route, in case the present one
   * reaches only part of the row. A direct detour goes straight to one of them, which is thus
   * reached even if all its neighbors have failed.
   */
  void sendDetour(Predicate<Voter> isOverdue, boolean isDirect) {
    List<Voter> overdue = targets.stream().filter(isOverdue).toList();
    if (lastBroadcast == null || overdue.isEmpty()) {
      return;
    }
    List<Voter> hops =
        isDirect
            ? List.of(overdue.get(Math.floorMod(directDetourIndex++, overdue.size())))
            : gridRoutes.get(Math.floorMod(++gridDetourIndex, gridRoutes.size()));
    network.sendRequest(toAddresses(hops), overdue, lastBroadcast);
  }

  /** Adopts {@code replyRoute} if it is the first to answer, or has reached an overdue member. */
  void handleReply(List<Peer> replyRoute, boolean hasOverdueSender) {
    if (search != null && replyRoute.equals(route)) {
      long sampleNanos = Math.min(heartbeatNanos, loop.nowNanos() - search.startNanos);
      roundTripNanos = (3 * roundTripNanos + sampleNanos) / 4;
    }
    if (search != null || hasOverdueSender) {
      route = replyRoute;
    }
    endSearch();
  }

  void handleClosedRoute(Peer peer) {
    if (search == null && route.indexOf(peer) == 0 && lastBroadcast != null) {
      retryBroadcast(startSearch(), 2);
    }
  }

  /** Stops repeating the latest broadcast. */
  void cancelBroadcast() {
    lastBroadcast = null;
    endSearch();
  }

  private Search startSearch() {
    Search started = new Search(loop.nowNanos());
    started.triedRoutes.add(route);
    search = started;
    return started;
  }

  private void endSearch() {
    if (search != null) {
      search.timer.cancel();
      search = null;
    }
  }

  /** The timeout follows the round trip, or an overload would multiply the messages. */
  private void scheduleRetry(Search running, int routeCount) {
    running.timer =
        loop.schedule(
            MIN_TIMEOUT_NANOS + 2 * roundTripNanos, () -> retryBroadcast(running, routeCount));
  }

  private void retryBroadcast(Search running, int routeCount) {
    List<List<Peer>> routes =
        streamRoutes()
            .filter(candidate -> !running.triedRoutes.contains(candidate))
            .limit(routeCount)
            .toList();
    running.triedRoutes.addAll(routes);
    routes.forEach(next -> network.sendRequest(next, targets, requireNonNull(lastBroadcast)));
    if (routes.size() == routeCount) {
      scheduleRetry(running, 2 * routeCount);
    }
  }

  /** Returns the grid's routes, with those through a server that is known to be down last. */
  private Stream<List<Peer>> streamRoutes() {
    return Stream.concat(
            gridRoutes.stream().filter(hops -> hops.stream().allMatch(isRunning)),
            gridRoutes.stream())
        .map(RowRouter::toAddresses)
        .distinct();
  }

  /** Two incarnations of a server share an address, and a route must not contain a loop. */
  private static List<Peer> toAddresses(List<Voter> hops) {
    return hops.stream().map(Voter::address).distinct().toList();
  }
}
