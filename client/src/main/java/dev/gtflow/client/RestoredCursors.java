package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobOrigin;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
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
   * Returns the equivalent cursor of the restored job, once every partition has confirmed it. A
   * reader that began earlier would deliver records from the partitions that did.
   */
  static CompletableFuture<Cursor> translateCursor(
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
    if (offsets.keySet().stream().anyMatch(task -> task.groupId() >= origin.nextGroupId())) {
      return CompletableFuture.failedFuture(createPastCutError(origin));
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
                    cursor.startGroupId());
              }
              RequestException failure = RequestException.from(cause);
              throw failure.getCode().equals(ReadRequest.INVALID_CURSOR)
                  ? createPastCutError(origin)
                  : failure;
            });
  }

  private static RequestException createPastCutError(JobOrigin origin) {
    return new RequestException(
        ReadRequest.INVALID_CURSOR,
        "the cursor has passed records that were written after backup %s, from which this job was restored; see \"Readers and sink connectors\" in backup.md"
            .formatted(origin.backupId()));
  }
}
