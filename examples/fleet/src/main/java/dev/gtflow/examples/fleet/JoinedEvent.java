package dev.gtflow.examples.fleet;

import dev.gtflow.api.operator.Output;
import java.util.Optional;

/**
 * An event matched with its plan.
 *
 * @param planId the effective plan, or 0 for none
 * @param newTariff present on the first event of each plan only; the channel is key-ordered and
 *     exactly-once, so the consumer can keep it
 */
record JoinedEvent(Event event, long planId, boolean offRoute, Optional<Tariff> newTariff) {
  static final Output<JoinedEvent> OUTPUT = Output.of("joined", JoinedEvent.class);
}
