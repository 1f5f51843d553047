package dev.gtflow.runtime.task;

import dev.gtflow.protocol.net.Futures;
import dev.gtflow.runtime.channel.OutboundChannel;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One task's part of the drain of one job version, on the task's loop. See {@link DrainTask}. */
final class TaskDrain {
  private enum Step {
    PROCESSING_BACKLOG,
    /** Nothing is processed from here on. Input that still arrives is a duplicate. */
    DELIVERING_OUTPUT,
    DRAINED
  }

  private final Task task;
  private final boolean isCheckpointed;
  private final List<OutboundChannel> channels;
  private final Optional<InputSelector> inputs;
  private CompletableFuture<Void> waiter = CompletableFuture.completedFuture(null);
  private Step step = Step.PROCESSING_BACKLOG;
  private long round;

  TaskDrain(Task task, boolean isCheckpointed) {
    this.isCheckpointed = isCheckpointed;
    this.task = task;
    channels = task.getChannels().getOutboundChannels();
    inputs = task.findComponent(ChainDriver.class).map(ChainDriver::getInputs);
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
        || inputs.filter(InputSelector::hasUncarriedBacklog).isPresent()
        || countPendingUpdates() > 0) {
      return;
    }
    step = Step.DELIVERING_OUTPUT;
    Futures.reportFailure(
        commits
            .flush()
            .thenCompose(
                committed ->
                    CompletableFuture.allOf(
                        channels.stream()
                            .map(OutboundChannel::flush)
                            .toArray(CompletableFuture<?>[]::new)))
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
    if (waiter.isDone() && step != Step.DRAINED && task.isActive()) {
      CompletableFuture<Void> started = new CompletableFuture<>();
      task.getLoop().schedule(DrainTask.MAX_WAIT_NANOS, () -> started.complete(null));
      waiter = started;
    }
    return waiter.thenApply(unused -> createResponse());
  }

  /** They count as waiting records, so that a long pass over the keys shows progress. */
  private long countPendingUpdates() {
    return isProcessing() && task.isProcessing() && task.findCommits().isPresent()
        ? task.findComponent(ChainDriver.class).map(ChainDriver::countPendingUpdates).orElse(0L)
        : 0;
  }

  /**
   * A suspended task commits nothing more, so only its last checkpoint counts. The content of that
   * is unknown while a commit is in flight, and after a failed restore.
   */
  private DrainTask.Response createResponse() {
    long waitingCount =
        channels.stream().mapToLong(OutboundChannel::countReleasedRecords).sum()
            + task.countUncarriedRecords()
            + countPendingUpdates();
    Optional<CommitScheduler> commits = task.findCommits();
    if (task.isActive()
        || (isCheckpointed && commits.filter(CommitScheduler::isCommitInFlight).isPresent())) {
      return new DrainTask.Response(step == Step.DRAINED, false, waitingCount);
    }
    return new DrainTask.Response(commits.isPresent() && waitingCount == 0, true, waitingCount);
  }
}
