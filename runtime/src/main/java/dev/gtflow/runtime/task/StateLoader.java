package dev.gtflow.runtime.task;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.channel.ForwardingCommitter;
import dev.gtflow.runtime.channel.InputBacklog;
import dev.gtflow.runtime.checkpoint.CheckpointReplay;
import dev.gtflow.runtime.checkpoint.Committer;
import dev.gtflow.runtime.checkpoint.RestoreSource;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.runtime.query.TaskQueries;
import dev.gtflow.runtime.restore.StateImport;
import dev.gtflow.runtime.restore.TaskRestorer;
import dev.gtflow.runtime.run.RunContext;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills the participants of one epoch, from the task's own log or from those that it replaces. */
final class StateLoader {
  private static final Logger LOG = LoggerFactory.getLogger(StateLoader.class);

  private final TaskEpoch epoch;
  private final TaskChannels channels;
  private final PeerRanges peers;
  private final TaskSpec spec;
  private final TaskLoop loop;
  private final HostPort host;

  private final TaskParts parts;
  private final StateMemory stateMemory;
  private final TaskRestorer restorer;
  private Optional<TaskLog> checkpointLog = Optional.empty();
  private Optional<KeyedStore> migrationStore = Optional.empty();

  /** When a child got the first page of a final parent. */
  private long finalNanos = Long.MAX_VALUE;

  StateLoader(
      TaskEpoch epoch,
      TaskParts parts,
      TaskChannels channels,
      PeerRanges peers,
      StateMemory stateMemory) {
    this.epoch = epoch;
    this.parts = parts;
    this.channels = channels;
    this.peers = peers;
    this.stateMemory = stateMemory;
    spec = epoch.spec();
    host = epoch.host();
    loop = epoch.loop();
    restorer = new TaskRestorer(spec, parts.getParticipants(), epoch.services().metrics());
  }

  Optional<TaskLog> findCheckpointLog() {
    return checkpointLog;
  }

  CompletableFuture<TaskLog> openLog(LogId id) {
    return loop.callMainLoop(() -> host.openLog(id).thenApply(log -> new LogBridge(log, loop)));
  }

  /** Runs the factories of the operators, which declare the states that the restore then fills. */
  ChainDriver createChain(LoadedJob code, ChainPorts ports, TaskQueries queries) {
    KeyedStore store = createStore();
    try {
      return new ChainDriver(epoch, code, ports, store, queries);
    } catch (RuntimeException | Error e) {
      // The node's state memory refers to every open store, and so to the job's classes.
      store.close();
      throw e;
    }
  }

  private KeyedStore createStore() {
    RunContext context =
        new RunPort(epoch.services(), host, loop, epoch.monitor()).createContext(spec, stateMemory);
    return new KeyedStore(stateMemory, context, spec.getHashRange(), context.random().nextLong());
  }

  void closeMigrationStore() {
    migrationStore.ifPresent(KeyedStore::close);
    migrationStore = Optional.empty();
  }

  /** Restores the task, and returns its committer. The log is recovered while the code loads. */
  CompletableFuture<Committer> restoreTask(CompletableFuture<Void> chainCreated) {
    CompletableFuture<Void> prepared = chainCreated.thenRun(this::addMissingBacklog);
    if (!spec.isCheckpointed()) {
      return prepared.thenCompose(ignored -> finishRestore(createForwardingCommitter()));
    }
    // A standby applies the previous owner's checkpoints until it is promoted.
    CompletableFuture<Void> copied =
        prepared.thenCompose(
            ignored ->
                restorer.copyCheckpoints(index -> loop.callMainLoopNow(host::readCopiedPage)));
    return openLog(new LogId(spec.id(), LogId.Kind.CHECKPOINT))
        .thenCombine(copied, (log, ignored) -> log)
        .thenCompose(this::loadState);
  }

  /** A drain must count the backlog also if the job's code has not started. */
  private void addMissingBacklog() {
    if (spec.findActiveChain().isPresent() && !spec.isClosed()) {
      parts.getParticipants().putIfAbsent(InputBacklog.SECTION_NAME, new InputBacklog());
    }
  }

  private Committer createForwardingCommitter() {
    if (parts.findChain().isPresent()) {
      // As a child, it has no state to import.
      List.of(Milestone.PREPARED, Milestone.STARTED).forEach(epoch::reportMilestone);
    }
    return new ForwardingCommitter(channels.getInboundChannels(), channels.getOutboundChannels());
  }

  private CompletableFuture<Committer> loadState(TaskLog log) {
    checkpointLog = Optional.of(log);
    Optional<ChainDriver> chain = parts.findChain();
    chain.ifPresent(driver -> driver.getStore().getLog().permitWrites());
    if (spec.isImporting() && chain.isPresent()) {
      return createImport(
              chain.get(),
              source -> index -> loop.callMainLoopNow(() -> host.readImportedPage(source, index)))
          .importGroups(parts.listParentSections())
          .thenCompose(imported -> restorer.writeSnapshot(log))
          .thenCompose(this::finishRestore);
    }
    if (spec.listUnimportedParents().isEmpty()) {
      return replayLog(log);
    }
    return CheckpointReplay.containsSnapshot(log)
        .thenCompose(hasSnapshot -> hasSnapshot ? replayLog(log) : importParents(log, chain))
        .thenApply(
            committer -> {
              epoch.reportMilestone(Milestone.STARTED);
              return committer;
            });
  }

  /** The snapshot precedes all input, so a later epoch needs either the parents or its own log. */
  private CompletableFuture<Committer> importParents(TaskLog log, Optional<ChainDriver> chain) {
    ChainDriver driver =
        chain.orElseThrow(
            () ->
                new IllegalStateException(
                    "a suspended task cannot import the state of its parents"));
    Function<TaskId, RestoreSource> finalLogs =
        parent ->
            index ->
                loop.callMainLoopNow(() -> host.readParentPage(parent))
                    .whenComplete((page, failure) -> recordFinalPage());
    return loop.callMainLoop(host::prefetchParents)
        .thenCompose(
            prefetched -> {
              epoch.reportMilestone(Milestone.PREPARED);
              return createImport(driver, finalLogs).importParents(parts.listParentSections());
            })
        .thenCompose(imported -> finishComponents())
        .thenCompose(
            restored -> {
              driver.adoptImportedEntries();
              long importedNanos = loop.nowNanos();
              return restorer
                  .writeSnapshot(log)
                  .whenComplete((committer, failure) -> logPause(importedNanos));
            });
  }

  private void recordFinalPage() {
    finalNanos = Math.min(finalNanos, loop.nowNanos());
  }

  private void logPause(long importedNanos) {
    LOG.info(
        "task {} imported its parents' final state in {} ms, and stored it in {} ms",
        spec.id(),
        NANOSECONDS.toMillis(importedNanos - finalNanos),
        NANOSECONDS.toMillis(loop.nowNanos() - importedNanos));
  }

  private CompletableFuture<Committer> replayLog(TaskLog log) {
    CompletableFuture<Committer> replayed =
        log.getFirstIndex() == log.getEndIndex()
            ? restorer.replayLog(log)
            : loop.callMainLoop(host::acquireReplayPermit)
                .thenCompose(ignored -> restorer.replayLog(log))
                .whenComplete(
                    (committer, failure) -> loop.executeOnMainLoop(host::releaseReplayPermit));
    return replayed.thenCompose(this::finishRestore);
  }

  private CompletableFuture<Committer> finishRestore(Committer committer) {
    return finishComponents().thenApply(restored -> committer);
  }

  private CompletableFuture<Void> finishComponents() {
    channels.finishRestore();
    peers.finishRestore();
    return TaskLoop.awaitAll(parts.getComponents(), TaskComponent::finishRestore);
  }

  private StateImport createImport(
      ChainDriver driver, Function<TaskId, RestoreSource> checkpointsByTask) {
    return new StateImport(
        spec,
        driver.getCode(),
        driver.getStore(),
        driver.getInputs().getBacklog(),
        checkpointsByTask,
        () -> {
          migrationStore = Optional.of(createStore());
          return migrationStore.get();
        });
  }
}
