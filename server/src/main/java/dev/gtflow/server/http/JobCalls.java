package dev.gtflow.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.route.RouteRequest;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs the steps of HTTP requests on the main loop, with a job's routes and a timeout. */
record JobCalls(ClusterConnection connection) {
  private static final int TIMEOUT_SECONDS = 30;
  private static final Map<String, Integer> STATUS_BY_CODE =
      Map.ofEntries(
          Map.entry(RouteRequest.UNKNOWN_JOB, 404),
          Map.entry(ProducerErrors.UNKNOWN_SOURCE, 404),
          Map.entry(ReadRequest.UNKNOWN_SINK, 404),
          Map.entry(ReadRequest.INVALID_CURSOR, 400),
          Map.entry(ReadRequest.CURSOR_TRIMMED, 410),
          Map.entry(ProducerErrors.RETIRED, 410),
          Map.entry(ProducerErrors.WRONG_PATH, 409),
          Map.entry(ProducerErrors.INPUT_MISMATCH, 409),
          Map.entry(ProducerErrors.UNVERIFIABLE_REPEAT, 409),
          Map.entry(ProducerErrors.TOO_MANY_PRODUCERS, 429));

  /**
   * Runs {@code action} once the routes to a source or sink are known. Its future is failed after
   * the timeout, or when {@code abandonment} completes, which must end its work.
   */
  <T> CompletableFuture<T> callWithRoutes(
      String jobName,
      String endpointName,
      CompletableFuture<Void> abandonment,
      Function<RouteWatcher, CompletableFuture<T>> action) {
    return CompletableFuture.completedFuture(jobName)
        .thenComposeAsync(
            unused -> startCall(jobName, endpointName, abandonment, action), connection.getLoop())
        .exceptionally(
            cause -> {
              RequestException failure = RequestException.from(cause);
              if (failure.getCode().equals(RouteRequest.UNKNOWN_JOB)
                  && !connection.getDirectory().isEstablished()) {
                // After a 404, a gateway may drop records that the real cluster would accept.
                throw new HttpException(
                    503,
                    RequestException.UNAVAILABLE,
                    failure.getMessage()
                        + ", and this cluster never had a job; deploy it, or check that the servers' volumes are mounted");
              }
              throw HttpException.convertFailure(failure, STATUS_BY_CODE);
            });
  }

  private <T> CompletableFuture<T> startCall(
      String jobName,
      String endpointName,
      CompletableFuture<Void> abandonment,
      Function<RouteWatcher, CompletableFuture<T>> action) {
    EventLoop loop = connection.getLoop();
    CompletableFuture<Void> expiry = new CompletableFuture<>();
    Cancellable timeout =
        loop.schedule(SECONDS.toNanos(TIMEOUT_SECONDS), () -> expiry.complete(null));
    Futures.reportFailure(abandonment.thenRunAsync(() -> expiry.complete(null), loop));
    return failAfter(expiry, connection.watchRoutes(jobName).whenEndpointResolved(endpointName))
        .thenCompose(routes -> failAfter(expiry, action.apply(routes)))
        .whenComplete((value, failure) -> timeout.cancel());
  }

  private static <T> CompletableFuture<T> failAfter(
      CompletableFuture<Void> expiry, CompletableFuture<T> step) {
    Futures.reportFailure(
        expiry.thenRun(
            () ->
                step.completeExceptionally(
                    new RequestException(
                        RequestException.TIMEOUT,
                        "the job did not respond in time; repeat the same request"))));
    return step;
  }
}
