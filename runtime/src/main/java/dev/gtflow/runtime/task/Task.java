package dev.gtflow.runtime.task;

import static dev.gtflow.runtime.task.TaskLoop.awaitAll;

import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.chain.KeyImage;
import dev.gtflow.runtime.chain.StageFailure;
import dev.gtflow.runtime.channel.ChannelContext;
import dev.gtflow.runtime.channel.InputBacklog;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.checkpoint.Checkpointer;
import dev.gtflow.runtime.checkpoint.Committer;
import dev.gtflow.runtime.checkpoint.SectionNames;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.query.TaskQueries;
import dev.gtflow.runtime.spec.TaskPhase;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.storage.Log;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One epoch of a task, on its own loop. It restores from the checkpoint log, then alternates
 * between processing input and committing, until it is stopped or suspended.
 */
public final class Task implements TaskContext, ChannelContext {
  private static final Logger LOG = LoggerFactory.getLogger(Task.class);

  private final TaskSpec spec;
  private final NodeServices services;

  private final HostPort host;
  private final TaskLifecycle lifecycle = new TaskLifecycle();
  private final TaskLoop loop;
  private final TaskFailureHandler failures;
  private final TaskMonitor monitor;
  private final ChainPorts ports;
  private final TaskChannels channels;
  private final TaskClosure closure;
  private final PeerRanges peers;
  private final StateLoader loader;
  private final TaskQueries queries;
  private final TaskParts parts = new TaskParts();
  private final PendingFlushes flushes = new PendingFlushes(this, parts);

  private @Nullable ChainDriver chain;
  private @Nullable CommitScheduler commits;
  private @Nullable Checkpointer checkpointer;
  private @Nullable TaskDrain drain;
  private TaskPhase phase;

  private volatile int featureLevel = FormatLevel.BASE;

  /** Called on the main loop. */
  public Task(
      TaskSpec spec,
      TaskPhase phase,
      NodeServices services,
      HostPort host,
      StateMemory stateMemory) {
    this.spec = spec;
    this.services = services;

    this.host = host;
    this.phase = phase;
    EventLoop thread = services.environment().createLoop(spec.getLoopName());
    loop = new TaskLoop(thread, services.getMainLoop(), this::makeProgress);
    failures = new TaskFailureHandler(spec.id(), lifecycle, loop, host, this::reportSuspension);

    queries = new TaskQueries(spec, loop, () -> getOpenChain().getQueryTarget());
    monitor = new TaskMonitor(spec, loop.nowNanos());
    ports =
        new ChainPorts(
            spec, services, this, new InputWatermark(this, spec, host, services.clock()));
    channels = ports.getChannels();
    closure = new TaskClosure(this, spec, parts);
    peers = new PeerRanges(this, spec, ports, host);
    loader =
        new StateLoader(this, spec, services, host, parts, stateMemory.forJob(spec.job().name()));
  }

  /** Starts the restore. The log is recovered while {@code code}, if the task runs any, loads. */
  public void start(
      Consumer<TaskContext> componentInstaller, Optional<CompletableFuture<LoadedJob>> code) {
    loop.checkCurrentThread();
    channels.addParticipants(this, spec.plan().graph());
    addComponent(ports.getWatermark());
    componentInstaller.accept(this);
    CompletableFuture<Void> chainCreated = new CompletableFuture<>();
    code.ifPresentOrElse(
        loading ->
            loading.whenComplete(
                (job, failure) -> loop.execute(() -> createChain(loading, chainCreated))),
        () -> chainCreated.complete(null));
    loader
        .restoreTask(chainCreated)
        .thenAccept(this::startCommitting)
        .whenComplete(
            (ignored, failure) -> {
              if (failure != null) {
                failures.handleFailure("restore failed", failure);
                // A partly restored task would show readers and peers less than was committed.
                closeComponents();
              }
              executeOnMainLoop(() -> host.openMailbox(loop, this::requestCheckpoint));
            });
  }

  /** Called on the main loop. Completes on the task's loop, when its memory is released. */
  public CompletableFuture<Void> stop() {
    return loop.closeAfter(this::releaseMemory);
  }

  /** Called on the main loop. */
  public void setFeatureLevel(int level) {
    featureLevel = level;
  }

  public TaskMonitor getMonitor() {
    return monitor;
  }

  public TaskChannels getChannels() {
    loop.checkCurrentThread();
    return channels;
  }

  public <C extends TaskComponent> Optional<C> findComponent(Class<C> type) {
    loop.checkCurrentThread();
    return parts.findComponent(type);
  }

  public void setPhase(TaskPhase newPhase) {
    loop.checkCurrentThread();
    if (!phase.isOpen()) {
      ports.getWatermark().recordInterruption();
    }
    phase = newPhase;
    drain = null;
    if (chain != null) {
      chain.getInputs().setPhase(newPhase);
    }
  }

  /** Follows the splits and merges of this task's group, and of its senders and receivers. */
  public void setLayouts(JobInfo job) {
    loop.checkCurrentThread();
    peers.setLayouts(job);
    closure.followLayout(job.getGroup(spec.id().groupId()).getLayout());
    if (isClosed()) {
      flushes.failFlushes(createNotProcessingError());
    }
  }

  /** Returns whether the task processes input, or is closed and can deliver its output. */
  boolean isActive() {
    return lifecycle.getState() == TaskLifecycle.State.RESTORED && !spec.isReadOnly();
  }

  void reportMilestone(Milestone milestone) {
    executeOnMainLoop(() -> host.reportMilestone(milestone));
  }

  Optional<Checkpointer> findCheckpointer() {
    return Optional.ofNullable(checkpointer);
  }

  /** Frees the keyed state and the waiting input after the final checkpoint. */
  void releaseInput() {
    ports.closeInputs();
    if (chain != null) {
      parts.closeComponent(chain);
      executeOnMainLoop(host::removeChainGauges);
      forgetChain();
    }
  }

  /** Returns whether a reconfiguration keeps input from the stages. */
  boolean isInputDelayed() {
    return !phase.isOpen() || (chain != null && chain.getInputs().getBacklogBytes() > 0);
  }

  /** Returns empty unless the restore has succeeded. */
  Optional<CommitScheduler> findCommits() {
    return Optional.ofNullable(commits);
  }

  /** Counts the part of the backlog that the next tasks cannot take over. */
  long countUncarriedRecords() {
    return parts.getParticipants().get(InputBacklog.SECTION_NAME) instanceof InputBacklog backlog
        ? backlog.countRecords(phase.carriedChannelNames())
        : 0;
  }

  public CompletableFuture<DrainTask.Response> drain(DrainTask request) {
    loop.checkCurrentThread();
    if (request.jobVersion() != phase.jobVersion() || request.epoch() != spec.epoch()) {
      throw TaskErrors.createUnavailableError(spec.id(), "has another epoch or job version");
    }
    if (!request.areSendersDrained()) {
      drain = drain != null && drain.getRound() >= request.round() ? drain : null;
      return CompletableFuture.completedFuture(DrainTask.Response.UNKNOWN);
    }
    if (drain == null) {
      drain = new TaskDrain(this, spec.isCheckpointed());
    }
    return drain.awaitResponse(request.round());
  }

  /** Completes when the output of all input processed so far is committed and acknowledged. */
  public CompletableFuture<Void> flush() {
    loop.checkCurrentThread();
    return commits == null || !isProcessing()
        ? CompletableFuture.failedFuture(createNotProcessingError())
        : flushes.startFlush(commits);
  }

  @Override
  public TaskId getTaskId() {
    return spec.id();
  }

  @Override
  public long getEpoch() {
    return spec.epoch();
  }

  @Override
  public TaskGroup getGroup() {
    return spec.group();
  }

  @Override
  public JobInfo getJob() {
    return spec.job();
  }

  @Override
  public TaskLoop getLoop() {
    return loop;
  }

  @Override
  public boolean isProcessing() {
    return getState() == TaskState.RUNNING;
  }

  @Override
  public int getFeatureLevel() {
    return featureLevel;
  }

  @Override
  public boolean isRetired() {
    return spec.isRetired();
  }

  @Override
  public boolean isClosed() {
    return closure.isClosed();
  }

  @Override
  public List<RangeMap.Entry> listParents() {
    return spec.listUnimportedParents();
  }

  @Override
  public Optional<LoadedJob> findCode() {
    return peers.findCode();
  }

  @Override
  public boolean isSuspended() {
    return getState() == TaskState.SUSPENDED;
  }

  @Override
  public void addComponent(TaskComponent component) {
    loop.checkCurrentThread();
    parts.addComponent(component);
  }

  @Override
  public void addParticipant(String sectionName, CheckpointParticipant participant) {
    loop.checkCurrentThread();
    parts.addParticipant(sectionName, participant);
  }

  @Override
  public InputQueue getSourceQueue(String sourceName) {
    return ports.getSourceQueue(sourceName);
  }

  @Override
  public void setSinkWriter(String sinkName, SinkWriter writer) {
    ports.setSinkWriter(sinkName, writer);
  }

  @Override
  public CompletableFuture<TaskLog> openOutputLog(String sinkName) {
    return loader.openLog(new LogId(spec.id(), LogId.Kind.OUTPUT, sinkName));
  }

  @Override
  public CompletableFuture<TaskLog> bridgeLog(Supplier<CompletableFuture<Log>> opener) {
    return loop.callMainLoop(() -> opener.get().thenApply(log -> new LogBridge(log, loop)));
  }

  @Override
  public CompletableFuture<Boolean> hasOutputLog(String sinkName) {
    LogId id = new LogId(spec.id(), LogId.Kind.OUTPUT, sinkName);
    return loop.callMainLoop(() -> host.hasLog(id));
  }

  @Override
  public Optional<TaskLog> findCheckpointLog() {
    return loader.findCheckpointLog();
  }

  @Override
  public void send(Peer peer, Message message) {
    send(peer, message, Route.DIRECT);
  }

  @Override
  public void send(Peer peer, Message message, Route route) {
    executeOnMainLoop(() -> services.sendTaskMessage(peer, message, route));
  }

  @Override
  public void executeOnMainLoop(Runnable action) {
    loop.executeOnMainLoop(action);
  }

  @Override
  public void reportUnresponsive(TaskId receiver) {
    executeOnMainLoop(
        () ->
            services
                .cluster()
                .findAssignment(receiver)
                .map(TaskAssignment::nodeId)
                .ifPresent(services.failureReporter()::reportUnresponsive));
  }

  @Override
  public long getCheckpointIntervalNanos() {
    return host.getTickIntervalNanos();
  }

  @Override
  public void reportProducerLag(
      String sourceName, String producerId, long lagMillis, long backlogBytes) {
    monitor
        .getProducerLags()
        .recordLag(sourceName, producerId, lagMillis, backlogBytes, loop.nowNanos());
  }

  @Override
  public void requestCheckpoint() {
    loop.checkCurrentThread();
    if (commits != null) {
      commits.requestCommit();
    }
  }

  @Override
  public void tryCommitSection(String sectionName, Supplier<CheckpointSection> section) {
    loop.checkCurrentThread();
    if (checkpointer != null && phase.mayCommit() && closure.mayWriteSection(sectionName)) {
      checkpointer.tryCommitSection(sectionName, section);
    }
  }

  @Override
  public void suspend(String cause) {
    loop.checkCurrentThread();
    if (lifecycle.trySuspend(cause)) {
      reportSuspension(cause);
    }
  }

  private void reportSuspension(String cause) {
    LOG.error("task {} of job {} is suspended: {}", spec.id(), spec.job().name(), cause);
    flushes.failFlushes(createNotProcessingError());
  }

  private RequestException createNotProcessingError() {
    return isClosed()
        ? TaskErrors.createUnavailableError(spec.id(), "was split or merged")
        : lifecycle.createNotProcessingError(spec.id());
  }

  private TaskState getState() {
    return switch (lifecycle.getState()) {
      case RESTORING, MOVING -> TaskState.RESTORING;
      case RESTORED ->
          isClosed() || (chain == null && spec.isReadOnly())
              ? TaskState.READ_ONLY
              : TaskState.RUNNING;
      case SUSPENDED -> TaskState.SUSPENDED;
    };
  }

  private void createChain(CompletableFuture<LoadedJob> code, CompletableFuture<Void> created) {
    runUserCode(
        () -> {
          // Libraries in the job's jar find their services and resources through this loader.
          Thread.currentThread().setContextClassLoader(code.join().classLoader());
          peers.setCode(code.join());
          if (spec.isClosed()) {
            // It needs only the key selectors, to reroute its output.
            return;
          }
          ChainDriver driver = createDriver(code.join());
          addComponent(driver);

          addParticipant(SectionNames.KEYED_STATE, driver.getStore().getLog());
          addParticipant(InputBacklog.SECTION_NAME, driver.getInputs().getBacklog());
          chain = driver;
          driver.publishTo(monitor);
          executeOnMainLoop(() -> host.addChainGauges(driver.getStore(), driver::getRecordCounts));
        });
    created.complete(null);
  }

  private ChainDriver createDriver(LoadedJob code) {
    KeyedStore store = loader.createStore();
    try {
      return new ChainDriver(spec, phase, code, ports, store, loop, queries);
    } catch (RuntimeException | Error e) {
      // The node's state memory refers to every open store, and so to the job's classes.
      store.close();
      throw e;
    }
  }

  /** Completes when a durable checkpoint covers the state that it returns. */
  public CompletableFuture<KeyImage.Response> replaceState(KeyImage.Request request) {
    var response = failures.guardReplacement(getOpenChain(), request, spec.job().name());
    CompletableFuture<Void> committed = findCommits().orElseThrow().flush();
    return committed.thenCombine(confirmOwnership(), (unused, confirmed) -> response);
  }

  /** Any thread may call this. */
  public TaskQueries getQueries() {
    return queries;
  }

  private ChainDriver getOpenChain() {
    if (chain == null || !isProcessing()) {
      throw createNotProcessingError();
    } else if (!phase.isOpen()) {
      throw TaskErrors.createUnavailableError(spec.id(), "is being reconfigured");
    }
    return chain;
  }

  CompletableFuture<Void> finishRestore() {
    channels.finishRestore();
    peers.finishRestore();
    return awaitAll(parts.getComponents(), TaskComponent::finishRestore);
  }

  private void startCommitting(Committer committer) {
    ports.getWatermark().recordInterruption();
    Runnable requestTick = () -> executeOnMainLoop(host::scheduleTick);
    commits =
        new CommitScheduler(
            committer, loop, services.metrics(), requestTick, services.environment()::halt);
    checkpointer = committer instanceof Checkpointer logWriter ? logWriter : null;
    lifecycle.finishRestore();
    closure.finishRestore(ports.getJobWithLayouts().getGroup(spec.id().groupId()).getLayout());
    monitor.publishState(getState());
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(loop.nowNanos() - monitor.getStartNanos());
    LOG.info("restored task {} in epoch {} in {} ms", spec.id(), spec.epoch(), elapsedMillis);
  }

  /** Runs after every action on the task's loop. */
  private void makeProgress() {
    if (queries.hasWork()) {
      runUserCode(queries::answerQueries);
    }
    if (commits != null) {
      closure.makeProgress(commits);
    }
    if (commits != null && mayCommit()) {
      CommitScheduler scheduler = commits;
      runUserCode(() -> processAndCommit(scheduler));
      ports.publishStageTotals();
      monitor
          .getMeter()
          .recordWork(chain == null ? 0 : chain.getStore().getPinnedBytes(), scheduler.getTiming());
    }
    long nowNanos = loop.nowNanos();
    monitor.getTime().setActivity(findActivity(), nowNanos);
    monitor.publish(
        new TaskMonitor.Progress(
            getState(),
            lifecycle.getFailureCause().or(() -> parts.findStallCause(channels)),
            chain == null ? 0 : chain.getProcessedRecordCount(),
            ports.getQueuedBytes() + (chain == null ? 0 : chain.getInputs().getBacklogBytes()),
            channels.getRetainedBytes(),
            commits == null || !spec.isCheckpointed() ? 0 : commits.getCommitCount(),
            commits == null ? TaskMonitor.NO_CHANGE : commits.getOldestChangeNanos(),
            ports.updateQueueWait(nowNanos)));
  }

  private Activity findActivity() {
    if (commits == null || !isProcessing()) {
      return getState() == TaskState.RESTORING ? Activity.STATE : Activity.IDLE;
    }
    Activity activity = chain == null ? Activity.IDLE : chain.findActivity();
    // Senders and producers wait for acknowledgments, so a slow commit also empties the queues.
    return activity == Activity.IDLE && commits.isCommitInFlight() ? Activity.COMMIT : activity;
  }

  private void processAndCommit(CommitScheduler scheduler) {
    if (scheduler.getOldestChangeNanos() != TaskMonitor.NO_CHANGE) {
      ports.getWatermark().checkDelay(scheduler.getOldestChangeNanos());
    }
    peers.rerouteOutput();
    if (chain != null && !isClosed() && (drain == null || drain.isProcessing())) {
      chain.processInput();
    }
    if (drain != null) {
      drain.makeProgress(scheduler);
    }
    if (checkpointer == null
        || channels.isCheckpointNeeded()
        || (chain != null && chain.getStore().isCheckpointNeeded())) {
      scheduler.requestCommit();
    }
    if (mayCommit()) {
      scheduler.commitIfDue();
    }
  }

  private boolean mayCommit() {
    return phase.mayCommit()
        && (isActive() || (lifecycle.getState() == TaskLifecycle.State.RESTORED && isRetired()));
  }

  /** After a failure the state in memory is undefined, so it is never committed. */
  private void runUserCode(Runnable action) {
    monitor.enterUserCode(loop.nowNanos(), loop::isClosed);
    try {
      action.run();
    } catch (OutOfMemoryError e) {
      // Any loop of this process may have been affected.
      throw e;
    } catch (StageFailure e) {
      failures.handleFailure("job code failed", e);
    } catch (Throwable e) {
      failures.handleFailure("the task failed outside its stages", e);
    }
    monitor.leaveUserCode();
  }

  /** The host refers to a stopped task until its assignment changes. */
  private void releaseMemory() {
    closeComponents();
    parts.getParticipants().clear();
    forgetChain();
    peers.releaseCode();
    commits = null;
    checkpointer = null;
  }

  private void forgetChain() {
    chain = null;
    monitor.setSources(List::of, List::of, List::of, List::of);
    ports.getWatermark().setInterruptions(null);
  }

  private void closeComponents() {
    channels.clear();
    parts.closeComponents();
    loader.closeMigrationStore();
  }
}
