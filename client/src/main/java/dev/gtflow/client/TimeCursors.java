package dev.gtflow.client;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.read.FindOffset;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Finds cursors by commit time. Main loop only. */
public final class TimeCursors {
  private TimeCursors() {}

  /** Returns a cursor before every record that was committed at or after {@code time}. */
  public static CompletableFuture<Cursor> findCursor(
      RouteWatcher routes, String sinkName, Instant time) {
    int startGroupId = PartitionSelection.findStartGroupId(routes.getSink(sinkName));
    List<TaskId> tasks =
        routes.getSink(sinkName).generations().stream()
            .flatMap(generation -> routes.listTasks(generation.groupId()).stream())
            .toList();
    return TaskCall.startAll(
            routes,
            tasks,
            task -> new FindOffset(task, sinkName, time.toEpochMilli()),
            FindOffset.Response.class)
        .thenApply(
            responses -> {
              Map<TaskId, Long> offsets = new TreeMap<>();
              responses.forEach((task, response) -> offsets.put(task, response.offset()));
              return new Cursor(
                  routes.getClusterId(),
                  routes.getJobId(),
                  sinkName,
                  offsets,
                  Map.of(),
                  startGroupId);
            });
  }
}
