package dev.gtflow.protocol.overlay;

import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.metrics.PhaseTimer;
import java.util.List;

/** The time of each hop, for the time table. A bundle counts for the stage of its last frame. */
final class HopTimers {
  private static final List<String> STAGE_NAMES = List.of("uplink", "crossing", "downlink");

  private final List<PhaseTimer> roundTripTimers;

  HopTimers(Metrics metrics) {
    roundTripTimers =
        STAGE_NAMES.stream().map(stage -> new PhaseTimer(metrics, stage, "round trip")).toList();
  }

  /** Records the time until a receipt, less the time for which the neighbor held that. */
  void recordRoundTripNanos(int stage, long nanos) {
    roundTripTimers.get(Math.min(stage, RoutedFrame.DOWNLINK)).recordNanos(nanos);
  }
}
