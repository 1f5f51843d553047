package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;
import java.util.Optional;

/**
 * A truck's next event, or its retirement if {@code joined} is empty. Both use one ordered channel,
 * so the join and the window delete a truck between the same two events.
 */
record TruckUpdate(Text truckId, Optional<JoinedEvent> joined) {
  static final Output<TruckUpdate> OUTPUT = Output.of("joined", TruckUpdate.class);
}
