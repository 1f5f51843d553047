package dev.gtflow.server.relay;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Submits the records of HTTP producers to relay tasks, from any node. Main loop only. */
public final class RelayClient {
  private RelayClient() {}

  /**
   * Saves length-prefixed records. Completing the future from outside ends the retries.
   *
   * @return the producer's record count, once the source's tasks have acknowledged the records; a
   *     count below {@code sequence} reports a gap, and that nothing was saved
   */
  public static CompletableFuture<Long> submitRecords(
      RouteWatcher routes,
      JobEndpoints.Endpoint source,
      String producerId,
      NumberedRecords body,
      boolean isReplay) {
    return submitRecords(routes, source, producerId, body, isReplay, /* isAbandoning= */ false);
  }

  private static CompletableFuture<Long> submitRecords(
      RouteWatcher routes,
      JobEndpoints.Endpoint source,
      String producerId,
      NumberedRecords body,
      boolean isReplay,
      boolean isAbandoning) {
    ProducerIds ids = new ProducerIds(routes, source);
    SourcePartition relay = new SourcePartition(ids.selectRelay(producerId), source.name());
    CompletableFuture<Long> result = new CompletableFuture<>();
    Supplier<CompletableFuture<RelayRequest.Response>> reserveAndCall =
        () ->
            cancelAfter(
                    result, ids.repeatAfterRepartition(current -> reserveId(current, producerId)))
                .thenCompose(
                    unused ->
                        cancelAfter(
                            result,
                            callRelay(
                                routes,
                                new RelayRequest(
                                    relay,
                                    producerId,
                                    body,
                                    isReplay,
                                    /* isReserved= */ true,
                                    isAbandoning))));
    CompletableFuture<RelayRequest.Response> call =
        body.sequence() == 0
            ? reserveAndCall.get()
            : cancelAfter(
                    result,
                    callRelay(
                        routes,
                        new RelayRequest(
                            relay,
                            producerId,
                            body,
                            isReplay,
                            /* isReserved= */ false,
                            isAbandoning)))
                .exceptionallyCompose(
                    cause ->
                        RequestException.from(cause).getCode().equals(RelayRequest.NOT_RESERVED)
                            ? reserveAndCall.get()
                            : CompletableFuture.failedFuture(cause));
    call.thenApply(response -> result.complete(response.nextSequence()))
        .exceptionally(result::completeExceptionally);
    return result;
  }

  /**
   * Gives up those records before {@code sequence} that a failure has left unstored.
   *
   * @return the producer's record count; if it is below {@code sequence}, nothing was given up
   */
  public static CompletableFuture<Long> abandonRecords(
      RouteWatcher routes, JobEndpoints.Endpoint source, String producerId, long sequence) {
    return submitRecords(
        routes,
        source,
        producerId,
        new NumberedRecords(sequence, 0, Bytes.EMPTY),
        /* isReplay= */ false,
        /* isAbandoning= */ true);
  }

  private static CompletableFuture<Void> reserveId(ProducerIds ids, String producerId) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    cancelAfter(result, ids.probeForHttp(producerId))
        .thenCompose(probes -> cancelAfter(result, ids.reserveForHttp(producerId, probes)))
        .thenApply(unused -> result.complete(null))
        .exceptionally(result::completeExceptionally);
    return result;
  }

  private static CompletableFuture<RelayRequest.Response> callRelay(
      RouteWatcher routes, RelayRequest request) {
    return TaskCall.start(
        routes,
        request.partition().task(),
        request,
        RelayRequest.Response.class,
        RelayRequest.MAX_WAIT_MILLIS);
  }

  private static <T> CompletableFuture<T> cancelAfter(
      CompletableFuture<?> result, CompletableFuture<T> call) {
    Futures.onCompletion(result, (unused, failure) -> call.cancel(false));
    return call;
  }
}
