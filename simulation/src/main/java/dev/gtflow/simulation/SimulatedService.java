package dev.gtflow.simulation;

import dev.gtflow.simulation.jobs.CallService;
import dev.gtflow.simulator.Simulator;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Answers out of order, fails some attempts and answers others after their timeout. It checks that
 * records and idempotency keys correspond one to one, across all nodes and epochs.
 */
final class SimulatedService implements CallService {
  private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Simulator simulator;
  private final RandomGenerator random;
  private final Map<String, Request> requestsByKey = new HashMap<>();
  private final Map<Request, String> keysByRequest = new HashMap<>();

  SimulatedService(Simulator simulator) {
    this.simulator = simulator;
    random = simulator.createRandom();
  }

  @Override
  public CompletableFuture<Void> startAttempt(Request request, String idempotencyKey) {
    Request firstRequest = requestsByKey.computeIfAbsent(idempotencyKey, key -> request);
    if (!firstRequest.equals(request)) {
      reportViolation(
          "idempotency key %s is used for %s and %s"
              .formatted(idempotencyKey, firstRequest, request));
    }
    if (request.isUnique()
        && !keysByRequest
            .computeIfAbsent(request, first -> idempotencyKey)
            .equals(idempotencyKey)) {
      reportViolation(request + " has a second idempotency key, " + idempotencyKey);
    }
    CompletableFuture<Void> response = new CompletableFuture<>();
    int percentile = random.nextInt(100);
    simulator.schedule(
        random.nextLong(MAX_LATENCY_NANOS) + (percentile == 0 ? OPTIONS.timeout().toNanos() : 0),
        () -> {
          if (percentile >= 95) {
            response.completeExceptionally(new IOException("the service is unavailable"));
          } else {
            response.complete(null);
          }
        });
    return response;
  }

  /** The calling task would catch it. */
  private void reportViolation(String message) {
    simulator.schedule(
        0,
        () -> {
          throw new Violation(message);
        });
  }
}
