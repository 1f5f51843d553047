package dev.gtflow.server.admin;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Values by operation id. Each is dropped once its client has stopped asking for it. */
final class ExpiringTable<V> {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final int MAX_ENTRIES = 1024;

  private record Entry<V>(V value, Cancellable expiry) {}

  private final EventLoop loop;
  private final Map<Long, Entry<V>> entries = new HashMap<>();

  ExpiringTable(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the value, creating it if it is missing, and restarts its idle timeout. */
  V getOrCreate(long operationId, Supplier<V> factory) {
    Entry<V> entry = entries.get(operationId);
    if (entry == null && entries.size() >= MAX_ENTRIES) {
      throw Retries.createUnavailable(
          "this node already runs " + MAX_ENTRIES + " administration requests");
    }
    V value = entry == null ? factory.get() : entry.value();
    removeValue(operationId);
    entries.put(
        operationId,
        new Entry<>(value, loop.schedule(IDLE_TIMEOUT_NANOS, () -> removeValue(operationId))));
    return value;
  }

  Optional<V> findValue(long operationId) {
    return Optional.ofNullable(entries.get(operationId)).map(Entry::value);
  }

  Stream<V> streamValues() {
    return entries.values().stream().map(Entry::value);
  }

  void removeValue(long operationId) {
    Entry<V> entry = entries.remove(operationId);
    if (entry != null) {
      entry.expiry().cancel();
    }
  }
}
