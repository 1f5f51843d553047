package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.TwoInputOperator;

/** An operator that matches telemetry of type {@code T} with plans. */
interface Join<T> extends TwoInputOperator<T, Plan> {
  /** Creates a join that writes to {@code joinedEvents}. */
  @FunctionalInterface
  interface Factory<T> {
    Join<T> createJoin(KeyedContext<Text> context, Emitter<JoinedEvent> joinedEvents);
  }

  boolean hasWaitingEvents();

  /** Deletes the current truck, which must have no waiting events. */
  void deleteTruck();
}
