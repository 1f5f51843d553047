package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.control.balance.LoadEstimates;
import dev.gtflow.control.failure.Prober;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.JobTable;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.raft.RaftGroup;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.Network;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Feeds the nodes' reports to the failure detector and the {@link HealthModel}. */
final class HealthMonitor {
  private final ControlContext context;
  private final Replica replica;
  private final RaftGroup raft;
  private final FailureReporter reachability;
  private final Consumer<Command> proposer;
  private final Function<JobInfo, List<TaskGroup>> retiredGroupFinder;
  private final OverloadTracker overload;
  private final HealthModel model;
  private final LoadTable loads = new LoadTable();
  private final BrokenLinkTable brokenLinks = new BrokenLinkTable();
  private final ClientLinkTable clientLinks;
  private final CommitStallTable commitStalls;
  private final SlowNodeTracker slowNodes;
  private final CapacityTracker capacities;
  private final LoadEstimates estimates = new LoadEstimates();
  private final ContentionTracker contention = new ContentionTracker();
  private final FailureDetector detector;
  private final Map<TaskId, Map<String, Long>> failureNanosByTask = new HashMap<>();
  private long mediansNanos = Network.NEVER;

  HealthMonitor(
      ControlContext context,
      RaftGroup raft,
      Prober prober,
      FailureReporter reachability,
      Function<JobInfo, List<TaskGroup>> retiredGroupFinder,
      Consumer<Command> proposer) {
    this.context = context;
    this.raft = raft;
    this.reachability = reachability;
    this.proposer = proposer;
    this.retiredGroupFinder = retiredGroupFinder;
    replica = context.replica();
    overload = new OverloadTracker(context);
    model = new HealthModel(context, loads, overload, this::isSilent);
    clientLinks = new ClientLinkTable(context.getLoop(), loads, model.getExpiryNanos());
    commitStalls = new CommitStallTable(context.timeouts().getFailureNanos());
    slowNodes = new SlowNodeTracker(context, model, loads);
    capacities = new CapacityTracker(context, model, loads);
    detector = new FailureDetector(context, raft, prober, model, loads, proposer);
  }

  void suspectNode(NodeInfo node, long silenceNanos) {
    detector.suspectNode(node, silenceNanos);
  }

  long countSilentNodes() {
    return detector.countSilentNodes();
  }

  void addBrokenLinks(LeaderInput.BrokenLinks report) {
    brokenLinks.setHasHttpClients(report.reporterId(), report.hasHttpClients());
    replica
        .findNode(report.reporterId())
        .ifPresent(
            reporter ->
                report.nodeIds().stream()
                    .flatMap(nodeId -> replica.findNode(nodeId).stream())
                    .filter(peer -> !model.isSettling(reporter) && !model.isSettling(peer))
                    .forEach(
                        peer ->
                            brokenLinks.addReport(reporter, peer, context.getLoop().nowNanos())));
  }

  void addBrokenClientLink(LeaderInput.BrokenClientLink report) {
    Symptom symptom =
        report.jobIds().isEmpty()
            ? Symptom.UNREACHABLE_FROM_CLIENT
            : Symptom.UNREACHABLE_FROM_JOB_CLIENT;
    if (replica
        .findNode(report.nodeId())
        .filter(node -> !model.isSettling(node) && !detector.isSilent(node))
        .isEmpty()) {
      return;
    }
    long now = context.getLoop().nowNanos();
    // The silence may be from an outage that has just ended, so a later report must confirm it.
    long silenceNanos =
        Math.min(
            MILLISECONDS.toNanos(Math.max(0, report.silenceMillis())),
            model.getConfirmationNanos(symptom) - context.timeouts().getHeartbeatNanos());
    model.recordSymptom(report.nodeId(), symptom, now - silenceNanos, now);
    clientLinks.addReporter(report.nodeId(), report.clientName());
    long extraDelayNanos =
        Math.max(
            0, clientLinks.computeWaitNanos(report.nodeId()) - model.getConfirmationNanos(symptom));
    if (model.tryConfirm(report.nodeId(), symptom, extraDelayNanos)) {
      proposer.accept(
          new Command.RecordFailover(
              report.nodeId(), symptom.description, context.environment().getWallClockMillis()));
    }
    List<Long> jobIds =
        report.jobIds().isEmpty()
            ? replica.getJobs().stream().map(JobInfo::id).toList()
            : report.jobIds();
    for (long jobId : jobIds) {
      clientLinks.addReport(
          replica.findNode(report.nodeId()).orElseThrow(),
          jobId,
          model.isConfirmed(report.nodeId(), symptom));
    }
  }

  /** Returns whether the stall of {@code owner}'s task has made moves due. */
  boolean addCommitStall(TaskAssignment owner) {
    long now = context.getLoop().nowNanos();
    model.recordSymptom(owner.nodeId(), Symptom.COMMIT_STALL, now, now);
    long stallNanos = now - commitStalls.addReport(owner, now);
    checkQuorum();
    // While all disks or links are overloaded, many tasks stall in turn and recover by themselves.
    return (!overload.hasRecentCommonDelay()
            || stallNanos
                >= model.getConfirmationNanos(Symptom.COMMIT_STALL) + Tuning.RECOVERY_NANOS)
        && model.tryConfirm(owner.nodeId(), Symptom.COMMIT_STALL, 0);
  }

  /** Returns whether {@code report} has made moves due. */
  boolean addLoad(LeaderInput.Load report) {
    long now = context.getLoop().nowNanos();
    loads.addReport(report, now);
    report
        .tasks()
        .forEach(load -> estimates.addReport(load.task(), load.epoch(), load.loadPermille(), now));
    contention.addReport(report);
    // The controller's steps wait for its commits, which an overload delays too.
    if (now - mediansNanos >= context.timeouts().getHeartbeatNanos()) {
      updateMedians(replica.getMetadata());
    }
    checkQuorum();
    List<TaskLoad> lateTasks =
        report.tasks().stream()
            .filter(
                load -> !overload.hasRecentCommonDelay() && loads.isLateAfterRecovery(load, now))
            .toList();
    capacities.addReport(report, !lateTasks.isEmpty());
    return slowNodes.addReport(report, lateTasks);
  }

  void handleMetadataChange() {
    model.updateNodes();
  }

  /** Brings the model up to date, and appends what a later leader must know to {@code batch}. */
  void updateHealth(Metadata draft, Consumer<Command> batch) {
    model.updateNodes();
    List<TaskId> retiredTasks = listRetiredTasks(draft);
    loads.removeTasks(retiredTasks);
    updateMedians(draft);
    clientLinks.removeExpiredReports();
    updateEstimates(draft, Set.copyOf(retiredTasks));
    slowNodes.publishChanges(draft, batch);
    capacities.publishChanges(draft, batch);
    contention.publishChanges(draft, context.getLoop().nowNanos(), batch);
    Map<TaskId, Long> stateBytes = loads.listChangedStateBytes(draft.getHealthTable());
    retiredTasks.stream()
        .filter(task -> draft.getHealthTable().getStateBytes(task) > 0)
        .forEach(task -> stateBytes.put(task, 0L));
    if (!stateBytes.isEmpty()) {
      batch.accept(new Command.SetStateBytes(stateBytes));
    }
    JobTable jobs = draft.getJobTable();
    recordTaskFailures(draft);
    brokenLinks.removeObsoleteReports(
        draft.getNodeTable(), context.getLoop().nowNanos() - model.getExpiryNanos());
    Map<String, Long> blamedNodes =
        brokenLinks.chooseBlamedNodes(
            (replica.getNodes().size() - 1) / 2,
            node -> !detector.isSilent(node),
            Comparator.<String, Boolean>comparing(
                    nodeId -> model.hasSymptom(nodeId, Symptom.BROKEN_LINK))
                .thenComparingInt(nodeId -> -jobs.countTasks(nodeId)));
    blamedNodes.forEach(
        (nodeId, reportNanos) -> {
          model.recordSymptom(nodeId, Symptom.BROKEN_LINK, reportNanos, reportNanos);
          model.tryConfirm(nodeId, Symptom.BROKEN_LINK, 0);
        });
    model.updateCommonSymptoms(draft);
  }

  Condition getCondition(Metadata draft, NodeInfo node) {
    return model.getCondition(node, draft.getHealthTable().getSlowNodes().containsKey(node.id()));
  }

  /** Returns the node's condition as the clients of one job see it. */
  Condition getClientCondition(NodeInfo node, long jobId) {
    return clientLinks.getCondition(node, jobId, replica.getNodes().size());
  }

  boolean hasBrokenLink(String nodeId) {
    return brokenLinks.hasBrokenLink(nodeId);
  }

  boolean isBlamedForBrokenLink(String nodeId) {
    return model.isConfirmed(nodeId, Symptom.BROKEN_LINK);
  }

  int getCpuPercent(String nodeId) {
    return loads.getCpuPercent(nodeId);
  }

  /** Returns when the task last failed on the node, or {@link Network#NEVER} if not lately. */
  long getFailureNanos(TaskId task, String nodeId) {
    return failureNanosByTask.getOrDefault(task, Map.of()).getOrDefault(nodeId, Network.NEVER);
  }

  LoadEstimates getEstimates() {
    return estimates;
  }

  /** A move would make the task run its failing or blocking code again. */
  boolean isInterrupted(Metadata draft, TaskId task) {
    return draft.getJobTable().findAssignment(task).filter(loads::isInterrupted).isPresent();
  }

  Optional<TaskLoad> findLoad(TaskId task) {
    return loads.findLoad(task);
  }

  int getBusyPermille(TaskId task) {
    return loads.getBusyPermille(task);
  }

  /** Returns whether {@code owner}'s task makes progress, so that its move can be prepared. */
  boolean isWorking(Metadata draft, TaskAssignment owner) {
    return draft.getHealthTable().findFailure(owner).isEmpty()
        && draft
            .getNodeTable()
            .findRun(owner.nodeId(), owner.startId())
            .filter(
                node ->
                    node.isRunning()
                        && !isSilent(node)
                        && getCondition(draft, node) != Condition.UNFIT
                        && getClientCondition(node, owner.task().jobId()) != Condition.UNFIT)
            .isPresent();
  }

  private void recordTaskFailures(Metadata draft) {
    long now = context.getLoop().nowNanos();
    failureNanosByTask
        .values()
        .forEach(
            nodes -> nodes.values().removeIf(nanos -> now - nanos > Tuning.BASE_PENALTY_NANOS));
    failureNanosByTask.values().removeIf(Map::isEmpty);
    draft.getJobTable().getAssignments().stream()
        .flatMap(owner -> draft.getHealthTable().findFailure(owner).stream())
        .forEach(
            failure -> {
              model.addPenalty(
                  failure.nodeId(),
                  failure.isNodeFault() ? Tuning.SYMPTOM_FACTOR : Tuning.FAILURE_FACTOR);
              failureNanosByTask
                  .computeIfAbsent(failure.task(), task -> new HashMap<>())
                  .put(failure.nodeId(), now);
            });
  }

  private void updateEstimates(Metadata draft, Set<TaskId> retiredTasks) {
    estimates.removeTasks(
        task ->
            draft.getJobTable().hasEnded(task)
                || draft.isStopped(task)
                || draft.getHealthTable().findSuspensionCause(task).isPresent()
                || retiredTasks.contains(task));
    for (JobInfo job : draft.getJobTable().getJobs()) {
      for (TaskGroup group : job.groups()) {
        group.changedLayout().stream()
            .flatMap(layout -> layout.changes().stream())
            .forEach(
                change ->
                    estimates.addChildren(
                        job.id(), group.id(), change.parents(), change.children()));
      }
    }
  }

  private List<TaskId> listRetiredTasks(Metadata draft) {
    return draft.getJobTable().getJobs().stream()
        .flatMap(
            job ->
                retiredGroupFinder.apply(job).stream()
                    .flatMap(group -> group.listTasks(job.id()).stream()))
        .toList();
  }

  private void updateMedians(Metadata metadata) {
    mediansNanos = context.getLoop().nowNanos();
    loads.updateMedians(metadata);
    overload.updateDelays(loads.getMedianPauseMillis(), loads.getMedianCommitMillis());
  }

  private void checkQuorum() {
    if (context.getLoop().nowNanos() - raft.getQuorumResponseNanos()
        >= context.timeouts().getSuspicionNanos()) {
      overload.recordCommonDelay();
    }
  }

  private boolean isSilent(NodeInfo node) {
    return detector.isSilent(node) || reachability.isSuspected(node.id());
  }
}
