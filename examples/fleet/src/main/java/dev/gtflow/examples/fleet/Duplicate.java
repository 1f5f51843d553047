package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** A retransmitted event, which has no other effect. */
record Duplicate(Text truckId, long seq, long timeMs) {
  static final Output<Duplicate> OUTPUT = Output.of("duplicates", Duplicate.class);
}
