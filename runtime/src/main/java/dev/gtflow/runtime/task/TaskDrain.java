package dev.gtflow.runtime.task;

import dev.gtflow.protocol.net.Futures;
import dev.gtflow.runtime.channel.InputBacklog;
import dev.gtflow.runtime.channel.OutboundChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One task's part of the drain of one job version, on the task's loop. See {@link DrainTask}. */
final class TaskDrain {
  private enum Step {
    PROCESSING_BACKLOG,
    /** Nothing is processed from here on. Input that still arrives is a duplicate. */
    DELIVERING_OUTPUT,
    DRAINED
  }

  private final LogOwner task;
  private final TaskLifecycle lifecycle;
  private final TaskParts parts;
  private final boolean isCheckpointed;
  private final List<OutboundChannel> channels;

  private CompletableFuture<Void> waiter = CompletableFuture.completedFuture(null);
  private Step step = Step.PROCESSING_BACKLOG;
  private long round;

  TaskDrain(LogOwner task, TaskEpoch epoch, TaskParts parts, TaskChannels taskChannels) {
    this.task = task;
    this.parts = parts;
    lifecycle = epoch.lifecycle();
    isCheckpointed = epoch.spec().isCheckpointed();
    channels = taskChannels.getOutboundChannels();
  }

  long getRound() {
    return round;
  }

  boolean isProcessing() {
    return step == Step.PROCESSING_BACKLOG;
  }

  /** Called after every action of a task that may commit. */
  void makeProgress(CommitScheduler commits) {
    if (step != Step.PROCESSING_BACKLOG
        || parts.findChain().filter(chain -> chain.getInputs().hasUncarriedBacklog()).isPresent()
        || countPendingUpdates() > 0) {
      return;
    }
    step = Step.DELIVERING_OUTPUT;
    Futures.reportFailure(
        commits
            .flush()
            .thenCompose(committed -> TaskLoop.awaitAll(channels, OutboundChannel::flush))
            .thenCompose(
                acknowledged -> {
                  if (isCheckpointed) {
                    channels.forEach(OutboundChannel::checkpointAcknowledgments);
                  }
                  return commits.flush();
                })
            .thenRun(
                () -> {
                  step = Step.DRAINED;
                  waiter.complete(null);
                }));
  }

  CompletableFuture<DrainTask.Response> awaitResponse(long requestRound) {
    round = Math.max(round, requestRound);
    if (waiter.isDone() && step != Step.DRAINED && lifecycle.isActive()) {
      CompletableFuture<Void> started = new CompletableFuture<>();
      task.getLoop().schedule(DrainTask.MAX_WAIT_NANOS, () -> started.complete(null));
      waiter = started;
    }
    return waiter.thenApply(unused -> createResponse());
  }

  /** Counts the part of the backlog that the next tasks cannot take over. */
  private long countUncarriedRecords() {
    return parts.getParticipants().get(InputBacklog.SECTION_NAME) instanceof InputBacklog backlog
        ? backlog.countRecords(lifecycle.getPhase().carriedChannelNames())
        : 0;
  }

  /** Keys to update and pending calls count as waiting records, so that they show progress. */
  private long countPendingUpdates() {
    return isProcessing() && task.isProcessing()
        ? parts.findChain().map(ChainDriver::countPendingUpdates).orElse(0L)
        : 0;
  }

  /**
   * A suspended task commits nothing more, so only its last checkpoint counts. The content of that
   * is unknown while a commit is in flight, and after a failed restore.
   */
  private DrainTask.Response createResponse() {
    long waitingCount =
        channels.stream().mapToLong(OutboundChannel::countReleasedRecords).sum()
            + countUncarriedRecords()
            + countPendingUpdates();

    if (lifecycle.isActive() || (isCheckpointed && lifecycle.isCommitInFlight())) {
      return new DrainTask.Response(step == Step.DRAINED, false, waitingCount);
    }
    return new DrainTask.Response(
        lifecycle.findCommits().isPresent() && waitingCount == 0, true, waitingCount);
  }
}
