package dev.gtflow.api.operator;

/** A count that the runtime reports. */
@FunctionalInterface
public interface MetricCounter {
  void add(long amount);
}
