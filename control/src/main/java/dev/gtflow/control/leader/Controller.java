package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.balance.Surplus;
import dev.gtflow.control.failure.Prober;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.Change;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.MetadataCodec;
import dev.gtflow.control.metadata.Outcome;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.VoterSummary;
import dev.gtflow.control.raft.RaftGroup;
import dev.gtflow.control.raft.Voter;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work during one term. One Raft entry is in flight at a time, so each batch is built
 * on exactly the state that it will be applied to, and a failure commits together with its
 * reassignments.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  /** Counts from the start of this process, so that it overlaps the wait for missing witnesses. */
  private static final long MAX_RESTART_GRACE_NANOS = SECONDS.toNanos(15);

  private final ControlContext context;
  private final EventLoop loop;
  private final Replica replica;
  private final RaftGroup raft;
  private final int term;
  private final long maxGraceEndNanos;
  private final ProposalQueue proposals = new ProposalQueue();
  private final RangeHolds rangeHolds = new RangeHolds();
  private final HealthMonitor health;
  private final MovePreparer preparer;
  private final Scheduler scheduler;
  private final MembershipManager membership;
  private long graceEndNanos;
  private boolean isFencingDue;
  private boolean isCommitting;
  private long nextCommitNanos;
  private long verdictDeadlineNanos = Network.NEVER;
  private long maxVerdictDeadlineNanos = Network.NEVER;
  private long scheduledNanos = Long.MAX_VALUE;
  private Cancellable timer = Cancellable.NONE;

  /** With {@code isClusterRestart}, early nodes are not loaded with the tasks of slower ones. */
  public Controller(
      ControlContext context,
      RaftGroup raft,
      Prober prober,
      FailureReporter reachability,
      Function<JobInfo, List<TaskGroup>> retiredGroupFinder,
      boolean isClusterRestart,
      long processStartNanos) {
    this.context = context;
    this.loop = context.getLoop();
    this.replica = context.replica();
    this.raft = raft;
    term = replica.getMetadata().getTerm();
    long startNanos = loop.nowNanos();
    maxGraceEndNanos =
        Math.max(
            processStartNanos + MAX_RESTART_GRACE_NANOS,
            startNanos
                + Tuning.SETTLE_NANOS
                + context.timeouts().getRecoveryNanos(replica.getNodes().size()));
    graceEndNanos = isClusterRestart ? startNanos + Tuning.SETTLE_NANOS : startNanos;
    isFencingDue =
        replica
            .getMetadata()
            .getNodeTable()
            .findRun(replica.getLocalNodeId(), replica.getLocalStartId())
            .isEmpty();
    health =
        new HealthMonitor(
            context, raft, prober, reachability, retiredGroupFinder, this::proposeCommand);
    preparer = new MovePreparer(context, () -> scheduleStep(0));
    scheduler = new Scheduler(context, preparer);
    membership = new MembershipManager(context, raft);
    LOG.info("controlling the cluster in term {}", term);
  }

  /** Returns whether this controller's term continues. Afterwards it does nothing. */
  public boolean isActive() {
    return raft.isLeader() && replica.getMetadata().getTerm() == term;
  }

  /** Returns the parts of tasks that should move to other nodes, and need a split for that. */
  public Map<TaskId, Surplus> getSurpluses() {
    return scheduler.getSurpluses();
  }

  /** Returns the higher of the task's last busy time and load, or 0 before its first report. */
  public int getTaskPermille(TaskId task) {
    return Math.max(health.getBusyPermille(task), health.getEstimates().getPermille(task));
  }

  /** Returns the node's last CPU utilization, or 0 before it has had a task. */
  public int getCpuPercent(String nodeId) {
    return health.getCpuPercent(nodeId);
  }

  /** Reacts to a change of the metadata. */
  public void handleChange() {
    health.handleMetadataChange();
    scheduleStep(0);
  }

  /** Checks the previous leader, whose silence before the election counts towards its timeout. */
  public void suspectPredecessor(NodeInfo predecessor) {
    long heardNanos = context.messenger().getLastReceiveNanos(predecessor.address());
    suspectNode(predecessor, heardNanos == Network.NEVER ? 0 : loop.nowNanos() - heardNanos);
  }

  public void handleInput(LeaderInput input) {
    if (input instanceof LeaderInput.Proposal proposal) {
      proposal.commands().forEach(this::proposeCommand);
    } else if (input instanceof LeaderInput.Suspicion suspicion) {
      replica
          .getMetadata()
          .getNodeTable()
          .findRun(suspicion.nodeId(), suspicion.startId())
          .ifPresent(node -> suspectNode(node, suspicion.silenceNanos()));
    } else if (input instanceof LeaderInput.BrokenLinks report) {
      health.addBrokenLinks(report);
      // The reports of one incident arrive apart, and together show which node to isolate.
      scheduleStep(context.timeouts().getHeartbeatNanos());
    } else if (input instanceof LeaderInput.BrokenClientLink report) {
      health.addBrokenClientLink(report);
    } else if (input instanceof LeaderInput.HoldRanges hold) {
      rangeHolds.holdJob(hold.jobId(), loop.nowNanos());
    } else if (input instanceof LeaderInput.CommitStall report) {
      handleCommitStall(report);
    } else if (input instanceof LeaderInput.Load report && health.addLoad(report)) {
      scheduleStep(0);
    }
  }

  private void handleCommitStall(LeaderInput.CommitStall report) {
    Optional<TaskAssignment> owner =
        replica.findAssignment(report.task()).filter(each -> each.epoch() == report.epoch());
    if (owner.isEmpty()) {
      context.metrics().countStaleEpochRejection(ControlContext.COMPONENT);
      return;
    }
    // A takeover needs several commits, so it would stall for longer than this task does.
    scheduler.postponeRebalancing(context.timeouts().getFailureNanos());
    if (health.addCommitStall(owner.get())) {
      scheduleStep(0);
    }
  }

  private void suspectNode(NodeInfo node, long silenceNanos) {
    if (loop.nowNanos() >= graceEndNanos) {
      health.suspectNode(node, silenceNanos);
    }
  }

  private void proposeCommand(Command command) {
    long now = loop.nowNanos();
    if (rangeHolds.isDeferred(command, now)) {
      return;
    }
    if (command instanceof Command.Register && now < graceEndNanos) {
      graceEndNanos = Math.min(now + Tuning.SETTLE_NANOS, maxGraceEndNanos);
    }
    if (command instanceof Command.MarkDown) {
      awaitOtherVerdicts();
    }
    proposals.addCommand(command);
    scheduleStep(0);
  }

  /**
   * The first verdict of a mass failure would otherwise delay all others by a whole commit. Some
   * probes take much longer than the rest, so the wait also ends when verdicts stop arriving.
   */
  private void awaitOtherVerdicts() {
    long now = loop.nowNanos();
    long silentCount = health.countSilentNodes();
    if (silentCount >= Tuning.NODES_PER_MOVE && !proposals.hasFailures()) {
      maxVerdictDeadlineNanos = now + context.timeouts().getHeartbeatNanos();
      LOG.info("awaiting the verdicts on {} further silent nodes", silentCount);
    }
    verdictDeadlineNanos =
        silentCount == 0
            ? Network.NEVER
            : Math.min(maxVerdictDeadlineNanos, now + context.timeouts().getMinProbeNanos());
    // The scheduled step has the earlier deadline.
    timer.cancel();
    scheduledNanos = Long.MAX_VALUE;
  }

  private void scheduleStep(long delayNanos) {
    long now = loop.nowNanos();
    long dueNanos = Math.max(now + delayNanos, Math.max(nextCommitNanos, verdictDeadlineNanos));
    if (!isCommitting && dueNanos < scheduledNanos) {
      timer.cancel();
      scheduledNanos = dueNanos;
      timer = loop.schedule(dueNanos - now, this::runStep);
    }
  }

  private void runStep() {
    scheduledNanos = Long.MAX_VALUE;
    if (!isActive()) {
      return;
    }
    membership.updateVoters();
    List<Command> batch = buildBatch();
    if (!batch.isEmpty()) {
      awaitCommit(raft.replicateBatch(MetadataCodec.encodeBatch(batch, replica.getFeatureLevel())));
    } else {
      // A successor would choose its own targets, and prepare the moves again.
      Optional<Voter> successor =
          preparer.isPreparing() ? Optional.empty() : membership.findSuccessor(health);
      successor.ifPresent(raft::transferLeadership);
      scheduleStep(context.timeouts().getStepNanos());
    }
  }

  private void awaitCommit(CompletableFuture<?> commit) {
    isCommitting = true;
    nextCommitNanos =
        loop.nowNanos() + context.timeouts().getCommitGapNanos(replica.getNodes().size());
    commit.whenComplete(
        (result, failure) -> {
          isCommitting = false;
          if (failure == null) {
            isFencingDue = false;
          }
          scheduleStep(failure == null ? 0 : context.timeouts().getHeartbeatNanos());
        });
  }

  private List<Command> buildBatch() {
    Metadata draft = replica.getMetadata().createCopy();
    long draftIndex = draft.getIndex() + 1;
    List<Command> batch = new ArrayList<>();
    Consumer<Command> appender =
        command -> {
          draft.applyCommand(draftIndex, command);
          batch.add(command);

          reportCommand(draft, command);
        };
    if (isFencingDue) {
      beginHistory(draft, appender);
    }
    proposals.drainBatch(draft, appender);
    publishServerSets(draft, appender);
    health.updateHealth(draft, appender);
    Map<TaskId, String> moves = scheduler.planMoves(draft, health);
    if (!moves.isEmpty()) {
      appender.accept(new Command.Assign(moves));
    }
    membership.listCompletedRemovals(draft).forEach(appender);
    return batch;
  }

  /**
   * The servers may have been restored from older copies, so the tasks that outlived them must
   * recover from their logs. This precedes every registration, and thus every write to a log.
   */
  private static void beginHistory(Metadata draft, Consumer<Command> batch) {
    batch.accept(new Command.BeginHistory());
    Map<TaskId, String> owners = new LinkedHashMap<>();
    for (TaskAssignment owner : draft.getJobTable().getAssignments()) {
      draft
          .getNodeTable()
          .findRun(owner.nodeId(), owner.startId())
          .filter(node -> node.role() == NodeRole.WORKER)
          .ifPresent(worker -> owners.put(owner.task(), worker.id()));
    }
    if (!owners.isEmpty()) {
      batch.accept(new Command.Assign(owners));
    }
  }

  private void publishServerSets(Metadata draft, Consumer<Command> batch) {
    List<NodeInfo> servers = draft.getNodeTable().listServers();
    StripeGroups groups =
        StripeGroupPlanner.planGroups(
            draft.getStripeGroups(), servers, draft.getClusterId() + draft.getIndex());
    if (!groups.equals(draft.getStripeGroups())) {
      batch.accept(new Command.SetStripeGroups(groups));
    }
    Set<Voter> voters = Set.copyOf(raft.getVoters());
    VoterSummary summary =
        new VoterSummary(
            voters.size(),
            servers.stream()
                .filter(server -> !voters.contains(Voter.of(server)))
                .map(NodeInfo::id)
                .toList());
    if (!summary.equals(draft.getVoters())) {
      batch.accept(new Command.SetVoters(summary));
    }
  }

  private void reportCommand(Metadata draft, Command command) {
    if (command instanceof Command.MarkDown failure) {
      LOG.warn("node {} is down: {}", failure.nodeId(), failure.cause());
    } else if (command instanceof Command.Assign assign) {
      LOG.info(
          "assigning {} tasks, first {}",
          assign.owners().size(),
          assign.owners().entrySet().stream().limit(8).toList());
    } else if (command instanceof Command.Request request) {
      String errorCode =
          draft
              .findOutcome(request.nodeId(), request.startId(), request.sequence())
              .map(Outcome::errorCode)
              .orElse("");
      if (errorCode.equals(LogCatalog.STALE_EPOCH)) {
        context.metrics().countStaleEpochRejection(ControlContext.COMPONENT);
      } else if (errorCode.equals(JobCatalog.RANGES_CHANGING)
          && request.change() instanceof Change.UpdateJob update) {
        rangeHolds.holdJob(update.job().id(), loop.nowNanos());
      }
    }
  }
}
