package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeRange;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeChange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Begins one split or merge, which {@link RangeChangeDriver} carries out, and awaits its children.
 */
final class RangeRequest {
  private final AdminContext context;
  private final ChangeRange request;
  private boolean hasBegun;

  RangeRequest(AdminContext context, ChangeRange request) {
    this.context = context;
    this.request = request;
  }

  CompletableFuture<Void> start(BooleanSupplier isActive) {
    return Retries.retryWhile(context.services().getMainLoop(), isActive, this::advanceRequest);
  }

  private CompletableFuture<Void> advanceRequest() {
    JobInfo job = context.getJob(request.job());
    ExecutionPlan plan = JobDefinitions.decodeDefinition(job).plan();
    ChainPlan chain =
        plan.graph()
            .findStage(request.stageName())
            .map(stage -> plan.getChainOf(stage.name()))
            .orElseThrow(
                () -> createRefusal("the job has no stage \"" + request.stageName() + "\""));
    RangeLayout layout = job.getGroup(chain.groupId()).getLayout();
    List<Integer> parents = request.step().parents();
    if (parents.stream()
        .flatMap(parent -> layout.findChangeAsParent(parent).stream())
        .anyMatch(change -> change.phase() != RangeChange.Phase.STARTED)) {
      hasBegun = true;
      throw Retries.createUnavailable("the children have not started");
    }
    if (layout.map().entries().stream()
        .map(RangeMap.Entry::range)
        .toList()
        .containsAll(request.step().childRanges())) {
      return CompletableFuture.completedFuture(null);
    }
    if (hasBegun) {
      throw new RequestException(
          AdminErrors.REPARTITION_FAILED,
          "the children of partitions "
              + parents
              + " did not start; the controller's log has the cause");
    }
    if (job.version() != request.job().version() || !AdminContext.isSettled(job)) {
      throw AdminContext.createConcurrentChangeError(job);
    }
    if (!plan.canChangeRanges(chain)) {
      throw createRefusal(
          "stages "
              + chain.getStageNames()
              + " forward ordered records without their hashes, so only a repartitioning can change them");
    }
    if (request.step().childRanges().contains(HashRange.FULL)
        && OrderOrigins.needsSecondTask(plan, chain)) {
      throw createRefusal(
          "dead letters may wait for stages "
              + chain.getStageNames()
              + ", so only a repartitioning can merge all of their tasks");
    }
    TaskLimit.checkAddedTasks(
        context.getCluster(), request.step().childRanges().size() - parents.size());
    return context
        .getJobCatalog()
        .beginRangeChange(job, chain.groupId(), request.step())
        .thenRun(
            () -> {
              hasBegun = true;
              throw Retries.createUnavailable("the children have not started");
            });
  }

  private static RequestException createRefusal(String message) {
    return new RequestException(AdminErrors.INVALID_REQUEST, message);
  }
}
