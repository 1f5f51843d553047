package dev.gtflow.client.producer;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A producer for a task that has partitioned its batches itself. Each partition is claimed, sent to
 * and acknowledged independently of the others. Main loop only.
 */
public final class BatchForwarder {
  /** Receives the outcomes, on the main loop. */
  public interface Listener {
    /** Reports what a task has stored from earlier instances. */
    void onGrant(TaskId task, ProducerRequest.Response grant);

    void onAcknowledged(TaskId task, long sequence);

    /** Reports a permanent failure, which has ended the forwarder. */
    void onFailure(RequestException failure);
  }

  private final ProducerSession session;
  private final Listener listener;
  private final SenderGroup group;
  private final Cancellable subscription;
  private final Map<TaskId, PartitionSender> senders = new HashMap<>();
  private final List<CompletableFuture<?>> calls = new ArrayList<>();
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
            sender -> listener.onAcknowledged(sender.getTask(), sender.getAcknowledgedSequence()));
    subscription = routes.addListener(() -> runGuarded(group::followRoutes));
  }

  /** Sends batches to partitions that are claimed. */
  public void forwardBatches(Map<TaskId, List<StreamBatch>> batchesByTask, boolean isFlush) {
    runGuarded(
        () -> {
          batchesByTask.forEach((task, batches) -> addBatches(task, batches, isFlush));
          group.sendBatches();
        });
  }

  /** Fences earlier instances at a partition, and reports its position. */
  public void claimPartition(TaskId task) {
    awaitCall(
        session.claimPartition(task),
        grant -> {
          PartitionSender sender =
              new PartitionSender(session, task, grant.grantId(), grant.position());
          senders.put(task, sender);
          group.addSender(sender);
          listener.onGrant(task, grant);
        });
  }

  public void close() {
    isClosed = true;
    calls.forEach(call -> call.cancel(false));
    subscription.cancel();
    group.stopSenders();
  }

  private void addBatches(TaskId task, List<StreamBatch> batches, boolean isFlush) {
    PartitionSender sender = requireNonNull(senders.get(task));
    batches.forEach(sender::addBatch);
    if (isFlush) {
      sender.requestFlush(batches.get(batches.size() - 1).end().sequence());
    }
  }

  private <T> void awaitCall(CompletableFuture<T> call, Consumer<T> consumer) {
    calls.add(call);
    Futures.onCompletion(
        call,
        (result, cause) ->
            runGuarded(
                () -> {
                  if (cause != null) {
                    throw RequestException.from(cause);
                  }
                  consumer.accept(result);
                }));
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
