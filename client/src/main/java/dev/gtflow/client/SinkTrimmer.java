package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.TrimRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Deletes the records before a cursor, one generation after another, so that each key loses only
 * its oldest records. Main loop only.
 */
public record SinkTrimmer(RouteWatcher routes, String sinkName, Cursor cursor) {
  /** Error code: the cursor has not passed all stored records of an earlier generation. */
  public static final String OLDER_RECORDS_REMAIN = "older_records_remain";

  public CompletableFuture<?> trimRecords() {
    Optional<CompletableFuture<Cursor>> translation =
        RestoredCursors.startTranslation(routes, sinkName, cursor);
    if (translation.isPresent()) {
      return translation
          .get()
          .thenCompose(translated -> new SinkTrimmer(routes, sinkName, translated).trimRecords());
    }
    cursor.checkSink(routes.getClusterId(), routes.getJobId(), routes.getSink(sinkName).name());
    Map<Integer, List<TaskId>> tasksByGroupId =
        cursor.offsets().entrySet().stream()
            .filter(entry -> entry.getValue() > 0)
            .map(Map.Entry::getKey)
            .collect(Collectors.groupingBy(TaskId::groupId, TreeMap::new, Collectors.toList()));
    CompletableFuture<?> trim = CompletableFuture.completedFuture(null);
    for (List<TaskId> tasks : tasksByGroupId.values()) {
      trim =
          trim.thenCompose(unused -> requireEmptyPredecessors(tasks.get(0).groupId()))
              .thenCompose(unused -> trimPartitions(tasks));
    }
    return trim;
  }

  private CompletableFuture<?> trimPartitions(List<TaskId> tasks) {
    return TaskCall.startAll(
        routes,
        tasks,
        task ->
            new TrimRequest(
                task,
                sinkName,
                cursor.offsets().getOrDefault(task, 0L),
                Optional.ofNullable(cursor.historyIds().get(task))),
        TrimRequest.Response.class);
  }

  private CompletableFuture<Void> requireEmptyPredecessors(int groupId) {
    List<TaskId> predecessors =
        routes.getSink(sinkName).generations().stream()
            .map(JobEndpoints.Generation::groupId)
            .filter(earlierId -> earlierId < groupId)
            .flatMap(earlierId -> routes.listTasks(earlierId).stream())
            .toList();
    return TaskCall.startAll(
            routes,
            predecessors,
            task ->
                new ReadRequest(
                    task, sinkName, ReadRequest.EARLIEST, Optional.empty(), 1, false, 0, true),
            ReadRequest.Response.class)
        .thenAccept(
            responses -> {
              List<Integer> partitions =
                  responses.entrySet().stream()
                      .filter(response -> !response.getValue().chunks().isEmpty())
                      .map(response -> response.getKey().partition())
                      .distinct()
                      .toList();
              if (!partitions.isEmpty()) {
                throw new RequestException(
                    OLDER_RECORDS_REMAIN,
                    ("sink \"%s\" was trimmed only up to a repartitioning, because the partitions %s from before it"
                            + " hold older records of the same keys; trim with their readers' cursors, then repeat this trim")
                        .formatted(sinkName, partitions));
              }
            });
  }
}
