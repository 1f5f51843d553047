package dev.gtflow.simulation.jobs;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ListState;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Queues each record, and emits it only after a timer and then a resumption. Losing either stalls
 * its key.
 */
public final class Deferrer<T> implements OneInputOperator<T> {
  private static final long DELAY_MILLIS = 100;
  private static final long MAX_CLOCK_ERROR_MILLIS = 10_000;

  private final Optional<LongSupplier> trueClock;
  private final KeyedContext<String> context;
  private final ListState<T> queue;
  private final Emitter<T> emitter;

  Deferrer(KeyedContext<String> context, Output<T> output) {
    this(context, output, Optional.empty());
  }

  /** Without {@code trueClock}, timers are always due, so that no clock step can postpone them. */
  public Deferrer(
      KeyedContext<String> context, Output<T> output, Optional<LongSupplier> trueClock) {
    this.trueClock = trueClock;
    this.context = context;
    queue = context.getListState("queue", output.codec());
    emitter = context.getEmitter(output);
  }

  @Override
  public void process(T event) {
    if (queue.isEmpty()) {
      context.setTimer(trueClock.isPresent() ? context.getCurrentTimeMillis() + DELAY_MILLIS : 0);
    }
    queue.add(event);
  }

  @Override
  public void onTimer(long timeMillis) {
    long errorMillis =
        trueClock.map(clock -> context.getCurrentTimeMillis() - clock.getAsLong()).orElse(0L);
    if (errorMillis > MAX_CLOCK_ERROR_MILLIS) {
      throw new IllegalStateException(
          "a timer fired by a clock that is " + errorMillis + " ms ahead");
    }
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
