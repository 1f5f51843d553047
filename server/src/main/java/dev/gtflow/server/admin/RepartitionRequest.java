package dev.gtflow.server.admin;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.TaskLayouts;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.RepartitionJob;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Records a change of partition counts and awaits its outcome. {@link Repartitioner} splits and
 * merges the ranges, or, if stages are fused differently or forward records without hashes, {@link
 * ReconfigurationDriver} migrates the job.
 */
final class RepartitionRequest {
  private final AdminContext context;
  private final RepartitionJob request;
  private final BooleanSupplier isActive;

  RepartitionRequest(AdminContext context, RepartitionJob request, BooleanSupplier isActive) {
    this.context = context;
    this.request = request;
    this.isActive = isActive;
  }

  CompletableFuture<Void> start() {
    return context
        .retryConflicts(isActive, this::advanceRequest)
        .thenCompose(
            job ->
                request.isAutomatic()
                    ? CompletableFuture.completedFuture(null)
                    : context.waitUntilStarted(job.id(), isActive));
  }

  private CompletableFuture<JobInfo> advanceRequest() {
    JobInfo job = context.getJob(request.job());
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    if (request.isAutomatic()) {
      return enableAutomaticPartitions(job, definition);
    }
    if (ReconfigurationSteps.hasBegun(job, request.operationId())) {
      return CompletableFuture.completedFuture(requireSuccess(job));
    }
    if (job.version() != request.job().version() || !AdminContext.isSettled(job)) {
      throw AdminContext.createConcurrentChangeError(job);
    }
    if (job.state() == JobState.STOPPED) {
      throw new RequestException(
          AdminErrors.INVALID_REQUEST,
          "job \"" + job.name() + "\" must run to empty its channels; resume it first");
    }
    Optional<ExecutionPlan> plan = RepartitionPlanner.createPlan(job, request);
    if (plan.isEmpty()) {
      return CompletableFuture.completedFuture(job);
    }
    new LinkGuard(context).checkChange(job, plan.get(), MigrationRules.NONE);
    TaskLimit.checkPlanChange(context.getCluster(), definition.plan(), plan.get());
    TaskLimit.checkStateSizes(context.getCluster(), job, definition.plan(), plan.get());
    Optional<ExecutionPlan> resized =
        TaskLayouts.findResizedPlan(
            definition.plan(), plan.get(), groupId -> job.getGroup(groupId).partitionCount());
    if (resized.isPresent()) {
      return new ReconfigurationSteps(context)
          .beginResize(job, request.operationId(), resized.get())
          .thenApply(RepartitionRequest::requireSuccess);
    }

    // New tasks can forward hashes, so the job of an earlier release pauses only this once.
    ExecutionPlan migrated =
        new ExecutionPlan(
            plan.get().graph(), plan.get().options().withForwardedHashes(), plan.get().chains());
    TaskLimit.checkDefinitionSize(
        migrated,
        Stream.concat(definition.retiredPlans().stream(), Stream.of(definition.plan())).toList(),
        definition.parameters(),
        JobCatalog.JOB_CONFLICT);

    return new ReconfigurationSteps(context)
        .beginChange(job, request.operationId(), migrated, Optional.empty(), /* mustDrain= */ true)
        .thenApply(RepartitionRequest::requireSuccess);
  }

  private CompletableFuture<JobInfo> enableAutomaticPartitions(
      JobInfo job, JobDefinition definition) {
    boolean isSettled = AdminContext.isSettled(job);
    if (isSettled && definition.plan().listAutomaticChains().equals(definition.plan().chains())) {
      return CompletableFuture.completedFuture(job);
    }
    if (job.version() != request.job().version() || !isSettled) {
      throw AdminContext.createConcurrentChangeError(job);
    }
    Bytes automatic = context.encodeDefinition(definition.withAutomaticPartitions());
    return context
        .getJobCatalog()
        .updateJob(job.withContent(job.state(), job.groups(), automatic), false);
  }

  private static JobInfo requireSuccess(JobInfo job) {
    return ReconfigurationSteps.requireSuccess(job, AdminErrors.REPARTITION_FAILED, "partitions");
  }
}
