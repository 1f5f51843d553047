package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.internal.operator.RestoreHandler;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.ValueState;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs an operator on each key's events and timers in the order of their times, as far as the input
 * is complete. At one time, timers go first, then the second input, then the first.
 */
public final class SortingOperator<K, A, B>
    implements OneInputOperator<Event<A>>,
        TwoInputOperator<Event<A>, Event<B>>,
        StateEditHandler,
        RestoreHandler,
        WindowResults {
  private record Input<T>(int index, Codec<T> codec, EventQueue<T> queue, Consumer<T> consumer) {}

  private record Regrouping(long endMillis, Runnable markKeyObsolete) {}

  private final KeyedContext<K> stage;
  private final EventTimeContext<K> context;
  private final Operator operator;
  private final MetricCounter waitingCount;
  private final Input<A> first;
  private final @Nullable Input<B> second;
  private final ValueState<Boolean> hasObsoleteTimers;
  private @Nullable Regrouping regrouping;

  /** With a {@code secondCodec}, {@code factory} must return a {@link TwoInputOperator}. */
  @SuppressWarnings("unchecked") // The signatures of the fluent API have matched the types.
  public SortingOperator(
      KeyedContext<K> stage,
      Codec<A> firstCodec,
      @Nullable Codec<B> secondCodec,
      Function<KeyedContext<K>, ? extends Operator> factory) {
    this.stage = stage;
    context = new EventTimeContext<>(stage, this::fireDefaultTimer);
    operator = factory.apply(context);
    waitingCount = stage.getRecordCount("waiting");
    hasObsoleteTimers =
        context.getInternalStates().getInternalValue("has-obsolete-timers", Codecs.BOOLEAN);
    if (secondCodec == null) {
      first = createInput(0, "first-events", firstCodec, ((OneInputOperator<A>) operator)::process);
      second = null;
    } else {
      TwoInputOperator<A, B> inputs = (TwoInputOperator<A, B>) operator;
      first = createInput(0, "first-events", firstCodec, inputs::processFirst);
      second = createInput(1, "second-events", secondCodec, inputs::processSecond);
    }
  }

  @Override
  public void process(Event<A> event) {
    addEvent(first, event);
  }

  @Override
  public void processFirst(Event<A> event) {
    addEvent(first, event);
  }

  @Override
  public void processSecond(Event<B> event) {
    addEvent(requireNonNull(second), event);
  }

  @Override
  public void onTimer(long timeMillis) {
    while (true) {
      long timerMillis = context.getNextDeadlineMillis();
      long firstMillis = first.queue.getFirstTimeMillis();
      long secondMillis = second == null ? Long.MAX_VALUE : second.queue.getFirstTimeMillis();
      long eventMillis = Math.min(firstMillis, secondMillis);
      long dueMillis = timerMillis <= eventMillis ? timerMillis : eventMillis + 1;
      if (!EventTimers.continueOrWait(stage, dueMillis, timeMillis)) {
        return;
      }
      Input<?> input = second == null || firstMillis < secondMillis ? first : second;
      if (timerMillis <= eventMillis) {
        fireTimer(timerMillis);
      } else if (input.queue.trySortStep()) {
        // Yields, so that a checkpoint can take the step's changes.
        stage.setTimer(dueMillis);
        return;
      } else {
        releaseEvent(input);
      }
    }
  }

  @Override
  public boolean hasUnexposedState() {
    return first.queue.hasUnexposedEvents()
        || (second != null && second.queue.hasUnexposedEvents());
  }

  @Override
  public void exposeState() {
    first.queue.exposeEvents();
    if (second != null) {
      second.queue.exposeEvents();
    }
  }

  @Override
  public void editState(byte[] key, Runnable edit) {
    long previousCount =
        countExposedEvents()
            + first.queue.clearUnexposedEvents()
            + (second == null ? 0 : second.queue.clearUnexposedEvents());
    if (operator instanceof StateEditHandler handler) {
      handler.editState(key, edit);
    } else {
      edit.run();
    }
    waitingCount.add(countExposedEvents() - previousCount);
    updateObsoleteTimers(hasObsoleteTimers.getOrDefault(false));
  }

  @Override
  public boolean mayNeedUpdates() {
    return operator instanceof RestoreHandler;
  }

  @Override
  public boolean needsUpdate(byte[] key) {
    return ((RestoreHandler) operator).needsUpdate(key);
  }

  @Override
  public void updateRestoredKey() {
    ((RestoreHandler) operator).updateRestoredKey();
  }

  @Override
  public long computeLastEndMillis() {
    long eventMillis = first.queue.computeLastTimeMillis();
    return Math.max(
        context.getLastDeadlineMillis(),
        second == null ? eventMillis : Math.max(eventMillis, second.queue.computeLastTimeMillis()));
  }

  @Override
  public void acceptRegrouping(
      long endMillis, Runnable markKeyObsolete, BooleanSupplier isKeyObsolete) {
    regrouping = new Regrouping(endMillis, markKeyObsolete);
  }

  private void fireTimer(long timerMillis) {
    boolean isObsolete = false;
    if (regrouping != null
        && (timerMillis <= regrouping.endMillis || hasObsoleteTimers.getOrDefault(false))) {
      isObsolete = true;
      regrouping.markKeyObsolete.run();
    }
    context.fireNextTimer();
    updateObsoleteTimers(isObsolete);
  }

  /** The timers that an obsolete key sets are obsolete too, until a record selects that key. */
  private void updateObsoleteTimers(boolean isObsolete) {
    if (regrouping == null) {
      return;
    }
    if (isObsolete && context.getNextDeadlineMillis() != Long.MAX_VALUE) {
      hasObsoleteTimers.set(true);
    } else if (hasObsoleteTimers.getOrDefault(false)) {
      hasObsoleteTimers.clear();
    }
  }

  private long countExposedEvents() {
    return first.queue.countExposedEvents()
        + (second == null ? 0 : second.queue.countExposedEvents());
  }

  private <T> Input<T> createInput(int index, String name, Codec<T> codec, Consumer<T> consumer) {
    return new Input<>(index, codec, new EventQueue<>(stage, name, codec), consumer);
  }

  private <T> void addEvent(Input<T> input, Event<T> event) {
    EventTimers.requireIncompleteTime(stage, event);
    input.queue.addEvent(event);
    waitingCount.add(1);
    EventTimers.setIfEarlier(stage, event.timeMillis() + 1);
  }

  private <T> void releaseEvent(Input<T> input) {
    Event<T> event = input.queue.removeFirst();
    boolean hasCurrentKey = ((InternalStates) stage).checkStoredRecord(input.index, event);
    waitingCount.add(-1);
    context.beginEvent(event.timeMillis());
    stage.runIsolated(
        () -> input.consumer.accept(event.value()),
        () -> Encodings.formatValue(input.codec, event.value()));
    updateObsoleteTimers(!hasCurrentKey);
  }

  private void fireDefaultTimer(long timeMillis) {
    operator.onTimer(timeMillis);
  }
}
