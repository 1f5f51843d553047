package dev.gtflow.api.library;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.operator.OperatorCallbacks;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A time to live for a value, for each entry of a map, or for all of a key's state in a stage. It
 * is measured by idle timers, so waiting input and outages expire nothing. In an event-time stage,
 * it is measured in event time.
 */
public final class StateExpiry {
  private final Duration timeToLive;

  public StateExpiry(Duration timeToLive) {
    this.timeToLive = Duration.ofMillis(Windows.toPositiveMillis(timeToLive));
  }

  /** Requests a value that is cleared one time to live after its last {@code set}. */
  public <T> ValueState<T> getValueState(KeyedContext<?> context, String name, Codec<T> codec) {
    return new ExpiringValue<>(context, name, codec, timeToLive);
  }

  /** Requests a map whose entries are removed one time to live after their last {@code put}. */
  public <M, V> MapState<M, V> getMapState(
      KeyedContext<?> context, String name, Codec<M> keyCodec, Codec<V> valueCodec) {
    return new ExpiringMap<>(context, name, keyCodec, valueCodec, timeToLive);
  }

  /**
   * Wraps a factory for {@code process}. All state of a key is cleared once it has had no record
   * for the time to live, unless it has a pending timer or resumption.
   */
  public <K, T> Function<KeyedContext<K>, OneInputOperator<T>> wrapOneInput(
      Function<KeyedContext<K>, OneInputOperator<T>> factory) {
    return stageContext -> {
      ExpiringContext<K> context = new ExpiringContext<>(stageContext, timeToLive);
      OneInputOperator<T> operator = factory.apply(context);
      return new ExpiringOperator<T, T>(
          context,
          operator,
          operator::process,
          operator::process,
          operator::prefetch,
          operator::prefetch);
    };
  }

  /** Like {@link #wrapOneInput}, for {@code coProcess}. */
  public <K, A, B> Function<KeyedContext<K>, TwoInputOperator<A, B>> wrapTwoInput(
      Function<KeyedContext<K>, TwoInputOperator<A, B>> factory) {
    return stageContext -> {
      ExpiringContext<K> context = new ExpiringContext<>(stageContext, timeToLive);
      TwoInputOperator<A, B> operator = factory.apply(context);
      return new ExpiringOperator<A, B>(
          context,
          operator,
          operator::processFirst,
          operator::processSecond,
          operator::prefetchFirst,
          operator::prefetchSecond);
    };
  }

  private record ExpiringOperator<A, B>(
      ExpiringContext<?> context,
      Operator operator,
      Consumer<A> firstInput,
      Consumer<B> secondInput,
      Consumer<A> firstPrefetch,
      Consumer<B> secondPrefetch)
      implements OneInputOperator<A>, TwoInputOperator<A, B>, StateEditHandler {
    @Override
    public void process(A record) {
      processFirst(record);
    }

    @Override
    public void processFirst(A record) {
      context.extendLifetime();
      firstInput.accept(record);
    }

    @Override
    public void processSecond(B record) {
      context.extendLifetime();
      secondInput.accept(record);
    }

    @Override
    public void prefetch(A record) {
      prefetchFirst(record);
    }

    @Override
    public void prefetchFirst(A record) {
      firstPrefetch.accept(record);
    }

    @Override
    public void prefetchSecond(B record) {
      secondPrefetch.accept(record);
    }

    @Override
    public void onTimer(long timeMillis) {
      context.handleDefaultTimer(operator, timeMillis);
    }

    @Override
    public void editState(byte[] key, Runnable edit) {
      edit.run();
      if (context.hasOperatorTimer() && !OperatorCallbacks.hasTimerCallback(operator)) {
        throw new IllegalArgumentException(
            "the operator inside StateExpiry has no onTimer, so its default timer must be null");
      }
    }

    @Override
    public void onResume() {
      context.runCallback(operator::onResume);
    }
  }
}
