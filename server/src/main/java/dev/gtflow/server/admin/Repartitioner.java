package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.Reconfiguration;
import dev.gtflow.api.internal.plan.TaskLayouts;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeChange;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits and merges a running job's ranges until they are the equal ones of its pending plan. A
 * failure makes the old plan the pending one, so the same steps undo the change. Leader only.
 */
final class Repartitioner {
  private static final Logger LOG = LoggerFactory.getLogger(Repartitioner.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final AdminContext context;
  private final Runnable onIdle;
  private final Set<Long> busyJobIds = new HashSet<>();

  /** Creates the repartitioner. {@code onIdle} must call {@link #driveJob} for every job. */
  Repartitioner(AdminContext context, Runnable onIdle) {
    this.context = context;
    this.onIdle = onIdle;
  }

  /** Returns the job's unfinished repartitioning, if that consists of splits and merges. */
  static Optional<Reconfiguration> findPending(JobInfo job) {
    return JobDefinitions.decodeDefinition(job)
        .reconfiguration()
        .filter(change -> !job.state().isReconfiguring() && !change.plan().chains().isEmpty());
  }

  static boolean hasRanges(JobInfo job, ExecutionPlan plan) {
    return listFixedChains(plan).stream()
        .allMatch(
            chain ->
                EqualRangeSteps.hasEqualRanges(
                    job.getRangeMap(chain.groupId()), chain.partitionCount()));
  }

  private static List<ChainPlan> listFixedChains(ExecutionPlan plan) {
    return plan.chains().stream().filter(chain -> !plan.isAutomatic(chain)).toList();
  }

  /** Turns back to the old plan, or ends with the present ranges if that is impossible. */
  static CompletableFuture<JobInfo> revertChange(AdminContext context, JobInfo job, String cause) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    Reconfiguration change = definition.reconfiguration().orElseThrow();
    ExecutionPlan oldPlan = definition.plan();
    boolean isReversible =
        change.failure().isEmpty()
            && TaskLayouts.findResizedPlan(
                    oldPlan, oldPlan, groupId -> job.getGroup(groupId).partitionCount())
                .isPresent();
    String failure =
        isReversible
            ? cause
            : change.failure().map(first -> first + "; then ").orElse("")
                + cause
                + "; some ranges remain changed";
    JobDefinition reverted =
        definition.finishReconfiguration(
            change.operationId(), "", Optional.of(ReconfigurationSteps.shortenFailure(failure)));
    if (isReversible) {
      reverted =
          reverted.withReconfiguration(reverted.reconfiguration().orElseThrow().withPlan(oldPlan));
    }
    return updateDefinition(context, job, reverted);
  }

  void driveJob(JobInfo job) {
    Optional<Reconfiguration> change = findPending(job);
    if (change.isEmpty() || job.state() != JobState.RUNNING || busyJobIds.contains(job.id())) {
      return;
    }
    List<CompletableFuture<?>> commits =
        hasRanges(job, change.get().plan()) && !job.isChangingRanges()
            ? List.of(finishChange(job, change.get()))
            : beginSteps(job, change.get().plan());
    if (!commits.isEmpty()) {
      busyJobIds.add(job.id());
      CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new))
          .whenComplete(
              (result, failure) ->
                  context
                      .services()
                      .getMainLoop()
                      .schedule(
                          failure == null ? 0 : RETRY_DELAY_NANOS,
                          () -> {
                            busyJobIds.remove(job.id());
                            onIdle.run();
                          }));
    }
  }

  /** Reverts the job's pending repartitioning, if it has one. */
  CompletableFuture<?> recordFailure(long jobId, String cause) {
    JobInfo job = context.getJob(jobId);
    return findPending(job).isPresent()
        ? revertChange(context, job, cause)
        : CompletableFuture.completedFuture(null);
  }

  /** Begins steps while nodes have no importing child, since an import takes a core and memory. */
  private List<CompletableFuture<?>> beginSteps(JobInfo job, ExecutionPlan plan) {
    int freeCount =
        context.getCluster().getNodes().size()
            - job.groups().stream()
                .flatMap(group -> group.getLayout().changes().stream())
                .filter(change -> change.phase() != RangeChange.Phase.STARTED)
                .mapToInt(change -> change.children().size())
                .sum();
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (ChainPlan chain : listFixedChains(plan)) {
      for (RangeStep.Begin step :
          EqualRangeSteps.listSteps(
              job.getGroup(chain.groupId()).getLayout(), chain.partitionCount())) {
        if (freeCount > 0) {
          freeCount -= step.childRanges().size();
          commits.add(beginStep(job, chain.groupId(), step));
        }
      }
    }
    return commits;
  }

  private CompletableFuture<?> beginStep(JobInfo job, int groupId, RangeStep.Begin step) {
    return context
        .getJobCatalog()
        .beginRangeChange(job, groupId, step)
        .exceptionallyCompose(
            cause -> {
              RequestException failure = RequestException.from(cause);
              // Any other refusal follows from a step that this view lacks.
              return failure.getCode().equals(JobCatalog.JOB_CONFLICT)
                  ? revertChange(context, job, failure.getMessage()).thenRun(() -> {})
                  : CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<JobInfo> finishChange(JobInfo job, Reconfiguration change) {
    LOG.info(
        "job {} has the ranges of its {} plan",
        job.name(),
        change.failure().isEmpty() ? "new" : "old");
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    return updateDefinition(
        context,
        job,
        change.failure().isEmpty()
            ? definition.commitReconfiguration()
            : definition.finishReconfiguration(
                change.operationId(), change.failureCode(), change.failure()));
  }

  private static CompletableFuture<JobInfo> updateDefinition(
      AdminContext context, JobInfo job, JobDefinition definition) {
    return context
        .getJobCatalog()
        .updateJob(
            job.withContent(job.state(), job.groups(), context.encodeDefinition(definition)),
            false);
  }
}
