package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.ClockSteps;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.MachineQuota;
import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The replicated state machine. It only checks and records decisions; placement runs on the leader,
 * so that its algorithm can change without a new format version.
 */
public final class Metadata {
  private static final int MAX_FAILOVER_COUNT = 50;

  record Snapshot(
      long clusterId,
      long index,
      int term,
      String leaderId,
      NodeTable.Snapshot nodes,
      JobTable.Snapshot jobs,
      Map<String, Session> sessions,
      List<Failover> failovers,
      @Since(FormatLevel.V2) StripeGroups stripeGroups,
      @Since(FormatLevel.V2) VoterSummary voters,
      @Since(FormatLevel.V2) HealthTable.Snapshot health,
      @Since(FormatLevel.V2) Lineage lineage,
      @Since(FormatLevel.V2) int featureLevel,
      @Since(FormatLevel.V3) ClockSteps clockSteps,
      @Since(FormatLevel.V4) TokenTable.Snapshot tokens) {
    static final Snapshot EMPTY =
        new Snapshot(
            0,
            0,
            0,
            "",
            new NodeTable.Snapshot(List.of(), Map.of()),
            new JobTable.Snapshot(
                1,
                List.of(),
                List.of(),
                new SegmentTable.Snapshot(List.of(), List.of()),
                Optional.empty()),
            Map.of(),
            List.of(),
            StripeGroups.EMPTY,
            VoterSummary.EMPTY,
            HealthTable.Snapshot.EMPTY,
            Lineage.EMPTY,
            FormatLevel.BASE,
            ClockSteps.EMPTY,
            TokenTable.Snapshot.EMPTY);
  }

  private final NodeTable nodes;
  private final JobTable jobs;
  private final HealthTable health;
  private final Map<String, Session> sessions;
  private final Deque<Failover> failovers;
  private long clusterId;
  private long index;
  private int term;
  private String leaderId;
  private StripeGroups stripeGroups;
  private VoterSummary voters;
  private Lineage lineage;
  private int featureLevel;
  private ClockSteps clockSteps;
  private TokenTable tokens;

  Metadata(Snapshot snapshot) {
    this(
        snapshot,
        new JobTable(snapshot.jobs()),
        TokenTable.of(Objects.requireNonNullElse(snapshot.tokens(), TokenTable.Snapshot.EMPTY)));
  }

  private Metadata(Snapshot snapshot, JobTable jobs, TokenTable tokens) {
    this.tokens = tokens;
    this.jobs = jobs;
    clusterId = snapshot.clusterId();
    featureLevel = Math.max(FormatLevel.BASE, snapshot.featureLevel());
    index = snapshot.index();
    term = snapshot.term();
    leaderId = snapshot.leaderId();
    nodes = new NodeTable(snapshot.nodes(), this::computeMachineQuota);
    health =
        new HealthTable(Objects.requireNonNullElse(snapshot.health(), HealthTable.Snapshot.EMPTY));
    sessions = new LinkedHashMap<>(snapshot.sessions());
    failovers = new ArrayDeque<>(snapshot.failovers());
    stripeGroups = Objects.requireNonNullElse(snapshot.stripeGroups(), StripeGroups.EMPTY);
    voters = Objects.requireNonNullElse(snapshot.voters(), VoterSummary.EMPTY);
    lineage = Objects.requireNonNullElse(snapshot.lineage(), Lineage.EMPTY);
    clockSteps = Objects.requireNonNullElse(snapshot.clockSteps(), ClockSteps.EMPTY);
  }

  public static Metadata createEmpty() {
    return new Metadata(Snapshot.EMPTY);
  }

  /** Returns an independent copy, on which the leader tries commands before it proposes them. */
  public Metadata createCopy() {
    return new Metadata(
        toSnapshot(Snapshot.EMPTY.jobs(), TokenTable.Snapshot.EMPTY), new JobTable(jobs), tokens);
  }

  Snapshot toSnapshot() {
    return toSnapshot(jobs.toSnapshot(), tokens.toSnapshot());
  }

  private Snapshot toSnapshot(JobTable.Snapshot jobSnapshot, TokenTable.Snapshot tokenSnapshot) {
    return new Snapshot(
        clusterId,
        index,
        term,
        leaderId,
        nodes.toSnapshot(),
        jobSnapshot,
        sessions,
        getFailovers(),
        stripeGroups,
        voters,
        health.toSnapshot(),
        lineage,
        featureLevel,
        clockSteps,
        tokenSnapshot);
  }

  /** Returns a random number that identifies this bootstrap of the cluster, or 0 before it. */
  public long getClusterId() {
    return clusterId;
  }

  /** Returns the Raft index of the last applied batch, or 0. */
  public long getIndex() {
    return index;
  }

  /** Returns the last term that committed anything, or 0. */
  public int getTerm() {
    return term;
  }

  /** Returns the leader of {@link #getTerm}, which may have failed since; empty before any. */
  public String getLeaderId() {
    return leaderId;
  }

  public Lineage getLineage() {
    return lineage;
  }

  /** Returns the {@link FormatLevel} that every node reads, and therefore writes. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  public ClockSteps getClockSteps() {
    return clockSteps;
  }

  public TokenTable getTokenTable() {
    return tokens;
  }

  public NodeTable getNodeTable() {
    return nodes;
  }

  public StripeGroups getStripeGroups() {
    return stripeGroups;
  }

  /** Returns the quota that this cluster would have with {@code servers}. */
  MachineQuota computeMachineQuota(List<NodeInfo> servers) {
    // Stored commands of a lower level must have the outcome that they had at that level.
    return featureLevel < FormatLevel.V3
        ? MachineQuota.UNLIMITED
        : MachineQuota.computeQuota(servers, stripeGroups.maxTolerance());
  }

  public VoterSummary getVoters() {
    return voters;
  }

  public HealthTable getHealthTable() {
    return health;
  }

  public JobTable getJobTable() {
    return jobs;
  }

  public boolean isStopped(TaskId task) {
    return jobs.findJob(task.jobId()).filter(job -> job.state() == JobState.STOPPED).isPresent();
  }

  /** See {@code ClusterView.getResidentStateBytes}. */
  public long getResidentStateBytes(TaskId task) {
    return isStopped(task) ? 0 : health.getStateBytes(task);
  }

  /** Returns the latest failovers, oldest first. */
  public List<Failover> getFailovers() {
    return List.copyOf(failovers);
  }

  /** Returns the outcome of a request that its sender has not yet confirmed. */
  public Optional<Outcome> findOutcome(String nodeId, long startId, long sequence) {
    return Optional.ofNullable(getSession(nodeId, startId).outcomes().get(sequence));
  }

  /** Returns whether {@code request} is from a node's latest run, and not yet applied. */
  public boolean canApply(Command.Request request) {
    return nodes.findRun(request.nodeId(), request.startId()).isPresent()
        && !getSession(request.nodeId(), request.startId()).hasApplied(request.sequence());
  }

  /** Applies one command of the batch at Raft index {@code batchIndex}. */
  public void applyCommand(long batchIndex, Command command) {
    index = batchIndex;
    if (command instanceof Command.BeginTerm begin) {
      if (term == 0) {
        clusterId = begin.clusterId();
        begin.bootstrapVoters().forEach(nodes::addBootstrapVoter);
      }
      featureLevel = Math.max(featureLevel, begin.featureLevel());
      term = begin.term();
      leaderId = begin.leaderId();
      lineage = lineage.withTerm(new Lineage.Term(begin.clusterId(), index));
    } else if (command instanceof Command.BeginHistory) {
      lineage = lineage.withHistoryFrom(index);
    } else if (command instanceof Command.Register register) {
      if (Math.max(FormatLevel.BASE, register.node().profile().formatLevel()) >= featureLevel) {
        nodes.registerNode(register, index);
      }
    } else if (command instanceof Command.MarkDown markDown) {
      markDown(markDown);
    } else if (command instanceof Command.RecordFailover failover) {
      recordFailover(failover.nodeId(), failover.cause(), failover.timeMillis());
    } else if (command instanceof Command.Assign assign) {
      assign
          .owners()
          .forEach(
              (task, nodeId) ->
                  nodes.findNode(nodeId).ifPresent(node -> jobs.assignTask(task, node)));
      health.removeObsoleteEntries(nodes, jobs);
    } else if (command instanceof Command.SetStripeGroups update) {
      stripeGroups = update.groups();
    } else if (command instanceof Command.SetVoters update) {
      voters = update.voters();
    } else if (command instanceof Command.SetSlowness update) {
      health.setSlowness(update);
    } else if (command instanceof Command.SetContendedNodes update) {
      health.setContendedNodeIds(update.nodeIds());
    } else if (command instanceof Command.SetCapacity update) {
      health.setCapacity(update);
    } else if (command instanceof Command.SetStateBytes update) {
      health.setStateBytes(update.stateBytes());
    } else if (command instanceof Command.Unregister unregister) {
      nodes.unregisterNode(unregister.nodeId());
      sessions.keySet().removeIf(nodeId -> nodes.findNode(nodeId).isEmpty());
      health.removeObsoleteEntries(nodes, jobs);
    } else if (command instanceof Command.Request request && canApply(request)) {
      Session session = getSession(request.nodeId(), request.startId());
      sessions.put(request.nodeId(), session.withOutcome(request, applyChange(request.change())));
    }
  }

  private Session getSession(String nodeId, long startId) {
    Session session = sessions.get(nodeId);
    return session != null && session.startId() == startId
        ? session
        : new Session(startId, 0, Map.of());
  }

  private void markDown(Command.MarkDown command) {
    String nodeId = command.nodeId();
    if (nodes.isRunning(nodeId, command.startId())) {
      nodes.markDown(nodeId, index);
      recordFailover(nodeId, command.cause(), command.timeMillis());
    }
  }

  private void recordFailover(String nodeId, String cause, long timeMillis) {
    List<TaskId> tasks = jobs.listTasks(nodeId);
    failovers.addLast(new Failover(timeMillis, nodeId, cause, tasks.size(), tasks));
    if (failovers.size() > MAX_FAILOVER_COUNT) {
      failovers.removeFirst();
    }
  }

  private Outcome raiseFeatureLevel(int level) {
    List<String> oldNodeIds =
        nodes.getRecords().stream()
            .map(NodeRecord::info)
            .filter(node -> node.profile().formatLevel() < level)
            .map(NodeInfo::id)
            .toList();
    if (!oldNodeIds.isEmpty()) {
      return Outcome.createFailure(
          NodeCatalog.NODE_CONFLICT,
          "nodes %s last ran a release below format level %d; upgrade or remove them first"
              .formatted(oldNodeIds, level));
    }
    featureLevel = Math.max(featureLevel, level);
    return Outcome.SUCCESS;
  }

  private Outcome applyChange(Change change) {
    if (change instanceof Change.PublishEncodedSegments publish) {
      return jobs.publishSegments(publish);
    } else if (change instanceof Change.PublishSegments publish) {
      return jobs.publishSegments(publish.encodeSegments());
    } else if (change instanceof Change.CreateJob create) {
      return jobs.createJob(create);
    } else if (change instanceof Change.UpdateJob update) {
      Outcome outcome = jobs.updateJob(update);
      if (outcome.isSuccess() && update.restartTasks()) {
        // Only the stored job has its layouts.
        jobs.findJob(update.job().id())
            .ifPresent(job -> job.listTasks().forEach(health::resumeTask));
      }
      return outcome;
    } else if (change instanceof Change.ChangeRanges ranges) {
      Outcome outcome = jobs.changeRanges(ranges);
      health.removeObsoleteEntries(nodes, jobs);
      return outcome;
    } else if (change instanceof Change.SuspendTask suspension) {
      return jobs.isCurrentEpoch(suspension.task(), suspension.epoch())
          ? health.suspendTask(suspension)
          : Outcome.SUCCESS;
    } else if (change instanceof Change.DeleteJob delete) {
      return jobs.deleteJob(delete);
    } else if (change instanceof Change.FailTask failure) {
      return jobs.isCurrentEpoch(failure.task(), failure.epoch())
          ? health.failTask(failure)
          : Outcome.SUCCESS;
    } else if (change instanceof Change.CreateToken creation) {
      TokenTable.Update update = tokens.createToken(creation);
      tokens = update.table();
      return update.outcome();
    } else if (change instanceof Change.RevokeToken revocation) {
      tokens = tokens.revokeToken(revocation.id());
      return Outcome.SUCCESS;
    } else if (change instanceof Change.SetFault fault) {
      return nodes.setFault(fault);
    } else if (change instanceof Change.RestartTask restart) {
      if (jobs.isCurrentEpoch(restart.task(), restart.epoch())) {
        health.resumeTask(restart.task());
      }
      return jobs.restartTask(restart);
    } else if (change instanceof Change.RaiseEpochs raise) {
      return jobs.raiseEpochs(raise);
    } else if (change instanceof Change.RaiseFeatureLevel raise) {
      return raiseFeatureLevel(raise.level());
    } else if (change instanceof Change.RecordTime time) {
      if (featureLevel >= FormatLevel.V3) {
        ClockReading last = jobs.findRecordedTime().orElse(time.reading());
        clockSteps = clockSteps.withReading(last).withReading(time.reading());
        if (time.isAfterOutage()) {
          clockSteps = clockSteps.withOutage(last, time.reading());
        }
      }
      return jobs.recordTime(time);
    }
    return nodes.drainNode((Change.DrainNode) change);
  }
}
