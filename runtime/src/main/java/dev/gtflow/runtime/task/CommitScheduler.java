package dev.gtflow.runtime.task;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.metrics.PhaseTimer;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.runtime.checkpoint.Checkpointer;
import dev.gtflow.runtime.checkpoint.Committer;
import dev.gtflow.runtime.monitor.CommitTiming;
import dev.gtflow.runtime.monitor.TaskMonitor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides when a task commits: at the tick that follows a change, or earlier on request. */
final class CommitScheduler {
  /** Longer than a source's interval, so that under load the next commit comes first. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private final Committer committer;
  private final EventLoop loop;
  private final Runnable requestTick;
  private final Consumer<Throwable> onFailure;
  private final PhaseTimer captureTimer;
  private final PhaseTimer appendTimer;

  /** When each commit in flight saw its first change. */
  private final Deque<Long> inFlightChangeNanos = new ArrayDeque<>();

  private final Deque<Long> inFlightStartNanos = new ArrayDeque<>();
  private CommitTiming timing = CommitTiming.NONE;
  private CompletableFuture<Void> lastCommit = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> nextCommit = new CompletableFuture<>();
  private long firstChangeNanos = TaskMonitor.NO_CHANGE;
  private boolean isCommitDue;

  /** Whether a flush has returned {@link #nextCommit}. */
  private boolean isNextCommitAwaited;

  private long commitCount;

  /** Runs while all changes are ones that {@link Committer#canDeferChanges} lets wait. */
  private @Nullable Cancellable deferralTimer;

  /**
   * Set by a flush, since a stop may follow it, and by the timer. Cleared when no change is left.
   */
  private boolean isDeferralDisabled;

  CommitScheduler(
      Committer committer,
      EventLoop loop,
      Metrics metrics,
      Runnable requestTick,
      Consumer<Throwable> onFailure) {
    captureTimer = new PhaseTimer(metrics, "commit", "capture");
    appendTimer = new PhaseTimer(metrics, "commit", "append");
    this.committer = committer;
    this.loop = loop;
    this.requestTick = requestTick;
    this.onFailure = onFailure;
  }

  /** Is empty in a task that writes no checkpoints. */
  Optional<Checkpointer> findCheckpointer() {
    return committer instanceof Checkpointer checkpointer
        ? Optional.of(checkpointer)
        : Optional.empty();
  }

  void requestCommit() {
    isCommitDue = true;
  }

  /** Completes when every change made so far is committed. */
  CompletableFuture<Void> flush() {
    isDeferralDisabled = true;
    requestCommit();
    if (!committer.hasChanges()) {
      return lastCommit;
    }
    isNextCommitAwaited = true;
    return nextCommit;
  }

  boolean isCommitInFlight() {
    return !inFlightStartNanos.isEmpty();
  }

  CommitTiming getTiming() {
    return timing;
  }

  long getCommitCount() {
    return commitCount;
  }

  /**
   * Returns when the oldest change that is not committed was made, or {@link
   * TaskMonitor#NO_CHANGE}.
   */
  long getOldestChangeNanos() {
    return inFlightChangeNanos.isEmpty() ? firstChangeNanos : inFlightChangeNanos.getFirst();
  }

  /** Commits if that is due and possible; otherwise makes sure that a tick follows any change. */
  void commitIfDue() {
    if (!committer.hasChanges()) {
      isCommitDue = false;
      isDeferralDisabled &= isCommitInFlight();
      firstChangeNanos = TaskMonitor.NO_CHANGE;
      if (isNextCommitAwaited) {
        // While the commit had to wait, a checkpoint of a single section has taken the changes, or
        // a
        // snapshot has ceased to be due. No further commit need follow.
        CompletableFuture<Void> awaited = takeNextCommit();
        Futures.reportFailure(lastCommit.thenRunAsync(() -> awaited.complete(null), loop));
      }
      return;
    }
    boolean isFirstChange = firstChangeNanos == TaskMonitor.NO_CHANGE;
    if (isFirstChange && !isCommitDue && !isDeferralDisabled && committer.canDeferChanges()) {
      if (deferralTimer == null) {
        deferralTimer = loop.schedule(MAX_DEFERRAL_NANOS, this::endDeferral);
      }
      return;
    }
    if (isFirstChange) {
      firstChangeNanos = loop.nowNanos();
    }
    if (isCommitDue && committer.prepareCommit()) {
      startCommit();
      // A snapshot pass continues at the next tick.
      commitIfDue();
    } else if (isFirstChange && !isCommitDue) {
      requestTick.run();
    }
  }

  private CompletableFuture<Void> takeNextCommit() {
    CompletableFuture<Void> taken = nextCommit;
    nextCommit = new CompletableFuture<>();
    isNextCommitAwaited = false;
    return taken;
  }

  private void endDeferral() {
    deferralTimer = null;
    isDeferralDisabled = true;
  }

  private void startCommit() {
    if (deferralTimer != null) {
      deferralTimer.cancel();
      deferralTimer = null;
    }
    long startNanos = loop.nowNanos();
    committer.setTimeNanos(startNanos);
    CompletableFuture<Void> committed = committer.commit();
    captureTimer.recordNanos(loop.nowNanos() - startNanos);
    CompletableFuture<Void> result = takeNextCommit();
    lastCommit = result;
    inFlightChangeNanos.add(firstChangeNanos);
    inFlightStartNanos.add(loop.nowNanos());
    timing =
        new CommitTiming(
            timing.lastDurationNanos(), timing.lastEndNanos(), inFlightStartNanos.getFirst());
    firstChangeNanos = TaskMonitor.NO_CHANGE;
    isCommitDue = false;
    committed.whenComplete(
        (ignored, failure) -> {
          if (failure != null) {
            onFailure.accept(failure);
            return;
          }
          inFlightChangeNanos.removeFirst();
          long nowNanos = loop.nowNanos();
          timing =
              new CommitTiming(
                  nowNanos - inFlightStartNanos.removeFirst(),
                  nowNanos,
                  Objects.requireNonNullElse(inFlightStartNanos.peekFirst(), Network.NEVER));
          appendTimer.recordNanos(timing.lastDurationNanos());
          commitCount++;
          result.complete(null);
        });
  }
}
