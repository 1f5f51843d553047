package dev.gtflow.runtime.host;

import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.PhaseTimer;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.runtime.checkpoint.CheckpointPage;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.monitor.TimeAccount;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.run.manifest.RunLocation;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.task.CutoffAges;
import dev.gtflow.runtime.task.GetCutoff;
import dev.gtflow.runtime.task.HostPort;
import dev.gtflow.runtime.task.Milestone;
import dev.gtflow.runtime.task.TaskLoop;
import dev.gtflow.storage.Log;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the main loop holds for one epoch of a task: its mailbox, logs and gauges. */
final class TaskResources implements HostPort {
  private final TaskSpec spec;
  private final NodeServices services;
  private final EventLoop mainLoop;
  private final TaskMailbox mailbox;
  private final ReplayLimiter replayLimiter;
  private final TaskGauges gauges;
  private final TaskGauges chainGauges;
  private final SharedRunTrimmer trimmer;
  private final AbortedCallReporter abortedCalls;
  private final Consumer<String> onOwnershipLost;
  private final List<LogId> logIds = new ArrayList<>();
  private final List<Log> openLogs = new ArrayList<>();
  private final Map<LogId, CompletableFuture<Log>> stateLogs = new HashMap<>();
  private final Map<TaskId, ParentLog> parentLogs = new HashMap<>();
  private final Milestones milestones;

  /** Present if the task started as a {@link Standby}. */
  private final @Nullable LogFollower follower;

  private @Nullable Log checkpointLog;
  private Cancellable restoreInput = Cancellable.NONE;
  private Cancellable replayPermit = Cancellable.NONE;
  private long activationNanos = Network.NEVER;
  private long replayStartNanos;
  private boolean isClosed;

  /**
   * Creates the resources, without opening a log.
   *
   * @param onOwnershipLost receives the reason for which this epoch must stop
   */
  TaskResources(
      TaskSpec spec,
      NodeServices services,
      TaskMailbox mailbox,
      ReplayLimiter replayLimiter,
      @Nullable LogFollower follower,
      Consumer<String> onOwnershipLost) {
    this.spec = spec;
    this.services = services;
    this.mailbox = mailbox;
    this.replayLimiter = replayLimiter;
    this.follower = follower;
    this.onOwnershipLost = onOwnershipLost;
    mainLoop = services.getMainLoop();
    trimmer = new SharedRunTrimmer(services, spec.id().jobId());
    gauges = new TaskGauges(services.metrics(), spec);
    chainGauges = new TaskGauges(services.metrics(), spec);
    milestones = new Milestones(mainLoop, spec.id());
    abortedCalls = new AbortedCallReporter(spec, services);
  }

  /** Called when the task is assigned to this node. */
  void activate(Supplier<TaskStatus> status, TimeAccount time) {
    gauges.addStatusGauges(status, time);
    if (!mailbox.isOpen()) {
      restoreInput = services.messenger().expectInput();
      activationNanos = mainLoop.nowNanos();
    }
  }

  void close() {
    isClosed = true;
    replayPermit.cancel();
    stopExpectingInput();
    trimmer.close();
    openLogs.forEach(Log::close);
    parentLogs.clear();
    gauges.removeGauges();
    chainGauges.removeGauges();
    abortedCalls.recordStop();
  }

  void recordSuspension() {
    abortedCalls.recordSuspension();
  }

  @Nullable Log findCheckpointLog() {
    return checkpointLog;
  }

  Milestones getMilestones() {
    return milestones;
  }

  Optional<String> findLogStallCause() {
    return logIds.stream()
        .flatMap(id -> services.logService().findStallCause(id).stream())
        .findFirst();
  }

  static String describeFencing(LogId id) {
    return "a higher epoch has sealed log " + id;
  }

  @Override
  public CompletableFuture<Log> openLog(LogId id) {
    mainLoop.checkCurrentThread();
    if (id.kind() == LogId.Kind.STATE) {
      return stateLogs.computeIfAbsent(id, this::startOpening);
    }
    CompletableFuture<Log> opening = startOpening(id);
    if (id.kind() == LogId.Kind.CHECKPOINT) {
      Futures.reportFailure(opening.thenRun(this::openStateLogs));
    }
    return opening;
  }

  /**
   * Only an open log is repaired or backed up, also while the task runs no code. A retired task
   * keeps its runs only while its successors share them.
   */
  private void openStateLogs() {

    for (int level = 0; level < RunLocation.Logged.LEVEL_COUNT && !isClosed; level++) {
      LogId id = RunLocation.Logged.createLogId(spec.id(), level);
      if (services.logService().exists(id)) {
        CompletableFuture<Log> opening = openLog(id);
        if (spec.isRetired()) {
          Futures.reportFailure(opening.thenAccept(log -> trimmer.addLog(id, log)));
        }
      }
    }
  }

  private CompletableFuture<Log> startOpening(LogId id) {
    logIds.add(id);
    boolean isCheckpointLog = id.kind() == LogId.Kind.CHECKPOINT;
    Runnable onFenced = () -> onOwnershipLost.accept(describeFencing(id));
    CompletableFuture<Log> opening =
        follower != null && isCheckpointLog
            ? follower.getOwnedLog()
            : whenOwner()
                .thenCompose(ignored -> services.logService().open(id, spec.epoch(), onFenced));
    return opening.thenApply(
        log -> {
          openLogs.add(log);
          checkpointLog = isCheckpointLog ? log : checkpointLog;
          if (isClosed) {
            log.close();
          }
          return log;
        });
  }

  @Override
  public CompletableFuture<Boolean> hasLog(LogId id) {
    mainLoop.checkCurrentThread();
    return whenOwner().thenApply(ignored -> services.logService().exists(id));
  }

  @Override
  public CompletableFuture<Optional<CheckpointPage>> readCopiedPage() {
    mainLoop.checkCurrentThread();
    return follower == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : follower.readPage();
  }

  @Override
  public CompletableFuture<Optional<CheckpointPage>> readImportedPage(
      TaskId source, long fromIndex) {
    mainLoop.checkCurrentThread();
    long epoch =
        services.cluster().findAssignment(source).map(TaskAssignment::epoch).orElse(Long.MAX_VALUE);
    return StateTransfer.fetchPage(
            services,
            new StateTransfer.ReadCheckpoints(
                source, epoch, StateTransfer.Purpose.IMPORT, fromIndex),
            () -> !isClosed)
        .thenApply(page -> page.entries().isEmpty() ? Optional.empty() : Optional.of(page));
  }

  @Override
  public CompletableFuture<Void> prefetchParents() {
    mainLoop.checkCurrentThread();
    return TaskLoop.awaitAll(
        spec.listParentTasks(), parent -> getParentLog(parent).prefetchPages());
  }

  @Override
  public CompletableFuture<Optional<CheckpointPage>> readParentPage(TaskId parent) {
    mainLoop.checkCurrentThread();
    return getParentLog(parent).readPage();
  }

  @Override
  public CompletableFuture<Void> awaitAncestors(String channelName) {
    mainLoop.checkCurrentThread();
    return TaskLoop.awaitAll(
        spec.listParentTasks(),
        parent ->
            RangeChangeService.awaitUnlessRemoved(
                services, parent, Milestone.createDelivered(channelName), () -> !isClosed));
  }

  @Override
  public void reportMilestone(Milestone milestone) {
    mainLoop.checkCurrentThread();
    milestones.addMilestone(milestone);
  }

  @Override
  public CompletableFuture<Void> acquireReplayPermit() {
    mainLoop.checkCurrentThread();
    replayStartNanos = mainLoop.nowNanos();
    CompletableFuture<Void> acquired = new CompletableFuture<>();
    LogId logId = new LogId(spec.id(), LogId.Kind.CHECKPOINT);
    replayPermit =
        replayLimiter.requestPermit(
            () -> services.logService().findStallCause(logId).isPresent(),
            () -> acquired.complete(null));
    return acquired;
  }

  @Override
  public void releaseReplayPermit() {
    mainLoop.checkCurrentThread();
    replayPermit.cancel();
    recordTakeoverPhase("replay", replayStartNanos);
  }

  @Override
  public void openMailbox(Executor taskLoop, Runnable onTick) {
    mainLoop.checkCurrentThread();
    stopExpectingInput();
    if (activationNanos != Network.NEVER) {
      recordTakeoverPhase("total", activationNanos);
    }
    mailbox.open(taskLoop, onTick);
  }

  @Override
  public void scheduleTick() {
    mainLoop.checkCurrentThread();
    mailbox.scheduleTick();
  }

  @Override
  public long getTickIntervalNanos() {
    return mailbox.getTickIntervalNanos();
  }

  @Override
  public CompletableFuture<List<CutoffAges>> askSenders(List<GetCutoff> requests) {
    CompletableFuture<Void> delivered = new CompletableFuture<>();
    return mailbox.offer(
            () -> mainLoop.execute(() -> delivered.complete(null)), 0, /* isBatched= */ false)
        ? delivered.thenCompose(ignored -> CutoffService.askSenders(services, requests))
        : CompletableFuture.completedFuture(List.of(new CutoffAges(0, 0)));
  }

  @Override
  public void addChainGauges(KeyedStore store, Supplier<List<RecordCount>> recordCounts) {
    mainLoop.checkCurrentThread();
    chainGauges.addListGauges(store);
    chainGauges.addStateGauges(store);
    chainGauges.addRecordCountGauges(recordCounts);
  }

  @Override
  public void removeChainGauges() {
    mainLoop.checkCurrentThread();
    chainGauges.removeGauges();
  }

  @Override
  public void reportFailure(boolean isNodeFault, Runnable onRecurrence) {
    mainLoop.checkCurrentThread();
    if (services
        .cluster()
        .findAssignment(spec.id())
        .filter(owner -> owner.epoch() == spec.epoch())
        .isEmpty()) {
      onOwnershipLost.accept("it failed as a standby");
    } else {
      services
          .failureReporter()
          .reportTaskFailure(spec.id(), spec.epoch(), isNodeFault, onRecurrence);
    }
  }

  @Override
  public void reportSuspension(String cause) {
    mainLoop.checkCurrentThread();
    Futures.reportFailure(
        services.failureReporter().reportSuspension(spec.id(), spec.epoch(), cause));
  }

  @Override
  public void reportAbortedCall(String cause, long abortNanos) {
    mainLoop.checkCurrentThread();
    abortedCalls.reportCall(spec.epoch(), cause, abortNanos);
  }

  private ParentLog getParentLog(TaskId parent) {
    return parentLogs.computeIfAbsent(
        parent, task -> new ParentLog(services, task, () -> !isClosed));
  }

  /** Completes when the task may open logs. */
  private CompletableFuture<?> whenOwner() {
    return follower == null ? CompletableFuture.completedFuture(null) : follower.getOwnedLog();
  }

  private void recordTakeoverPhase(String phase, long startNanos) {
    new PhaseTimer(services.metrics(), "takeover", phase)
        .recordNanos(mainLoop.nowNanos() - startNanos);
  }

  private void stopExpectingInput() {
    restoreInput.cancel();
    restoreInput = Cancellable.NONE;
  }
}
