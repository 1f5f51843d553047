package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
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
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's links, and when they write. All write in one pass, so a receipt leaves together with the
 * frames that it covers. The pause after a pass grows with its writes: more traffic makes bundles
 * larger, and not more frequent.
 */
final class LinkTable {
  /** How long a relay waits for the frames of other origins, whose ticks coincide. */
  private static final long COLLECTION_NANOS = MILLISECONDS.toNanos(3);

  /**
   * A write costs a small machine 0.1 to 0.2 ms, and its reply as much again. Twice this pause
   * saves a fifth of the CPU time, but has not run with faults; see journal/overlay.md.
   */
  private static final long PAUSE_NANOS_PER_WRITE =
      MICROSECONDS.toNanos(Long.getLong("gtflow.relayPauseMicros", 500));

  private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(2);
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(40);
  private static final long MAX_RETAINED_BYTES = 16 << 20;

  private final Environment environment;
  private final HopTimers timers;
  private final EventLoop loop;
  private final Network network;
  private final Messenger messenger;
  private final ClusterView view;
  private final Consumer<Link> timeoutHandler;
  private final long maxRetainedBytes;
  private final ReceiptTimeouts timeouts = new ReceiptTimeouts();
  private final LongObjectMap<Link> linksByStartId = new LongObjectHashMap<>();
  private final List<Link> unflushedLinks = new ArrayList<>();
  private long historyId;
  private long nextFlushNanos;
  private long retainedBytes;

  /** Common to all links, since one may be dropped and created again during its neighbor's run. */
  private long lastSequence;

  LinkTable(
      Environment environment,
      Messenger messenger,
      ClusterView view,
      Consumer<Link> timeoutHandler,
      Metrics metrics) {
    this.environment = environment;
    timers = new HopTimers(metrics);
    this.messenger = messenger;
    this.view = view;
    this.timeoutHandler = timeoutHandler;
    loop = environment.getMainLoop();
    network = environment.getNetwork();
    maxRetainedBytes =
        Math.min(MAX_RETAINED_BYTES, environment.getMemoryBudget().getLimitBytes() / 8);
  }

  Link getLink(NodeInfo neighbor) {
    Link link = linksByStartId.get(neighbor.startId());
    if (link == null) {
      link = new Link(this, neighbor);
      linksByStartId.put(neighbor.startId(), link);
    }
    return link;
  }

  @Nullable Link findLink(NodeInfo neighbor) {
    return linksByStartId.get(neighbor.startId());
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

  void recordTransit(Bundle bundle) {
    timers.recordTransitMillis(environment.getWallClockMillis() - bundle.wallClockMillis());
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
            environment.getWallClockMillis(),
            isReceiptUrgent,
            frames));
  }

  void scheduleFlush(Link link, boolean isTransit) {
    if (unflushedLinks.isEmpty()) {
      long delayNanos = Math.max(isTransit ? COLLECTION_NANOS : 0, nextFlushNanos - nowNanos());
      if (delayNanos > 0) {
        loop.schedule(delayNanos, this::flushLinks);
      } else {
        loop.execute(this::flushLinks);
      }
    }
    unflushedLinks.add(link);
  }

  private void flushLinks() {
    int writeCount = 0;
    for (Link link : unflushedLinks) {
      writeCount += link.flush() ? 1 : 0;
    }
    unflushedLinks.clear();
    nextFlushNanos =
        nowNanos()
            + Math.max(
                MIN_PAUSE_NANOS, Math.min(MAX_PAUSE_NANOS, writeCount * PAUSE_NANOS_PER_WRITE));
  }
}
