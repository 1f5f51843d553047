package dev.gtflow.simulator;

import java.time.Duration;

/**
 * The probabilities with which each frame is lost, delivered twice, or held for up to {@code
 * maxDelay} while later frames overtake it.
 */
public record NetworkFaults(
    double lossRate, double duplicationRate, double delayRate, Duration maxDelay) {
  public static final NetworkFaults NONE = new NetworkFaults(0, 0, 0, Duration.ZERO);
}
