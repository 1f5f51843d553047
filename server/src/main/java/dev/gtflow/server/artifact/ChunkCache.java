package dev.gtflow.server.artifact;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps chunks briefly, because all nodes fetch a new jar at about the same time. */
final class ChunkCache<K> {
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Map<K, CompletableFuture<Bytes>> chunks = new HashMap<>();

  ChunkCache(EventLoop loop) {
    this.loop = loop;
  }

  CompletableFuture<Bytes> getChunk(K key, Supplier<CompletableFuture<Bytes>> loader) {
    CompletableFuture<Bytes> cached = chunks.get(key);
    if (cached != null && !cached.isCompletedExceptionally()) {
      return cached;
    }
    CompletableFuture<Bytes> chunk = loader.get();
    chunks.put(key, chunk);
    loop.schedule(LIFETIME_NANOS, () -> chunks.remove(key, chunk));
    return chunk;
  }
}
