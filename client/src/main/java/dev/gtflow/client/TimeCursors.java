package dev.gtflow.client;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
        .thenCompose(
            responses -> {
              Map<TaskId, Long> offsets = new TreeMap<>();
              responses.forEach((task, response) -> offsets.put(task, response.offset()));
              // A cursor that has passed a record must have finished all generations before it.
              int lastGroupId =
                  listStartedTasks(offsets).stream().mapToInt(TaskId::groupId).max().orElse(0);
              List<TaskId> finishedTasks =
                  tasks.stream().filter(task -> task.groupId() < lastGroupId).toList();
              return probePartitions(routes, sinkName, finishedTasks, offsets)
                  .thenAccept(
                      ends -> ends.forEach((task, end) -> offsets.put(task, end.endOffset())))
                  .thenCompose(
                      unused ->
                          probePartitions(routes, sinkName, listStartedTasks(offsets), offsets))
                  .thenApply(
                      probes ->
                          new Cursor(
                              routes.getClusterId(),
                              routes.getJobId(),
                              sinkName,
                              offsets,
                              collectHistoryIds(probes),
                              startGroupId));
            });
  }

  private static List<TaskId> listStartedTasks(Map<TaskId, Long> offsets) {
    return offsets.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static CompletableFuture<Map<TaskId, ReadRequest.Response>> probePartitions(
      RouteWatcher routes, String sinkName, List<TaskId> tasks, Map<TaskId, Long> offsets) {
    return TaskCall.startAll(
        routes,
        tasks,
        task ->
            ReadRequest.createProbe(
                task, sinkName, offsets.getOrDefault(task, 0L), Optional.empty()),
        ReadRequest.Response.class);
  }

  private static Map<TaskId, Integer> collectHistoryIds(Map<TaskId, ReadRequest.Response> probes) {
    Map<TaskId, Integer> ids = new TreeMap<>();
    probes.forEach(
        (task, probe) ->
            probe.history().stream().findFirst().ifPresent(run -> ids.put(task, run.historyId())));
    return ids;
  }
}
