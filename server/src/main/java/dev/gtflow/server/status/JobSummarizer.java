package dev.gtflow.server.status;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.TypeChecker;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.PlanReport;
import dev.gtflow.protocol.admin.EventTimeProgress;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.JobSummary.ChannelSummary;
import dev.gtflow.protocol.admin.JobSummary.StageSummary;
import dev.gtflow.protocol.admin.LaggingProducer;
import dev.gtflow.protocol.admin.Partitioning;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.admin.SinkConsumer;
import dev.gtflow.protocol.admin.StageLoad;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.protocol.admin.StageTotals;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.admin.TimeShares;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.group.GroupSummary;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Combines a job's plan, assignments and task statuses, and finds the root cause of a stall. */
final class JobSummarizer {
  /** The state of a task whose owner reported nothing about it. */
  private static final String UNKNOWN = "unknown";

  /** Task states, from the least to the most likely to be a cause rather than an effect. */
  private static final List<String> CAUSE_RANKING = List.of("restoring", UNKNOWN, "suspended");

  private final ClusterView cluster;
  private final JobInfo job;
  private final JobDefinition definition;
  private final ExecutionPlan plan;
  private final Map<TaskId, TaskStatus> statuses;

  JobSummarizer(ClusterView cluster, JobInfo job, Map<TaskId, TaskStatus> statuses) {
    this.cluster = cluster;
    this.job = job;
    this.definition = JobDefinitions.decodeDefinition(job);
    this.plan = definition.plan();
    this.statuses = statuses;
  }

  JobSummary summarizeJob(
      List<Partitioning> partitioningReports,
      List<GroupSummary> readerGroups,
      List<SinkConsumer> consumers) {
    List<TaskSummary> tasks = new ArrayList<>();
    List<TaskSummary> systemTasks = new ArrayList<>();
    for (TaskGroup group : job.groups()) {
      Optional<ChainPlan> chain = plan.findChain(group.id());
      List<String> stages =
          chain.map(ChainPlan::getStageNames).orElse(List.of(describeSystemGroup(group)));
      String groupName = chain.map(JobSummarizer::describeChain).orElse(describeSystemGroup(group));
      RangeLayout layout = group.getLayout();
      for (RangeMap.Entry entry : layout.listTaskEntries()) {
        TaskId task = new TaskId(job.id(), group.id(), entry.partition());
        if (layout.map().findEntry(entry.partition()).isPresent()) {
          (chain.isPresent() ? tasks : systemTasks)
              .add(summarizeTask(task, entry.range(), groupName, stages));
        } else {
          String role = layout.isClosed(entry.partition()) ? "(closed)" : "(preparing)";
          systemTasks.add(
              summarizeTask(task, entry.range(), role + " " + groupName, List.of(role)));
        }
      }
    }
    List<EventTimeProgress> progress =
        EventTimeSummarizer.summarizeProgress(
            plan.graph(),
            job.listTasks().stream()
                .map(statuses::get)
                .filter(Objects::nonNull)
                .map(TaskStatus::eventTimeProgress)
                .toList());
    return new JobSummary(
        job.name(),
        StatusService.formatConstant(job.state()),
        definition.latencyMillis(),
        Partitioning.mergeReports(plan.collectLeastCounts(), partitioningReports),
        findRootCause(tasks).or(() -> findRootCause(systemTasks)).orElse(null),
        new BottleneckFinder(tasks, this::getStatus, progress).findBottleneck().orElse(null),
        listDefinitionWarnings(),
        RecordCount.sumCounts(
            job.listTasks().stream()
                .filter(task -> plan.findChain(task.groupId()).isPresent())
                .map(statuses::get)
                .filter(Objects::nonNull)
                .flatMap(status -> status.recordCounts().stream())),
        StageState.sumStates(
            job.listTasks().stream()
                .map(statuses::get)
                .filter(Objects::nonNull)
                .flatMap(status -> status.stageStates().stream())),
        progress,
        LaggingProducer.selectWorst(
            job.listTasks().stream()
                .map(statuses::get)
                .filter(Objects::nonNull)
                .flatMap(status -> status.laggingProducers().stream())),
        readerGroups,
        consumers,
        plan.chains().stream().flatMap(this::summarizeStages).toList(),
        plan.graph().channels().stream().map(this::summarizeChannel).toList(),
        tasks,
        systemTasks);
  }

  /** Backpressure travels upstream, so among equally ranked tasks the last is the cause. */
  static Optional<String> findRootCause(List<TaskSummary> tasks) {
    return tasks.stream()
        .filter(task -> task.stallCause() != null)
        .sorted(Comparator.comparingInt(task -> CAUSE_RANKING.indexOf(task.state())))
        .reduce((earlier, later) -> later)
        .map(task -> task.name() + " on " + task.node() + ": " + task.stallCause());
  }

  private static String describeChain(ChainPlan chain) {
    List<Stage> operators =
        chain.stages().stream()
            .filter(stage -> stage.kind() != StageKind.SOURCE && stage.kind() != StageKind.SINK)
            .toList();
    List<Stage> stages = operators.isEmpty() ? chain.stages() : operators;
    return stages.get(0).name()
        + (stages.size() > 1 ? ".." + stages.get(stages.size() - 1).name() : "");
  }

  private static String describeSystemGroup(TaskGroup group) {
    return switch (group.kind()) {
      case CHAIN -> "(retired)";
      case RELAY -> "(http-relay)";
      case ARTIFACT -> "(jar)";
      case SEALED_LOGS -> "(sealed logs)";
    };
  }

  private Stream<StageSummary> summarizeStages(ChainPlan chain) {
    TaskGroup group = job.getGroup(chain.groupId());
    Map<String, StageTotals> totalsByStage = new HashMap<>();
    Map<String, Integer> busyPermilleSums = new HashMap<>();
    for (RangeMap.Entry entry : group.getLayout().map().entries()) {
      TaskStatus status = statuses.get(new TaskId(job.id(), group.id(), entry.partition()));
      if (status != null) {
        for (StageLoad load : status.stageLoads()) {
          totalsByStage.merge(load.stage(), status.computeTotals(load), StageTotals::addTotals);
          busyPermilleSums.merge(
              load.stage(), load.workPermille() * status.busyPermille() / 1000, Integer::sum);
        }
      }
    }
    return chain.stages().stream()
        .map(
            stage -> {
              StageTotals totals = totalsByStage.getOrDefault(stage.name(), StageTotals.NONE);
              return new StageSummary(
                  stage.name(),
                  StatusService.formatConstant(stage.kind()),
                  group.id(),
                  group.partitionCount(),
                  busyPermilleSums.getOrDefault(stage.name(), 0) / Math.max(1, totals.taskCount()),
                  totals);
            });
  }

  private TaskStatus getStatus(TaskSummary task) {
    return requireNonNull(statuses.get(new TaskId(job.id(), task.group(), task.partition())));
  }

  private ChannelSummary summarizeChannel(Channel channel) {
    Optional<ChannelPlan> transport =
        plan.getChainOf(channel.fromStage()).outboundChannels().stream()
            .filter(outbound -> outbound.channel().equals(channel))
            .findFirst();
    return new ChannelSummary(
        channel.name(),
        channel.fromStage(),
        channel.toStage(),
        channel.type().element().name(),
        channel.type().ordering().toString(),
        channel.type().delivery().toString(),
        transport.isEmpty(),
        transport
            .map(
                outbound ->
                    "sender: "
                        + PlanReport.describeSenderCost(plan, outbound)
                        + "; receiver: "
                        + PlanReport.describeReceiverCost(outbound))
            .orElse("a method call"));
  }

  private List<String> listDefinitionWarnings() {
    return Stream.concat(
            TypeChecker.findViolations(plan.graph()).stream()
                .map(
                    "this release would reject the job, because its results may be wrong: "
                        ::concat),
            definition.listSourcesWithReusedSections().stream()
                .map(JobSummarizer::describeStalePositions))
        .toList();
  }

  private static String describeStalePositions(String sourceName) {
    return ("source \"%s\" was removed and added again before \"cluster finalize\", so HTTP may"
            + " acknowledge and skip records that were also sent before the removal; if they are"
            + " missing, send them under a new producer id")
        .formatted(sourceName);
  }

  private String describeMissingOwner(TaskId task) {
    long stateBytes = cluster.getStateBytes(task);
    return "it waits for a running node"
        + (stateBytes == 0
            ? ""
            : " with memory for its %d MiB of state; start or add one".formatted(stateBytes >> 20));
  }

  /** Adds the stages that no fused stage feeds. */
  private double sumInputRates(TaskStatus status) {
    List<Channel> fusedChannels =
        plan.findChain(status.task().groupId()).map(ChainPlan::fusedChannels).orElse(List.of());
    return status.stageLoads().stream()
        .filter(
            load -> fusedChannels.stream().noneMatch(fused -> fused.toStage().equals(load.stage())))
        .mapToDouble(StageLoad::recordsPerSecond)
        .sum();
  }

  private TaskSummary summarizeTask(
      TaskId task, HashRange range, String groupName, List<String> stages) {
    String name = groupName + "[" + task.partition() + "]";
    Optional<TaskAssignment> assignment = cluster.findAssignment(task);
    String nodeId = assignment.map(TaskAssignment::nodeId).orElse("");
    TaskStatus status = statuses.get(task);
    if (status == null) {
      boolean isNodeUp = cluster.findNode(nodeId).filter(NodeInfo::isRunning).isPresent();
      String cause =
          isNodeUp
              ? "its node does not answer, or has not started it yet"
              : describeMissingOwner(task);
      long epoch = assignment.map(TaskAssignment::epoch).orElse(0L);
      return new TaskSummary(
          name,
          stages,
          task.groupId(),
          task.partition(),
          range,
          nodeId,
          epoch,
          UNKNOWN,
          cause,
          0,
          0,
          0,
          0,
          0,
          0,
          TimeShares.NONE,
          List.of());
    }
    return new TaskSummary(
        name,
        stages,
        task.groupId(),
        task.partition(),
        range,
        nodeId,
        status.epoch(),
        StatusService.formatConstant(status.state()),
        status.stallCause().orElse(null),
        status.processedRecordCount(),
        status.queuedInputBytes(),
        status.retainedOutputBytes(),
        status.stageLoads().stream()
            .mapToLong(status::computeStageLagMillis)
            .reduce(status.computeSharedLagMillis(), Math::max),
        sumInputRates(status),
        status.stageLoads().stream()
            .mapToLong(load -> status.computeTotals(load).stateBytes())
            .sum(),
        status.time(),
        status.hotKeys());
  }
}
