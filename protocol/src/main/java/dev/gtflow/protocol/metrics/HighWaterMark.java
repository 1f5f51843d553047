package dev.gtflow.protocol.metrics;

import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.DoubleSupplier;

/** A gauge of the highest recorded value, for peaks that a scrape would miss. Thread-safe. */
public final class HighWaterMark implements DoubleSupplier {
  private final LongAccumulator maximum = new LongAccumulator(Math::max, 0);

  public void recordValue(long value) {
    maximum.accumulate(value);
  }

  @Override
  public double getAsDouble() {
    return maximum.doubleValue();
  }
}
