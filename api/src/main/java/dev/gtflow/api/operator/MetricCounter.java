package dev.gtflow.api.operator;

/** A user metric. It is not checkpointed, so replayed records count again. */
@FunctionalInterface
public interface MetricCounter {
  void add(long amount);
}
