package dev.gtflow.api.library;

import dev.gtflow.api.internal.operator.OperatorCallbacks;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.TwoInputOperator;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Clears all of a key's state in a stage once the key has had no record for a duration. A key with
 * a pending timer or resumption does not expire.
 */
public final class StateExpiry {
  private final Duration timeToLive;

  public StateExpiry(Duration timeToLive) {
    this.timeToLive = Duration.ofMillis(Windows.toPositiveMillis(timeToLive));
  }

  /** Wraps a factory for {@code process}. */
  public <K, T> Function<KeyedContext<K>, OneInputOperator<T>> wrapOneInput(
      Function<KeyedContext<K>, OneInputOperator<T>> factory) {
    return stageContext -> {
      ExpiringContext<K> context = new ExpiringContext<>(stageContext, timeToLive);
      OneInputOperator<T> operator = factory.apply(context);
      return new ExpiringOperator<T, T>(context, operator, operator::process, operator::process);
    };
  }

  /** Wraps a factory for {@code coProcess}. */
  public <K, A, B> Function<KeyedContext<K>, TwoInputOperator<A, B>> wrapTwoInput(
      Function<KeyedContext<K>, TwoInputOperator<A, B>> factory) {
    return stageContext -> {
      ExpiringContext<K> context = new ExpiringContext<>(stageContext, timeToLive);
      TwoInputOperator<A, B> operator = factory.apply(context);
      return new ExpiringOperator<A, B>(
          context, operator, operator::processFirst, operator::processSecond);
    };
  }

  private record ExpiringOperator<A, B>(
      ExpiringContext<?> context,
      Operator operator,
      Consumer<A> firstInput,
      Consumer<B> secondInput)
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
