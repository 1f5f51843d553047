package dev.gtflow.examples.fleet;

/** Creates the output of a telemetry parser: an {@link Event} or a {@link Reading}. */
@FunctionalInterface
interface EventFactory<T> {
  T createRecord(Event event, int speedTenths, int temperatureTenths);
}
