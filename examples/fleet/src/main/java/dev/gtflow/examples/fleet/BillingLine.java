package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** A charge with its position and running balance in the customer's ledger. */
record BillingLine(
    String customerId,
    long lineNo,
    Text truckId,
    long segmentNo,
    long amountMillicents,
    long balanceMillicents) {
  static final Output<BillingLine> OUTPUT = Output.of("billing", BillingLine.class);
}
