package dev.gtflow.server.upstream;

import dev.gtflow.api.internal.graph.SinkLink;
import dev.gtflow.client.RangeCursors;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.server.upstream.SourcePositions.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Joins the positions that merges have left to a task, so that it needs fewer readers. */
final class PositionJoiner {
  private PositionJoiner() {}

  /** Joins the neighbors that agree on the partitions that they share. Main loop only. */
  static List<Position> joinPositions(
      ClusterConnection connection, SinkLink link, List<Position> positions) {
    RouteWatcher routes = connection.watchRoutes(link.jobName());
    Deque<Position> joined = new ArrayDeque<>(positions.subList(0, 1));
    for (Position next : positions.subList(1, positions.size())) {
      Position last = joined.removeLast();
      joined.addAll(tryJoin(routes, last, next).map(List::of).orElse(List.of(last, next)));
    }
    return List.copyOf(joined);
  }

  private static Optional<Position> tryJoin(RouteWatcher routes, Position low, Position high) {
    if (!routes.isResolved() || !hasOwnCursor(low) || !hasOwnCursor(high)) {
      return Optional.empty();
    }
    try {
      return RangeCursors.joinCursors(
              routes, low.cursor().orElseThrow(), high.cursor().orElseThrow())
          .map(
              cursor ->
                  new Position(
                      cursor.ranges().hashRange(),
                      Optional.of(cursor),
                      Math.min(low.markMillis(), high.markMillis())));
    } catch (RequestException e) {
      // The job or its sink is gone, which the readers report.
      return Optional.empty();
    }
  }

  /** Until its reader has started, a child's position has the cursor of its parent's range. */
  private static boolean hasOwnCursor(Position position) {
    return position
        .cursor()
        .filter(cursor -> cursor.ranges().hashRange().equals(position.range()))
        .isPresent();
  }
}
