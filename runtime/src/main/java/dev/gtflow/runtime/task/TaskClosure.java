package dev.gtflow.runtime.task;

import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.range.RangeChange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.runtime.channel.OutboundChannel;
import dev.gtflow.runtime.checkpoint.Checkpointer;
import dev.gtflow.runtime.checkpoint.SectionNames;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Ends the parent of a split or merge. The switch in the metadata is irrevocable, so every later
 * epoch starts closed. See journal/range-changes.md.
 *
 * <pre>
 * OPEN -> FLUSHING -> FROZEN -> FINAL, in the epoch that sees the switch
 * OPEN -> FROZEN -> FINAL, if that epoch is suspended
 * RESTORING -> FROZEN -> FINAL, if the switch precedes the end of the restore
 * </pre>
 */
final class TaskClosure {
  private enum State {
    OPEN,
    /** The task is closed before it has restored. */
    RESTORING,
    /** No input is processed and no timer fires. The final checkpoint is being written. */
    FLUSHING,
    /** Later checkpoints hold only sections that children ignore. Earlier ones may be in flight. */
    FROZEN,
    /** The task only delivers its output, serves its sinks, and states its input positions. */
    FINAL
  }

  /** A snapshot only shortens the children's import, so a change waits no longer for it. */
  private static final long MAX_TRIM_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TaskEpoch epoch;
  private final TaskLifecycle lifecycle;
  private final ChainPorts ports;
  private final TaskSpec spec;
  private final TaskParts parts;
  private State state;

  /** The partition of the first child of the last change for which the log was trimmed, or -1. */
  private int preparedChild = -1;

  TaskClosure(TaskEpoch epoch, TaskParts parts, ChainPorts ports) {
    this.epoch = epoch;
    this.parts = parts;
    this.ports = ports;
    spec = epoch.spec();
    lifecycle = epoch.lifecycle();
    state = spec.isClosed() ? State.RESTORING : State.OPEN;
  }

  /** Returns whether a checkpoint may still change this section. */
  boolean mayWriteSection(String name) {
    return state == State.OPEN
        || state == State.FLUSHING
        || name.startsWith(SectionNames.OUTBOUND_CHANNEL_PREFIX)
        || name.startsWith(SectionNames.SINK_PREFIX);
  }

  boolean isClosed() {
    return state != State.OPEN;
  }

  void followLayout(RangeLayout layout) {
    layout
        .findChangeAsParent(spec.id().partition())
        .ifPresent(
            change -> {
              if (change.phase() != RangeChange.Phase.PREPARING) {
                beginClosing();
              } else if (lifecycle.findCommits().isPresent()
                  && change.children().get(0).partition() != preparedChild) {
                preparedChild = change.children().get(0).partition();
                trimLog();
              }
            });
  }

  /** Children replay the log after the last snapshot while their keys pause, so this writes one. */
  private void trimLog() {
    Runnable report = () -> epoch.reportMilestone(Milestone.TRIMMED);
    Optional<Checkpointer> checkpointer =
        lifecycle.findCheckpointer().filter(unused -> lifecycle.isActive());
    checkpointer.ifPresentOrElse(present -> present.requestSnapshot().thenRun(report), report);
    lifecycle.findCommits().ifPresent(CommitScheduler::requestCommit);
    epoch.loop().schedule(MAX_TRIM_NANOS, report);
  }

  /** Commits the processed input if it can. Otherwise the last checkpoint is the final one. */
  private void beginClosing() {
    if (state != State.OPEN) {
      return;
    }
    Optional<CommitScheduler> commits = lifecycle.findCommits();
    if (commits.isEmpty()) {
      state = State.RESTORING;
    } else if (lifecycle.isActive()) {
      state = State.FLUSHING;
      Futures.reportFailure(commits.get().flush().thenRun(this::finishFlush));
    } else {
      freezeState();
    }
  }

  /** An earlier epoch may have been final, so this must precede the first commit. */
  void finishRestore(RangeLayout layout) {
    if (state == State.RESTORING) {
      freezeState();
    }
    followLayout(layout);
  }

  /** Called after every action of a restored task. */
  void makeProgress(CommitScheduler commits) {
    if (!lifecycle.isActive()) {
      // A failed task starts no further commit, so its last checkpoint is the final one.
      finishFlush();
    }
    if (state != State.FROZEN || commits.isCommitInFlight()) {
      return;
    }
    state = State.FINAL;
    parts.getComponents().forEach(TaskComponent::onFinalCheckpoint);
    releaseInput();
    List.of(Milestone.TRIMMED, Milestone.FINAL).forEach(epoch::reportMilestone);
    // A stopped task has no channels, although its log may hold output.
    if (spec.findActiveChain().isPresent() || spec.isRetired()) {
      Futures.reportFailure(
          TaskLoop.awaitAll(
                  ports.getChannels().getOutboundChannels(),
                  channel -> deliverOutput(channel, commits))
              .thenRun(() -> epoch.reportMilestone(Milestone.FINISHED)));
    }
  }

  /** Frees the keyed state and the waiting input, which belong to the children from now on. */
  private void releaseInput() {
    ports.closeInputs();
    if (parts.findChain().isPresent()) {
      parts.closeChain();
      epoch.loop().executeOnMainLoop(epoch.host()::removeChainGauges);
    }
  }

  private void finishFlush() {
    if (state == State.FLUSHING) {
      freezeState();
    }
  }

  private void freezeState() {
    state = State.FROZEN;
    parts.getParticipants().keySet().removeIf(name -> !mayWriteSection(name));
    lifecycle.findCheckpointer().ifPresent(Checkpointer::disableSnapshots);
  }

  private CompletableFuture<Void> deliverOutput(OutboundChannel channel, CommitScheduler commits) {
    String name = spec.plan().graph().getStableChannelName(channel.getDescriptor().id());
    return channel
        .flush()
        .thenCompose(
            acknowledged -> {
              if (!spec.isCheckpointed() || channel.getDescriptor().isExactlyOnce()) {
                return CompletableFuture.<Void>completedFuture(null);
              }
              // A later epoch must not repeat records after those of the children.
              channel.checkpointAcknowledgments();
              return commits.flush();
            })
        .thenRun(() -> epoch.reportMilestone(Milestone.createDelivered(name)));
  }
}
