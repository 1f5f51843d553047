package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.JobOrigin;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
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
          sink.hasGroup(task.groupId())
              && task.partition() < routes.getLayout(task.groupId()).nextPartition();
      boolean hasRandomId =
          cursor.historyIds().getOrDefault(task, HistoryRun.INITIAL_HISTORY_ID)
              != HistoryRun.INITIAL_HISTORY_ID;
      if ((!exists && task.groupId() < origin.nextGroupId() && cursor.ranges().frontier().isEmpty())
          || (position.getValue() > 0 && !hasRandomId && !routes.isDeleted(task))) {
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
    // The same holds for the children of splits, so only records show that those are common.
    Map<TaskId, HashRange> frontier = new TreeMap<>();
    cursor
        .ranges()
        .frontier()
        .forEach(
            (task, range) -> {
              if (cursor.offsets().getOrDefault(task, 0L) > 0) {
                frontier.put(task.withJobId(routes.getJobId()), range);
              }
            });
    offsets
        .entrySet()
        .removeIf(entry -> entry.getValue() <= 0 && !hasExisted(routes, entry.getKey()));
    if (cursor.rangeGroupId() >= origin.nextGroupId()
        || offsets.keySet().stream()
            .anyMatch(
                task -> task.groupId() >= origin.nextGroupId() || !hasExisted(routes, task))) {
      return CompletableFuture.failedFuture(createPastCutError(routes, cursor, origin));
    }
    if (offsets.isEmpty() && !cursor.offsets().isEmpty()) {
      // An empty cursor would begin at the oldest stored records.
      offsets.put(
          new TaskId(
              routes.getJobId(),
              routes.getSink(cursor.sinkName()).generations().get(0).groupId(),
              0),
          0L);
    }
    return TaskCall.startAllStored(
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
                    cursor.firstGroupId(),
                    cursor.ranges().withFrontier(frontier));
              }
              RequestException failure = RequestException.from(cause);
              throw failure.getCode().equals(ReadRequest.INVALID_CURSOR)
                  ? createPastCutError(routes, cursor, origin)
                  : failure;
            });
  }

  private static boolean hasExisted(RouteWatcher routes, TaskId task) {
    return routes.hasLayout(task.groupId())
        && (routes.isDeleted(task)
            || routes
                .getLayout(task.groupId())
                .collectReadableRanges()
                .containsKey(task.partition()));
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
