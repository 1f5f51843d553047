package dev.gtflow.client.producer;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

    /** Reports a later range map of the source's group. */
    void onRangeMap(RangeMap rangeMap);

    /** Reports a permanent failure, which has ended the forwarder. */
    void onFailure(RequestException failure);
  }

  private final ProducerSession session;
  private final Listener listener;
  private final SenderGroup group;
  private final Cancellable subscription;
  private final Map<TaskId, PartitionSender> senders = new HashMap<>();
  private long rangeMapVersion;
  private boolean isClosed;

  /** Creates a forwarder whose {@code epoch} is higher than that of every earlier instance. */
  public BatchForwarder(
      RouteWatcher routes,
      String sourceName,
      int groupId,
      String producerId,
      long epoch,
      Listener listener) {
    this.listener = listener;
    session = new ProducerSession(routes, sourceName, Optional.of(producerId), false, epoch);
    group =
        new SenderGroup(
            session,
            this::runGuarded,
            sender -> listener.onAcknowledged(sender.getTask(), sender.getAcknowledgedSequence()));
    Runnable routeListener = () -> runGuarded(() -> followRoutes(groupId));
    subscription = routes.addListener(routeListener);
    routes.getConnection().getLoop().execute(routeListener);
  }

  /** Sends batches to partitions that are claimed, and drops those for removed ones. */
  public void forwardBatches(Map<TaskId, List<StreamBatch>> batchesByTask, boolean isFlush) {
    runGuarded(
        () -> {
          batchesByTask.forEach((task, batches) -> addBatches(task, batches, isFlush));
          group.sendBatches();
        });
  }

  /** Fences earlier instances at a partition, and reports its position. */
  public void claimPartition(TaskId task) {
    if (isClosed) {
      return;
    }
    group.claimPartition(
        task,
        ProducerRequest.Action.CLAIM,
        grant -> {
          PartitionSender sender =
              new PartitionSender(session, task, grant.grantId(), grant.position());
          senders.put(task, sender);
          group.addSender(sender);
          listener.onGrant(task, grant);
        });
  }

  /** Ends the claim of a replaced task, and discards its batches. */
  public void removePartition(TaskId task) {
    group.removeSender(task);
    Optional.ofNullable(senders.remove(task)).ifPresent(PartitionSender::removeBatches);
  }

  public void close() {
    isClosed = true;
    subscription.cancel();
    group.stopSenders();
  }

  private void addBatches(TaskId task, List<StreamBatch> batches, boolean isFlush) {
    PartitionSender sender = senders.get(task);
    if (sender == null) {
      return;
    }
    batches.forEach(sender::addBatch);
    if (isFlush) {
      sender.requestFlush(batches.get(batches.size() - 1).end().sequence());
    }
  }

  private void followRoutes(int groupId) {
    group.followRoutes();
    if (session.routes.hasLayout(groupId)
        && session.routes.getRangeMap(groupId).version() > rangeMapVersion) {
      RangeMap rangeMap = session.routes.getRangeMap(groupId);
      rangeMapVersion = rangeMap.version();
      listener.onRangeMap(rangeMap);
    }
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
