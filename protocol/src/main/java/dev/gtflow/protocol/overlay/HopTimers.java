package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.metrics.PhaseTimer;
import java.util.List;

/** The time of each hop, for the time table. A bundle counts for the stage of its last frame. */
final class HopTimers {
  private static final List<String> STAGE_NAMES = List.of("uplink", "crossing", "downlink");

  private final List<PhaseTimer> roundTripTimers;
  private final PhaseTimer clockAheadTimer;
  private final PhaseTimer clockBehindTimer;

  HopTimers(Metrics metrics) {
    roundTripTimers =
        STAGE_NAMES.stream().map(stage -> new PhaseTimer(metrics, stage, "round trip")).toList();
    clockAheadTimer = new PhaseTimer(metrics, "hop by wall clocks", "positive");
    clockBehindTimer = new PhaseTimer(metrics, "hop by wall clocks", "negative");
  }

  /** Records the time until a receipt, less the time for which the neighbor held that. */
  void recordRoundTripNanos(int stage, long nanos) {
    roundTripTimers.get(Math.min(stage, RoutedFrame.DOWNLINK)).recordNanos(nanos);
  }

  /** Records the receiver's wall clock minus the sender's. A negative value shows clock skew. */
  void recordTransitMillis(long millis) {
    (millis < 0 ? clockBehindTimer : clockAheadTimer)
        .recordNanos(MILLISECONDS.toNanos(Math.abs(millis)));
  }
}
