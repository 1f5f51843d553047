package dev.gtflow.runtime.task;

import static dev.gtflow.runtime.task.TaskLoop.awaitAll;

import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.chain.KeyImage;
import dev.gtflow.runtime.chain.StageFailure;
import dev.gtflow.runtime.channel.ChannelContext;
import dev.gtflow.runtime.channel.ForwardingCommitter;
import dev.gtflow.runtime.channel.InputBacklog;
import dev.gtflow.runtime.channel.OutboundChannel;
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
import dev.gtflow.runtime.restore.StateImport;
import dev.gtflow.runtime.restore.TaskRestorer;
import dev.gtflow.runtime.run.RunContext;
import dev.gtflow.runtime.spec.TaskPhase;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateMemory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final StateMemory stateMemory;
  private final HostPort host;
  private final TaskLifecycle lifecycle = new TaskLifecycle();
  private final TaskLoop loop;
  private final TaskFailureHandler failures;
  private final TaskMonitor monitor;
  private final ChainPorts ports;
  private final TaskChannels channels;
  private final Map<Class<?>, TaskComponent> components = new LinkedHashMap<>();
  private final Map<String, CheckpointParticipant> participants = new LinkedHashMap<>();
  private final List<CompletableFuture<Void>> pendingFlushes = new ArrayList<>();

  private @Nullable TaskLog checkpointLog;
  private @Nullable ChainDriver chain;
  private @Nullable KeyedStore migrationStore;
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
    this.stateMemory = stateMemory.forJob(spec.job().name());
    this.host = host;
    this.phase = phase;
    EventLoop thread = services.environment().createLoop(spec.getLoopName());
    loop = new TaskLoop(thread, services.getMainLoop(), this::makeProgress);
    failures = new TaskFailureHandler(spec.id(), lifecycle, loop, host, this::reportSuspension);

    monitor = new TaskMonitor(spec, loop.nowNanos());
    ports =
        new ChainPorts(
            spec, services, this, new InputWatermark(this, spec, host, services.clock()));
    channels = ports.getChannels();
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
    restoreCommitter(chainCreated.thenRun(this::addMissingBacklog))
        .thenCompose(committer -> finishRestore().thenRun(() -> startCommitting(committer)))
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
    return Optional.ofNullable(components.get(type)).map(type::cast);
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
    return participants.get(InputBacklog.SECTION_NAME) instanceof InputBacklog backlog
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
    if (commits == null || !isProcessing()) {
      return CompletableFuture.failedFuture(lifecycle.createNotProcessingError(spec.id()));
    }
    CommitScheduler scheduler = commits;
    CompletableFuture<Void> flushed =
        (chain == null ? CompletableFuture.<Void>completedFuture(null) : chain.awaitDeferredWork())
            .thenCompose(ignored -> scheduler.flush())
            .thenCompose(ignored -> awaitAll(components.values(), TaskComponent::flush))
            .thenCompose(
                ignored -> awaitAll(channels.getOutboundChannels(), OutboundChannel::flush))
            .thenCompose(ignored -> confirmOwnership());
    pendingFlushes.removeIf(CompletableFuture::isDone);
    pendingFlushes.add(flushed);
    return flushed;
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
  public boolean isSuspended() {
    return getState() == TaskState.SUSPENDED;
  }

  @Override
  public void addComponent(TaskComponent component) {
    loop.checkCurrentThread();
    if (components.putIfAbsent(component.getClass(), component) != null) {
      throw new IllegalStateException("the task already has a " + component.getClass().getName());
    }
  }

  @Override
  public void addParticipant(String sectionName, CheckpointParticipant participant) {
    loop.checkCurrentThread();
    if (participants.putIfAbsent(sectionName, participant) != null) {
      throw new IllegalStateException("section \"" + sectionName + "\" already has an owner");
    }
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
    return openLog(new LogId(spec.id(), LogId.Kind.OUTPUT, sinkName));
  }

  @Override
  public CompletableFuture<Boolean> hasOutputLog(String sinkName) {
    LogId id = new LogId(spec.id(), LogId.Kind.OUTPUT, sinkName);
    return loop.callMainLoop(() -> host.hasLog(id));
  }

  @Override
  public Optional<TaskLog> findCheckpointLog() {
    return Optional.ofNullable(checkpointLog);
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
    if (checkpointer != null && phase.mayCommit()) {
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
    List.copyOf(pendingFlushes)
        .forEach(
            flush -> flush.completeExceptionally(lifecycle.createNotProcessingError(spec.id())));
  }

  private TaskState getState() {
    return switch (lifecycle.getState()) {
      case RESTORING, MOVING -> TaskState.RESTORING;
      case RESTORED -> chain == null && spec.isReadOnly() ? TaskState.READ_ONLY : TaskState.RUNNING;
      case SUSPENDED -> TaskState.SUSPENDED;
    };
  }

  private void createChain(CompletableFuture<LoadedJob> code, CompletableFuture<Void> created) {
    runUserCode(
        () -> {
          // Libraries in the job's jar find their services and resources through this loader.
          Thread.currentThread().setContextClassLoader(code.join().classLoader());
          ChainDriver driver =
              new ChainDriver(spec, phase, code.join(), ports, createStore(), loop, services);
          addComponent(driver);

          addParticipant(SectionNames.KEYED_STATE, driver.getStore().getLog());
          addParticipant(InputBacklog.SECTION_NAME, driver.getInputs().getBacklog());
          chain = driver;
          driver.publishTo(monitor);
          executeOnMainLoop(() -> host.addChainGauges(driver.getStore(), driver::getRecordCounts));
        });
    created.complete(null);
  }

  /** A drain must count the backlog also if the job's code has not started. */
  private void addMissingBacklog() {
    if (spec.findActiveChain().isPresent()) {
      participants.putIfAbsent(InputBacklog.SECTION_NAME, new InputBacklog());
    }
  }

  private CompletableFuture<Committer> restoreCommitter(CompletableFuture<Void> chainCreated) {
    if (!spec.isCheckpointed()) {
      return chainCreated.thenApply(
          ignored ->
              new ForwardingCommitter(
                  channels.getInboundChannels(), channels.getOutboundChannels()));
    }
    TaskRestorer restorer = new TaskRestorer(spec, participants, services.metrics());
    CompletableFuture<Void> copied =
        chainCreated.thenCompose(
            ignored ->
                restorer.copyCheckpoints(index -> loop.callMainLoopNow(host::readCopiedPage)));
    return openLog(new LogId(spec.id(), LogId.Kind.CHECKPOINT))
        .thenCombine(copied, (log, ignored) -> log)
        .thenCompose(
            log -> {
              checkpointLog = log;
              if (chain != null) {
                chain.getStore().getLog().permitWrites();
              }
              if (chain == null || !spec.isImporting()) {
                return replayLog(restorer, log);
              }

              return importState(chain).thenCompose(imported -> restorer.writeSnapshot(log));
            });
  }

  private CompletableFuture<Committer> replayLog(TaskRestorer restorer, TaskLog log) {
    return log.getFirstIndex() == log.getEndIndex()
        ? restorer.replayLog(log)
        : loop.callMainLoop(host::acquireReplayPermit)
            .thenCompose(ignored -> restorer.replayLog(log))
            .whenComplete((committer, failure) -> executeOnMainLoop(host::releaseReplayPermit));
  }

  private CompletableFuture<Void> importState(ChainDriver driver) {
    return new StateImport(
            spec,
            driver.getOperators(),
            driver.getStore(),
            driver.getInputs().getBacklog(),
            source -> index -> loop.callMainLoopNow(() -> host.readImportedPage(source, index)),
            this::createMigrationStore)
        .importState(
            components.values().stream()
                .flatMap(component -> component.listParentSections().stream())
                .toList());
  }

  /** Completes when a durable checkpoint covers the state that it returns. */
  public CompletableFuture<KeyImage.Response> accessState(KeyImage.Request request) {
    if (commits == null || chain == null || !isProcessing()) {
      throw lifecycle.createNotProcessingError(spec.id());
    }
    if (!phase.isOpen()) {
      throw TaskErrors.createUnavailableError(spec.id(), "is being reconfigured");
    }
    var response = failures.guardStateAccess(chain, request, spec.job().name());
    return commits.flush().thenCombine(confirmOwnership(), (committed, confirmed) -> response);
  }

  private KeyedStore createMigrationStore() {
    migrationStore = createStore();
    return migrationStore;
  }

  private KeyedStore createStore() {
    RunContext context =
        new RunPort(services, host, loop, monitor).createContext(spec, stateMemory);
    return new KeyedStore(stateMemory, context, spec.getHashRange(), context.random().nextLong());
  }

  private CompletableFuture<TaskLog> openLog(LogId id) {
    return loop.callMainLoop(() -> host.openLog(id).thenApply(log -> new LogBridge(log, loop)));
  }

  private CompletableFuture<Void> finishRestore() {
    channels.finishRestore();
    return awaitAll(components.values(), TaskComponent::finishRestore);
  }

  private void startCommitting(Committer committer) {
    ports.getWatermark().recordInterruption();
    Runnable requestTick = () -> executeOnMainLoop(host::scheduleTick);
    commits =
        new CommitScheduler(
            committer, loop, services.metrics(), requestTick, services.environment()::halt);
    checkpointer = committer instanceof Checkpointer logWriter ? logWriter : null;
    lifecycle.finishRestore();
    monitor.publishState(getState());
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(loop.nowNanos() - monitor.getStartNanos());
    LOG.info("restored task {} in epoch {} in {} ms", spec.id(), spec.epoch(), elapsedMillis);
  }

  /** Runs after every action on the task's loop. */
  private void makeProgress() {
    if (commits != null && mayCommit()) {
      CommitScheduler scheduler = commits;
      long startNanos = loop.nowNanos();
      runUserCode(() -> processAndCommit(scheduler));
      monitor
          .getMeter()
          .recordWork(
              loop.nowNanos() - startNanos,
              chain == null ? 0 : chain.getStore().getPinnedBytes(),
              scheduler.getTiming());
    }
    monitor.publish(
        new TaskMonitor.Progress(
            getState(),
            findStallCause(),
            chain == null ? 0 : chain.getProcessedRecordCount(),
            ports.getQueuedBytes() + (chain == null ? 0 : chain.getInputs().getBacklogBytes()),
            channels.getRetainedBytes(),
            commits == null || !spec.isCheckpointed() ? 0 : commits.getCommitCount(),
            commits == null ? TaskMonitor.NO_CHANGE : commits.getOldestChangeNanos()));
  }

  private void processAndCommit(CommitScheduler scheduler) {
    if (scheduler.getOldestChangeNanos() != TaskMonitor.NO_CHANGE) {
      ports.getWatermark().checkDelay(scheduler.getOldestChangeNanos());
    }
    if (chain != null && (drain == null || drain.isProcessing())) {
      chain.processInput();
    }
    if (drain != null) {
      drain.makeProgress(scheduler);
    }
    if (checkpointLog == null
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
        && (isProcessing()
            || (lifecycle.getState() == TaskLifecycle.State.RESTORED && isRetired()));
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

  private Optional<String> findStallCause() {
    Optional<String> cause = lifecycle.getFailureCause();
    for (OutboundChannel channel : channels.getOutboundChannels()) {
      cause = cause.or(channel::getStallCause);
    }
    for (TaskComponent component : components.values()) {
      cause = cause.or(component::getStallCause);
    }
    return cause;
  }

  /** The host refers to a stopped task until its assignment changes. */
  private void releaseMemory() {
    closeComponents();
    participants.clear();
    chain = null;
    migrationStore = null;
    commits = null;
    checkpointer = null;
    monitor.setSources(List::of, List::of, List::of);
    ports.getWatermark().setHistory(null);
  }

  private void closeComponents() {
    channels.clear();
    components.values().forEach(TaskComponent::close);
    if (migrationStore != null) {
      migrationStore.close();
    }
    components.clear();
  }
}
