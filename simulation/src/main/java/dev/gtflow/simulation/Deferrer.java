package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ListState;

/**
 * Queues each record, and emits it only after a timer and then a resumption. Losing either stalls
 * its key.
 */
final class Deferrer<T> implements OneInputOperator<T> {
  private final KeyedContext<String> context;
  private final ListState<T> queue;
  private final Emitter<T> emitter;

  Deferrer(KeyedContext<String> context, Output<T> output) {
    this.context = context;
    queue = context.getListState("queue", output.codec());
    emitter = context.getEmitter(output);
  }

  @Override
  public void process(T event) {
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
    emitter.emit(requireNonNull(queue.peekFirst()));
    queue.removeFirst();
    if (!queue.isEmpty()) {
      context.resumeLater();
    }
  }
}
