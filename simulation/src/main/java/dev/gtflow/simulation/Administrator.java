package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.Latencies;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an operator's commands, one at a time, while faults go on. Every command must succeed. */
final class Administrator {
  private static final Logger LOG = LoggerFactory.getLogger(Administrator.class);
  private static final Duration NODE_CHANGE_TIMEOUT = Duration.ofMinutes(3);
  private static final int REWRITTEN_KEY_COUNT = 16;
  private static final String TEMPORARY_JOB = "temporary";

  private final SimulatedCluster cluster;
  private final AdminClient admin;
  private final RandomGenerator random;
  private final JobSpec job;

  /** The stops that have begun, and the resumes that have finished. */
  private final Map<String, Integer> stopCountsByJob = new HashMap<>();

  private final Map<String, Integer> resumeCountsByJob = new HashMap<>();

  private String commandName = "";
  private CompletableFuture<?> command = CompletableFuture.completedFuture(null);
  private int codeVersion;
  private Optional<Supplier<CompletableFuture<Void>>> abandonedChange = Optional.empty();

  Administrator(SimulatedCluster cluster, RandomGenerator random, JobSpec job) {
    this.job = job;
    this.cluster = cluster;
    this.admin = cluster.startAdminClient();
    this.random = random;
  }

  AdminClient getClient() {
    return admin;
  }

  /** Describes the running command, and throws if the last one failed. */
  Optional<String> findUnfinishedCommand() {
    if (command.isCompletedExceptionally()) {
      RequestException failure =
          command.handle((unused, cause) -> RequestException.from(cause)).join();
      throw new Violation(
          commandName
              + " failed with "
              + failure.getCode()
              + ": "
              + failure.getMessage()
              + cluster.describeNodes());
    }
    return command.isDone() ? Optional.empty() : Optional.of(commandName + " is unfinished");
  }

  void deployJob() {
    startCommand("deploy", () -> applyInOrder(each -> requestDeployment(each, each.getJobName())));
  }

  void restoreJob(Backups.Backup backup) {
    startCommand(
        "the restore of "
            + backup.locationsByJob().values().stream().map(Backups.Location::id).toList(),
        () ->
            applyInOrder(
                each -> {
                  Backups.Location location =
                      requireNonNull(backup.locationsByJob().get(each.getJobName()));
                  return cluster
                      .startBackupClient(location.repository())
                      .restoreJob(
                          Optional.of(location.id()), each.getJobName(), /* isStopped= */ false)
                      .thenCompose(restored -> waitUntilRepartitioned(each.getJobName()));
                }));
  }

  /**
   * A backup may be cut between the steps of a repartitioning. The restored job then continues
   * that, and rightly refuses other changes meanwhile.
   */
  private CompletableFuture<Void> waitUntilRepartitioned(String jobName) {
    return cluster.waitUntil(
        () ->
            cluster
                .findController()
                .flatMap(node -> node.getView().findJob(jobName))
                .filter(restored -> !PolicyInvariants.isRepartitioning(restored))
                .isPresent());
  }

  void flushJob(Duration timeout, Runnable onFlushed) {
    startCommand("flush", () -> admin.flushJob(job.getJobName(), timeout).thenRun(onFlushed));
  }

  void deployAndDeleteJob() {
    startCommand(
        "deploy and delete",
        () ->
            requestDeployment(job, TEMPORARY_JOB)
                .thenCompose(unused -> admin.changeJob(TEMPORARY_JOB, ChangeJob.Action.DELETE)));
  }

  void stopAndResumeJob() {
    String jobName = drawJob().getJobName();
    startCommand(
        "stop and resume",
        () -> {
          stopCountsByJob.merge(jobName, 1, Integer::sum);
          return admin
              .changeJob(jobName, ChangeJob.Action.STOP)
              .thenCompose(unused -> admin.changeJob(jobName, ChangeJob.Action.RESUME))
              .thenRun(() -> resumeCountsByJob.merge(jobName, 1, Integer::sum));
        });
  }

  /** Returns a test of whether the job may have been stopped at some time since this call. */
  BooleanSupplier watchStops(String jobName) {
    int resumeCount = resumeCountsByJob.getOrDefault(jobName, 0);
    return () -> stopCountsByJob.getOrDefault(jobName, 0) > resumeCount;
  }

  /** Faults may keep the channels from draining, and the cluster then refuses the upgrade. */
  void upgradeJob(boolean changesCode) {
    JobSpec target = drawJob();
    startCommand(
        "upgrade",
        () ->
            tolerateAbandonment(
                () -> requestUpgrade(target, changesCode), AdminErrors.JOB_REJECTED));
  }

  /** Faults may make the cluster abandon the change, which must leave the job as it was. */
  void repartitionJob() {
    JobSpec target = drawJob();
    startCommand(
        "repartition",
        () ->
            tolerateAbandonment(
                () -> requestRepartitioning(target), AdminErrors.REPARTITION_FAILED));
  }

  /** Each stage stays automatic until a repartitioning fixes its count. */
  void enableAutomaticPartitions() {
    startCommand(
        "automatic partitions",
        () -> applyInOrder(each -> admin.enableAutomaticPartitions(each.getJobName())));
  }

  void rewriteStates() {
    startCommand(
        "state get and set",
        () ->
            CompletableFuture.allOf(
                Stream.generate(() -> job.drawStateRewrite(random))
                    .limit(REWRITTEN_KEY_COUNT)
                    .map(rewrite -> rewrite.rewriteState(admin, job.getJobName()))
                    .toArray(CompletableFuture<?>[]::new)));
  }

  /** Requires the last change that the cluster abandoned to succeed, now that faults have ended. */
  void repeatAbandonedChange() {
    abandonedChange.ifPresent(
        change -> startCommand("the repeat of an abandoned change", change::get));
  }

  /**
   * Starts a change, and aborts it at {@code trigger}. The change may fail only for that reason.
   */
  void startAndAbortChange(CompletableFuture<Void> trigger) {
    JobSpec target = drawJob();
    startCommand(
        "an aborted change",
        () -> {
          CompletableFuture<Void> change =
              random.nextBoolean()
                  ? tolerateAbandonment(
                      () -> requestUpgrade(target, /* changesCode= */ true),
                      AdminErrors.JOB_REJECTED)
                  : tolerateAbandonment(
                      () -> requestRepartitioning(target), AdminErrors.REPARTITION_FAILED);
          CompletableFuture<Void> abort =
              trigger.thenCompose(
                  unused -> admin.changeJob(target.getJobName(), ChangeJob.Action.ABORT));
          // An abort is refused before the change begins and after it ends, which must then
          // succeed.
          return abort
              .exceptionally(cause -> tolerateRefusal(cause, AdminErrors.INVALID_REQUEST))
              .thenCompose(
                  unused ->
                      abort.isCompletedExceptionally()
                          ? change
                          : change.exceptionally(cause -> null));
        });
  }

  /** The cluster refuses if faults have left no other node to take the tasks. */
  void drainNode(SimulatedNode node, Runnable onDrained) {
    startCommand(
        nameDrain(node),
        () ->
            admin
                .changeNode(node.getId(), ChangeNode.Action.DRAIN, NODE_CHANGE_TIMEOUT)
                .exceptionally(cause -> tolerateRefusal(cause, NodeCatalog.NODE_CONFLICT))
                .thenRun(onDrained));
  }

  boolean isDraining(SimulatedNode node) {
    return !command.isDone() && commandName.equals(nameDrain(node));
  }

  void removeWorker(SimulatedNode worker) {
    startCommand(
        "the removal of " + worker,
        () -> admin.changeNode(worker.getId(), ChangeNode.Action.REMOVE, NODE_CHANGE_TIMEOUT));
  }

  /** No command may be running. */
  void removeServer(SimulatedNode server) {
    startCommand(
        "the removal of " + server,
        () ->
            ServerRemoval.removeServer(
                cluster,
                server,
                () ->
                    admin.changeNode(
                        server.getId(), ChangeNode.Action.REMOVE, NODE_CHANGE_TIMEOUT)));
  }

  private static String nameDrain(SimulatedNode node) {
    return "the drain of " + node;
  }

  private JobSpec drawJob() {
    List<JobSpec> jobs = job.listJobs();
    return jobs.size() == 1 ? job : jobs.get(random.nextInt(jobs.size()));
  }

  private CompletableFuture<?> applyInOrder(Function<JobSpec, CompletableFuture<?>> request) {
    CompletableFuture<?> result = CompletableFuture.completedFuture(null);
    for (JobSpec each : job.listJobs()) {
      result = result.thenCompose(unused -> request.apply(each));
    }
    return result;
  }

  private CompletableFuture<Void> requestDeployment(JobSpec target, String jobName) {
    return admin.deployJob(
        jobName,
        ChannelTypesJob.createJar(0),
        target
            .drawDeployOptions(cluster.getShape(), random)
            .withLatencyMillis(drawLatencyMillis())
            .withAutomaticPartitions(random.nextBoolean()));
  }

  private CompletableFuture<Void> requestUpgrade(JobSpec target, boolean changesCode) {
    Bytes jar = ChannelTypesJob.createJar(changesCode ? ++codeVersion : codeVersion);
    UpgradeOptions drawn = changesCode ? target.drawUpgradeOptions(random) : UpgradeOptions.DEFAULT;
    return KeyStatements.upgradeWithUnchangedKeys(
        random.nextInt(3) == 0 ? drawn.withLatencyMillis(drawLatencyMillis()) : drawn,
        options -> admin.upgradeJob(target.getJobName(), jar, options));
  }

  private long drawLatencyMillis() {
    return random.nextInt(3) == 0 ? 1L << random.nextInt(10) : Latencies.NONE;
  }

  private CompletableFuture<Void> requestRepartitioning(JobSpec target) {
    Map<String, Integer> stageCounts =
        random.nextBoolean() ? Map.of() : target.drawStageCounts(random);
    // Without a count for all stages, the others of an automatic job stay automatic.
    Optional<Integer> count =
        Optional.of(random.nextInt(1, 5))
            .filter(each -> stageCounts.isEmpty() || random.nextBoolean());
    // Unequal counts may separate a sink from the partitions of its key, which a consumer needs.
    return admin
        .repartitionJob(target.getJobName(), count, stageCounts)
        .exceptionallyCompose(
            cause ->
                !target.equals(job)
                        && !stageCounts.isEmpty()
                        && RequestException.from(cause)
                            .getMessage()
                            .contains("is not partitioned by its key")
                    ? admin.repartitionJob(
                        target.getJobName(), Optional.of(random.nextInt(1, 5)), Map.of())
                    : CompletableFuture.failedFuture(cause));
  }

  private CompletableFuture<Void> tolerateAbandonment(
      Supplier<CompletableFuture<Void>> change, String code) {
    return change
        .get()
        .exceptionally(
            cause -> {
              LOG.info("the change was abandoned: {}", cause.getMessage());
              abandonedChange = Optional.of(change);
              return tolerateRefusal(cause, code);
            });
  }

  private static @Nullable Void tolerateRefusal(Throwable cause, String code) {
    RequestException failure = RequestException.from(cause);
    if (!failure.getCode().equals(code)) {
      throw failure;
    }
    return null;
  }

  private void startCommand(String name, Supplier<CompletableFuture<?>> starter) {
    if (findUnfinishedCommand().isEmpty()) {
      LOG.info("starting {}", name);
      commandName = name;
      command = starter.get().thenRun(() -> LOG.info("finished {}", name));
    }
  }
}
