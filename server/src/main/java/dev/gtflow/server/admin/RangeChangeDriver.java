package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeChange;
import dev.gtflow.protocol.range.RangeChange.Phase;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.runtime.host.RangeChangeService;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.Milestone;
import dev.gtflow.runtime.task.TaskLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries each split and merge through its phases, on the controller's leader. Every step follows
 * from the metadata, so the next leader repeats it. See journal/range-changes.md.
 */
final class RangeChangeDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RangeChangeDriver.class);
  private static final long PREPARE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The work that ends one phase of a parent. */
  private record Work(TaskId parent, Phase phase, int firstChild) {}

  private final AdminContext context;
  private final NodeServices services;
  private final Repartitioner repartitioner;
  private final Set<Work> runningWork = new HashSet<>();

  RangeChangeDriver(AdminContext context) {
    this.context = context;
    services = context.services();
    repartitioner = new Repartitioner(context, this::driveJobs);
  }

  void start() {
    context.getCluster().addListener(this::driveJobs);
    driveJobs();
  }

  private void driveJobs() {
    if (!context.control().isLeader()) {
      return;
    }
    for (JobInfo job : List.copyOf(context.getCluster().getJobs())) {
      job.groups().stream()
          .filter(group -> group.changedLayout().isPresent())
          .forEach(group -> driveGroup(job, group));
      repartitioner.driveJob(job);
    }
  }

  private void driveGroup(JobInfo job, TaskGroup group) {
    List<Work> finishing = new ArrayList<>();
    for (RangeChange change : group.getLayout().changes()) {
      List<TaskId> parents = listTasks(job, group, change.parents());
      List<TaskId> children = listTasks(job, group, change.children());
      int firstChild = children.get(0).partition();
      if (change.phase() == Phase.STARTED) {
        parents.stream()
            .map(parent -> new Work(parent, Phase.STARTED, firstChild))
            .filter(runningWork::add)
            .forEach(finishing::add);
        continue;
      }
      Work work = new Work(parents.get(0), change.phase(), firstChild);
      if (runningWork.add(work)) {
        endWorkAfter(
            work,
            change.phase() == Phase.PREPARING
                ? switchRoutes(work, children)
                : startChildren(work, parents, children));
      }
    }
    if (!finishing.isEmpty()) {
      CompletableFuture<Void> rerouted = awaitRerouting(job, group, finishing);
      finishing.forEach(work -> endWorkAfter(work, finishParent(work, rerouted)));
    }
  }

  /** A child that cannot start aborts the change, which no task or client has acted on. */
  private CompletableFuture<Void> switchRoutes(Work work, List<TaskId> children) {
    long deadlineNanos = services.getMainLoop().nowNanos() + PREPARE_TIMEOUT_NANOS;
    BooleanSupplier mayRetry =
        () -> isCurrent(work) && services.getMainLoop().nowNanos() < deadlineNanos;
    int parent = work.parent().partition();
    return TaskLoop.awaitAll(
            children,
            child ->
                RangeChangeService.awaitMilestone(services, child, Milestone.PREPARED, mayRetry))
        .handle(
            (prepared, failure) -> {
              if (failure == null || !isCurrent(work)) {
                return applyStep(work, new RangeStep.Switch(parent));
              }
              String cause = RequestException.from(failure).getMessage();
              LOG.warn("aborting the split or merge of task {}: {}", work.parent(), cause);
              return repartitioner
                  .recordFailure(work.parent().jobId(), cause)
                  .thenCompose(recorded -> applyStep(work, new RangeStep.Abort(parent)));
            })
        .thenCompose(applied -> applied);
  }

  private CompletableFuture<Void> startChildren(
      Work work, List<TaskId> parents, List<TaskId> children) {
    return CompletableFuture.allOf(
            TaskLoop.awaitAll(parents, parent -> awaitMilestone(work, parent, Milestone.FINAL)),
            TaskLoop.awaitAll(children, child -> awaitMilestone(work, child, Milestone.STARTED)))
        .thenCompose(started -> applyStep(work, new RangeStep.Start(work.parent().partition())));
  }

  private CompletableFuture<Void> finishParent(Work work, CompletableFuture<Void> rerouted) {
    return CompletableFuture.allOf(
            rerouted, awaitMilestone(work, work.parent(), Milestone.FINISHED))
        .thenCompose(
            finished ->
                Retries.retryWhile(
                    services.getMainLoop(),
                    () -> isCurrent(work),
                    () -> {
                      if (context.getJob(work.parent().jobId()).state().isReconfiguring()) {
                        throw Retries.createUnavailable("an upgrade counts the job's tasks");
                      }
                      return applyStep(work, new RangeStep.FinishParent(work.parent().partition()));
                    }));
  }

  /** A sender that is created later starts with a map that lacks these parents. */
  private CompletableFuture<Void> awaitRerouting(
      JobInfo job, TaskGroup group, List<Work> finishing) {
    List<TaskId> senders =
        JobDefinitions.decodeDefinition(job).plan().findChain(group.id()).stream()
            .flatMap(chain -> chain.inboundChannels().stream())
            .map(ChannelPlan::fromGroupId)
            .distinct()
            .flatMap(groupId -> job.getGroup(groupId).listTasks(job.id()).stream())
            .toList();
    List<Integer> partitions = finishing.stream().map(work -> work.parent().partition()).toList();
    // An upgrade may add senders, or replace them.
    BooleanSupplier isActive =
        () ->
            finishing.stream().anyMatch(this::isCurrent)
                && context.getCluster().findJob(job.id()).orElseThrow().version() == job.version();
    return TaskLoop.awaitAll(
        senders,
        sender -> RangeChangeService.awaitRerouted(services, sender, group, partitions, isActive));
  }

  /** A suspended parent cannot close, but its next epoch starts closed and runs no stage. */
  private CompletableFuture<Void> awaitMilestone(Work work, TaskId task, Milestone milestone) {
    return RangeChangeService.awaitMilestone(services, task, milestone, () -> isCurrent(work))
        .exceptionallyCompose(
            failure -> {
              Optional<TaskAssignment> owner = context.getCluster().findAssignment(task);
              if (!isCurrent(work) || owner.isEmpty()) {
                return CompletableFuture.failedFuture(failure);
              }
              CompletableFuture<Void> delayed = new CompletableFuture<>();
              services.getMainLoop().schedule(RESTART_DELAY_NANOS, () -> delayed.complete(null));
              return context
                  .getJobCatalog()
                  .restartTask(task, owner.get().epoch())
                  .thenCompose(
                      restarted ->
                          RangeChangeService.awaitMilestone(
                              services, task, milestone, () -> isCurrent(work)))
                  .exceptionallyCompose(
                      recurrence ->
                          delayed.thenCompose(unused -> awaitMilestone(work, task, milestone)));
            });
  }

  private CompletableFuture<Void> applyStep(Work work, RangeStep step) {
    return isCurrent(work)
        ? context.getJobCatalog().changeRanges(work.parent().jobId(), work.parent().groupId(), step)
        : CompletableFuture.completedFuture(null);
  }

  private void endWorkAfter(Work work, CompletableFuture<Void> done) {
    done.whenComplete(
        (result, failure) ->
            services
                .getMainLoop()
                .schedule(
                    RETRY_DELAY_NANOS,
                    () -> {
                      runningWork.remove(work);
                      driveJobs();
                    }));
  }

  private boolean isCurrent(Work work) {
    return context.control().isLeader()
        && context
            .getCluster()
            .findJob(work.parent().jobId())
            .flatMap(job -> job.findGroup(work.parent().groupId()))
            .flatMap(group -> group.getLayout().findChangeAsParent(work.parent().partition()))
            .filter(change -> change.phase() == work.phase() && change.hasChild(work.firstChild()))
            .isPresent();
  }

  private static List<TaskId> listTasks(
      JobInfo job, TaskGroup group, List<RangeMap.Entry> entries) {
    return entries.stream()
        .map(entry -> new TaskId(job.id(), group.id(), entry.partition()))
        .toList();
  }
}
