package dev.gtflow.api.internal.eventtime;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * How a stage finds each producer's progress.
 *
 * @param startMillisByProducer the producers that are waited for, each with its first mark
 */
public record ProgressRule<T>(
    Function<? super T, Instant> timeSelector,
    Map<String, Long> startMillisByProducer,
    long graceMillis,
    Optional<Derivation<T>> derivation) {
  /** Derives marks from the times that {@code deviceCount} different devices have reached. */
  public record Derivation<T>(
      long maxDisorderMillis, Function<? super T, String> deviceSelector, int deviceCount) {}
}
