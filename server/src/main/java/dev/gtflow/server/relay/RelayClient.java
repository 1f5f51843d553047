package dev.gtflow.server.relay;

import dev.gtflow.api.plan.JobDefinition;
import dev.gtflow.api.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.ProducerRequest.Action;
import dev.gtflow.protocol.ingest.SourcePartition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
    List<TaskId> relays = routes.listTasks(JobDefinition.RELAY_GROUP_ID);
    TaskId relay = relays.get(Math.floorMod(producerId.hashCode(), relays.size()));
    RelayRequest request =
        new RelayRequest(new SourcePartition(relay, source.name()), producerId, body, isReplay);
    CompletableFuture<Long> result = new CompletableFuture<>();
    cancelAfter(result, reserveProducerId(routes, source, producerId))
        .thenCompose(
            unused ->
                cancelAfter(
                    result,
                    TaskCall.start(
                        routes,
                        relay,
                        request,
                        RelayRequest.Response.class,
                        RelayBuffer.MAX_WAIT_MILLIS)))
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                result.complete(response.nextSequence());
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  /** Partition 0 of the source decides which path owns an id, and whether it is retired. */
  private static CompletableFuture<?> reserveProducerId(
      RouteWatcher routes, JobEndpoints.Endpoint source, String producerId) {
    List<TaskId> tasks =
        source.generations().stream()
            .map(generation -> new TaskId(routes.getJobId(), generation.groupId(), 0))
            .toList();
    int currentGroupId = source.getCurrentGeneration().groupId();
    return TaskCall.startAll(
        routes,
        tasks,
        task ->
            new ProducerRequest(
                new SourcePartition(task, source.name()),
                producerId,
                task.groupId() == currentGroupId ? Action.RESERVE_FOR_HTTP : Action.PROBE_FOR_HTTP,
                0,
                0),
        ProducerRequest.Response.class);
  }

  private static <T> CompletableFuture<T> cancelAfter(
      CompletableFuture<?> result, CompletableFuture<T> call) {
    result.whenComplete((unused, failure) -> call.cancel(false));
    return call;
  }
}
