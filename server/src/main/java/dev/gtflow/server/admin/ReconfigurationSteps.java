package dev.gtflow.server.admin;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.Migration;
import dev.gtflow.api.internal.plan.Reconfiguration;
import dev.gtflow.api.internal.plan.Routing;
import dev.gtflow.api.internal.plan.TaskLayouts;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The transitions of an upgrade or repartitioning. Each is one compare-and-set of the job, so any
 * node may attempt it. Until {@link #commitChange}, clients know only the old plan, and the new
 * code has committed nothing, so {@link #abortChange} is always possible.
 */
final class ReconfigurationSteps {
  private static final int MAX_FAILURE_LENGTH = 4_000;

  private final AdminContext context;

  ReconfigurationSteps(AdminContext context) {
    this.context = context;
  }

  /** Pauses the sources, or without {@code mustDrain} restarts the tasks with the new code. */
  CompletableFuture<JobInfo> beginChange(
      JobInfo job,
      long operationId,
      ExecutionPlan plan,
      Optional<Reconfiguration.Upgrade> upgrade,
      boolean mustDrain) {
    boolean isStopped = job.state() == JobState.STOPPED;
    JobInfo quiescing = createQuiescingJob(job, createChange(job, operationId, plan, upgrade));
    return mustDrain
        ? context.getJobCatalog().updateJob(quiescing, isStopped)
        : context.getJobCatalog().updateJob(createImportingJob(quiescing), true);
  }

  /** Records the plan whose ranges {@link Repartitioner} is to reach. */
  CompletableFuture<JobInfo> beginResize(JobInfo job, long operationId, ExecutionPlan plan) {
    JobDefinition definition =
        JobDefinitions.decodeDefinition(job)
            .withReconfiguration(createChange(job, operationId, plan, Optional.empty()));
    return context
        .getJobCatalog()
        .updateJob(
            job.withContent(job.state(), job.groups(), context.encodeDefinition(definition)),
            false);
  }

  /**
   * Ends the drain, unless a task has restarted since {@code epochSum}, and so resumed its work.
   */
  CompletableFuture<JobInfo> beginImport(JobInfo job, long epochSum) {
    return context.getJobCatalog().updateUnmovedJob(createImportingJob(job), epochSum);
  }

  /**
   * Continues an upgrade whose channels did not drain. New tasks take the waiting records, because
   * only that routes them by the new key selectors. If that fails too, the channels keep them.
   */
  CompletableFuture<JobInfo> mixVersions(JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    Reconfiguration change = definition.reconfiguration().orElseThrow();
    if (!definition.isReplacingTasks() && hasKeyedChannel(job, definition.plan())) {
      Reconfiguration replacing =
          change
              .withPlan(
                  TaskLayouts.assignNewGroupIds(change.plan(), definition.computeNextGroupId()))
              .withStartMillis(context.services().clock().getSteadyMillis());
      return context.getJobCatalog().updateJob(createQuiescingJob(job, replacing), false);
    }
    Reconfiguration inPlace =
        change.withPlan(TaskLayouts.reuseGroupIds(change.plan(), definition.plan()));
    return context
        .getJobCatalog()
        .updateJob(createImportingJob(createQuiescingJob(job, inPlace)), true);
  }

  CompletableFuture<JobInfo> commitChange(JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    return finishChange(job, definition.commitReconfiguration(), definition.isReplacingTasks());
  }

  CompletableFuture<JobInfo> abortChange(JobInfo job, RequestException cause) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    long operationId = definition.reconfiguration().orElseThrow().operationId();
    String failure = shortenFailure(cause.getMessage());
    return finishChange(
        job,
        definition.finishReconfiguration(operationId, cause.getCode(), Optional.of(failure)),
        job.state() == JobState.IMPORTING);
  }

  /** Deletes the jar that an upgrade is storing. That upgrade then finds the definition changed. */
  CompletableFuture<JobInfo> abortUpload(JobInfo job, long operationId) {
    JobDefinition definition =
        JobDefinitions.decodeDefinition(job)
            .finishReconfiguration(operationId, "", Optional.of("aborted"));
    return context.getJobCatalog().updateJob(createSettledJob(job, job.state(), definition), false);
  }

  static String shortenFailure(String failure) {
    return failure.substring(0, Math.min(failure.length(), MAX_FAILURE_LENGTH));
  }

  /** Returns whether operation {@code operationId} has begun the job's latest change. */
  static boolean hasBegun(JobInfo job, long operationId) {
    return JobDefinitions.decodeDefinition(job)
        .reconfiguration()
        .filter(change -> change.operationId() == operationId)
        .isPresent();
  }

  /** Returns the job if its latest change has succeeded, and fails transiently until its end. */
  static JobInfo requireSuccess(JobInfo job, String failureCode, String keptPart) {
    if (!AdminContext.isSettled(job)) {
      throw Retries.createUnavailable("job \"" + job.name() + "\" is still being changed");
    }
    Reconfiguration change = JobDefinitions.decodeDefinition(job).reconfiguration().orElseThrow();
    if (change.failure().isPresent()) {
      throw new RequestException(
          change.failureCode().equals(AdminErrors.JOB_REJECTED)
              ? AdminErrors.JOB_REJECTED
              : failureCode,
          "job \"%s\" continues with its old %s: %s"
              .formatted(job.name(), keptPart, change.failure().get()));
    }
    return job;
  }

  /** Returns the job's groups that {@code definition} uses. */
  static List<TaskGroup> listUsedGroups(JobInfo job, JobDefinition definition) {
    return job.groups().stream()
        .filter(
            group ->
                switch (group.kind()) {
                  case RELAY, SEALED_LOGS -> true;
                  case ARTIFACT -> group.id() == definition.artifact().groupId();
                  case CHAIN ->
                      Stream.concat(
                              Stream.of(definition.plan()), definition.retiredPlans().stream())
                          .anyMatch(plan -> plan.findChain(group.id()).isPresent());
                })
        .toList();
  }

  private Reconfiguration createChange(
      JobInfo job,
      long operationId,
      ExecutionPlan plan,
      Optional<Reconfiguration.Upgrade> upgrade) {
    return new Reconfiguration(
        operationId,
        plan,
        Optional.empty(),
        "",
        upgrade,
        job.state() == JobState.STOPPED,
        context.services().clock().getSteadyMillis(),
        JobDefinitions.decodeDefinition(job).computeNextGroupId());
  }

  private CompletableFuture<JobInfo> finishChange(
      JobInfo job, JobDefinition result, boolean restartsTasks) {
    boolean wasStopped =
        JobDefinitions.decodeDefinition(job).reconfiguration().orElseThrow().wasStopped();
    JobState state = wasStopped ? JobState.STOPPED : JobState.RUNNING;
    return context
        .getJobCatalog()
        .updateJob(createSettledJob(job, state, result), restartsTasks || wasStopped);
  }

  private JobInfo createSettledJob(JobInfo job, JobState state, JobDefinition definition) {
    return job.withContent(
        state, listUsedGroups(job, definition), context.encodeDefinition(definition));
  }

  private JobInfo createQuiescingJob(JobInfo job, Reconfiguration change) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job).withReconfiguration(change);
    return job.withContent(JobState.QUIESCING, job.groups(), context.encodeDefinition(definition));
  }

  private static JobInfo createImportingJob(JobInfo job) {
    ExecutionPlan plan =
        JobDefinitions.decodeDefinition(job).reconfiguration().orElseThrow().plan();
    Set<TaskGroup> groups = new LinkedHashSet<>();
    JobDefinitions.listChainGroups(plan)
        .forEach(
            group ->
                groups.add(
                    job.findGroup(group.id()).orElseGet(() -> inheritRanges(job, plan, group))));
    groups.addAll(job.groups());
    return job.withContent(JobState.IMPORTING, List.copyOf(groups), job.definition());
  }

  /** Gives an automatic group the ranges that the load has given the tasks that it replaces. */
  private static TaskGroup inheritRanges(JobInfo job, ExecutionPlan plan, TaskGroup group) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    MigrationRules rules =
        definition
            .reconfiguration()
            .orElseThrow()
            .findMigration()
            .map(Migration::rules)
            .orElse(MigrationRules.NONE);
    ChainPlan chain = plan.getChain(group.id());
    return definition.plan().listAutomaticChains().stream()
        .filter(old -> plan.isAutomatic(chain) && plan.canChangeRanges(chain))
        .filter(old -> old.partitionCount() == chain.partitionCount())
        .filter(
            old ->
                old.getStageNames().stream()
                    .map(rules::mapStageName)
                    .anyMatch(chain.getStageNames()::contains))
        .map(old -> job.getRangeMap(old.groupId()))
        .max(Comparator.comparingInt(map -> map.entries().size()))
        .filter(map -> !EqualRangeSteps.hasEqualRanges(map, chain.partitionCount()))
        .map(map -> group.withLayout(RangeLayout.createLike(map, chain.partitionCount())))
        .orElse(group);
  }

  private static boolean hasKeyedChannel(JobInfo job, ExecutionPlan plan) {
    return plan.chains().stream()
        .filter(chain -> job.getGroup(chain.groupId()).partitionCount() > 1)
        .flatMap(chain -> chain.inboundChannels().stream())
        .anyMatch(channel -> channel.routing() == Routing.HASH);
  }
}
