package dev.gtflow.runtime.spec;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeChange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.FormatLevel;
import java.util.List;
import java.util.Optional;

/**
 * What one epoch of a task runs. It never changes during the epoch.
 *
 * @param plan the job's current plan, which has no chain for a relay task or for a retired group
 */
public record TaskSpec(
    TaskId id,
    long epoch,
    JobInfo job,
    TaskGroup group,
    ExecutionPlan plan,
    TaskSettings settings) {

  /**
   * A task that a reconfiguration does not replace sees a running job, and its {@link TaskPhase}.
   */
  public static TaskSpec create(
      TaskId id, long epoch, JobInfo job, TaskGroup group, TaskSettings settings) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    if (job.state() == JobState.IMPORTING) {
      return new TaskSpec(
          id,
          epoch,
          definition.isReplacingTasks() ? job : applyChange(job),
          group,
          definition.reconfiguration().orElseThrow().plan(),
          settings);
    }
    JobState state = job.state() == JobState.QUIESCING ? JobState.RUNNING : job.state();
    return new TaskSpec(
        id,
        epoch,
        job.withContent(state, job.groups(), job.definition()),
        group,
        definition.plan(),
        settings);
  }

  /** Returns the job with the jar and parameters that this task runs. */
  public JobInfo getJobWithCode() {
    return job.state() == JobState.IMPORTING ? applyChange(job) : job;
  }

  /** Returns the chain to run, which a relay task or a read-only task does not have. */
  public Optional<ChainPlan> findActiveChain() {
    return job.state() == JobState.STOPPED ? Optional.empty() : plan.findChain(group.id());
  }

  /** Returns whether this is a new task of a repartitioning, which only copies and stores state. */
  public boolean isImporting() {
    return job.state() == JobState.IMPORTING && findActiveChain().isPresent();
  }

  /** Returns whether this replaces {@code previous} directly, and runs the same job version. */
  public boolean isNextEpochOf(TaskSpec previous) {
    return id.equals(previous.id)
        && epoch == previous.epoch + 1
        && job.version() == previous.job.version();
  }

  public HashRange getHashRange() {
    return group.getLayout().getRange(id.partition());
  }

  /** Returns whether a split or merge had replaced this task before this epoch. */
  public boolean isClosed() {
    return group.getLayout().isClosed(id.partition());
  }

  /** Returns the parents of a child that may not have stored their state in its own log yet. */
  public List<RangeMap.Entry> listUnimportedParents() {
    return findChangeAsChild()
        .filter(change -> change.phase() != RangeChange.Phase.STARTED)
        .map(RangeChange::parents)
        .orElse(List.of());
  }

  /** Returns the parents that may still have output to deliver. */
  public List<TaskId> listParentTasks() {
    return findChangeAsChild().stream()
        .flatMap(change -> change.parents().stream())
        .map(parent -> new TaskId(id.jobId(), id.groupId(), parent.partition()))
        .toList();
  }

  /** Returns a group's map. That of this task's group has this task, unless it is closed. */
  public RangeMap getRangeMap(int groupId) {
    RangeMap map = job.getRangeMap(groupId);
    return findChangeAsChild()
        .filter(change -> groupId == id.groupId() && change.phase() == RangeChange.Phase.PREPARING)
        .map(change -> map.replaceEntries(change.parents(), change.children()))
        .orElse(map);
  }

  /** Counts the routed tasks of the plan's chains. */
  public int countChainTasks() {
    return plan.chains().stream()
        .mapToInt(chain -> job.getGroup(chain.groupId()).partitionCount())
        .sum();
  }

  private Optional<RangeChange> findChangeAsChild() {
    return group.getLayout().findChangeAsChild(id.partition());
  }

  public String getLoopName() {
    return "task-" + id;
  }

  public String[] getMetricLabels() {
    return new String[] {"job", job.name(), "task", id.groupId() + "/" + id.partition()};
  }

  public boolean isReadOnly() {
    return group.kind() == TaskGroup.Kind.RELAY
        ? job.state() != JobState.RUNNING
        : findActiveChain().isEmpty();
  }

  public boolean isRetired() {
    return group.kind() == TaskGroup.Kind.CHAIN
        && plan.findChain(group.id()).or(this::findReplacedChain).isEmpty();
  }

  /** Returns whether children have imported all that this retired task has except its sinks. */
  public boolean hasPassedOnState() {
    return group.id() < JobDefinitions.decodeDefinition(job).firstProducerGroupId();
  }

  public boolean isCheckpointed() {
    return plan.findChain(group.id())
        .or(this::findReplacedChain)
        .map(ChainPlan::checkpointed)
        .orElse(true);
  }

  public boolean hasSource() {
    return findActiveChain().filter(chain -> !chain.getSources().isEmpty()).isPresent();
  }

  public List<ChannelPlan> getInboundChannels() {
    return findActiveChain().map(ChainPlan::inboundChannels).orElse(List.of());
  }

  public List<ChannelPlan> getOutboundChannels() {
    return findActiveChain().map(ChainPlan::outboundChannels).orElse(List.of());
  }

  /** A stateless one must not create a log: after a rollback, no task would open and repair it. */
  private Optional<ChainPlan> findReplacedChain() {
    return job.state() == JobState.IMPORTING
        ? JobDefinitions.decodeDefinition(job).plan().findChain(group.id())
        : Optional.empty();
  }

  private static JobInfo applyChange(JobInfo job) {
    JobDefinition changed = JobDefinitions.decodeDefinition(job).commitReconfiguration();
    return job.withContent(
        JobState.RUNNING,
        job.groups(),
        JobDefinitions.encodeDefinition(changed, FormatLevel.CURRENT));
  }
}
