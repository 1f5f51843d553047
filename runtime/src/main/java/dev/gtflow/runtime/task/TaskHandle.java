package dev.gtflow.runtime.task;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.route.JobRoutes.Owner;
import dev.gtflow.runtime.checkpoint.CheckpointPage;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.runtime.state.StateMemory;
import dev.gtflow.storage.Log;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The main loop's side of one epoch of a task: its mailbox, its logs and the calls it owes. */
final class TaskHandle {
  private static final Logger LOG = LoggerFactory.getLogger(TaskHandle.class);

  private final TaskSpec spec;
  private final NodeServices services;
  private final Task task;
  private final TaskMailbox mailbox;
  private final List<LogId> logIds = new ArrayList<>();
  private final List<Log> openLogs = new ArrayList<>();
  private final Map<Long, CompletableFuture<?>> pendingCalls = new LinkedHashMap<>();
  private final Map<Integer, List<Owner>> receiversByGroup = new TreeMap<>();
  private final TaskGauges gauges;
  private final long serialNumber;

  /** Present if the task started as a {@link Standby}. */
  private final @Nullable LogFollower follower;

  private @Nullable Log checkpointLog;
  private Cancellable restoreInput = Cancellable.NONE;
  private long nextCallId;
  private TaskPhase phase;
  private @Nullable String stopReason;

  TaskHandle(
      TaskSpec spec,
      NodeServices services,
      StateMemory stateMemory,
      TickSchedule ticks,
      long serialNumber,
      @Nullable LogFollower follower) {
    this.serialNumber = serialNumber;
    this.follower = follower;
    this.spec = spec;
    this.services = services;
    phase = TaskPhase.of(services.cluster().findJob(spec.id().jobId()).orElseThrow());
    gauges = new TaskGauges(services.metrics(), spec);
    task = new Task(spec, services, stateMemory, this);
    mailbox =
        new TaskMailbox(
            services.getMainLoop(),
            task.getLoop(),
            ticks,
            task::requestCheckpoint,
            spec.settings().wakeUpBytes());
  }

  TaskSpec getSpec() {
    return spec;
  }

  /** Returns a number that no other handle of this run of the node has. */
  long getSerialNumber() {
    return serialNumber;
  }

  @Nullable Log findCheckpointLog() {
    return checkpointLog;
  }

  TaskMailbox getMailbox() {
    return mailbox;
  }

  TaskGauges getGauges() {
    return gauges;
  }

  NodeServices getServices() {
    return services;
  }

  /** Returns for how long the task has been in job code, or 0. */
  long getBlockedNanos() {
    return task.getMonitor().getUserCodeNanos(services.getMainLoop().nowNanos());
  }

  void suspend(String cause) {
    task.getLoop().execute(() -> task.suspend(cause));
  }

  /** Has the task restarted on another node, or runs {@code onRecurrence} on its loop. */
  void reportFailure(boolean isNodeFault, Runnable onRecurrence) {
    if (services
        .cluster()
        .findAssignment(spec.id())
        .filter(owner -> owner.epoch() == spec.epoch())
        .isEmpty()) {
      stop("it failed as a standby");
    } else {
      services
          .failureReporter()
          .reportTaskFailure(
              spec.id(), spec.epoch(), isNodeFault, () -> task.getLoop().execute(onRecurrence));
    }
  }

  void recordInput(int byteCount, long lagNanos) {
    task.getMonitor()
        .getMeter()
        .recordInput(services.getMainLoop().nowNanos(), byteCount, lagNanos);
  }

  /** Returns nothing unless the task runs, since its state may be incomplete. */
  Optional<TaskLoad> sampleLoad() {
    return isStopped()
        ? Optional.empty()
        : task.getMonitor()
            .sampleLoad(services.getMainLoop().nowNanos(), mailbox.getTickIntervalNanos());
  }

  boolean isStopped() {
    return stopReason != null;
  }

  void start(JobCodeLoader codeLoader, List<TaskPlugin> plugins) {
    if (follower != null) {
      LOG.info("copying the state of task {} for epoch {}", spec.id(), spec.epoch());
    }
    Optional<CompletableFuture<LoadedJob>> code =
        spec.findActiveChain().map(chain -> codeLoader.loadJob(spec.getJobWithCode()));
    task.getLoop().execute(() -> task.start(plugins, code));
  }

  /** Called when the task is assigned to this node, which for a standby follows {@link #start}. */
  void activate() {
    LOG.info("starting task {} of job {} in epoch {}", spec.id(), spec.job().name(), spec.epoch());
    gauges.addStatusGauges(this::getStatus);
    if (!mailbox.isOpen() && !isStopped()) {
      restoreInput = services.messenger().expectInput();
    }
  }

  void finishRestore() {
    stopExpectingInput();
    mailbox.open();
  }

  void stop(String reason) {
    if (isStopped()) {
      return;
    }
    LOG.info("stopping task {} in epoch {}: {}", spec.id(), spec.epoch(), reason);
    stopReason = reason;
    task.stop();
    stopExpectingInput();
    openLogs.forEach(Log::close);
    gauges.removeGauges();
    RequestException failure = LocalTasks.createUnavailableError(spec.id(), "stopped: " + reason);
    pendingCalls.values().forEach(call -> call.completeExceptionally(failure));
    pendingCalls.clear();
  }

  /** Returns false if the mailbox is full. */
  boolean offer(Consumer<Task> action, int byteCount, boolean isBatched) {
    // Senders keep probing a blocked task, so the report is repeated for as long as it matters.
    if (task.getMonitor().hasDiskFault(services.getMainLoop().nowNanos())) {
      services.failureReporter().reportCommitStall(spec.id(), spec.epoch());
    }
    return mailbox.offer(() -> action.accept(task), byteCount, isBatched);
  }

  <R> CompletableFuture<R> call(Function<Task, CompletableFuture<R>> request) {
    CompletableFuture<R> result = new CompletableFuture<>();
    long callId = nextCallId++;
    Consumer<Task> action =
        target ->
            CompletableFuture.completedFuture(target)
                .thenCompose(request)
                .whenComplete(
                    (value, failure) ->
                        target.executeOnMainLoop(
                            () -> completeCall(callId, result, value, failure)));
    if (offer(action, 0, /* isBatched= */ false)) {
      pendingCalls.put(callId, result);
    } else {
      result.completeExceptionally(
          LocalTasks.createUnavailableError(spec.id(), "has a full mailbox"));
    }
    return result;
  }

  /** Completes when the task may open logs. */
  CompletableFuture<?> whenOwner() {
    return follower == null ? CompletableFuture.completedFuture(null) : follower.getOwnedLog();
  }

  /** Returns a standby's next entries, or empty if the rest must come from the task's own log. */
  CompletableFuture<Optional<CheckpointPage>> readCopiedPage() {
    return follower == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : follower.readPage();
  }

  void handleFencing(LogId id) {
    stop("a higher epoch has sealed log " + id);
  }

  CompletableFuture<TaskLog> openLog(LogId id) {
    logIds.add(id);
    boolean isCheckpointLog = id.kind() == LogId.Kind.CHECKPOINT;
    CompletableFuture<Log> opening =
        follower != null && isCheckpointLog
            ? follower.getOwnedLog()
            : whenOwner()
                .thenCompose(
                    ignored ->
                        services.logService().open(id, spec.epoch(), () -> handleFencing(id)));
    return opening.thenApply(
        log -> {
          openLogs.add(log);
          checkpointLog = isCheckpointLog ? log : checkpointLog;
          if (isStopped()) {
            log.close();
          }
          return new LogBridge(log, task.getLoop());
        });
  }

  TaskPhase getPhase() {
    return phase;
  }

  /** Tells the task of a change of its job that took no new epoch. */
  void updatePhase() {
    JobInfo job = services.cluster().findJob(spec.id().jobId()).orElseThrow();
    if (job.version() != phase.jobVersion()) {
      TaskPhase next = TaskPhase.of(job);
      phase = next;
      task.getLoop().execute(() -> task.setPhase(next));
    }
  }

  /** Tells the task of each receiving group in which an owner has changed. */
  void updateReceivers() {
    for (ChannelPlan channel : isStopped() ? List.<ChannelPlan>of() : spec.getOutboundChannels()) {
      int groupId = channel.toGroupId();
      List<Owner> locations = findLocations(spec.plan().getChain(groupId));
      if (!locations.isEmpty() && !locations.equals(receiversByGroup.put(groupId, locations))) {
        mailbox.add(
            () -> task.getChannels().setReceivers(groupId, locations), 0, /* isBatched= */ false);
      }
    }
  }

  void onDisconnect(Peer peer) {
    boolean isReceiver =
        receiversByGroup.values().stream()
            .flatMap(List::stream)
            .anyMatch(location -> location.address().equals(peer));
    if (isReceiver && !isStopped()) {
      offer(target -> target.getChannels().onDisconnect(peer), 0, /* isBatched= */ false);
    }
  }

  TaskStatus getStatus() {
    Optional<String> logStallCause =
        logIds.stream()
            .flatMap(id -> services.logService().findStallCause(id).stream())
            .findFirst();
    return task.getMonitor()
        .createStatus(services.getMainLoop().nowNanos(), stopReason, logStallCause);
  }

  private void stopExpectingInput() {
    restoreInput.cancel();
    restoreInput = Cancellable.NONE;
  }

  private <R> void completeCall(
      long callId, CompletableFuture<R> result, R value, @Nullable Throwable failure) {
    pendingCalls.remove(callId);
    if (failure == null) {
      result.complete(value);
    } else {
      result.completeExceptionally(failure);
    }
  }

  /** Returns the owner of each partition, or nothing while one of them has never had an owner. */
  private List<Owner> findLocations(ChainPlan chain) {
    List<Owner> previous = receiversByGroup.get(chain.groupId());
    List<Owner> locations = new ArrayList<>(chain.partitionCount());
    for (int partition = 0; partition < chain.partitionCount(); partition++) {
      TaskId receiver = new TaskId(spec.id().jobId(), chain.groupId(), partition);
      Optional<Peer> address = services.cluster().findOwnerAddress(receiver);
      if (address.isPresent()) {
        long epoch = services.cluster().findAssignment(receiver).orElseThrow().epoch();
        locations.add(new Owner(address.get(), epoch));
      } else if (previous != null) {
        locations.add(previous.get(partition));
      } else {
        return List.of();
      }
    }
    return locations;
  }
}
