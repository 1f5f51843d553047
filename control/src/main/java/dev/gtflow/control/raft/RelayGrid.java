package dev.gtflow.control.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Arranges a large group in about sqrt(N) rows and columns. Each member stays connected to its row
 * and its column only. It reaches another row through that row's member in its own column, or else
 * through a member of its own row and that member's column, so no route needs a new connection.
 */
final class RelayGrid {
  private final List<Voter> members;
  private final Map<Voter, Integer> indexes = new HashMap<>();
  private final int columnCount;

  /** A group of at most {@code maxDirectCount} members is a single row. */
  RelayGrid(List<Voter> members, int maxDirectCount) {
    this.members = members;
    for (int index = 0; index < members.size(); index++) {
      indexes.put(members.get(index), index);
    }
    // A power of two, so that few membership changes rearrange the grid.
    columnCount =
        members.size() <= maxDirectCount
            ? Math.max(1, members.size())
            : 2 * Integer.highestOneBit((int) Math.sqrt(members.size() - 1));
  }

  List<Voter> getMembers() {
    return members;
  }

  boolean contains(Voter member) {
    return indexes.containsKey(member);
  }

  boolean isRelayed() {
    return getRowCount() > 1;
  }

  int getRowCount() {
    return (members.size() + columnCount - 1) / columnCount;
  }

  int getRowIndex(Voter member) {
    return getIndex(member) / columnCount;
  }

  List<Voter> getRow(int rowIndex) {
    int firstIndex = rowIndex * columnCount;
    return members.subList(firstIndex, Math.min(members.size(), firstIndex + columnCount));
  }

  /** Returns the other members of the row and the column of {@code member}. */
  List<Voter> listNeighbors(Voter member) {
    List<Voter> neighbors = new ArrayList<>(getRow(getRowIndex(member)));
    for (int index = getIndex(member) % columnCount; index < members.size(); index += columnCount) {
      neighbors.add(members.get(index));
    }
    neighbors.removeIf(member::equals);
    return neighbors;
  }

  /**
   * Returns the routes between neighbors from {@code origin} to each member of a row, as lists of
   * one or two hops. A route of one hop comes first.
   */
  List<List<Voter>> listRoutes(Voter origin, int rowIndex) {
    List<Voter> originRow = getRow(getRowIndex(origin));
    List<Voter> row = getRow(rowIndex);
    Deque<List<Voter>> routes = new ArrayDeque<>();
    for (int step = 0; step < row.size(); step++) {
      // Each row starts at another column, which spreads the forwarding over the origin's row.
      int column = (rowIndex + step) % row.size();
      Voter relay = row.get(column);
      // The last row may be incomplete; then the origin has to connect to the relay.
      Voter firstHop = column < originRow.size() ? originRow.get(column) : relay;
      if (!firstHop.equals(origin)) {
        routes.addLast(firstHop.equals(relay) ? List.of(relay) : List.of(firstHop, relay));
      } else if (!relay.equals(origin)) {
        routes.addFirst(List.of(relay));
      }
    }
    return List.copyOf(routes);
  }

  private int getIndex(Voter member) {
    return requireNonNull(indexes.get(member));
  }
}
