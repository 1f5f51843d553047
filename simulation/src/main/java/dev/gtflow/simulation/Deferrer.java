package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.ListState;

/**
 * Queues each record, and emits it only after a timer and then a resumption. Losing either stalls
 * its key.
 */
final class Deferrer implements OneInputOperator<StampedEvent> {
  private final KeyedContext<String> context;
  private final ListState<StampedEvent> queue;
  private final Emitter<StampedEvent> output;

  Deferrer(KeyedContext<String> context) {
    this.context = context;
    queue = context.getListState("queue", StampedEvent.OUTPUT.codec());
    output = context.getEmitter(StampedEvent.OUTPUT);
  }

  @Override
  public void process(StampedEvent event) {
    if (queue.isEmpty()) {
      // Always due, so that a step of the wall clock cannot postpone it.
      context.setTimer(0);
    }
    queue.add(event);
  }

  @Override
  public void onTimer(long timeMillis) {
    context.resumeLater();
  }

  @Override
  public void onResume() {
    output.emit(requireNonNull(queue.peekFirst()));
    queue.removeFirst();
    if (!queue.isEmpty()) {
      context.resumeLater();
    }
  }
}
