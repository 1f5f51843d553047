package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** The amount that a customer owes for one segment. */
record Charge(String customerId, Text truckId, long segmentNo, long amountMillicents) {
  static final Output<Charge> OUTPUT = Output.of("charges", Charge.class);
}
