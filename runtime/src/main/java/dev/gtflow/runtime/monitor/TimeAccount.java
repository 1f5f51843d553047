package dev.gtflow.runtime.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.admin.TimeShares;
import dev.gtflow.protocol.env.ThreadSample;
import java.util.Arrays;

/**
 * Divides a task's time among the {@link Activity activities}. The task's loop states each change,
 * once or twice for an action. The main loop takes samples, and finds from the thread's CPU time
 * which part of the computing was really a collection or a blocking call.
 */
public final class TimeAccount {
  /** A sample's weight in the recent shares falls by a factor of e in this time. */
  static final long SMOOTHING_NANOS = SECONDS.toNanos(4);

  /**
   * Time off the CPU counts as blocked if one of this many observations of job code was blocked.
   * Otherwise the thread has waited for a core.
   */
  private static final int OBSERVATION_COUNT = 8;

  private static final Activity[] ACTIVITIES = Activity.values();
  private static final int COMPUTE = Activity.COMPUTE.ordinal();

  // Guarded by this.
  private final long[] periodNanos = new long[ACTIVITIES.length];
  private Activity activity = Activity.STATE;
  private boolean isBusy;
  private long changeNanos;
  private long busyNanos;

  // Main loop only.
  private final double[] totalNanos = new double[ACTIVITIES.length];
  private final double[] recentShares = new double[ACTIVITIES.length];
  private double recentCpuShare;
  private long cpuNanos = -1;
  private long pauseNanos = -1;
  private int unblockedCount = OBSERVATION_COUNT;

  TimeAccount(long startNanos) {
    changeNanos = startNanos;
  }

  /** States what the task does from now on. Only {@code COMPUTE} occupies its thread. */
  public void setActivity(Activity newActivity, long nowNanos) {
    setActivity(newActivity, newActivity == Activity.COMPUTE, nowNanos);
  }

  synchronized void setActivity(Activity newActivity, boolean isThreadBusy, long nowNanos) {
    addElapsedTime(nowNanos);
    activity = newActivity;
    isBusy = isThreadBusy;
  }

  /** Returns the total time for which the thread has computed or blocked. */
  synchronized long getBusyNanos(long nowNanos) {
    addElapsedTime(nowNanos);
    return busyNanos;
  }

  /** Ends a sampling period. {@code totalPauseNanos} is the collector's, for the whole process. */
  void takeSample(long nowNanos, ThreadSample thread, long totalPauseNanos) {
    double[] nanos = new double[ACTIVITIES.length];
    synchronized (this) {
      addElapsedTime(nowNanos);
      Arrays.setAll(nanos, index -> periodNanos[index]);
      Arrays.fill(periodNanos, 0);
      if (activity == Activity.COMPUTE) {
        unblockedCount = thread.isBlocked() ? 0 : Math.min(OBSERVATION_COUNT, unblockedCount + 1);
      }
    }
    double elapsedNanos = Arrays.stream(nanos).sum();
    if (elapsedNanos > 0) {
      double pausedNanos =
          pauseNanos < 0 ? 0 : Math.min(elapsedNanos, (double) (totalPauseNanos - pauseNanos));
      double offCpuNanos =
          cpuNanos < 0 || thread.cpuNanos() < 0
              ? nanos[COMPUTE] * pausedNanos / elapsedNanos
              : Math.max(0, nanos[COMPUTE] - (double) (thread.cpuNanos() - cpuNanos));
      double onCpuNanos = nanos[COMPUTE] - offCpuNanos;
      reassignTime(nanos, elapsedNanos, offCpuNanos, pausedNanos);
      double decay = Math.exp(-elapsedNanos / SMOOTHING_NANOS);
      recentCpuShare = recentCpuShare * decay + onCpuNanos * (1 - decay) / elapsedNanos;
      for (int index = 0; index < nanos.length; index++) {
        totalNanos[index] += nanos[index];
        recentShares[index] =
            recentShares[index] * decay + nanos[index] * (1 - decay) / elapsedNanos;
      }
    }
    cpuNanos = thread.cpuNanos();
    pauseNanos = totalPauseNanos;
  }

  TimeShares getShares() {
    double sum = Arrays.stream(recentShares).sum();
    return sum == 0
        ? TimeShares.NONE
        : TimeShares.create(each -> (int) Math.round(1000 * recentShares[each.ordinal()] / sum));
  }

  /** Returns the recent share of a core that it has used. Unlike computing, no wait adds to it. */
  int getCpuPermille() {
    double sum = Arrays.stream(recentShares).sum();
    return sum == 0 ? 0 : (int) Math.round(1000 * recentCpuShare / sum);
  }

  int getCoreWaitPermille() {
    return Math.max(0, getShares().compute() - getCpuPermille());
  }

  /** Returns the time of {@code selected} up to the last sample. Main loop only. */
  public double getTotalSeconds(Activity selected) {
    return totalNanos[selected.ordinal()] / 1e9;
  }

  /** Takes the pauses from the time off the CPU first, and the rest evenly from the waits. */
  private void reassignTime(
      double[] nanos, double elapsedNanos, double offCpuNanos, double pausedNanos) {
    double waitNanos = elapsedNanos - nanos[COMPUTE];
    double pausedWorkNanos = Math.min(pausedNanos, offCpuNanos);
    double pausedWaitNanos = Math.min(pausedNanos - pausedWorkNanos, waitNanos);
    for (int index = 0; index < nanos.length; index++) {
      if (index != COMPUTE && waitNanos > 0) {
        nanos[index] *= 1 - pausedWaitNanos / waitNanos;
      }
    }
    double blockedNanos = unblockedCount < OBSERVATION_COUNT ? offCpuNanos - pausedWorkNanos : 0;
    nanos[COMPUTE] = Math.max(0, nanos[COMPUTE] - pausedWorkNanos - blockedNanos);
    nanos[Activity.BLOCKED.ordinal()] = blockedNanos;
    nanos[Activity.COLLECTOR.ordinal()] = pausedWorkNanos + pausedWaitNanos;
  }

  /** The two loops read the clock outside the lock, so {@code nowNanos} may be slightly old. */
  private void addElapsedTime(long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - changeNanos);
    changeNanos += elapsedNanos;
    periodNanos[activity.ordinal()] += elapsedNanos;
    busyNanos += isBusy ? elapsedNanos : 0;
  }
}
