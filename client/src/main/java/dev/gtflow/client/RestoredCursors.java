package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.JobOrigin;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.HistoryRun;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Continues the cursors of a job in one that was restored from its backup. Main loop only. */
final class RestoredCursors {
  private RestoredCursors() {}

  /**
   * Starts to translate a cursor that may be of a job with the same history: an origin, or another
   * job that was restored from one. Only the random history ids identify the latter.
   */
  static Optional<CompletableFuture<Cursor>> startTranslation(
      RouteWatcher routes, String sinkName, Cursor cursor) {
    List<JobOrigin> origins = routes.getOrigins();
    if (origins.isEmpty()
        || !cursor.sinkName().equals(sinkName)
        || (cursor.clusterId() == routes.getClusterId() && cursor.jobId() == routes.getJobId())) {
      return Optional.empty();
    }
    return routes
        .findOrigin(cursor.clusterId(), cursor.jobId())
        .or(
            () ->
                Optional.of(origins.get(origins.size() - 1))
                    .filter(last -> isVerifiable(routes, cursor, last)))
        .map(origin -> translateCursor(routes, cursor, origin));
  }

  private static boolean isVerifiable(RouteWatcher routes, Cursor cursor, JobOrigin origin) {
    JobEndpoints.Endpoint sink = routes.getSink(cursor.sinkName());
    for (Map.Entry<TaskId, Long> position : cursor.offsets().entrySet()) {
      TaskId task = position.getKey();
      boolean exists =
          sink.hasGroup(task.groupId()) && task.partition() < routes.countTasks(task.groupId());
      boolean hasRandomId =
          cursor.historyIds().getOrDefault(task, HistoryRun.INITIAL_HISTORY_ID)
              != HistoryRun.INITIAL_HISTORY_ID;
      if ((!exists && task.groupId() < origin.nextGroupId())
          || (position.getValue() > 0 && !hasRandomId)) {
        return false;
      }
    }
    return !cursor.offsets().isEmpty();
  }

  /**
   * Returns the equivalent cursor of the restored job, once every partition has confirmed it. A
   * reader that began earlier would deliver records from the partitions that did.
   */
  private static CompletableFuture<Cursor> translateCursor(
      RouteWatcher routes, Cursor cursor, JobOrigin origin) {
    Map<TaskId, Long> offsets = new TreeMap<>();
    Map<TaskId, Integer> historyIds = new TreeMap<>();
    cursor
        .offsets()
        .forEach((task, offset) -> offsets.put(task.withJobId(routes.getJobId()), offset));
    cursor
        .historyIds()
        .forEach((task, id) -> historyIds.put(task.withJobId(routes.getJobId()), id));
    // Both jobs may have been repartitioned since the backup, into unrelated groups with one id.
    offsets
        .entrySet()
        .removeIf(
            entry -> entry.getKey().groupId() >= origin.nextGroupId() && entry.getValue() <= 0);
    if (cursor.rangeGroupId() >= origin.nextGroupId()
        || offsets.keySet().stream().anyMatch(task -> task.groupId() >= origin.nextGroupId())) {
      return CompletableFuture.failedFuture(createPastCutError(routes, cursor, origin));
    }
    return TaskCall.startAll(
            routes,
            List.copyOf(offsets.keySet()),
            task ->
                ReadRequest.createProbe(
                    task,
                    cursor.sinkName(),
                    offsets.getOrDefault(task, 0L),
                    Optional.ofNullable(historyIds.get(task))),
            ReadRequest.Response.class)
        .handle(
            (responses, cause) -> {
              if (cause == null) {
                return new Cursor(
                    routes.getClusterId(),
                    routes.getJobId(),
                    cursor.sinkName(),
                    offsets,
                    historyIds,
                    cursor.startGroupId(),
                    cursor.rangeGroupId(),
                    cursor.firstGroupId());
              }
              RequestException failure = RequestException.from(cause);
              throw failure.getCode().equals(ReadRequest.INVALID_CURSOR)
                  ? createPastCutError(routes, cursor, origin)
                  : failure;
            });
  }

  private static RequestException createPastCutError(
      RouteWatcher routes, Cursor cursor, JobOrigin origin) {
    return new RequestException(
        ReadRequest.INVALID_CURSOR,
        "the cursor %shas passed records that were written after backup %s, from which this job was restored; see \"Readers and sink connectors\" in backup.md"
            .formatted(
                routes.findOrigin(cursor.clusterId(), cursor.jobId()).isPresent()
                    ? ""
                    : "is for another job or cluster, or ",
                origin.backupId()));
  }
}
