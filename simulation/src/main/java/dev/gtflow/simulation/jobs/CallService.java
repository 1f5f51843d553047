package dev.gtflow.simulation.jobs;

import dev.gtflow.api.operator.AsyncOptions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The external service of the simulated jobs' {@code mapAsync} stages. */
public interface CallService {
  AsyncOptions OPTIONS =
      AsyncOptions.of(128, Duration.ofMillis(100))
          .withBackoff(Duration.ofMillis(5), Duration.ofMillis(50));

  /** Answers at once, for tests without a simulator. */
  CallService IMMEDIATE = (request, idempotencyKey) -> CompletableFuture.completedFuture(null);

  /**
   * What a stage asks for.
   *
   * @param isUnique whether no other record of the stage equals {@code record}
   */
  record Request(String stageName, Record record, boolean isUnique) {}

  /** Returns a future that completes normally if the attempt succeeds. */
  CompletableFuture<Void> startAttempt(Request request, String idempotencyKey);
}
