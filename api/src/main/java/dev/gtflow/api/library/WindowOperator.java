package dev.gtflow.api.library;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;

/** Keeps one open window for each key, and no state for a key without one. */
public final class WindowOperator<K, T, A, R> implements OneInputOperator<T> {
  private enum Field {
    START_MILLIS,
    END_MILLIS,
    IDLE_DEADLINE_MILLIS
  }

  private final KeyedContext<K> context;
  private final Emitter<R> emitter;
  private final Windows<T> windows;
  private final WindowAggregate<K, T, A, R> aggregate;
  private final RowState<Field> window;
  private final ValueState<A> accumulator;

  public WindowOperator(
      KeyedContext<K> context,
      Emitter<R> emitter,
      Windows<T> windows,
      WindowAggregate<K, T, A, R> aggregate) {
    this.context = context;
    this.emitter = emitter;
    this.windows = windows;
    this.aggregate = aggregate;
    this.window = context.getRowState("window", Field.class);
    this.accumulator = context.getValueState("accumulator", aggregate.accumulatorCodec());
  }

  @Override
  public void process(T record) {
    long startMillis = windows.getStartMillis(record);
    long endMillis = startMillis + windows.getLengthMillis();
    A value = accumulator.get();
    if (value != null && endMillis <= window.get(Field.START_MILLIS)) {
      emitResult(
          new Window(startMillis, endMillis, Window.Trigger.LATE_RECORD),
          aggregate.addFunction().apply(aggregate.initialValue(), record));
      return;
    }
    long idleDeadlineMillis =
        Windows.computeDeadlineMillis(
            context.getCurrentTimeMillis(), windows.getIdleTimeoutMillis());
    // A dead-lettered timer leaves an open window without one. An upgrade may shorten the timeout.
    if (!context.hasTimer() || idleDeadlineMillis < window.get(Field.IDLE_DEADLINE_MILLIS)) {
      context.setTimer(idleDeadlineMillis);
    }
    if (value == null) {
      value = aggregate.initialValue();
    } else if (startMillis >= window.get(Field.END_MILLIS)) {
      emitOpenWindow(Window.Trigger.LATER_RECORD, value);
      value = aggregate.initialValue();
    } else {
      startMillis = Math.min(startMillis, window.get(Field.START_MILLIS));
      endMillis = Math.max(endMillis, window.get(Field.END_MILLIS));
    }
    accumulator.set(aggregate.addFunction().apply(value, record));
    window.set(Field.START_MILLIS, startMillis);
    window.set(Field.END_MILLIS, endMillis);
    window.set(Field.IDLE_DEADLINE_MILLIS, idleDeadlineMillis);
  }

  @Override
  public void onTimer(long timeMillis) {
    // Records only move the deadline; moving the timer for each of them would cost more.
    if (timeMillis < window.get(Field.IDLE_DEADLINE_MILLIS)) {
      context.setTimer(window.get(Field.IDLE_DEADLINE_MILLIS));
      return;
    }
    emitOpenWindow(Window.Trigger.IDLE_TIMEOUT, requireNonNull(accumulator.get()));
    accumulator.clear();
    window.clear();
  }

  private void emitOpenWindow(Window.Trigger trigger, A value) {
    emitResult(
        new Window(window.get(Field.START_MILLIS), window.get(Field.END_MILLIS), trigger), value);
  }

  private void emitResult(Window closedWindow, A value) {
    emitter.emit(aggregate.resultFunction().createResult(context.getKey(), closedWindow, value));
  }
}
