package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** Consecutive events of one truck within one jurisdiction, plan and time window. */
record Segment(
    Text truckId,
    long segmentNo,
    long firstSeq,
    long lastSeq,
    long eventCount,
    long startMs,
    long endMs,
    long jurisdiction,
    long planId,
    long distanceM,
    long offRouteM,
    long fuelMl,
    long orderHash) {
  static final Output<Segment> OUTPUT = Output.of("segments", Segment.class);
}
