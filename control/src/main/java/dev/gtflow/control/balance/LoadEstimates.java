package dev.gtflow.control.balance;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Predicate;

/**
 * The load that each task is expected to have, in thousandths of a core. A new epoch compiles code
 * and catches up, so it first keeps the estimate of its predecessor or of its parents.
 */
public final class LoadEstimates {
  private static final long WARM_UP_NANOS = SECONDS.toNanos(10);
  private static final long SMOOTHING_NANOS = SECONDS.toNanos(5);

  /** No task has this epoch. */
  private static final long NO_EPOCH = -1;

  /**
   * One epoch's estimate.
   *
   * @param inheritedPermille that of the previous epoch or of the parents, for the warm-up
   */
  private record Estimate(
      OptionalDouble inheritedPermille,
      double reportedPermille,
      long epoch,
      long startNanos,
      long updateNanos) {
    boolean isWarmingUp() {
      return updateNanos - startNanos < WARM_UP_NANOS;
    }

    double getPermille() {
      return isWarmingUp() ? inheritedPermille.orElse(reportedPermille) : reportedPermille;
    }
  }

  private final Map<TaskId, Estimate> estimates = new HashMap<>();

  public void addReport(TaskId task, long epoch, int loadPermille, long nowNanos) {
    Estimate old = estimates.get(task);
    if (old == null || epoch > old.epoch()) {
      OptionalDouble inherited =
          old == null ? OptionalDouble.empty() : OptionalDouble.of(old.getPermille());
      estimates.put(task, new Estimate(inherited, loadPermille, epoch, nowNanos, nowNanos));
    } else if (epoch == old.epoch()) {
      // The first half of the warm-up leaves no trace.
      double weight =
          2 * (nowNanos - old.startNanos()) < WARM_UP_NANOS
              ? 1
              : 1 - Math.exp((double) (old.updateNanos() - nowNanos) / SMOOTHING_NANOS);
      double permille = old.reportedPermille() + weight * (loadPermille - old.reportedPermille());
      estimates.put(
          task, new Estimate(old.inheritedPermille(), permille, epoch, old.startNanos(), nowNanos));
    }
  }

  /** Gives each new child the load of its hashes, as if a parent's were spread evenly over them. */
  public void addChildren(
      long jobId, int groupId, List<RangeMap.Entry> parents, List<RangeMap.Entry> children) {
    for (RangeMap.Entry child : children) {
      double permille = 0;
      for (RangeMap.Entry parent : parents) {
        HashRange range = parent.range();
        long overlap =
            Math.min(range.end(), child.range().end())
                - Math.max(range.start(), child.range().start());
        permille +=
            (double) getPermille(new TaskId(jobId, groupId, parent.partition()))
                * (double) Math.max(0, overlap)
                / (double) (range.end() - range.start());
      }
      if (permille > 0) {
        estimates.putIfAbsent(
            new TaskId(jobId, groupId, child.partition()),
            new Estimate(OptionalDouble.empty(), permille, NO_EPOCH, 0, 0));
      }
    }
  }

  public void removeTasks(Predicate<TaskId> isRemoved) {
    estimates.keySet().removeIf(isRemoved);
  }

  /** Returns 0 for a task without an estimate. */
  public int getPermille(TaskId task) {
    Estimate estimate = estimates.get(task);
    return estimate == null ? 0 : (int) Math.round(estimate.getPermille());
  }

  /** Returns whether the task has an estimate that {@code epoch} has not confirmed yet. */
  public boolean isWarmingUp(TaskId task, long epoch) {
    Estimate estimate = estimates.get(task);
    return estimate != null && (estimate.epoch() != epoch || estimate.isWarmingUp());
  }
}
