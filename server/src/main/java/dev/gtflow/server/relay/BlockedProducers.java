package dev.gtflow.server.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Measures how long each HTTP producer has waited, across the retries of its request. */
final class BlockedProducers {
  /** A producer without a timeout for this long has stopped retrying. */
  private static final long EXPIRY_NANOS = MILLISECONDS.toNanos(3L * RelayRequest.MAX_WAIT_MILLIS);

  private record Wait(long startNanos, long lastTimeoutNanos) {}

  /** In the order of their last timeouts. */
  private final Map<String, Wait> waitsByProducerId = new LinkedHashMap<>();

  /** Records the timeout of a call from {@code startNanos}, and returns the total wait. */
  long recordTimeout(String producerId, long startNanos, long nowNanos) {
    Iterator<Wait> waits = waitsByProducerId.values().iterator();
    while (waits.hasNext() && nowNanos - waits.next().lastTimeoutNanos() > EXPIRY_NANOS) {
      waits.remove();
    }
    Wait previous = waitsByProducerId.remove(producerId);
    Wait wait = new Wait(previous == null ? startNanos : previous.startNanos(), nowNanos);
    waitsByProducerId.put(producerId, wait);
    return nowNanos - wait.startNanos();
  }

  void recordResponse(String producerId) {
    waitsByProducerId.remove(producerId);
  }
}
