package dev.gtflow.api.library;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** See {@link StateExpiry#getValueState}. */
final class ExpiringValue<T> implements ValueState<T> {
  private final ValueState<T> value;
  private final IdleTimer timer;

  ExpiringValue(KeyedContext<?> context, String name, Codec<T> codec, Duration timeToLive) {
    value = context.getValueState(name, codec);
    timer = context.getIdleTimer(name + "-expiry-timer", timeToLive, value::clear);
  }

  @Override
  public @Nullable T get() {
    return value.get();
  }

  @Override
  public void set(T newValue) {
    value.set(newValue);
    timer.restart();
  }

  @Override
  public void clear() {
    value.clear();
    timer.cancel();
  }
}
