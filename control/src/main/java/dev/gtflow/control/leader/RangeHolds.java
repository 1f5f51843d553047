package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.Change;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.protocol.range.RangeStep;
import java.util.HashMap;
import java.util.Map;

/**
 * Defers new splits and merges of a job while a backup, upgrade or stop waits for the present ones,
 * which would otherwise overlap for as long as they are requested. Senders repeat what is deferred.
 */
final class RangeHolds {
  /** Exceeds the interval at which a waiting operation tries again. */
  private static final long HOLD_NANOS = SECONDS.toNanos(3);

  private final Map<Long, Long> endNanosByJobId = new HashMap<>();

  void holdJob(long jobId, long nowNanos) {
    endNanosByJobId.put(jobId, nowNanos + HOLD_NANOS);
  }

  boolean isDeferred(Command command, long nowNanos) {
    endNanosByJobId.values().removeIf(endNanos -> endNanos <= nowNanos);
    return command instanceof Command.Request request
        && request.change() instanceof Change.ChangeRanges change
        && change.step() instanceof RangeStep.Begin
        && endNanosByJobId.containsKey(change.jobId());
  }
}
