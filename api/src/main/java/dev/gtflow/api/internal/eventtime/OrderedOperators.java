package dev.gtflow.api.internal.eventtime;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.library.Window;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import java.util.function.Function;

/** The built-in operators that a {@link SortingOperator} runs in event-time order. */
public final class OrderedOperators {
  private OrderedOperators() {}

  /**
   * Emits an event unless one with its identifier was emitted at most {@code horizonMillis} before.
   */
  public static final class Deduplicator<T, I> implements OneInputOperator<T> {
    private final KeyedContext<?> context;
    private final Emitter<T> emitter;
    private final Function<? super T, I> idSelector;
    private final long horizonMillis;
    private final MapState<I, Boolean> emittedIds;
    private final ListState<Event<I>> expiries;
    private final MetricCounter droppedCount;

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
    }

    @Override
    public void process(T record) {
      I id = idSelector.apply(record);
      if (emittedIds.get(id) != null) {
        droppedCount.add(1);
        return;
      }
      long expiryMillis = context.getCurrentTimeMillis() + horizonMillis + 1;
      emittedIds.put(id, true);
      expiries.add(new Event<>(expiryMillis, id));
      if (!context.hasTimer()) {
        context.setTimer(expiryMillis);
      }
      emitter.emit(record);
    }

    @Override
    public void onTimer(long timeMillis) {
      emittedIds.remove(requireNonNull(expiries.peekFirst()).value());
      expiries.removeFirst();
      Event<I> next = expiries.peekFirst();
      if (next != null) {
        context.setTimer(next.timeMillis());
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
      EventWindowOperator.emitResult(
          context,
          aggregate,
          new Window(closed.timeMillis(), timeMillis, Window.Trigger.COMPLETE),
          closed.value(),
          emitter);
    }
  }
}
