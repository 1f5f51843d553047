package dev.gtflow.runtime.sink;

import java.util.Optional;

/** The records of a sink that were committed before {@code cutoffMillis}, and that no job holds. */
record Expiry(long cutoffMillis, SinkHolds.Table holds) {
  static final Expiry NONE = new Expiry(Long.MIN_VALUE, task -> Optional.empty());
}
