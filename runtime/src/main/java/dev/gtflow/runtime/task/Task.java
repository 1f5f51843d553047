package dev.gtflow.runtime.task;

import dev.gtflow.api.internal.plan.LoadedJob;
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
import dev.gtflow.runtime.channel.ChannelContext;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.checkpoint.Committer;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.query.KeyImage;
import dev.gtflow.runtime.query.TaskQueries;
import dev.gtflow.runtime.spec.TaskPhase;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.storage.Log;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One epoch of a task, on its own loop. It restores from the checkpoint log, then alternates
 * between processing input and committing, until it is stopped or suspended.
 *
 * <p>It wires the other classes of this package, none of which refers to it, and is what the host,
 * the channels and the plugins see. {@link #makeProgress} is its only source of work.
 */
public final class Task implements TaskContext, ChannelContext {
  private static final Logger LOG = LoggerFactory.getLogger(Task.class);

  private final TaskSpec spec;
  private final NodeServices services;

  private final HostPort host;
  private final TaskLifecycle lifecycle;
  private final TaskLoop loop;
  private final TaskMonitor monitor;
  private final TaskEpoch epoch;
  private final TaskParts parts = new TaskParts();
  private final TaskFailureHandler failures;
  private final TaskQueries queries;
  private final ChainPorts ports;
  private final TaskChannels channels;
  private final TaskClosure closure;
  private final PeerRanges peers;
  private final StateLoader loader;
  private final PendingFlushes flushes;
  private final StatusPublisher status;

  /** Is present from the drain of all senders until the phase changes, or a sender restarts. */
  private Optional<TaskDrain> drain = Optional.empty();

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
    lifecycle = new TaskLifecycle(spec, phase);
    EventLoop thread = services.environment().createLoop(spec.getLoopName());
    loop = new TaskLoop(thread, services.getMainLoop(), this::makeProgress);
    monitor = new TaskMonitor(spec, loop.nowNanos());
    epoch = new TaskEpoch(spec, services, host, loop, monitor, lifecycle);
    failures = new TaskFailureHandler(epoch, this::reportSuspension);
    queries = new TaskQueries(spec, loop, this::getQueryTarget);
    ports = new ChainPorts(spec, services, this, new InputCutoff(this, epoch));
    channels = ports.getChannels();
    closure = new TaskClosure(epoch, parts, ports);
    peers = new PeerRanges(epoch, parts, ports);
    loader = new StateLoader(epoch, parts, channels, peers, stateMemory.forJob(spec.job().name()));
    flushes = new PendingFlushes(this, parts, channels);
    status = new StatusPublisher(epoch, parts, ports);
  }

  /** Starts the restore. The log is recovered while {@code code}, if the task runs any, loads. */
  public void start(
      Consumer<TaskContext> componentInstaller, Optional<CompletableFuture<LoadedJob>> code) {
    loop.checkCurrentThread();
    channels.addParticipants(this, spec.plan().graph());
    addComponent(ports.getCutoff());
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
    if (!lifecycle.getPhase().isOpen()) {
      ports.getCutoff().recordInterruption();
    }
    lifecycle.setPhase(newPhase);
    drain = Optional.empty();
    parts.findChain().ifPresent(chain -> chain.getInputs().setPhase(newPhase));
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

  public CompletableFuture<DrainTask.Response> drain(DrainTask request) {
    loop.checkCurrentThread();
    if (request.jobVersion() != lifecycle.getPhase().jobVersion()
        || request.epoch() != spec.epoch()) {
      throw TaskErrors.createUnavailableError(spec.id(), "has another epoch or job version");
    }
    if (!request.areSendersDrained()) {
      drain = drain.filter(present -> present.getRound() >= request.round());
      return CompletableFuture.completedFuture(DrainTask.Response.UNKNOWN);
    }
    if (drain.isEmpty()) {
      drain = Optional.of(new TaskDrain(this, epoch, parts, channels));
    }
    return drain.get().awaitResponse(request.round());
  }

  /** Completes when the output of all input processed so far is committed and acknowledged. */
  public CompletableFuture<Void> flush() {
    loop.checkCurrentThread();
    return isProcessing()
        ? flushes.startFlush(lifecycle.findCommits().orElseThrow())
        : CompletableFuture.failedFuture(createNotProcessingError());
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
    lifecycle.findCommits().ifPresent(CommitScheduler::requestCommit);
  }

  @Override
  public void tryCommitSection(String sectionName, Supplier<CheckpointSection> section) {
    loop.checkCurrentThread();
    if (lifecycle.getPhase().mayCommit() && closure.mayWriteSection(sectionName)) {
      lifecycle.findCheckpointer().ifPresent(log -> log.tryCommitSection(sectionName, section));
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
    if (isClosed()) {
      // The closure has already had its turn if the failure is in the present pass.
      loop.execute(() -> {});
    }
  }

  private RequestException createNotProcessingError() {
    return isClosed()
        ? TaskErrors.createUnavailableError(spec.id(), "was split or merged")
        : lifecycle.createNotProcessingError();
  }

  private TaskState getState() {
    return switch (lifecycle.getState()) {
      case RESTORING, MOVING -> TaskState.RESTORING;
      case RESTORED ->
          isClosed() || (parts.findChain().isEmpty() && spec.isReadOnly())
              ? TaskState.READ_ONLY
              : TaskState.RUNNING;
      case SUSPENDED -> TaskState.SUSPENDED;
    };
  }

  /** Completes when a durable checkpoint covers the state that it returns. */
  public CompletableFuture<KeyImage.Response> replaceState(KeyImage.Request request) {
    var response = new KeyEditor(spec, failures).replaceState(getOpenChain(), request);
    CompletableFuture<Void> committed = lifecycle.findCommits().orElseThrow().flush();
    return committed.thenCombine(confirmOwnership(), (unused, confirmed) -> response);
  }

  /** Any thread may call this. */
  public TaskQueries getQueries() {
    return queries;
  }

  /** A task that refuses an upgrade is suspended only until the rollback, so a query may retry. */
  private TaskQueries.Target getQueryTarget() {
    if (!lifecycle.getPhase().mayCommit()) {
      throw TaskErrors.createUnavailableError(spec.id(), "is being reconfigured");
    }
    return getOpenChain().getQueryTarget();
  }

  /** Throws the error for a client unless the stages run and no reconfiguration pauses them. */
  private ChainDriver getOpenChain() {
    ChainDriver chain =
        parts
            .findChain()
            .filter(unused -> isProcessing())
            .orElseThrow(this::createNotProcessingError);
    if (!lifecycle.getPhase().isOpen()) {
      throw TaskErrors.createUnavailableError(spec.id(), "is being reconfigured");
    }
    return chain;
  }

  /** The restore continues after a failure, so that the task still serves its committed output. */
  private void createChain(CompletableFuture<LoadedJob> code, CompletableFuture<Void> created) {
    failures.runUserCode(() -> startCode(code.join()));
    created.complete(null);
  }

  private void startCode(LoadedJob code) {
    // Libraries in the job's jar find their services and resources through this loader.
    Thread.currentThread().setContextClassLoader(code.classLoader());
    peers.setCode(code);
    // A closed task needs only the key selectors, to reroute its output.
    if (!spec.isClosed()) {
      ChainDriver chain = loader.createChain(code, ports, queries);
      parts.addChain(chain);
      chain.publishStatistics();
      executeOnMainLoop(() -> host.addChainGauges(chain.getStore(), chain::getRecordCounts));
    }
  }

  private void startCommitting(Committer committer) {
    ports.getCutoff().recordInterruption();
    Runnable requestTick = () -> executeOnMainLoop(host::scheduleTick);
    lifecycle.finishRestore(
        new CommitScheduler(
            committer, loop, services.metrics(), requestTick, services.environment()::halt));
    closure.finishRestore(ports.getJobWithLayouts().getGroup(spec.id().groupId()).getLayout());
    monitor.publishState(getState());
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(loop.nowNanos() - monitor.getStartNanos());
    LOG.info("restored task {} in epoch {} in {} ms", spec.id(), spec.epoch(), elapsedMillis);
  }

  /** Runs after every action on the task's loop. */
  private void makeProgress() {
    if (queries.hasWork()) {
      failures.runUserCode(queries::answerQueries);
    }
    lifecycle.findCommits().ifPresent(closure::makeProgress);
    if (lifecycle.mayCommit()) {
      CommitScheduler commits = lifecycle.findCommits().orElseThrow();
      failures.runUserCode(() -> processAndCommit(commits));
      status.recordWork(commits);
    }
    status.publishStatus(getState());
  }

  private void processAndCommit(CommitScheduler commits) {
    if (commits.getOldestChangeNanos() != TaskMonitor.NO_CHANGE) {
      ports.getCutoff().checkDelay(commits.getOldestChangeNanos());
    }
    peers.rerouteOutput();
    Optional<ChainDriver> chain = parts.findChain();
    if (chain.isPresent() && !isClosed() && drain.map(TaskDrain::isProcessing).orElse(true)) {
      chain.get().processInput();
    }
    drain.ifPresent(present -> present.makeProgress(commits));
    // A task without checkpoints has no tick to wait for, and a full buffer must not wait for one.
    if (!spec.isCheckpointed()
        || channels.isCheckpointNeeded()
        || (chain.isPresent() && chain.get().getStore().isCheckpointNeeded())) {
      commits.requestCommit();
    }
    // A channel or a plugin may have suspended the task meanwhile.
    if (lifecycle.mayCommit()) {
      commits.commitIfDue();
    }
  }

  /** The host refers to a stopped task until its assignment changes. */
  private void releaseMemory() {
    closeComponents();
    parts.getParticipants().clear();
    peers.releaseCode();
    lifecycle.releaseCommits();
  }

  private void closeComponents() {
    channels.clear();
    parts.closeComponents();
    loader.closeMigrationStore();
  }
}
