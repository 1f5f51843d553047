package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** An event above the limit for {@code speed} or {@code temperature}. */
record Alert(Text truckId, long seq, String kind) {
  static final Output<Alert> OUTPUT = Output.of("alerts", Alert.class);
}
