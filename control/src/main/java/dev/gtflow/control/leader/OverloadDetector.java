package dev.gtflow.control.leader;

import java.util.HashMap;
import java.util.Map;

/**
 * Recognizes saturated machines by workers that miss heartbeats but answer probes. A silent worker
 * is then probably waiting for a core too, and replacing it would add to the load.
 */
final class OverloadDetector {
  private static final int MIN_LATE_WORKER_COUNT = 3;
  private static final int MAX_DEFERRAL_TIMEOUTS = 3;

  private final Map<String, Long> lateNanosByWorkerId = new HashMap<>();
  private final Map<String, Long> firstDeferralNanosByWorkerId = new HashMap<>();

  void recordLateWorker(String workerId, long nowNanos, long timeoutNanos) {
    removeExpiredEntries(nowNanos, timeoutNanos);
    lateNanosByWorkerId.put(workerId, nowNanos);
    firstDeferralNanosByWorkerId.remove(workerId);
  }

  /** Returns whether a worker that has been silent for {@code timeoutNanos} gets more time. */
  boolean deferFailover(String workerId, long nowNanos, long timeoutNanos) {
    removeExpiredEntries(nowNanos, timeoutNanos);
    return isOverloaded()
        && nowNanos - firstDeferralNanosByWorkerId.computeIfAbsent(workerId, id -> nowNanos)
            < MAX_DEFERRAL_TIMEOUTS * timeoutNanos;
  }

  private void removeExpiredEntries(long nowNanos, long timeoutNanos) {
    lateNanosByWorkerId.values().removeIf(lateNanos -> nowNanos - lateNanos > 2 * timeoutNanos);
    if (!isOverloaded()) {
      firstDeferralNanosByWorkerId.clear();
    }
  }

  private boolean isOverloaded() {
    return lateNanosByWorkerId.size() >= MIN_LATE_WORKER_COUNT;
  }
}
