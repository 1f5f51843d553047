package dev.gtflow.server.admin;

import dev.gtflow.api.plan.ExecutionPlan;
import dev.gtflow.api.plan.JobDefinition;
import dev.gtflow.api.plan.Repartition;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.RepartitionJob;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.task.JobDefinitions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Records a change of partition counts for {@link RepartitionDriver}, and awaits its outcome. */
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
        .thenCompose(job -> context.waitUntilStarted(job.id(), isActive));
  }

  private CompletableFuture<JobInfo> advanceRequest() {
    JobInfo job = context.getJob(request.job());
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    Optional<Repartition> own =
        definition.repartition().filter(change -> change.operationId() == request.operationId());
    if (own.isPresent()) {
      return CompletableFuture.completedFuture(requireFinished(job, own.get()));
    }
    if (job.version() != request.job().version() || !AdminContext.isSettled(job)) {
      throw AdminContext.createConcurrentChangeError(job);
    }
    if (job.state() == JobState.STOPPED) {
      throw new RequestException(
          AdminErrors.INVALID_REQUEST,
          "job \"" + job.name() + "\" must run to empty its channels; resume it first");
    }
    Optional<ExecutionPlan> plan = RepartitionPlanner.createPlan(definition, request);
    if (plan.isEmpty()) {
      return CompletableFuture.completedFuture(job);
    }
    TaskLimit.checkPlanChange(context.getCluster(), definition.plan(), plan.get());
    Repartition change = new Repartition(request.operationId(), plan.get(), Optional.empty());
    Bytes encoded = JobDefinitions.encodeDefinition(definition.withRepartition(change));
    return context
        .getJobCatalog()
        .updateJob(job.withContent(JobState.QUIESCING, job.groups(), encoded), true)
        .thenApply(quiescing -> requireFinished(quiescing, change));
  }

  private static JobInfo requireFinished(JobInfo job, Repartition change) {
    if (!AdminContext.isSettled(job)) {
      throw Retries.createUnavailable("job \"" + job.name() + "\" is still being repartitioned");
    }
    if (change.failure().isPresent()) {
      throw new RequestException(
          AdminErrors.REPARTITION_FAILED,
          "job \""
              + job.name()
              + "\" continues with its old partitions: "
              + change.failure().get());
    }
    return job;
  }
}
