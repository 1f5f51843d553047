package dev.gtflow.runtime.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The pending calls of all {@code mapAsync} stages of a chain, as its task sees them. */
public final class ChainCalls {
  /** Passes the stages in order, since the results of one are the records of the next. */
  private final class Barrier implements BooleanSupplier {
    private static final long NOT_REACHED = -1;

    private int stageIndex;
    private long lastSequence = NOT_REACHED;

    @Override
    public boolean getAsBoolean() {
      for (; stageIndex < stages.size(); stageIndex++) {
        AsyncCalls calls = stages.get(stageIndex);
        if (lastSequence == NOT_REACHED) {
          lastSequence = calls.getLastSequence();
        }
        if (!calls.hasFinishedThrough(lastSequence)) {
          return false;
        }
        lastSequence = NOT_REACHED;
      }
      return true;
    }
  }

  private static final int MAX_EVENTS_PER_RUN = 128;

  /** In topological order. */
  private final List<AsyncCalls> stages = new ArrayList<>();

  ChainCalls() {}

  /** Must be called in reverse topological order. */
  void addStage(AsyncCalls calls) {
    stages.add(0, calls);
  }

  boolean isLoaded() {
    for (int index = 0; index < stages.size(); index++) {
      if (!stages.get(index).isLoaded()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Starts calls and handles the ends of attempts, a bounded number, and returns whether it did.
   */
  boolean advanceCalls() {
    boolean hasRun = !isLoaded();
    for (AsyncCalls calls : stages) {
      calls.loadCalls();
      for (int count = 0; count < MAX_EVENTS_PER_RUN && calls.tryAdvanceCalls(); count++) {
        hasRun = true;
      }
    }
    return hasRun;
  }

  public long countPendingCalls() {
    long count = 0;
    for (int index = 0; index < stages.size(); index++) {
      count += stages.get(index).getPendingCount();
    }
    return count;
  }

  /** Returns whether the future of any attempt is incomplete. */
  public boolean hasRunningAttempts() {
    return stages.stream().anyMatch(calls -> calls.getAttempts().hasRunningAttempts());
  }

  /** Returns the next timeout or retry, by {@link CallPort#nowNanos}, or {@link Long#MAX_VALUE}. */
  public long getNextDueNanos() {
    long nanos = Long.MAX_VALUE;
    for (AsyncCalls calls : stages) {
      nanos = Math.min(nanos, calls.getAttempts().getNextDueNanos());
    }
    return nanos;
  }

  /** Returns for how long the oldest call has been pending, or 0. */
  public long getWaitNanos() {
    return stages.stream().mapToLong(AsyncCalls::getWaitNanos).max().orElse(0);
  }

  public boolean isWaitingForService() {
    return !stages.isEmpty() && stages.stream().anyMatch(AsyncCalls::isWaitingForService);
  }

  /** Names the last stage that waits for its service, since it blocks those before it. */
  public Optional<String> findStallCause() {
    Optional<String> cause = Optional.empty();
    for (int index = stages.size() - 1; index >= 0 && cause.isEmpty(); index--) {
      cause = stages.get(index).findStallCause();
    }
    return cause;
  }

  /**
   * Returns a test of whether the calls that the input so far causes have ended. It does not wait
   * for those of later input. Evaluate it only while the chain has no resumptions.
   */
  public BooleanSupplier createBarrier() {
    return new Barrier();
  }

  public void close() {
    stages.forEach(calls -> calls.getAttempts().close());
  }
}
