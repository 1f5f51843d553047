package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.control.balance.LoadedNode;
import dev.gtflow.control.leader.Controller;
import dev.gtflow.protocol.admin.ChangeRange;
import dev.gtflow.protocol.admin.FindJob;
import dev.gtflow.protocol.admin.Partitioning;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.scaling.ClusterLoad;
import dev.gtflow.server.scaling.GroupLoad;
import dev.gtflow.server.scaling.LoadHistory;
import dev.gtflow.server.scaling.RangeLoad;
import dev.gtflow.server.scaling.RangePolicy;
import dev.gtflow.server.scaling.ScalingLimits;
import dev.gtflow.server.status.StatusCollector.NodeReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies {@link RangePolicy} to the measurements of one job. Main loop only. */
final class AutoPartitioner {
  private static final Logger LOG = LoggerFactory.getLogger(AutoPartitioner.class);

  /** After a failed change, the job is left alone for this many split delays. */
  private static final int RETRY_DELAY_FACTOR = 10;

  private final AdminContext context;
  private final ScalingLimits limits;
  private final EventLoop loop;
  private final Map<Integer, LoadHistory> historiesByGroupId = new HashMap<>();
  private final List<String> obstacles = new ArrayList<>();
  private List<Partitioning.Change> recentChanges = List.of();
  private int runningChangeCount;
  private Optional<String> recentFailure = Optional.empty();

  AutoPartitioner(AdminContext context, ScalingLimits limits) {
    this.context = context;
    this.limits = limits;
    loop = context.services().getMainLoop();
  }

  Partitioning getReport() {
    return new Partitioning(true, Map.of(), List.copyOf(obstacles), recentChanges);
  }

  /** Called while this node does not measure the job, so that no streak spans that time. */
  void recordGap() {
    obstacles.clear();
    historiesByGroupId.replaceAll((groupId, history) -> history.addGap());
  }

  /** Takes one measurement, and begins at most as many changes as there are nodes. */
  void applyLoads(
      JobInfo job,
      ClusterLoad cluster,
      Controller controller,
      Collection<NodeReport> reports,
      Map<TaskId, TaskStatus> statuses) {
    ExecutionPlan plan = JobDefinitions.decodeDefinition(job).plan();
    historiesByGroupId.keySet().removeIf(groupId -> plan.findChain(groupId).isEmpty());
    obstacles.clear();
    findSuspension(job, cluster, reports).ifPresent(obstacles::add);
    boolean mayAct = obstacles.isEmpty() && runningChangeCount == 0 && !job.isChangingRanges();
    for (ChainPlan chain : plan.listAutomaticChains()) {
      String prefix = chain.getStageNames().get(0) + ": ";
      if (!plan.canChangeRanges(chain)) {
        obstacles.add(
            prefix + "it forwards ordered records without their hashes, so its count is fixed");
        continue;
      }
      Optional<GroupLoad> load = findGroupLoad(job, plan, chain, cluster, controller, statuses);
      LoadHistory previous = historiesByGroupId.getOrDefault(chain.groupId(), LoadHistory.EMPTY);
      LoadHistory history =
          load.map(measured -> previous.addLoad(measured, limits)).orElseGet(previous::addGap);
      historiesByGroupId.put(chain.groupId(), history);
      if (!mayAct) {
        continue;
      }
      if (load.isEmpty()) {
        obstacles.add(prefix + "not all of its tasks are running");
        continue;
      }
      RangePolicy.Verdict verdict = RangePolicy.decideChanges(limits, load.get(), history);
      verdict.obstacles().forEach(obstacle -> obstacles.add(prefix + obstacle));
      for (RangePolicy.Decision decision : verdict.decisions()) {
        if (runningChangeCount < cluster.getNodeCount()) {
          beginChange(job, chain, decision);
        }
      }
    }
  }

  private Optional<String> findSuspension(
      JobInfo job, ClusterLoad cluster, Collection<NodeReport> reports) {
    if (job.state() == JobState.STOPPED) {
      return Optional.of("the job is stopped");
    }
    // An upgrade first stores its jar in a second group.
    if (!AdminContext.isSettled(job)
        || job.groups().stream().filter(group -> group.kind() == TaskGroup.Kind.ARTIFACT).count()
            > 1) {
      return Optional.of("the job is being deployed, upgraded or repartitioned");
    }
    if (reports.stream().anyMatch(report -> report.backupJobIds().contains(job.id()))) {
      return Optional.of("a backup is running");
    }
    return cluster.isSaturated()
        ? Optional.of("every node is saturated, so more partitions would not help; add nodes")
        : recentFailure;
  }

  private Optional<GroupLoad> findGroupLoad(
      JobInfo job,
      ExecutionPlan plan,
      ChainPlan chain,
      ClusterLoad cluster,
      Controller controller,
      Map<TaskId, TaskStatus> statuses) {
    Optional<RangeLayout> layout = job.findGroup(chain.groupId()).map(TaskGroup::getLayout);
    if (layout.isEmpty()) {
      return Optional.empty();
    }
    List<RangeLoad> ranges = new ArrayList<>();
    for (RangeMap.Entry entry : layout.get().map().entries()) {
      TaskId task = new TaskId(job.id(), chain.groupId(), entry.partition());
      TaskStatus status = statuses.get(task);
      if (status == null || status.state() != TaskState.RUNNING) {
        return Optional.empty();
      }
      ranges.add(
          new RangeLoad(
              entry,
              status.epoch(),
              status.computeWorkPermille(),
              status.stageStates().stream().mapToLong(StageState::storedBytes).sum(),
              status.hashQuantiles(),
              context
                  .getCluster()
                  .findAssignment(task)
                  .filter(
                      owner ->
                          controller.getCpuPercent(owner.nodeId()) >= LoadedNode.SATURATED_PERCENT)
                  .isPresent(),
              Optional.ofNullable(controller.getSurpluses().get(task))));
    }
    return Optional.of(
        new GroupLoad(
            getTimeMillis(),
            ranges,
            chain.partitionCount(),
            OrderOrigins.needsSecondTask(plan, chain) ? 2 : 1,
            layout.get().sealedRanges().size(),
            cluster));
  }

  private void beginChange(JobInfo job, ChainPlan chain, RangePolicy.Decision decision) {
    String stageName = chain.getStageNames().get(0);
    String description = stageName + ": " + decision.description();
    FindJob.JobVersion version =
        new FindJob.JobVersion(job.id(), job.version(), job.definition().computeChecksum());
    runningChangeCount++;
    new RangeRequest(context, new ChangeRange(0, version, stageName, decision.step()))
        .start(context.control()::isLeader)
        .whenComplete(
            (result, cause) -> {
              runningChangeCount--;
              if (cause == null) {
                LOG.info("job {}, stage {}", job.name(), description);
                recordChange(chain.groupId(), decision, description);
              } else {
                recordFailure(job, RequestException.from(cause));
              }
            });
  }

  private void recordChange(int groupId, RangePolicy.Decision decision, String description) {
    historiesByGroupId.computeIfPresent(
        groupId, (unused, history) -> history.addDecision(decision, getTimeMillis()));
    recentChanges = new ArrayList<>(getReport().recentChanges());
    recentChanges.add(
        new Partitioning.Change(context.services().clock().getTimeMillis(), description));
  }

  private void recordFailure(JobInfo job, RequestException failure) {
    LOG.info("a split or merge of job {} has failed: {}", job.name(), failure.getMessage());
    recentFailure = Optional.of("a split or merge has failed: " + failure.getMessage());
    loop.schedule(
        RETRY_DELAY_FACTOR * limits.splitDelay().toNanos(), () -> recentFailure = Optional.empty());
  }

  private long getTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nowNanos());
  }
}
