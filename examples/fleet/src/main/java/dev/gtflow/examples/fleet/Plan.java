package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** A route plan: its tariff, and the box within which distance is billed, in microdegrees. */
record Plan(
    Text truckId, long planId, Tariff tariff, int minLat, int minLon, int maxLat, int maxLon) {
  static final Output<Plan> OUTPUT = Output.of("plans", Plan.class);
}
