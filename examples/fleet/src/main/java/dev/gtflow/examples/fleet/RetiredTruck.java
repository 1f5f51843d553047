package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** A truck whose state has been deleted. */
record RetiredTruck(Text truckId, long segmentCount, long lastSeq) {
  static final Output<RetiredTruck> OUTPUT = Output.of("retired", RetiredTruck.class);
}
