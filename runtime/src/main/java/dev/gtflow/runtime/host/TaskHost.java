package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.PrepareMove;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.ingest.ScheduleRules;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.guard.HeapRecovery;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Starts and stops this node's tasks as the cluster metadata assigns them, and keeps them informed
 * of their receivers' owners. Main loop only.
 */
public final class TaskHost {
  private static final String SPILL_DIRECTORY = "spill";

  private final NodeServices services;
  private final JobCodeLoader codeLoader;
  private final List<TaskPlugin> plugins;
  private final TaskSettings settings;
  private final StateMemory stateMemory;
  private final ReplayLimiter replayLimiter;
  private final LocalTasks tasks;
  private final FrameDispatcher frameDispatcher;
  private final JobFlusher flusher;
  private final List<Cancellable> listeners = new ArrayList<>();
  private final Map<Long, LatencyBudget> budgetsByJob = new HashMap<>();
  private final StandbyTable standbys;
  private final JobEvictor evictor;

  public TaskHost(
      NodeServices services,
      JobCodeLoader codeLoader,
      List<TaskPlugin> plugins,
      TaskSettings settings) {
    this.services = services;
    this.codeLoader = codeLoader;
    this.plugins = List.copyOf(plugins);
    this.settings = settings;
    tasks = new LocalTasks(services.getMainLoop());
    stateMemory = new StateMemory(settings.stateMemoryBytes());
    replayLimiter =
        new ReplayLimiter(
            services.getMainLoop(), services.environment().getMemoryBudget().getLimitBytes());
    standbys = new StandbyTable(services, this::createSpec, this::createStandby);
    evictor = new JobEvictor(services, codeLoader, tasks, standbys);
    frameDispatcher = new FrameDispatcher(services, tasks);
    flusher = new JobFlusher(services, tasks);
  }

  public void start() {
    deleteSpillFiles();
    frameDispatcher.start();
    flusher.start();
    CutoffService.serveRequests(services, tasks);
    SharedRunTrimmer.serveRequests(services, tasks);
    new WaitingInputForwarder(services, tasks).start();
    StateTransfer.serveReads(services, tasks);
    RangeChangeService.serveRequests(services, tasks);
    services
        .messenger()
        .serve(
            PrepareMove.class, Permission.NODE, (peer, request) -> standbys.prepareMove(request));
    plugins.forEach(plugin -> plugin.start(tasks));
    listeners.add(services.cluster().addListener(this::applyAssignments));
    listeners.add(
        services
            .messenger()
            .addDisconnectListener(
                (peer, cause, detail) -> tasks.getAll().forEach(task -> task.onDisconnect(peer))));
    applyAssignments();
  }

  /** Stops every task. What they have not committed is replayed to their next owners. */
  public void close() {
    listeners.forEach(Cancellable::cancel);
    tasks.getAll().forEach(task -> task.stop("the node is stopping"));
    standbys.close();
  }

  public StateMemory getStateMemory() {
    return stateMemory;
  }

  public HeapRecovery.Evictor getEvictor() {
    return evictor;
  }

  /** Returns how long this node's journals may delay the job's checkpoints, wherever it runs. */
  public long getMaxSyncDelayNanos(long jobId) {
    return getLatencyBudget(jobId).getMaxSyncDelayNanos();
  }

  /** Returns the load of each running task since the previous call. */
  public List<TaskLoad> sampleLoads() {
    return tasks.getAll().stream().flatMap(task -> task.sampleLoad().stream()).toList();
  }

  /** Returns the status of each local task, also of one that is blocked in user code. */
  public List<TaskStatus> getTaskStatuses() {
    return tasks.getAll().stream().map(TaskHandle::getStatus).toList();
  }

  /**
   * Completes when the job, on all nodes, has processed the input acknowledged so far and committed
   * the resulting output. Fails with a {@link RequestException} whose code is {@link
   * RequestException#TIMEOUT} or {@link TaskErrors#TASK_NOT_PROCESSING}.
   */
  public CompletableFuture<Void> flushJob(long jobId, long timeoutNanos) {
    Optional<JobInfo> job = services.cluster().findJob(jobId);
    if (job.isEmpty() || job.get().state() != JobState.RUNNING) {
      return CompletableFuture.failedFuture(
          new RequestException(TaskErrors.TASK_NOT_PROCESSING, "the job is not running"));
    }
    return flusher.flushJob(
        job.get(), JobDefinitions.decodeDefinition(job.get()).plan(), timeoutNanos);
  }

  /** An earlier release has left these files, which only cached what the checkpoint logs hold. */
  private void deleteSpillFiles() {
    Disk disk = services.environment().getDisk();
    try {
      for (String name : disk.list(SPILL_DIRECTORY)) {
        disk.delete(SPILL_DIRECTORY + "/" + name);
      }
    } catch (IOException e) {
      // The self-check reports a broken disk.
      LoggerFactory.getLogger(TaskHost.class)
          .warn("cannot delete old spill files: {}", e.toString());
    }
  }

  private void applyAssignments() {
    services.getMainLoop().checkCurrentThread();
    budgetsByJob.clear();
    Map<TaskId, Long> assignedEpochs = new LinkedHashMap<>();
    for (TaskAssignment assignment : services.cluster().getLocalAssignments()) {
      assignedEpochs.put(assignment.task(), assignment.epoch());
    }
    for (TaskHandle task : List.copyOf(tasks.getAll())) {
      if (assignedEpochs.getOrDefault(task.getSpec().id(), 0L) != task.getSpec().epoch()) {
        tasks.remove(task);
        task.stop("it was reassigned or deleted");
      }
      // A previous owner may have recorded it.
      services.cluster().findSuspensionCause(task.getSpec().id()).ifPresent(task::suspend);
    }
    assignedEpochs.forEach(
        (task, epoch) -> {
          if (!tasks.contains(task)) {
            createSpec(task, epoch).ifPresent(this::takeOverTask);
          }
        });
    evictor.resumeIfTasksLeft();
    standbys.discardOutdatedStandbys();

    tasks.getAll().forEach(TaskHandle::updatePhase);
    tasks.getAll().forEach(TaskHandle::updateLayouts);
    tasks.getAll().forEach(TaskHandle::updateReceivers);
    tasks
        .getAll()
        .forEach(task -> task.setLatencyBudget(getLatencyBudget(task.getSpec().id().jobId())));
    frameDispatcher.retryEarlyFrames();
  }

  private LatencyBudget getLatencyBudget(long jobId) {
    return budgetsByJob.computeIfAbsent(
        jobId,
        unused ->
            services
                .cluster()
                .findJob(jobId)
                .map(JobDefinitions::decodeDefinition)
                .map(LatencyBudget::computeBudget)
                .orElse(LatencyBudget.UNLIMITED));
  }

  private Standby createStandby(TaskSpec spec) {
    return new Standby(services, tasks, spec, follower -> startTask(spec, follower));
  }

  private void takeOverTask(TaskSpec spec) {
    if (standbys.promoteStandby(spec)) {
      return;
    }
    TaskHandle handle = startTask(spec, null);
    tasks.add(handle);
    handle.activate();
  }

  /** Returns nothing for a task that this class does not run. */
  private Optional<TaskSpec> createSpec(TaskId task, long epoch) {
    JobInfo job = services.cluster().findJob(task.jobId()).orElseThrow();
    TaskGroup group =
        job.groups().stream().filter(each -> each.id() == task.groupId()).findFirst().orElseThrow();
    if (group.kind() == TaskGroup.Kind.ARTIFACT || job.state() == JobState.DEPLOYING) {

      return Optional.empty();
    }
    return Optional.of(TaskSpec.create(task, epoch, job, group, settings));
  }

  private TaskHandle startTask(TaskSpec spec, @Nullable LogFollower follower) {
    int stripeWidth = services.logService().getMaxStripeWidth();
    CheckpointSchedule schedule =
        CheckpointSchedule.computeSchedule(
            settings,
            spec.countChainTasks(),
            services.cluster().getServers().size(),
            stripeWidth,
            services.messenger().getRerouteNanos() > 0);
    boolean hasSource = spec.hasSource();
    long intervalNanos = hasSource ? schedule.sourceNanos() : schedule.downstreamNanos();
    TickSchedule ticks =
        new TickSchedule(
            intervalNanos,
            () -> services.clock().getTickOffsetNanos() - schedule.phaseNanos(),
            () ->
                Math.max(
                    tasks.getIntervalLimitNanos(spec.id().jobId()),
                    CheckpointSchedule.computeIntervalLimitNanos(
                        stripeWidth, services.logService().getCommitLatencyNanos())),
            hasSource && spec.countChainTasks() > ScheduleRules.MAX_NARROW_FAN_OUT
                ? intervalNanos / 2
                : 0,
            hasSource ? 0 : schedule.catchUpNanos());
    TaskHandle handle = new TaskHandle(spec, services, stateMemory, replayLimiter, ticks, follower);
    handle.start(
        codeLoader,
        plugins,
        follower == null
            ? tasks.findSuspensionCause(handle).or(() -> evictor.findSuspensionCause(spec))
            : Optional.empty());
    return handle;
  }
}
