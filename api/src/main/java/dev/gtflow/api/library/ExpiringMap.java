package dev.gtflow.api.library;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * See {@link StateExpiry#getMapState}. The map keys wait in a queue, and the key has one timer for
 * its head. A put does not move a queued map key: that happens when it reaches the head, so the
 * queue does not grow with the rate of updates.
 */
final class ExpiringMap<M, V> implements MapState<M, V> {
  /** Bounds one callback, since any number of entries may have one write time. */
  private static final int MAX_ENTRIES_PER_CALLBACK = 256;

  private final KeyedContext<?> context;
  private final long timeToLiveMillis;
  private final MapState<M, V> entries;
  private final MapState<M, Long> writeTimes;

  /** Has each map key at its write time, or at an earlier one. */
  private final OrderedMapState<M, Boolean> queue;

  private final IdleTimer timer;

  ExpiringMap(
      KeyedContext<?> context,
      String name,
      Codec<M> keyCodec,
      Codec<V> valueCodec,
      Duration timeToLive) {
    this.context = context;
    timeToLiveMillis = timeToLive.toMillis();
    entries = context.getMapState(name, keyCodec, valueCodec);
    writeTimes = context.getMapState(name + "-write-times", keyCodec, Codecs.LONG);
    queue = context.getOrderedMapState(name + "-expiry-queue", keyCodec, Codecs.BOOLEAN);
    timer = context.getIdleTimer(name + "-expiry-timer", timeToLive, this::expireEntries);
  }

  @Override
  public boolean isEmpty() {
    return entries.isEmpty();
  }

  @Override
  public @Nullable V get(M mapKey) {
    return entries.get(mapKey);
  }

  @Override
  public void put(M mapKey, V value) {
    entries.put(mapKey, value);
    long nowMillis = context.getCurrentTimeMillis();
    Long previousMillis = writeTimes.get(mapKey);
    if (previousMillis == null) {
      queue.put(nowMillis, mapKey, true);
      if (!timer.isSet() || computeExpiryMillis(nowMillis) < timer.getTimeMillis()) {
        timer.set(computeExpiryMillis(nowMillis));
      }
    }
    if (previousMillis == null || previousMillis < nowMillis) {
      writeTimes.put(mapKey, nowMillis);
    }
  }

  @Override
  public void remove(M mapKey) {
    entries.remove(mapKey);
    writeTimes.remove(mapKey);
    if (writeTimes.isEmpty()) {
      clearQueue();
    }
  }

  @Override
  public void forEach(BiConsumer<? super M, ? super V> action) {
    entries.forEach(action);
  }

  @Override
  public void clear() {
    entries.clear();
    writeTimes.clear();
    clearQueue();
  }

  /**
   * Takes only the first position, since the timer has shown only its input to be complete. That
   * may not be due either, if an upgrade has raised the time to live.
   */
  private void expireEntries() {
    OrderedMapState.Entry<M, Boolean> head = queue.findFirst(Long.MIN_VALUE);
    if (head != null && computeExpiryMillis(head.position()) <= context.getCurrentTimeMillis()) {
      long dueMillis = head.position();
      for (int count = 0;
          count < MAX_ENTRIES_PER_CALLBACK && head != null && head.position() == dueMillis;
          count++) {
        expireOrRequeue(head.id(), dueMillis);
        head = queue.findFirst(Long.MIN_VALUE);
      }
    }
    if (head != null) {
      timer.set(computeExpiryMillis(head.position()));
    }
  }

  private void expireOrRequeue(M mapKey, long queuedMillis) {
    Long writeMillis = writeTimes.get(mapKey);
    if (writeMillis != null && writeMillis > queuedMillis) {
      queue.put(writeMillis, mapKey, true);
    } else if (writeMillis != null) {
      entries.remove(mapKey);
      writeTimes.remove(mapKey);
    }
    queue.remove(queuedMillis, mapKey);
  }

  private void clearQueue() {
    queue.clear();
    timer.cancel();
  }

  private long computeExpiryMillis(long writeMillis) {
    return Math.min(writeMillis, Long.MAX_VALUE - timeToLiveMillis) + timeToLiveMillis;
  }
}
