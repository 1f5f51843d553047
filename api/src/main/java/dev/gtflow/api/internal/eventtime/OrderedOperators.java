package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.operator.RestoreHandler;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.library.Window;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import java.util.LongSummaryStatistics;
import java.util.function.Function;

/** The built-in operators that a {@link SortingOperator} runs in event-time order. */
public final class OrderedOperators {
  private OrderedOperators() {}

  /**
   * Emits an event unless one with its identifier was emitted at most {@code horizonMillis} before.
   */
  public static final class Deduplicator<T, I>
      implements OneInputOperator<T>, StateEditHandler, RestoreHandler {
    private final KeyedContext<?> context;
    private final Emitter<T> emitter;
    private final Function<? super T, I> idSelector;
    private final long horizonMillis;
    private final MapState<I, Boolean> emittedIds;
    private final ListState<Event<I>> expiries;
    private final MetricCounter droppedCount;

    /**
     * The horizon that the times in {@link #expiries} include. An upgrade may set another. It is
     * complemented while they may also include a longer one.
     */
    private final ValueState<Long> storedHorizon;

    public Deduplicator(
        KeyedContext<?> context,
        Emitter<T> emitter,
        Codec<I> idCodec,
        Function<? super T, I> idSelector,
        long horizonMillis) {
      this.context = context;
      this.emitter = emitter;
      this.idSelector = idSelector;
      this.horizonMillis = horizonMillis;
      emittedIds = context.getMapState("emitted-ids", idCodec, Codecs.BOOLEAN);
      expiries = context.getListState("expiries", new EventCodec<>(idCodec));
      droppedCount = context.getRecordCount("dropped");
      storedHorizon =
          ((EventTimeContext<?>) context)
              .getInternalStates()
              .getInternalValue("horizon", Codecs.LONG);
    }

    @Override
    public void process(T record) {
      I id = idSelector.apply(record);
      recordHorizon();
      // The timer may have been set for a longer horizon.
      while (getNextExpiryMillis() <= context.getCurrentTimeMillis()) {
        removeFirstId();
      }
      if (emittedIds.get(id) != null) {
        droppedCount.add(1);
        return;
      }
      emittedIds.put(id, true);
      expiries.add(new Event<>(context.getCurrentTimeMillis() + getStoredHorizonMillis() + 1, id));
      scheduleExpiry();
      emitter.emit(record);
    }

    @Override
    public void onTimer(long timeMillis) {
      if (getNextExpiryMillis() <= timeMillis) {
        removeFirstId();
      }
      scheduleExpiry();
    }

    @Override
    public void editState(byte[] key, Runnable edit) {
      edit.run();
      if (expiries.isEmpty()) {
        storedHorizon.clear();
      }
    }

    @Override
    public boolean needsUpdate(byte[] key) {
      return !expiries.isEmpty() && storedHorizon.get() == null;
    }

    /** Stores the horizon of an earlier release's ids before an upgrade can change it. */
    @Override
    public void updateRestoredKey() {
      storedHorizon.set(~horizonMillis);
    }

    /** An earlier release may have shortened the horizon, so its expiries are limited once. */
    private void recordHorizon() {
      if (storedHorizon.getOrDefault(-1L) >= 0) {
        return;
      }
      storedHorizon.set(getStoredHorizonMillis());
      long limitMillis = context.getCurrentTimeMillis() + getStoredHorizonMillis() + 1;
      LongSummaryStatistics times = new LongSummaryStatistics();
      expiries.forEach(expiry -> times.accept(expiry.timeMillis()));
      for (long count = times.getMax() > limitMillis ? times.getCount() : 0; count > 0; count--) {
        Event<I> expiry = requireNonNull(expiries.peekFirst());
        expiries.removeFirst();
        expiries.add(new Event<>(Math.min(expiry.timeMillis(), limitMillis), expiry.value()));
      }
    }

    private long getStoredHorizonMillis() {
      long stored = storedHorizon.getOrDefault(horizonMillis);
      return stored < 0 ? ~stored : stored;
    }

    private long getNextExpiryMillis() {
      Event<I> next = expiries.peekFirst();
      return next == null
          ? Long.MAX_VALUE
          : next.timeMillis() - getStoredHorizonMillis() + horizonMillis;
    }

    private void removeFirstId() {
      emittedIds.remove(requireNonNull(expiries.peekFirst()).value());
      expiries.removeFirst();
    }

    private void scheduleExpiry() {
      if (expiries.isEmpty()) {
        storedHorizon.clear();
      } else {
        context.setTimer(getNextExpiryMillis());
      }
    }
  }

  /** Folds each run of events that are less than {@code gapMillis} apart. */
  public static final class SessionAggregator<K, T, A, R> implements OneInputOperator<T> {
    private final KeyedContext<K> context;
    private final Emitter<R> emitter;
    private final WindowAggregate<K, T, A, R> aggregate;

    /** The open session's start and accumulator. */
    private final ValueState<Event<A>> session;

    private final long gapMillis;

    public SessionAggregator(
        KeyedContext<K> context,
        Emitter<R> emitter,
        long gapMillis,
        WindowAggregate<K, T, A, R> aggregate) {
      this.context = context;
      this.emitter = emitter;
      this.gapMillis = gapMillis;
      this.aggregate = aggregate;
      session = context.getValueState("session", new EventCodec<>(aggregate.accumulatorCodec()));
    }

    @Override
    public void process(T record) {
      Event<A> open = session.get();
      if (open == null) {
        open =
            new Event<>(
                context.getCurrentTimeMillis(),
                aggregate.accumulatorCodec().copy(aggregate.initialValue()));
      }
      session.set(
          new Event<>(open.timeMillis(), aggregate.addFunction().apply(open.value(), record)));
      context.setTimer(context.getCurrentTimeMillis() + gapMillis);
    }

    @Override
    public void onTimer(long timeMillis) {
      Event<A> closed = requireNonNull(session.get());
      session.clear();
      Window window = new Window(closed.timeMillis(), timeMillis, Window.Trigger.COMPLETE);
      EventWindowOperator.emitResult(context, aggregate, window, closed.value(), emitter);
    }
  }
}
