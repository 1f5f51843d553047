package dev.gtflow.api.operator;

import java.util.concurrent.CompletableFuture;

/** The call of a {@code mapAsync} stage. Tasks share the object, so it must be thread-safe. */
@FunctionalInterface
public interface AsyncFunction<T, R> {
  /**
   * Starts one attempt, without blocking. Any thread may complete the future. The runtime cancels
   * it at the timeout or when the task stops, so each attempt needs its own.
   *
   * @param idempotencyKey a text in the form of a UUID. It is the same for every attempt for this
   *     record, also after a failover, and no other record gets it
   */
  CompletableFuture<? extends R> startCall(T record, String idempotencyKey) throws Exception;
}
