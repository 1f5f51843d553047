package dev.gtflow.runtime.host;

import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.protocol.route.JobRoutes.Owner;
import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.spec.TaskPhase;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.runtime.task.Milestone;
import dev.gtflow.runtime.task.Task;
import dev.gtflow.runtime.task.TaskContext;
import dev.gtflow.storage.Log;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the main loop start, address and stop one epoch of a task, which has no reference to it. */
final class TaskHandle {
  private static final Logger LOG = LoggerFactory.getLogger(TaskHandle.class);

  private enum State {
    /** The task restores, but the metadata has not assigned it to this node yet. */
    UNASSIGNED,
    ASSIGNED,
    STOPPED
  }

  private final TaskSpec spec;
  private final NodeServices services;
  private final StateMemory stateMemory;
  private final Task task;
  private final TaskMailbox mailbox;
  private final TaskResources resources;
  private final Map<Long, CompletableFuture<?>> pendingCalls = new LinkedHashMap<>();
  private final Map<Integer, Map<Integer, Owner>> receiversByGroup = new TreeMap<>();
  private State state = State.UNASSIGNED;
  private CompletableFuture<Void> closed = new CompletableFuture<>();
  private LongSupplier buildNanos = () -> 0;
  private boolean hasCode;
  private boolean isSuspended;
  private long nextCallId;
  private long layoutRevisionSum;
  private TaskPhase phase;
  private @Nullable String stopReason;

  /** Created by the first query. */
  private @Nullable QueryGate queryGate;

  TaskHandle(
      TaskSpec spec,
      NodeServices services,
      StateMemory stateMemory,
      ReplayLimiter replayLimiter,
      TickSchedule ticks,
      @Nullable LogFollower follower) {

    this.spec = spec;
    this.services = services;
    this.stateMemory = stateMemory;
    phase = TaskPhase.of(services.cluster().findJob(spec.id().jobId()).orElseThrow());
    layoutRevisionSum = spec.job().sumLayoutRevisions();
    mailbox =
        new TaskMailbox(
            services.getMainLoop(), ticks, spec.settings().wakeUpBytes(), services.metrics());
    resources = new TaskResources(spec, services, mailbox, replayLimiter, follower, this::stop);
    task = new Task(spec, phase, services, resources, stateMemory);
    task.setFeatureLevel(services.cluster().getFeatureLevel());
  }

  TaskSpec getSpec() {
    return spec;
  }

  @Nullable Log findCheckpointLog() {
    return resources.findCheckpointLog();
  }

  TaskMonitor getMonitor() {
    return task.getMonitor();
  }

  Milestones getMilestones() {
    return resources.getMilestones();
  }

  /** Like {@link Milestones#awaitMilestone}, but fails permanently if the task is suspended. */
  CompletableFuture<Void> awaitMilestone(Milestone milestone) {
    CompletableFuture<Void> reached = getMilestones().awaitMilestone(milestone);
    TaskStatus status = getStatus();
    if (!reached.isDone() && status.state() == TaskState.SUSPENDED) {
      throw new RequestException(
          TaskErrors.TASK_NOT_PROCESSING,
          "task " + spec.id() + " is suspended: " + status.stallCause().orElse(""));
    }
    return reached;
  }

  NodeServices getServices() {
    return services;
  }

  /** Returns for how long the task has been in job code, or 0. */
  long getBlockedNanos() {
    return Math.max(
        buildNanos.getAsLong(), getMonitor().getUserCodeNanos(services.getMainLoop().nowNanos()));
  }

  void suspend(String cause) {
    if (!isSuspended) {
      isSuspended = true;
      resources.recordSuspension();
      task.getLoop().execute(() -> task.suspend(cause));
    }
  }

  void recordInput(int byteCount, long lagNanos) {
    getMonitor().getMeter().recordInput(services.getMainLoop().nowNanos(), byteCount, lagNanos);
  }

  /** Returns nothing unless the task runs, since its state may be incomplete. */
  Optional<TaskLoad> sampleLoad() {
    if (isStopped()) {
      return Optional.empty();
    }
    long nowNanos = services.getMainLoop().nowNanos();
    getMonitor()
        .sampleTime(
            nowNanos,
            task.getLoop().sampleThread(),
            services.environment().getCollectorPauseNanos());
    return getMonitor().sampleLoad(nowNanos, mailbox.getTickIntervalNanos());
  }

  boolean isStopped() {
    return state == State.STOPPED;
  }

  boolean hasCode() {
    return hasCode;
  }

  /** Returns the keyed state of all local tasks of the job, up to the node's limit. */
  long getJobStateBytes() {
    return Math.min(stateMemory.getLimitBytes(), stateMemory.getJobBytes(spec.job().name()));
  }

  /** After {@link #stop}, completes on the task's loop when its memory is released. */
  CompletableFuture<Void> whenClosed() {
    return closed;
  }

  /** With a {@code suspensionCause}, no job code runs, not even an operator's factory. */
  void start(JobCodeLoader codeLoader, List<TaskPlugin> plugins, Optional<String> suspensionCause) {
    hasCode = spec.findActiveChain().isPresent() && suspensionCause.isEmpty();
    Optional<CompletableFuture<LoadedJob>> code =
        hasCode ? Optional.of(codeLoader.loadJob(spec.getJobWithCode())) : Optional.empty();
    if (hasCode) {
      buildNanos = codeLoader.watchBuildNanos(spec.id().jobId());
    }
    task.getLoop()
        .execute(
            () -> {
              suspensionCause.ifPresent(task::suspend);
              task.start(
                  context -> plugins.forEach(plugin -> installPlugin(plugin, context)), code);
            });
  }

  /** Called when the task is assigned to this node, which for a standby follows {@link #start}. */
  void activate() {
    if (state != State.UNASSIGNED) {
      return;
    }
    state = State.ASSIGNED;
    LOG.info("starting task {} of job {} in epoch {}", spec.id(), spec.job().name(), spec.epoch());
    resources.activate(this::getStatus, getMonitor().getTime());
  }

  void stop(String reason) {
    services.getMainLoop().checkCurrentThread();
    if (isStopped()) {
      return;
    }
    LOG.info("stopping task {} in epoch {}: {}", spec.id(), spec.epoch(), reason);
    state = State.STOPPED;
    stopReason = reason;
    closed = task.stop();
    resources.close();
    RequestException failure = TaskErrors.createUnavailableError(spec.id(), "stopped: " + reason);
    pendingCalls.values().forEach(call -> call.completeExceptionally(failure));
    pendingCalls.clear();
    if (queryGate != null) {
      queryGate.close(failure);
    }
  }

  /** Returns false if the mailbox is full. */
  boolean offer(Consumer<Task> action, int byteCount, boolean isBatched) {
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
          TaskErrors.createUnavailableError(spec.id(), "has a full mailbox"));
    }
    return result;
  }

  CompletableFuture<ReadKeys.Response> readKeys(ReadKeys request, AtomicLong nodeImageBytes) {
    if (!mailbox.isOpen()) {
      throw TaskErrors.createUnavailableError(spec.id(), "is restoring");
    }
    if (queryGate == null) {
      queryGate =
          new QueryGate(
              spec, services, task.getQueries(), Optional.ofNullable(findCheckpointLog()));
    }
    return queryGate.readKeys(request, nodeImageBytes);
  }

  void handleFencing(LogId id) {
    stop(TaskResources.describeFencing(id));
  }

  /** Tells the task of a change of its job or of the feature level that took no new epoch. */
  void updatePhase() {
    if (task.getFeatureLevel() != services.cluster().getFeatureLevel()) {
      task.setFeatureLevel(services.cluster().getFeatureLevel());
      // Wakes an idle task, which may have values to store at the new level.
      task.getLoop().execute(() -> {});
    }
    JobInfo job = services.cluster().findJob(spec.id().jobId()).orElseThrow();
    if (job.version() != phase.jobVersion()) {
      TaskPhase next = TaskPhase.of(job);
      phase = next;
      task.getLoop().execute(() -> task.setPhase(next));
    }
  }

  void setLatencyBudget(LatencyBudget budget) {
    mailbox.setLatencyBudget(budget);
  }

  /** Tells the task of splits and merges. It bypasses the mailbox, so it precedes any input. */
  void updateLayouts() {
    JobInfo job = services.cluster().findJob(spec.id().jobId()).orElseThrow();
    if (job.sumLayoutRevisions() != layoutRevisionSum) {
      layoutRevisionSum = job.sumLayoutRevisions();
      task.getLoop().execute(() -> task.setLayouts(job));
    }
  }

  /** Tells the task of each receiving group in which an owner has changed. */
  void updateReceivers() {
    for (ChannelPlan channel : isStopped() ? List.<ChannelPlan>of() : spec.getOutboundChannels()) {
      int groupId = channel.toGroupId();
      Map<Integer, Owner> locations = findLocations(groupId);
      if (!locations.equals(receiversByGroup.put(groupId, locations))) {
        mailbox.add(
            () -> task.getChannels().setReceivers(groupId, locations), 0, /* isBatched= */ false);
      }
    }
  }

  void onDisconnect(Peer peer) {
    boolean isReceiver =
        receiversByGroup.values().stream()
            .flatMap(owners -> owners.values().stream())
            .anyMatch(location -> location.address().equals(peer));
    if (isReceiver && !isStopped()) {
      offer(target -> target.getChannels().onDisconnect(peer), 0, /* isBatched= */ false);
    }
  }

  TaskStatus getStatus() {

    return getMonitor()
        .createStatus(services.getMainLoop().nowNanos(), stopReason, resources.findLogStallCause());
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

  /** Returns the present or last owner of each task that has had one, by partition. */
  private Map<Integer, Owner> findLocations(int groupId) {
    ClusterView cluster = services.cluster();
    Map<Integer, Owner> previous = receiversByGroup.getOrDefault(groupId, Map.of());
    Map<Integer, Owner> locations = new HashMap<>();
    long jobId = spec.id().jobId();
    for (TaskId receiver :
        cluster.findJob(jobId).orElseThrow().getGroup(groupId).listTasks(jobId)) {
      cluster
          .findOwnerAddress(receiver)
          .map(
              address -> new Owner(address, cluster.findAssignment(receiver).orElseThrow().epoch()))
          .or(() -> Optional.ofNullable(previous.get(receiver.partition())))
          .ifPresent(owner -> locations.put(receiver.partition(), owner));
    }
    return locations;
  }

  private void installPlugin(TaskPlugin plugin, TaskContext context) {
    if (spec.isImporting()) {
      plugin.installImport(context);
    } else {
      plugin.install(context);
    }
  }
}
