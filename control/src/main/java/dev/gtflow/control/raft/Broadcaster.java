package dev.gtflow.control.raft;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends the local voter's requests to the other members: directly in a small group, and otherwise
 * through one relay for each row of the {@link RelayGrid}.
 */
final class Broadcaster {
  private static final int CONNECTS_PER_HEARTBEAT = 4;

  private final EventLoop loop;
  private final RaftNetwork network;
  private final RaftSettings settings;
  private final Voter local;
  private final Predicate<Voter> isRunning;
  private final List<RowRouter> rows = new ArrayList<>();
  private final Map<Voter, Long> replyNanosByMember = new HashMap<>();
  private RelayGrid grid;
  private int nextNeighborIndex;
  private int detourRound;

  Broadcaster(
      EventLoop loop,
      RaftNetwork network,
      RaftSettings settings,
      Voter local,
      Predicate<Voter> isRunning) {
    this.loop = loop;
    this.network = network;
    this.settings = settings;
    this.local = local;
    this.isRunning = isRunning;
    grid = new RelayGrid(List.of(local), settings.maxDirectCount());
  }

  /** Sets the targets of broadcasts. Learners follow the voters, whose grid thus stays the same. */
  void setMembers(Membership membership, List<Voter> learners) {
    List<Voter> members =
        Stream.of(membership.voters(), membership.previousVoters(), learners, List.of(local))
            .flatMap(List::stream)
            .distinct()
            .toList();
    if (members.equals(grid.getMembers())) {
      return;
    }
    grid = new RelayGrid(members, settings.maxDirectCount());
    replyNanosByMember.keySet().removeIf(member -> !grid.contains(member));
    if (!rows.isEmpty()) {
      updateRows();
    }
  }

  boolean isMember(Voter voter) {
    return grid.contains(voter);
  }

  /** Returns the members that keep a connection to {@code member}. */
  List<Voter> listNeighbors(Voter member) {
    return grid.contains(member) ? grid.listNeighbors(member) : List.of();
  }

  /** Returns when {@code member} last answered a request of this voter. */
  long getReplyNanos(Voter member) {
    return member.equals(local)
        ? loop.nowNanos()
        : replyNanosByMember.getOrDefault(member, Network.NEVER);
  }

  void broadcast(RaftMessage message) {
    if (grid.isRelayed()) {
      getRows().forEach(row -> row.broadcast(message));
    } else {
      network.sendRequest(List.of(), grid.listNeighbors(local), message);
    }
  }

  /** Sends {@code message} once to some of the members. */
  void send(List<Voter> targets, RaftMessage message) {
    if (grid.isRelayed()) {
      targets.stream()
          .collect(Collectors.groupingBy(grid::getRowIndex, TreeMap::new, Collectors.toList()))
          .forEach((rowIndex, rowTargets) -> getRows().get(rowIndex).send(rowTargets, message));
    } else {
      network.sendRequest(List.of(), targets, message);
    }
  }

  /** Repeats the latest broadcast over other routes to the expected members that do not reply. */
  void sendDetours(Predicate<Voter> isExpected) {
    // Few detours are direct, because each of those may open a connection.
    int directInterval = Math.max(2, rows.size() / CONNECTS_PER_HEARTBEAT);
    detourRound++;
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      rows.get(rowIndex)
          .sendDetour(
              member -> isOverdue(member) && isExpected.test(member),
              (detourRound + rowIndex) % directInterval == 0);
    }
  }

  void cancelBroadcast() {
    rows.forEach(RowRouter::cancelBroadcast);
  }

  void handleReplies(List<Peer> route, List<RaftNetwork.Reply> replies) {
    boolean hasOverdueSender = false;
    for (RaftNetwork.Reply reply : replies) {
      Voter sender = reply.sender().voter();
      if (grid.contains(sender)) {
        hasOverdueSender |= isOverdue(sender);
        replyNanosByMember.put(sender, loop.nowNanos());
      }
    }
    for (RowRouter row : rows) {
      if (!route.isEmpty() && row.hasRelay(route.get(route.size() - 1))) {
        row.handleReply(route, hasOverdueSender);
      }
    }
  }

  void handleClosedRoute(Peer peer) {
    rows.forEach(row -> row.handleClosedRoute(peer));
  }

  /** Keeps opening the missing connections to neighbors, a few at a time. */
  void connectNeighbors() {
    loop.schedule(settings.getHeartbeatNanos(), this::connectNeighbors);
    List<Voter> neighbors = grid.isRelayed() ? grid.listNeighbors(local) : List.of();
    int connectCount = 0;
    for (int step = 0; step < neighbors.size() && connectCount < CONNECTS_PER_HEARTBEAT; step++) {
      nextNeighborIndex = (nextNeighborIndex + 1) % neighbors.size();
      // The offset keeps a row from connecting to the same member at once.
      Voter neighbor =
          neighbors.get(
              Math.floorMod(local.nodeId().hashCode() + nextNeighborIndex, neighbors.size()));
      if (!network.isConnected(neighbor.address()) && isRunning.test(neighbor)) {
        network.connectTo(neighbor.address());
        connectCount++;
      }
    }
  }

  private boolean isOverdue(Voter member) {
    return loop.nowNanos() - getReplyNanos(member) > settings.getHeartbeatNanos() * 3 / 2;
  }

  /** Creates the routers on first use, since most voters never send a request. */
  private List<RowRouter> getRows() {
    if (rows.isEmpty()) {
      updateRows();
    }
    return rows;
  }

  private void updateRows() {
    int rowCount = grid.isRelayed() ? grid.getRowCount() : 0;
    while (rows.size() > rowCount) {
      rows.remove(rows.size() - 1).cancelBroadcast();
    }
    while (rows.size() < rowCount) {
      rows.add(new RowRouter(loop, network, local, isRunning, settings.getHeartbeatNanos()));
    }
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      rows.get(rowIndex)
          .setTargets(
              grid.getRow(rowIndex).stream().filter(member -> !member.equals(local)).toList(),
              grid.listRoutes(local, rowIndex));
    }
  }
}
