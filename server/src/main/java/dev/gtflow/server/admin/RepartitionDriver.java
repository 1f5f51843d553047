package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.graph.JobGraph;
import dev.gtflow.api.plan.ExecutionPlan;
import dev.gtflow.api.plan.JobDefinition;
import dev.gtflow.api.plan.Repartition;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.task.JobDefinitions;
import dev.gtflow.runtime.task.TaskHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries repartitionings through, on the controller's leader. Each step follows from a job's state
 * and ends with a compare-and-set, so the next leader simply repeats it:
 *
 * <ol>
 *   <li>{@link JobState#QUIESCING}: flush the job, whose sources are closed, to empty its channels.
 *   <li>{@link JobState#IMPORTING}: wait until the new tasks have copied the old tasks' state.
 *   <li>Switch to the new plan. Until then clients know only the old one, so a failure rolls back.
 * </ol>
 */
final class RepartitionDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RepartitionDriver.class);

  /** Bounds the pause of a job whose channels cannot drain without further input. */
  private static final long QUIESCE_TIMEOUT_NANOS = SECONDS.toNanos(20);

  private final AdminContext context;
  private final TaskHost taskHost;
  private final Map<Long, Long> drivenVersionsByJobId = new HashMap<>();

  RepartitionDriver(AdminContext context, TaskHost taskHost) {
    this.context = context;
    this.taskHost = taskHost;
  }

  void start() {
    context.getCluster().addListener(this::driveJobs);
    driveJobs();
  }

  private void driveJobs() {
    for (JobInfo job : context.getCluster().getJobs()) {
      boolean hasStep = job.state() == JobState.QUIESCING || job.state() == JobState.IMPORTING;
      if (hasStep
          && isResponsible(job)
          && !Objects.equals(drivenVersionsByJobId.put(job.id(), job.version()), job.version())) {
        (job.state() == JobState.QUIESCING ? quiesceJob(job) : importState(job))
            .exceptionallyCompose(cause -> rollBack(job, RequestException.from(cause)))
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
    ClusterView cluster = context.getCluster();
    return context.control().isLeader()
        && cluster
            .findJob(job.id())
            .filter(current -> current.version() == job.version())
            .isPresent();
  }

  private CompletableFuture<JobInfo> quiesceJob(JobInfo job) {
    List<TaskGroup> groups = new ArrayList<>(job.groups());
    groups.addAll(JobDefinitions.listChainGroups(getRepartition(job).plan()));
    // A task that restarts after its flush may send at-least-once output again.
    long epochSum = context.getCluster().sumEpochs(job);
    return taskHost
        .flushJob(job.id(), QUIESCE_TIMEOUT_NANOS)
        .thenCompose(
            flushed ->
                context
                    .getJobCatalog()
                    .updateUnmovedJob(
                        job.withContent(JobState.IMPORTING, groups, job.definition()), epochSum));
  }

  private CompletableFuture<JobInfo> importState(JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    // Old sources and sinks remain, for their producers' positions and their records.
    List<TaskGroup> groups =
        job.groups().stream()
            .filter(
                group ->
                    definition
                        .plan()
                        .findChain(group.id())
                        .filter(chain -> chain.getSources().isEmpty() && chain.getSinks().isEmpty())
                        .isEmpty())
            .toList();
    JobInfo switched =
        job.withContent(
            JobState.RUNNING,
            groups,
            JobDefinitions.encodeDefinition(definition.withRepartitionedPlan()));
    return context
        .waitUntilStarted(job.id(), () -> isResponsible(job))
        .thenCompose(imported -> context.getJobCatalog().updateJob(switched, true));
  }

  private CompletableFuture<JobInfo> rollBack(JobInfo job, RequestException cause) {
    if (!isResponsible(job) || cause.getCode().equals(JobCatalog.TASK_MOVED)) {
      return CompletableFuture.completedFuture(job);
    }
    LOG.warn("abandoning the repartitioning of job {}: {}", job.name(), cause.getMessage());
    ExecutionPlan plan = getRepartition(job).plan();
    // The failure message can exceed a metadata limit. An abandoned plan only reserves its group
    // ids, so omitting its graph makes the definition smaller than the committed one.
    ExecutionPlan planWithoutGraph =
        new ExecutionPlan(new JobGraph(List.of(), List.of()), plan.options(), plan.chains());
    return commitRollback(job, plan, cause.getMessage())
        .exceptionallyCompose(
            refusal -> commitRollback(job, planWithoutGraph, "metadata limit reached"));
  }

  private CompletableFuture<JobInfo> commitRollback(
      JobInfo job, ExecutionPlan abandonedPlan, String failure) {
    JobDefinition definition =
        JobDefinitions.decodeDefinition(job)
            .withRepartition(
                new Repartition(
                    getRepartition(job).operationId(), abandonedPlan, Optional.of(failure)));
    List<TaskGroup> groups = new ArrayList<>(job.groups());
    groups.removeAll(JobDefinitions.listChainGroups(abandonedPlan));
    return context
        .getJobCatalog()
        .updateJob(
            job.withContent(JobState.RUNNING, groups, JobDefinitions.encodeDefinition(definition)),
            true);
  }

  private static Repartition getRepartition(JobInfo job) {
    return JobDefinitions.decodeDefinition(job).repartition().orElseThrow();
  }
}
