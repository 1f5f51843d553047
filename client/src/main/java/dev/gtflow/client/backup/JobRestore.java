package dev.gtflow.client.backup;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.FindJob;
import dev.gtflow.protocol.admin.GetNextJobId;
import dev.gtflow.protocol.admin.Operation;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.backup.LogRange;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One restore: it creates the job, writes its logs, and starts it. Main loop only. */
final class JobRestore {
  private static final int WRITE_BYTES = 4 << 20;

  private final Transfer transfer;
  private final BackupManifest manifest;
  private final long operationId;
  private boolean hasFailed;

  JobRestore(Transfer transfer, BackupManifest manifest, long operationId) {
    this.transfer = transfer;
    this.manifest = manifest;
    this.operationId = operationId;
  }

  CompletableFuture<Void> start(String jobName, boolean isStopped) {
    JobCut cut = manifest.cut();
    JobCut header =
        new JobCut(
            cut.clusterId(),
            cut.lineageId(),
            cut.job(),
            cut.timeMillis(),
            cut.maxEpoch(),
            List.of());
    return transfer
        .callAnyServer(Transfer.REQUEST_TIMEOUT, new GetNextJobId(), GetNextJobId.NextJobId.class)
        .thenCompose(
            next ->
                transfer.callAnyServer(
                    Transfer.REQUEST_TIMEOUT,
                    new BackupMessages.BeginRestore(next.jobId(), jobName, manifest.id(), header),
                    BackupMessages.RestoredJob.class))
        .thenCompose(
            job ->
                transfer
                    .copyLogs(
                        cut.logs(),
                        (range, permit) -> new LogRestore(job.jobId(), range, permit).start())
                    .exceptionallyCompose(failure -> deleteIfDamaged(job.jobId(), failure))
                    .thenCompose(
                        written ->
                            completeOperation(
                                new BackupMessages.FinishRestore(
                                    operationId, job.jobId(), cut.maxEpoch(), isStopped))));
  }

  /** After any other failure, the same restore can continue with the job. */
  private CompletableFuture<Void> deleteIfDamaged(long jobId, Throwable failure) {
    CompletableFuture<Void> deleted =
        failure.getCause() instanceof DamagedBackupException
            ? completeOperation(
                new ChangeJob(
                    operationId,
                    FindJob.JobVersion.ofUnfinishedRestore(jobId),
                    ChangeJob.Action.DELETE))
            : CompletableFuture.completedFuture(null);
    return deleted.thenCompose(unused -> CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> completeOperation(Operation operation) {
    return transfer.caller.completeOperation(
        Transfer.REQUEST_TIMEOUT, operation, server -> CompletableFuture.completedFuture(null));
  }

  /**
   * Writes the entries that one log lacks. It reads each chunk while it writes the previous one.
   */
  private final class LogRestore {
    private final LogRange range;
    private final CopyScheduler.Permit permit;
    private final LogId target;
    private final Deque<BackupManifest.Chunk> unreadChunks;
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
    private long nextIndex;

    LogRestore(long jobId, LogRange range, CopyScheduler.Permit permit) {
      this.permit = permit;
      this.range = range;
      LogId source = range.log();
      target = new LogId(source.task().withJobId(jobId), source.kind(), source.name());
      unreadChunks = new ArrayDeque<>(requireNonNull(manifest.chunksByLog().get(source)));
      nextIndex = range.firstIndex();
    }

    CompletableFuture<?> start() {
      return writeEntries(List.of())
          .thenRun(() -> unreadChunks.removeIf(chunk -> chunk.endIndex() <= nextIndex))
          .thenCompose(
              unused ->
                  transfer.repeatWhile(
                      () -> !unreadChunks.isEmpty() && !hasFailed, this::copyNextChunk))
          .thenCompose(unused -> lastWrite)
          .whenComplete((unused, failure) -> hasFailed |= failure != null);
    }

    private CompletableFuture<?> copyNextChunk() {
      BackupManifest.Chunk chunk = unreadChunks.remove();
      return permit
          .reserveBytes(chunk.sizeBytes())
          .thenCompose(unused -> transfer.callRepository(repository -> repository.readChunk(chunk)))
          .thenAcceptBoth(
              lastWrite,
              (entries, unused) ->
                  lastWrite =
                      transfer.repeatWhile(
                          () -> nextIndex < chunk.endIndex(),
                          () ->
                              writeEntries(
                                  entries.subList(
                                      (int) (nextIndex - chunk.firstIndex()), entries.size()))));
    }

    /** Writes as many of {@code entries} as one request takes. */
    private CompletableFuture<Void> writeEntries(List<Bytes> entries) {
      int count = 0;
      for (long byteCount = 0; count < entries.size(); count++) {
        byteCount += entries.get(count).length();
        if (byteCount > WRITE_BYTES && count > 0) {
          break;
        }
      }
      return transfer
          .callOwner(
              target.task(),
              new BackupMessages.WriteLog(
                  target, range.firstIndex(), nextIndex, entries.subList(0, count)),
              BackupMessages.LogEnd.class)
          .thenAccept(end -> nextIndex = end.endIndex());
    }
  }
}
