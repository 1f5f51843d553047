package dev.gtflow.protocol.backup;

import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Operation;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The requests with which a client copies a job's logs out of a cluster, and into one. */
public final class BackupMessages {
  /** Error code: the requested entries were trimmed, or their task was deleted. */
  public static final String LOG_DELETED = "log_deleted";

  /** A pin that is not repeated ends after this time. */
  public static final Duration PIN_TIMEOUT = Duration.ofSeconds(20);

  private static final String UNFINISHED_RESTORE_TEXT =
      "; delete it, or continue its unfinished restore with --backup ";

  /** Asks any server for a {@link JobCut}, whose logs are then pinned. */
  @MessageType(id = 600)
  public record CutJob(long jobId, long pinId) implements Message {}

  /** The entries of a log from {@code firstIndex} on, which a backup has yet to copy. */
  public record LogPin(LogId log, long firstIndex) {}

  /** Asks any server to keep {@code pins} from being trimmed, and to unpin the job's other logs. */
  @MessageType(id = 601)
  public record PinLogs(long jobId, long pinId, List<LogPin> pins) implements Message {}

  /** The response to a request without a result. */
  public record Done() {}

  /** Asks any server for a task's {@link Owner}. Unlike routes, it works during a restore. */
  @MessageType(id = 602)
  public record FindOwner(TaskId task) implements Message {}

  /** The node that serves a task's logs. */
  public record Owner(Peer address) {}

  /** Asks a log's owner for one or more {@link Entries} from the start of {@code range}. */
  @MessageType(id = 603)
  public record ReadLog(LogRange range) implements Message {}

  /** Consecutive durable entries. */
  public record Entries(List<Bytes> entries) {}

  /**
   * Asks any server to create a job that runs no task, or to find the one that an interrupted
   * restore of the same backup has left. The response is a {@link RestoredJob}.
   *
   * @param minJobId as for a deploy
   * @param cut without its logs
   */
  @MessageType(id = 604)
  public record BeginRestore(long minJobId, String name, String backupId, JobCut cut)
      implements Message {}

  /** The job whose logs are to be written. */
  public record RestoredJob(long jobId) {}

  /**
   * Asks a log's owner to append those of {@code entries} that the log lacks. The response is the
   * log's durable {@link LogEnd}.
   *
   * @param firstIndex where the log starts if it does not exist yet
   * @param fromIndex the index of the first of {@code entries}
   */
  @MessageType(id = 605)
  public record WriteLog(LogId log, long firstIndex, long fromIndex, List<Bytes> entries)
      implements Message {}

  /** The index after a log's last entry. */
  public record LogEnd(long endIndex) {}

  /** Starts a job whose logs are written. Complete when every task has restored its state. */
  @MessageType(id = 606)
  public record FinishRestore(long operationId, long jobId, long maxEpoch, boolean isStopped)
      implements Operation {}

  private BackupMessages() {}

  /**
   * Returns the refusal of a {@link BeginRestore} whose job is being restored from another backup.
   */
  public static RequestException createUnfinishedRestoreError(String jobName, String backupId) {
    return new RequestException(
        AdminErrors.JOB_EXISTS,
        "job \"" + jobName + "\" already exists" + UNFINISHED_RESTORE_TEXT + backupId);
  }

  /** Returns the backup id in a result of {@link #createUnfinishedRestoreError}. */
  public static Optional<String> findUnfinishedBackupId(RequestException failure) {
    int index = failure.getMessage().indexOf(UNFINISHED_RESTORE_TEXT);
    return index < 0
        ? Optional.empty()
        : Optional.of(failure.getMessage().substring(index + UNFINISHED_RESTORE_TEXT.length()));
  }
}
