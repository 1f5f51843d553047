package dev.gtflow.client.producer;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A producer for a task that has partitioned and checkpointed its batches itself. Each partition is
 * claimed, sent to and acknowledged independently of the others. Main loop only.
 */
public final class BatchForwarder {
  /** Receives the outcomes, on the main loop. */
  public interface Listener {
    void onAcknowledged(TaskId task, long recordCount);

    /** Reports a permanent failure, which has ended the forwarder. */
    void onFailure(RequestException failure);
  }

  private final ProducerSession session;
  private final Listener listener;
  private final SenderGroup group;
  private final Cancellable subscription;
  private final Map<TaskId, PartitionSender> senders = new HashMap<>();
  private CompletableFuture<?> routeUpdate = CompletableFuture.completedFuture(null);
  private boolean isClosed;

  /** Creates a forwarder whose {@code epoch} is higher than that of every earlier instance. */
  public BatchForwarder(
      RouteWatcher routes, String sourceName, String producerId, long epoch, Listener listener) {
    this.listener = listener;
    session = new ProducerSession(routes, sourceName, Optional.of(producerId), false, epoch);
    group =
        new SenderGroup(
            session,
            this::runGuarded,
            sender -> listener.onAcknowledged(sender.getTask(), sender.getAcknowledgedCount()));
    subscription = routes.addListener(() -> runGuarded(group::followRoutes));
  }

  /**
   * Sends batches. A task's first ones must include all that any earlier instance may have sent.
   */
  public void forwardBatches(Map<TaskId, List<StreamBatch>> batchesByTask, boolean isFlush) {
    runGuarded(
        () -> {
          batchesByTask.forEach((task, batches) -> addBatches(task, batches, isFlush));
          group.sendBatches();
        });
  }

  /** Asks tasks that group {@code successorId} has replaced how many records they have stored. */
  public void fetchFinalCounts(
      List<TaskId> tasks, int successorId, Consumer<Map<TaskId, Long>> consumer) {
    // Older routes could lead to a superseded owner, whose count is not final.
    routeUpdate = session.routes.whenSatisfied(() -> session.routes.countTasks(successorId) > 0);
    Futures.onCompletion(
        routeUpdate.thenCompose(unused -> session.callAll(tasks, ProducerRequest.Action.PROBE)),
        (responses, cause) ->
            runGuarded(
                () -> {
                  if (cause != null) {
                    throw RequestException.from(cause);
                  }
                  Map<TaskId, Long> counts = new TreeMap<>();
                  responses.forEach(
                      (task, response) -> counts.put(task, response.position().recordCount()));
                  consumer.accept(counts);
                }));
  }

  public void close() {
    isClosed = true;
    routeUpdate.cancel(false);
    subscription.cancel();
    group.stopSenders();
    session.cancelHandshake();
  }

  private void addBatches(TaskId task, List<StreamBatch> batches, boolean isFlush) {
    PartitionSender sender = getSender(task, batches.get(0).start());
    batches.forEach(sender::addBatch);
    if (isFlush) {
      sender.requestFlush(batches.get(batches.size() - 1).end().recordCount());
    }
  }

  private PartitionSender getSender(TaskId task, StreamPosition start) {
    PartitionSender sender = senders.get(task);
    if (sender == null) {
      sender = new PartitionSender(session, task, ProducerRequest.NO_GRANT, start);
      senders.put(task, sender);
      group.addSender(sender);
    }
    return sender;
  }

  private void runGuarded(Runnable step) {
    try {
      if (!isClosed) {
        step.run();
      }
    } catch (RequestException e) {
      close();
      listener.onFailure(e);
    }
  }
}
