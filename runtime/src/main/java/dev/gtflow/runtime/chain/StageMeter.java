package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.graph.Stage;

/** The totals of one stage in one task. The task's loop writes them, and any thread reads them. */
public final class StageMeter {
  private final Stage stage;
  private final WaitTracker dueTimers = new WaitTracker();
  private volatile double recordCount;
  private volatile double workNanos;
  private volatile long waitStartNanos = WaitTracker.NO_WAIT;
  private volatile long eventTimeMillis = Long.MIN_VALUE;

  StageMeter(Stage stage) {
    this.stage = stage;
  }

  public Stage getStage() {
    return stage;
  }

  /** Returns the input records of this epoch, of which {@link StageProfiler} may estimate some. */
  public double getRecordCount() {
    return recordCount;
  }

  public double getWorkNanos() {
    return workNanos;
  }

  /** Returns since when its oldest due work waits, or {@link WaitTracker#NO_WAIT}. */
  public long getWaitStartNanos() {
    return waitStartNanos;
  }

  /** Returns the time before which its input is complete. */
  public long getEventTimeMillis() {
    return eventTimeMillis;
  }

  void addWork(double addedCount, double addedNanos) {
    double newCount = recordCount + addedCount;
    double newNanos = workNanos + addedNanos;
    recordCount = newCount;
    workNanos = newNanos;
  }

  void setWaitStartNanos(long nanos) {
    waitStartNanos = nanos;
  }

  /** The events and timers from {@code nextDueMillis} through {@code inputMillis} are due. */
  void updateEventTime(long inputMillis, long nextDueMillis, long nowNanos) {
    eventTimeMillis = inputMillis;
    // The greatest long stands both for the end of the input and for no timer.
    waitStartNanos =
        dueTimers.updateWait(nextDueMillis, Math.min(inputMillis, Long.MAX_VALUE - 1), nowNanos);
  }
}
