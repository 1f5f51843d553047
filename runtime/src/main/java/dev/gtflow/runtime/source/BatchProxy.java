package dev.gtflow.runtime.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.BatchBundle;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StatusBundle;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.node.NodeServices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Forwards the bundles of small producers to their tasks' owners, and the statuses back, so that
 * each such producer costs one frame each way, and each pair of nodes one for all of them. It keeps
 * nothing beyond its outgoing frames, and acknowledges nothing itself. Main loop only.
 */
final class BatchProxy {
  private static final long NODE_DELAY_NANOS = MILLISECONDS.toNanos(2);

  /** Tasks checkpoint at the same times, so this gathers most of a producer's statuses. */
  private static final long CLIENT_DELAY_NANOS = MILLISECONDS.toNanos(150);

  private static final int MAX_FRAME_ITEMS = 128;

  /** Beyond this, batches are dropped, and their producers send them to the owner directly. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  record AddressedBatch(Peer producer, ProduceBatch batch) {}

  record AddressedStatus(Peer producer, ProduceStatus status) {}

  @MessageType(id = 417)
  record ForwardedBatches(List<AddressedBatch> batches) implements Message {}

  @MessageType(id = 418)
  record ForwardedStatuses(List<AddressedStatus> statuses) implements Message {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final ClusterView cluster;
  private final Coalescer<AddressedBatch> batchesToOwners =
      new Coalescer<>(NODE_DELAY_NANOS, ForwardedBatches::new);
  private final Coalescer<AddressedStatus> statusesToProxies =
      new Coalescer<>(0, ForwardedStatuses::new);
  private final Coalescer<ProduceStatus> statusesToProducers =
      new Coalescer<>(CLIENT_DELAY_NANOS, StatusBundle::new);

  BatchProxy(NodeServices services) {
    loop = services.environment().getMainLoop();
    messenger = services.messenger();
    cluster = services.cluster();
  }

  /** Starts to pass the batches for this node's tasks to {@code receiver}. */
  void start(BiConsumer<ReplyRoute, ProduceBatch> receiver) {
    messenger.subscribe(
        ProduceBatch.class,
        Permission.PRODUCE,
        (producer, batch) -> receiver.accept(new ReplyRoute(producer, null), batch));
    messenger.subscribe(
        BatchBundle.class,
        Permission.PRODUCE,
        (producer, bundle) -> forwardBundle(producer, bundle, receiver));
    messenger.subscribe(
        ForwardedBatches.class,
        Permission.NODE,
        (proxy, message) ->
            message
                .batches()
                .forEach(
                    item -> receiver.accept(new ReplyRoute(item.producer(), proxy), item.batch())));
    messenger.subscribe(
        ForwardedStatuses.class,
        Permission.NODE,
        (owner, message) ->
            message
                .statuses()
                .forEach(item -> statusesToProducers.addItem(item.producer(), item.status())));
  }

  void sendStatus(ReplyRoute route, ProduceStatus status) {
    if (route.proxy() == null) {
      messenger.send(route.producer(), status);
    } else {
      statusesToProxies.addItem(route.proxy(), new AddressedStatus(route.producer(), status));
    }
  }

  private void forwardBundle(
      Peer producer, BatchBundle bundle, BiConsumer<ReplyRoute, ProduceBatch> receiver) {
    Peer localPeer = messenger.getLocalPeer();
    for (ProduceBatch batch : bundle.batches()) {
      Peer owner = cluster.findOwnerAddress(batch.partition().task()).orElse(localPeer);
      if (owner.equals(localPeer) || !isSmall(batch)) {
        receiver.accept(new ReplyRoute(producer, localPeer), batch);
      } else if (messenger.getQueuedBytes(owner) < MAX_QUEUED_BYTES) {
        batchesToOwners.addItem(owner, new AddressedBatch(producer, batch));
      }
    }
  }

  /** Keeps a forwarded frame within the frame limit, whatever a client sends. */
  private static boolean isSmall(ProduceBatch batch) {
    return batch.batch().records().length() <= BatchBundle.MAX_RECORD_BYTES
        && batch.partition().sourceName().length() <= ProducerRequest.MAX_ID_LENGTH;
  }

  /** Sends the items that are added for a peer within a delay as one message. */
  private final class Coalescer<T> {
    private final long delayNanos;
    private final Function<List<T>, Message> messageFactory;
    private final Map<Peer, List<T>> itemsByPeer = new LinkedHashMap<>();
    private boolean isSendScheduled;

    Coalescer(long delayNanos, Function<List<T>, Message> messageFactory) {
      this.delayNanos = delayNanos;
      this.messageFactory = messageFactory;
    }

    void addItem(Peer peer, T item) {
      List<T> items = itemsByPeer.computeIfAbsent(peer, unused -> new ArrayList<>());
      items.add(item);
      if (items.size() == MAX_FRAME_ITEMS) {
        itemsByPeer.remove(peer);
        messenger.send(peer, messageFactory.apply(items));
      } else if (!isSendScheduled) {
        isSendScheduled = true;
        loop.schedule(delayNanos, this::sendItems);
      }
    }

    private void sendItems() {
      isSendScheduled = false;
      itemsByPeer.forEach((peer, items) -> messenger.send(peer, messageFactory.apply(items)));
      itemsByPeer.clear();
    }
  }
}
