package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** The billing-relevant fields of a valid telemetry line. Coordinates are in microdegrees. */
record Event(
    Text truckId,
    long seq,
    long timeMs,
    int lat,
    int lon,
    long odometerM,
    long fuelMl,
    boolean ignition,
    long planId) {
  static final Output<Event> OUTPUT = Output.of("events", Event.class);
}
