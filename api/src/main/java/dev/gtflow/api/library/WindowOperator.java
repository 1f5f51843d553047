package dev.gtflow.api.library;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;

/** Keeps one open window for each key, and no state for a key without one. */
public final class WindowOperator<K, T, A, R> implements OneInputOperator<T> {
  private enum Field {
    START_MILLIS,
    END_MILLIS,
    /** Nonzero only in the windows of an earlier release, which used the default timer. */
    IDLE_DEADLINE_MILLIS
  }

  private final KeyedContext<K> context;
  private final Emitter<R> emitter;
  private final Windows<T> windows;
  private final WindowAggregate<K, T, A, R> aggregate;
  private final RowState<Field> window;
  private final ValueState<A> accumulator;
  private final LatenessCheck lateness;
  private final IdleTimer idleTimer;
  private final MetricCounter lateRecords;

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
    this.lateness = new LatenessCheck(context);
    this.idleTimer =
        context.getIdleTimer("idle-timer", windows.getIdleTimeout(), this::closeIdleWindow);
    this.lateRecords = context.getRecordCount("late");
  }

  @Override
  public void process(T record) {
    long startMillis = windows.getStartMillis(record);
    long endMillis = startMillis + windows.getLengthMillis();
    A value = accumulator.get();
    if (value == null) {
      lateness.openWindow(Long.MIN_VALUE);
      value = createAccumulator();
    } else if (startMillis >= window.get(Field.END_MILLIS)) {
      emitOpenWindow(Window.Trigger.LATER_RECORD, value);
      lateness.openWindow(window.get(Field.START_MILLIS));
      value = createAccumulator();
    } else if (endMillis > window.get(Field.START_MILLIS)) {
      startMillis = Math.min(startMillis, window.get(Field.START_MILLIS));
      endMillis = Math.max(endMillis, window.get(Field.END_MILLIS));
    } else if (tryRewind(startMillis, endMillis, value)) {
      value = createAccumulator();
    } else {
      lateRecords.add(1);
      emitResult(
          new Window(startMillis, endMillis, Window.Trigger.LATE_RECORD),
          aggregate.addFunction().apply(createAccumulator(), record));
      return;
    }
    accumulator.set(aggregate.addFunction().apply(value, record));
    window.set(Field.START_MILLIS, startMillis);
    window.set(Field.END_MILLIS, endMillis);
    lateness.countRecord();
    idleTimer.restart();
  }

  /** Moves the deadline of an earlier release's window to the idle timer. */
  @Override
  public void onTimer(long timeMillis) {
    if (window.get(Field.IDLE_DEADLINE_MILLIS) != 0 && !idleTimer.isSet()) {
      idleTimer.set(window.get(Field.IDLE_DEADLINE_MILLIS));
    }
  }

  private boolean tryRewind(long startMillis, long endMillis, A openValue) {
    long openRecordCount = lateness.getRecordCount();
    if (!lateness.tryRewind(startMillis, endMillis, window.get(Field.START_MILLIS))) {
      return false;
    }
    lateRecords.add(openRecordCount);
    emitOpenWindow(Window.Trigger.LATE_RECORD, openValue);
    return true;
  }

  private void closeIdleWindow() {
    emitOpenWindow(Window.Trigger.IDLE_TIMEOUT, requireNonNull(accumulator.get()));
    accumulator.clear();
    window.clear();
    lateness.clear();
  }

  /** All keys and tasks share the initial value, and the add function may modify its argument. */
  private A createAccumulator() {
    return aggregate.accumulatorCodec().copy(aggregate.initialValue());
  }

  private void emitOpenWindow(Window.Trigger trigger, A value) {
    emitResult(
        new Window(window.get(Field.START_MILLIS), window.get(Field.END_MILLIS), trigger), value);
  }

  /** A failed result must not roll back the record that closes its window, or it never closes. */
  private void emitResult(Window closedWindow, A value) {
    K key = context.getKey();
    context.runIsolated(
        () -> emitter.emit(aggregate.resultFunction().createResult(key, closedWindow, value)),
        () ->
            "key %s, %s, accumulator %s"
                .formatted(
                    key, closedWindow, Encodings.formatValue(aggregate.accumulatorCodec(), value)));
  }
}
