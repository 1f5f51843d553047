package dev.gtflow.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.group.GroupErrors;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.route.RouteRequest;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Runs the steps of HTTP requests on the main loop, with a job's routes and a timeout.
 *
 * @param isIsolated ends a slow request early, so that its client can turn to another node
 */
record JobCalls(ClusterConnection connection, BooleanSupplier isIsolated) {
  private static final int TIMEOUT_SECONDS = 30;
  private static final long ISOLATION_CHECK_NANOS = SECONDS.toNanos(1) / 2;
  private static final Map<String, Integer> STATUS_BY_CODE =
      Map.ofEntries(
          Map.entry(RouteRequest.UNKNOWN_JOB, 404),
          Map.entry(ProducerErrors.UNKNOWN_SOURCE, 404),
          Map.entry(ReadRequest.UNKNOWN_SINK, 404),
          Map.entry(ReadRequest.INVALID_CURSOR, 400),
          Map.entry(ReadRequest.CURSOR_TRIMMED, 410),
          Map.entry(GroupErrors.INVALID_REQUEST, 400),
          Map.entry(GroupErrors.UNKNOWN_GROUP, 404),
          Map.entry(GroupErrors.SUPERSEDED, 409),
          Map.entry(GroupErrors.GROUP_ACTIVE, 409),
          Map.entry(GroupErrors.LIMIT_EXCEEDED, 429),
          Map.entry(ProducerErrors.RETIRED, 410),
          Map.entry(ProducerErrors.WRONG_PATH, 409),
          Map.entry(ProducerErrors.INPUT_MISMATCH, 409),
          Map.entry(ProducerErrors.UNVERIFIABLE_REPEAT, 409),
          Map.entry(ProducerErrors.TOO_MANY_PRODUCERS, 429));

  JobCalls(ClusterConnection connection) {
    this(connection, () -> false);
  }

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
    CompletableFuture<String> expiry = new CompletableFuture<>();
    Runnable expire =
        () -> expiry.complete("the job did not respond in time; repeat the same request");
    Cancellable timeout = loop.schedule(SECONDS.toNanos(TIMEOUT_SECONDS), expire);
    Futures.reportFailure(abandonment.thenRunAsync(expire, loop));
    CompletableFuture<T> result =
        failAfter(expiry, connection.watchRoutes(jobName).whenEndpointResolved(endpointName))
            .thenCompose(routes -> failAfter(expiry, action.apply(routes)))
            .whenComplete((value, failure) -> timeout.cancel());
    scheduleIsolationCheck(result, expiry);
    return result;
  }

  private void scheduleIsolationCheck(
      CompletableFuture<?> result, CompletableFuture<String> expiry) {
    Runnable check =
        () -> {
          if (isIsolated.getAsBoolean()) {
            expiry.complete(
                "this node has no contact with a controller; repeat the same request at another node");
          } else {
            scheduleIsolationCheck(result, expiry);
          }
        };
    Cancellable timer = connection.getLoop().schedule(ISOLATION_CHECK_NANOS, check);
    Futures.onCompletion(result, (value, failure) -> timer.cancel());
  }

  private static <T> CompletableFuture<T> failAfter(
      CompletableFuture<String> expiry, CompletableFuture<T> step) {
    Futures.reportFailure(
        expiry.thenAccept(
            message ->
                step.completeExceptionally(
                    new RequestException(RequestException.TIMEOUT, message))));
    return step;
  }
}
