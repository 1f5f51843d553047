package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's links, and what they share. */
final class LinkTable {
  private static final long MAX_RETAINED_BYTES = 16 << 20;

  private final HopTimers timers;
  private final EventLoop loop;
  private final Network network;
  private final Messenger messenger;
  private final ClusterView view;
  private final Consumer<Link> timeoutHandler;
  private final long maxRetainedBytes;
  private final ReceiptTimeouts timeouts = new ReceiptTimeouts();
  private final LongObjectMap<Link> linksByStartId = new LongObjectHashMap<>();
  private final List<WriteQueue> queues;
  private long historyId;
  private boolean isReadyToRelay;
  private long retainedBytes;

  /** Common to all links, since one may be dropped and created again during its neighbor's run. */
  private long lastSequence;

  LinkTable(
      Environment environment,
      Messenger messenger,
      ClusterView view,
      Consumer<Link> timeoutHandler,
      Metrics metrics) {
    timers = new HopTimers(metrics);
    this.messenger = messenger;
    this.view = view;
    this.timeoutHandler = timeoutHandler;
    loop = environment.getMainLoop();
    network = environment.getNetwork();
    queues =
        Stream.of(Traffic.values())
            .map(traffic -> new WriteQueue(environment.getMainLoop(), traffic, metrics))
            .toList();
    maxRetainedBytes =
        Math.min(MAX_RETAINED_BYTES, environment.getMemoryBudget().getLimitBytes() / 8);
  }

  Link getLink(CellMap.Entry neighbor) {
    Link link = linksByStartId.get(neighbor.startId);
    if (link == null) {
      link = new Link(this, neighbor.node);
      linksByStartId.put(neighbor.startId, link);
    }
    return link;
  }

  @Nullable Link findLink(CellMap.Entry neighbor) {
    return linksByStartId.get(neighbor.startId);
  }

  List<Link> listLinks() {
    return List.copyOf(linksByStartId.values());
  }

  void removeLink(Link link) {
    linksByStartId.remove(link.getNeighbor().startId());
  }

  long getHistoryId() {
    return historyId;
  }

  /** A change drops all links, whose frames would otherwise leave under {@code newHistoryId}. */
  void setHistoryId(long newHistoryId) {
    if (newHistoryId != historyId) {
      historyId = newHistoryId;
      linksByStartId.values().forEach(Link::takeUnconfirmedFrames);
      linksByStartId.clear();
    }
  }

  ReceiptTimeouts getTimeouts() {
    return timeouts;
  }

  HopTimers getTimers() {
    return timers;
  }

  long nowNanos() {
    return loop.nowNanos();
  }

  Cancellable schedule(long delayNanos, Runnable action) {
    return loop.schedule(delayNanos, action);
  }

  boolean isConnected(NodeInfo node) {
    return network.getLastReceiveNanos(node.address()) != Network.NEVER;
  }

  long getIdleNanos(NodeInfo node) {
    return nowNanos() - network.getLastReceiveNanos(node.address());
  }

  boolean isReadyToRelay() {
    return isReadyToRelay;
  }

  void setReadyToRelay(boolean isReady) {
    isReadyToRelay = isReady;
  }

  long getSocketQueueBytes(NodeInfo neighbor) {
    return network.getQueuedBytes(neighbor.address());
  }

  long takeSequence() {
    return ++lastSequence;
  }

  boolean canRetain() {
    return retainedBytes < maxRetainedBytes;
  }

  void addRetainedBytes(long byteCount) {
    retainedBytes += byteCount;
  }

  void handleTimeout(Link link) {
    timeoutHandler.accept(link);
  }

  void sendBundle(
      NodeInfo neighbor,
      long sequence,
      long receipt,
      long receiptAgeNanos,
      boolean isReceiptUrgent,
      Bytes frames) {
    messenger.send(
        neighbor.address(),
        new Bundle(
            view.getLocalStartId(),
            neighbor.startId(),
            historyId,
            sequence,
            receipt,
            NANOSECONDS.toMicros(receiptAgeNanos),
            isReceiptUrgent,
            isReadyToRelay,
            frames));
  }

  WriteQueue getQueue(Traffic traffic) {
    return queues.get(traffic.ordinal());
  }
}
