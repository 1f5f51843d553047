package dev.gtflow.runtime.sink;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.checkpoint.CheckpointLimits;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointReplay;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.checkpoint.Checkpointer;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.task.LogOwner;
import dev.gtflow.runtime.task.TaskContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sinks and the checkpoint log of one finished task. Call it on the sealed-log task's loop. */
final class SealedTask implements LogOwner {
  /** Nothing is deleted at first, so that the pins of a running backup can reach this owner. */
  private static final long PIN_DELAY_NANOS = SECONDS.toNanos(5);

  /** Fewer records stay in the checkpoint and in memory, which is cheaper than another log. */
  private static final int MIN_BLOCK_BYTES = 4 << 10;

  private enum State {
    RESTORING,
    /** The log may still hold keyed state and channel output, and runs are not trimmed yet. */
    RESTORED,
    COMPACTING,
    COMPACTED,
    CLOSED
  }

  private final NodeServices services;
  private final TaskContext context;
  private final SealedLogFiles files;
  private final TaskId id;
  private final long epoch;
  private final TaskSinks sinks;
  private final Map<String, CheckpointParticipant> participants = new LinkedHashMap<>();
  private final CheckpointReplay replay = new CheckpointReplay(participants, name -> true);
  private final CompletableFuture<Void> restored = new CompletableFuture<>();
  private final long startNanos;

  /** The reads of a deleted log never complete. */
  private final Map<Long, CompletableFuture<?>> pendingCalls = new LinkedHashMap<>();

  private long callCount;

  private Optional<String> restoreFailure = Optional.empty();
  private State state = State.RESTORING;
  private @Nullable TaskLog checkpointLog;
  private @Nullable Checkpointer checkpointer;

  SealedTask(
      NodeServices services,
      TaskContext context,
      SealedLogFiles files,
      TaskId id,
      long epoch,
      SinkSettings settings) {
    this.services = services;
    this.context = context;
    this.files = files;
    this.id = id;
    this.epoch = epoch;
    startNanos = context.getLoop().nowNanos();
    context.executeOnMainLoop(() -> files.addTask(id, epoch));
    sinks = new TaskSinks(services, this, context.getJob(), () -> () -> settings, () -> {});
    sinks.forEachPartition(
        (name, partition) -> participants.put(SinkPlugin.getSectionName(name), partition));
  }

  /** Completes when the sinks can be read, and fails if they never can under this epoch. */
  CompletableFuture<Void> restoreSinks() {
    Futures.onCompletion(
        openLog(new LogId(id, LogId.Kind.CHECKPOINT)).thenCompose(this::replayLog),
        (unused, failure) -> {
          if (failure != null) {
            RequestException cause =
                TaskErrors.createUnavailableError(
                    id, "has an unreadable log: " + RequestException.from(failure).getMessage());
            restoreFailure = Optional.of(String.valueOf(cause.getMessage()));
            restored.completeExceptionally(cause);
          } else if (state == State.RESTORING) {
            Futures.reportFailure(sinks.finishRestore());
            sinks.onFinalCheckpoint();
            sinks.forEachPartition((name, partition) -> partition.rollRecords(MIN_BLOCK_BYTES));
            state = State.RESTORED;
            restored.complete(null);
          }
        });
    return restored;
  }

  <R> CompletableFuture<R> callSinks(Function<TaskSinks, CompletableFuture<R>> request) {
    CompletableFuture<R> result = new CompletableFuture<>();
    long callNumber = callCount++;
    pendingCalls.put(callNumber, result);
    Futures.onCompletion(
        restored.thenCompose(unused -> request.apply(sinks)),
        (response, failure) -> {
          pendingCalls.remove(callNumber);
          if (failure == null) {
            result.complete(response);
          } else {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  Optional<String> findRestoreFailure() {
    return restoreFailure;
  }

  void applyRetention(String sinkName, Expiry expiry) {
    if (state != State.RESTORING) {
      sinks.applyRetention(sinkName, expiry);
    }
  }

  /** Takes the next step towards the deletion of the logs. */
  void maintainLogs() {
    if (state == State.RESTORED && getLoop().nowNanos() - startNanos >= PIN_DELAY_NANOS) {
      state = State.COMPACTING;
      sinks.emptyRemovedLogs();
      context.executeOnMainLoop(() -> files.startTrimmingRuns(id));
      if (replay.hasSkippedSections()) {
        Futures.reportFailure(getCheckpointer().writeSnapshot().thenRun(this::finishCompaction));
      } else {
        finishCompaction();
      }
    }
    if (state == State.COMPACTED
        && getCheckpointer().hasChanges()
        && getCheckpointer().prepareCommit()) {
      Futures.reportFailure(getCheckpointer().commit());
    }
    if (state == State.COMPACTING || state == State.COMPACTED) {
      // Full disks block a compaction, and must not block the deletion that frees them.
      findEndOffsets()
          .ifPresent(offsets -> context.executeOnMainLoop(() -> files.deleteIfUnused(id, offsets)));
    }
  }

  void close() {
    state = State.CLOSED;
    RequestException failure = TaskErrors.createUnavailableError(id, "was deleted");
    restored.completeExceptionally(failure);
    List.copyOf(pendingCalls.values()).forEach(call -> call.completeExceptionally(failure));
    context.executeOnMainLoop(() -> files.removeTask(id));
  }

  @Override
  public TaskId getTaskId() {
    return id;
  }

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public EventLoop getLoop() {
    return context.getLoop();
  }

  @Override
  public boolean isProcessing() {
    return false;
  }

  @Override
  public CompletableFuture<TaskLog> openOutputLog(String sinkName) {
    return openLog(new LogId(id, LogId.Kind.OUTPUT, sinkName));
  }

  @Override
  public CompletableFuture<Boolean> hasOutputLog(String sinkName) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    EventLoop loop = getLoop();
    context.executeOnMainLoop(
        () -> {
          boolean exists = services.logService().exists(new LogId(id, LogId.Kind.OUTPUT, sinkName));
          loop.execute(() -> result.complete(exists));
        });
    return result;
  }

  @Override
  public CompletableFuture<Void> confirmOwnership() {
    return requireNonNull(checkpointLog).confirmOwnership();
  }

  @Override
  public CompletableFuture<Void> confirmOwnershipForQuery() {
    return requireNonNull(checkpointLog).confirmOwnershipForQuery();
  }

  @Override
  public void tryCommitSection(String sectionName, Supplier<CheckpointSection> section) {
    if (state != State.CLOSED) {
      getCheckpointer().tryCommitSection(sectionName, section);
    }
  }

  private CompletableFuture<TaskLog> openLog(LogId log) {
    return context.bridgeLog(() -> files.openLog(log));
  }

  private CompletableFuture<Void> replayLog(TaskLog log) {
    checkpointLog = log;
    checkpointer =
        new Checkpointer(
            log,
            participants,
            CheckpointLimits.DEFAULT,
            services.metrics(),
            "job",
            context.getJob().name());
    return checkpointer.restore(replay);
  }

  private Checkpointer getCheckpointer() {
    return requireNonNull(checkpointer);
  }

  private void finishCompaction() {
    if (state == State.COMPACTING) {
      state = State.COMPACTED;
    }
  }

  /** Returns the end of each sink partition, if all their records are deleted. */
  private Optional<Map<String, Long>> findEndOffsets() {
    Map<String, Long> endOffsets = new TreeMap<>();
    sinks.forEachPartition(
        (name, partition) -> {
          if (partition.getHistory().getDeletedOffset() >= partition.getCommittedOffset()) {
            endOffsets.put(name, partition.getCommittedOffset());
          }
        });
    return Optional.of(endOffsets).filter(offsets -> offsets.size() == participants.size());
  }
}
