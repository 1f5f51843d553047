package dev.gtflow.client.backup;

import dev.gtflow.client.admin.ServerCaller;
import dev.gtflow.protocol.admin.FindJob;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Backs up and restores jobs. All data passes through this client, so nodes need no access to the
 * repository. Any thread may call it; futures complete on the main loop.
 */
public final class BackupClient {
  /** A complete backup, and how much of it was not in the repository before. */
  public record Result(BackupManifest manifest, long copiedBytes) {}

  private final Transfer transfer;
  private final RandomGenerator random;

  /** {@code repositoryExecutor} runs the blocking calls, several at once. */
  public BackupClient(
      Environment environment,
      Messenger messenger,
      List<Peer> servers,
      BackupRepository repository,
      Executor repositoryExecutor) {
    random = environment.createRandom();
    transfer =
        new Transfer(
            environment.getMainLoop(),
            messenger,
            new ServerCaller(environment, messenger, servers, random),
            repository,
            repositoryExecutor);
  }

  /** Adds a backup that covers all input acknowledged before this call. */
  public CompletableFuture<Result> backUpJob(String jobName) {
    return transfer
        .callAnyServer(Transfer.REQUEST_TIMEOUT, new FindJob(jobName), FindJob.JobVersion.class)
        .thenCompose(job -> new JobBackup(transfer, job.jobId(), random.nextLong()).start());
  }

  /**
   * Creates a job from the named backup, or else from the one that an interrupted restore of that
   * job used, or the latest. Completes when every task runs.
   */
  public CompletableFuture<BackupManifest> restoreJob(
      Optional<String> backupId, String jobName, boolean isStopped) {
    return CompletableFuture.completedFuture(backupId)
        .thenComposeAsync(id -> restoreBackup(id, jobName, isStopped), transfer.loop)
        .exceptionallyComposeAsync(
            failure -> {
              Optional<String> unfinishedId =
                  BackupMessages.findUnfinishedBackupId(RequestException.from(failure));
              return backupId.isEmpty() && unfinishedId.isPresent()
                  ? restoreBackup(unfinishedId, jobName, isStopped)
                  : CompletableFuture.failedFuture(failure);
            },
            transfer.loop);
  }

  private CompletableFuture<BackupManifest> restoreBackup(
      Optional<String> backupId, String jobName, boolean isStopped) {
    return transfer
        .callRepository(repository -> repository.openBackup(backupId))
        .thenCompose(
            manifest ->
                new JobRestore(transfer, manifest, random.nextLong())
                    .start(jobName, isStopped)
                    .thenApply(started -> manifest));
  }
}
