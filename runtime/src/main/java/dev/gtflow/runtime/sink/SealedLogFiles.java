package dev.gtflow.runtime.sink;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.RangeCatalog;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.runtime.host.SharedRunTrimmer;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.run.manifest.RunLocation;
import dev.gtflow.storage.Log;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The open logs of one epoch of a job's sealed-log task. Main loop only. */
final class SealedLogFiles {
  private static final class TaskLogs {
    final long epoch;
    final Map<LogId, CompletableFuture<Log>> openings = new LinkedHashMap<>();
    boolean isDeletionPending;

    TaskLogs(long epoch) {
      this.epoch = epoch;
    }

    Stream<Map.Entry<LogId, CompletableFuture<Log>>> streamStateLogs() {
      return openings.entrySet().stream()
          .filter(entry -> entry.getKey().kind() == LogId.Kind.STATE);
    }
  }

  private final NodeServices services;
  private final RangeCatalog catalog;
  private final SharedRunTrimmer trimmer;
  private final Map<TaskId, TaskLogs> logsByTask = new HashMap<>();

  SealedLogFiles(NodeServices services, long jobId, RangeCatalog catalog) {
    this.services = services;
    this.catalog = catalog;
    trimmer = new SharedRunTrimmer(services, jobId);
  }

  /** Opens the task's state logs, since only an open log is repaired or backed up. */
  void addTask(TaskId task, long epoch) {
    logsByTask.put(task, new TaskLogs(epoch));
    for (int level = 0; level < RunLocation.Logged.LEVEL_COUNT; level++) {
      LogId id = RunLocation.Logged.createLogId(task, level);
      if (services.logService().exists(id)) {
        Futures.reportFailure(openLog(id));
      }
    }
  }

  /** Only a deletion or a later epoch of this task fences a log, and the metadata shows both. */
  CompletableFuture<Log> openLog(LogId id) {
    TaskLogs logs = logsByTask.get(id.task());
    return logs == null
        ? new CompletableFuture<>()
        : logs.openings.computeIfAbsent(
            id, unused -> services.logService().open(id, logs.epoch, () -> {}));
  }

  void startTrimmingRuns(TaskId task) {
    getLogs(task)
        .streamStateLogs()
        .forEach(
            entry ->
                Futures.reportFailure(
                    entry.getValue().thenAccept(log -> trimmer.addLog(entry.getKey(), log))));
  }

  /** Deletes a task without readable records, unless a run or a backup needs its logs. */
  void deleteIfUnused(TaskId task, Map<String, Long> endOffsets) {
    TaskLogs logs = getLogs(task);
    if (!logs.isDeletionPending
        && logs.streamStateLogs()
            .map(Map.Entry::getValue)
            .allMatch(opening -> opening.isDone() && SharedRunTrimmer.isEmpty(opening.join()))
        && logs.openings.keySet().stream().noneMatch(services.logService()::isPinned)) {
      logs.isDeletionPending = true;
      Futures.onCompletion(
          catalog.changeRanges(
              task.jobId(),
              task.groupId(),
              new RangeStep.DeleteSealed(task.partition(), endOffsets)),
          (unused, refusal) -> logs.isDeletionPending = refusal == null);
    }
  }

  void removeTask(TaskId task) {
    TaskLogs logs = requireNonNull(logsByTask.remove(task));
    logs.openings.forEach(
        (id, opening) -> {
          trimmer.removeLog(id);
          Futures.reportFailure(opening.thenAccept(Log::close));
        });
  }

  void close() {
    trimmer.close();
    List.copyOf(logsByTask.keySet()).stream().sorted().forEach(this::removeTask);
  }

  private TaskLogs getLogs(TaskId task) {
    return requireNonNull(logsByTask.get(task));
  }
}
