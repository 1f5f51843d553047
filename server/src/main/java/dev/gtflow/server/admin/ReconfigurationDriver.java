package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.Reconfiguration;
import dev.gtflow.api.internal.plan.UpgradeChecker;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.chain.StageFailure;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.upstream.SelectorGuard;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries upgrades and repartitionings through, on the controller's leader. Each step follows from
 * a job's state and ends with one of the {@link ReconfigurationSteps}, so the next leader repeats
 * it:
 *
 * <ol>
 *   <li>{@link JobState#QUIESCING}: drain the channels while the sources are paused.
 *   <li>{@link JobState#IMPORTING}: wait until every task of the new plan has restored, and commit.
 * </ol>
 */
final class ReconfigurationDriver {
  private static final Logger LOG = LoggerFactory.getLogger(ReconfigurationDriver.class);

  private final AdminContext context;
  private final ReconfigurationSteps steps;
  private final Map<Long, Long> drivenVersionsByJobId = new HashMap<>();

  /** A drain outlives a term, so that frequent elections cannot extend its timeout without end. */
  private final Map<Long, JobDrain> drainsByJobId = new HashMap<>();

  ReconfigurationDriver(AdminContext context) {
    this.context = context;
    steps = new ReconfigurationSteps(context);
  }

  void start() {
    context.getCluster().addListener(this::driveJobs);
    driveJobs();
  }

  private void driveJobs() {
    drainsByJobId.values().removeIf(drain -> !drain.isCurrent());
    for (JobInfo job : context.getCluster().getJobs()) {
      if (job.state().isReconfiguring()
          && isResponsible(job)
          && !Objects.equals(drivenVersionsByJobId.put(job.id(), job.version()), job.version())) {
        LOG.info("job {} is {}", job.name(), job.state());
        (job.state() == JobState.QUIESCING ? drainChannels(job) : awaitNewTasks(job))
            .exceptionallyCompose(cause -> handleFailure(job, RequestException.from(cause)))
            .whenCompleteAsync(
                (result, cause) -> {
                  drivenVersionsByJobId.remove(job.id(), job.version());
                  driveJobs();
                },
                context.services().getMainLoop());
      }
    }
  }

  private boolean isResponsible(JobInfo job) {
    return context.control().isLeader()
        && context
            .getCluster()
            .findJob(job.id())
            .filter(current -> current.version() == job.version())
            .isPresent();
  }

  private CompletableFuture<JobInfo> drainChannels(JobInfo job) {
    Optional<Reconfiguration.Upgrade> upgrade =
        JobDefinitions.decodeDefinition(job).reconfiguration().orElseThrow().upgrade();
    return drainsByJobId
        .computeIfAbsent(job.id(), id -> new JobDrain(context, job, () -> isResponsible(job)))
        .start(epochSum -> steps.beginImport(job, epochSum))
        .exceptionallyCompose(
            cause -> {
              RequestException failure = RequestException.from(cause);
              if (upgrade.isEmpty() || !failure.getCode().equals(JobDrain.NOT_DRAINED)) {
                throw failure;
              }
              if (upgrade.get().migration().isPresent() || mayMisreadBacklog(job)) {
                throw new RequestException(
                    AdminErrors.JOB_REJECTED,
                    failure.getMessage()
                        + "\nThis upgrade changes schemas or tasks, so it needs empty channels. First upgrade to a fix that keeps them.");
              }
              if (!upgrade.get().allowsMixedVersions()) {
                throw new RequestException(
                    AdminErrors.JOB_REJECTED,
                    failure.getMessage()
                        + "\nWith --allow-mixed-versions, the new version processes what the old one has sent.");
              }
              return steps.mixVersions(job);
            });
  }

  /** A repartitioning may have fused a channel in which encoded records still wait. */
  private static boolean mayMisreadBacklog(JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    return !definition.retiredPlans().isEmpty()
        && UpgradeChecker.findChangedFusedChannel(
                definition.plan(), definition.reconfiguration().orElseThrow().plan().graph())
            .isPresent();
  }

  private CompletableFuture<JobInfo> awaitNewTasks(JobInfo job) {
    return context
        .waitUntilStarted(job.id(), () -> isResponsible(job))
        .exceptionally(
            cause -> {
              RequestException failure = RequestException.from(cause);
              throw StageFailure.findRefusal(failure.getMessage())
                  .map(refusal -> new RequestException(AdminErrors.JOB_REJECTED, refusal))
                  .orElse(failure);
            })
        .thenCompose(restored -> checkSelectors(job))
        .thenCompose(checked -> steps.commitChange(job));
  }

  private CompletableFuture<Void> checkSelectors(JobInfo job) {
    Reconfiguration change = JobDefinitions.decodeDefinition(job).reconfiguration().orElseThrow();
    return change.upgrade().filter(Reconfiguration.Upgrade::checksSelectors).isPresent()
        ? SelectorGuard.checkSources(
            context.services(), job, change.plan(), () -> isResponsible(job))
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<JobInfo> handleFailure(JobInfo job, RequestException cause) {
    if (!isResponsible(job) || cause.isTransient()) {
      return CompletableFuture.completedFuture(job);
    }
    LOG.warn("abandoning the change of job {}: {}", job.name(), cause.getMessage());
    return steps.abortChange(job, cause);
  }
}
