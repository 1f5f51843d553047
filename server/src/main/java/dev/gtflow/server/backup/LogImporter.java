package dev.gtflow.server.backup;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Owns the logs of the jobs that are being restored, whose tasks do not run yet. Main loop only.
 */
final class LogImporter {
  private record Opening(TaskAssignment assignment, CompletableFuture<?> result) {}

  private final ClusterView cluster;
  private final LogCatalog catalog;
  private final CopyableLogs logs;
  private final Map<LogId, Opening> openings = new HashMap<>();

  LogImporter(ClusterView cluster, LogCatalog catalog, CopyableLogs logs) {
    this.cluster = cluster;
    this.catalog = catalog;
    this.logs = logs;
  }

  /** Opens the logs that earlier owners have written, since only an open log is repaired. */
  void applyAssignments() {
    openings.keySet().removeIf(id -> findImportingAssignment(id.task()).isEmpty());
    if (cluster.getJobs().stream().anyMatch(job -> job.state() == JobState.DEPLOYING)) {
      for (LogId id : List.copyOf(catalog.getSegmentLists().keySet())) {
        findImportingAssignment(id.task()).ifPresent(assignment -> openLog(id, assignment, 0));
      }
    }
  }

  CompletableFuture<BackupMessages.LogEnd> writeEntries(BackupMessages.WriteLog request) {
    LogId id = request.log();
    if (cluster.findJob(id.task().jobId()).filter(LogImporter::awaitsClockOffset).isPresent()) {
      return CompletableFuture.completedFuture(new BackupMessages.LogEnd(Long.MAX_VALUE));
    }
    TaskAssignment assignment =
        findImportingAssignment(id.task())
            .orElseThrow(() -> Retries.createUnavailable("this node is not restoring log " + id));
    return openLog(id, assignment, request.firstIndex())
        .thenCompose(opened -> appendMissingEntries(logs.getLog(id), request));
  }

  /** Returns whether a restore has written all logs, and lacks only its last step. */
  private static boolean awaitsClockOffset(JobInfo job) {
    return job.state() == JobState.STOPPED
        && !JobDefinitions.decodeDefinition(job).sinkClock().isOffsetKnown();
  }

  private static CompletableFuture<BackupMessages.LogEnd> appendMissingEntries(
      CopyableLog log, BackupMessages.WriteLog request) {
    if (request.fromIndex() > log.getEndIndex()) {
      // Only a superseded owner lacks an entry that was acknowledged.
      throw Retries.createUnavailable(
          "epoch %d of log %s has no entry %d"
              .formatted(log.getEpoch(), request.log(), log.getEndIndex()));
    }
    request.entries().stream()
        .skip(log.getEndIndex() - request.fromIndex())
        .forEachOrdered(log::append);
    BackupMessages.LogEnd end = new BackupMessages.LogEnd(log.getEndIndex());
    return log.whenDurable().thenApply(durable -> end);
  }

  /** The log is closed by its fencing, since the job's start takes a new epoch. */
  private CompletableFuture<?> openLog(LogId id, TaskAssignment assignment, long firstIndex) {
    if (id.task().groupId() > JobDefinition.RELAY_GROUP_ID) {
      // The task of a jar runs in every state of its job, and opens its own log.
      return CompletableFuture.completedFuture(null);
    }
    Opening opening = openings.get(id);
    if (opening == null || !opening.assignment().equals(assignment)) {
      opening = new Opening(assignment, logs.openAt(id, assignment.epoch(), firstIndex, () -> {}));
      openings.put(id, opening);
    }
    return opening.result();
  }

  private Optional<TaskAssignment> findImportingAssignment(TaskId task) {
    return cluster
        .findJob(task.jobId())
        .filter(job -> job.state() == JobState.DEPLOYING)
        .flatMap(job -> cluster.findAssignment(task))
        .filter(
            assignment ->
                assignment.nodeId().equals(cluster.getLocalNodeId())
                    && assignment.startId() == cluster.getLocalStartId());
  }
}
