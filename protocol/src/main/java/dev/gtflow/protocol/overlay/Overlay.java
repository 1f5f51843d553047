package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.overlay.CellMap.Entry;
import dev.gtflow.protocol.overlay.Link.Health;
import dev.gtflow.protocol.overlay.RoutedFrame.Service;
import dev.gtflow.protocol.rpc.FrameRouter;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends small frames through a relay of the origin's cell and one of the target's, so that a node's
 * writes and connections grow at most with the square root of the cluster's size. Each node chooses
 * the next hop from its own metadata and its own links' health. See journal/overlay.md.
 *
 * <p>A multicast travels as one frame for each cell, whose relay builds each target's frame. Only a
 * frame's target acknowledges it, so the overlay may lose, repeat or reorder frames. Every hop
 * drops a frame unless its metadata shows both the origin and the target as running. Main loop
 * only.
 */
public final class Overlay implements FrameRouter {
  /** A larger frame costs its relays more than its own write and connection cost its origin. */
  private static final int MAX_FRAME_BYTES = 64 << 10;

  /** The same for the workers of a small cluster, whose connections are few. */
  private static final int MAX_WORKER_FRAME_BYTES = 8 << 10;

  private static final long MAX_WORKER_BYTES_PER_SECOND = 1 << 20;

  /**
   * Larger frames have a rate of their own, so their bursts move no small frame to other relays.
   */
  private static final int MAX_LIGHT_FRAME_BYTES = 1 << 10;

  /** About what the remaining hops of a rerouted frame and of its reply take. */
  private static final long TRANSIT_NANOS = MILLISECONDS.toNanos(150);

  /** The traffic of one origin that one relay of its cell takes. It carries all origins' shares. */
  private static final long BYTES_PER_SECOND_PER_RELAY = 512 << 10;

  /** A tick's shards pass a relay at once, and commits wait for all of their bytes. */
  private static final long SHARD_BYTES_PER_SECOND_PER_RELAY = 256 << 10;

  private static final int MIN_SHARD_RELAY_COUNT = 2;

  /** The frames that this node has got from {@code link} in one bundle. */
  private record Arrival(Link link, long sequence) {}

  /** Holds a relay's own shards until it passes on those of its cell. */
  private final class LocalOutput extends WriteQueue.Output {
    private WireWriter frames = new WireWriter();

    @Override
    boolean flush(Traffic traffic) {
      // The writes of this pass come first.
      loop.schedule(0, this::deliverFrames);
      return false;
    }

    private void deliverFrames() {
      Bytes released = frames.toBytes();
      frames = new WireWriter(released.length());
      routeFrames(released, localStartId, 1, null);
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final ClusterView view;
  private final Topology topology;
  private final Consumer<String> silenceListener;
  private final LinkTable links;
  private final RelaySelector selector;
  private final StandbyLinks standbyLinks;
  private final LocalOutput localOutput = new LocalOutput();
  private final RateMeter lightRate = new RateMeter();
  private final RateMeter shardRate = new RateMeter();
  private final RateMeter bulkRate = new RateMeter();
  private final long localStartId;
  private final Counter deliveryCounter;
  private final Counter relayCounter;
  private final Counter timeoutCounter;
  private CellMap cells;

  /** {@code silenceListener} gets the identifier of a neighbor whose receipt has timed out. */
  public Overlay(
      Environment environment,
      Messenger messenger,
      ClusterView view,
      Topology topology,
      Consumer<String> silenceListener,
      Metrics metrics) {
    this.messenger = messenger;
    this.view = view;
    this.topology = topology;
    this.silenceListener = silenceListener;
    loop = environment.getMainLoop();
    links = new LinkTable(environment, messenger, view, this::handleTimeout, metrics);
    selector = new RelaySelector(links);
    localStartId = view.getLocalStartId();
    cells = new CellMap(view, topology);
    standbyLinks = new StandbyLinks(links, () -> cells, localStartId);
    links.setHistoryId(view.getHistoryId());
    deliveryCounter =
        metrics.counter("gtflow_forwarded_frames_total", "Frames that arrived in a bundle.");
    relayCounter =
        metrics.counter("gtflow_relayed_frames_total", "Frames passed on for other nodes.");
    timeoutCounter =
        metrics.counter("gtflow_relay_timeouts_total", "Receipts of neighbors that timed out.");
  }

  public void start() {
    messenger.subscribe(Bundle.class, Permission.NODE, this::handleBundle);
    messenger.addDisconnectListener((peer, cause, detail) -> handleDisconnect(peer));
    view.addListener(this::handleViewChange);
    messenger.setRouter(this);
  }

  @Override
  public boolean tryForwardFrame(Peer address, List<Bytes> parts, Route route) {
    Entry target = cells.findEntry(address);
    long byteCount = Bytes.sumLengths(parts);
    if (target == null || byteCount > MAX_FRAME_BYTES) {
      return false;
    }
    Entry local = cells.findRunningEntry(localStartId);
    if (local == null || !target.node.isRunning()) {
      // No relay would take the frame. After a mass failure, hundreds of dials would be in vain.
      return cells.isSparse() && !links.isConnected(target.node);
    }
    RateMeter meter = byteCount <= MAX_LIGHT_FRAME_BYTES ? lightRate : bulkRate;
    long rate = meter.getBytesPerSecond(loop.nowNanos());
    if (!cells.isSparse() && !isCombinable(local, target, byteCount, rate, route)) {
      return false;
    }
    meter.addBytes(byteCount);
    Service service = route == Route.SECONDARY ? Service.SECONDARY : Service.PRIMARY;
    forwardFrame(
        new RoutedFrame(
            localStartId,
            target.startId,
            /* isMulticast= */ false,
            selectColumn(target, rate / BYTES_PER_SECOND_PER_RELAY),
            service,
            RoutedFrame.UPLINK,
            parts),
        local,
        target,
        null);
    return true;
  }

  @Override
  public BitSet forwardMulticast(
      List<Peer> addresses,
      Bytes prefix,
      IntFunction<Bytes> suffixes,
      Route route,
      boolean isUrgent) {
    BitSet takenMask = new BitSet(addresses.size());
    Entry local = cells.findRunningEntry(localStartId);
    if (local == null || !cells.isSparse()) {
      return takenMask;
    }
    Service primary = isUrgent ? Service.PRIMARY : Service.DEFERRABLE;
    Service service = route == Route.SECONDARY ? Service.SECONDARY : primary;
    MulticastBuilder builder =
        new MulticastBuilder(
            localStartId, service, prefix, frame -> forwardMulticast(frame, local, null));
    RateMeter meter = isUrgent ? lightRate : shardRate;
    long rate = meter.getBytesPerSecond(loop.nowNanos());
    long load =
        isUrgent
            ? rate / BYTES_PER_SECOND_PER_RELAY
            : Math.max(MIN_SHARD_RELAY_COUNT / 2, rate / SHARD_BYTES_PER_SECOND_PER_RELAY);
    for (int index = 0; index < addresses.size(); index++) {
      Entry target = cells.findEntry(addresses.get(index));
      // This node's own shard takes the relay too, and so shares the sync of the others.
      if (target == null
          || !target.isRunning
          || (target == local && service != Service.DEFERRABLE)) {
        continue;
      }
      Bytes suffix = suffixes.apply(index);
      if (suffix.length() <= MAX_FRAME_BYTES) {
        builder.addTarget(target, selectColumn(target, load), suffix);
        meter.addBytes(suffix.length());
        takenMask.set(index);
      }
    }
    builder.sendFrames();
    return takenMask;
  }

  @Override
  public boolean isRelayed(Peer target, long byteCount) {
    return cells.isSparse() && byteCount <= MAX_FRAME_BYTES && cells.findEntry(target) != null;
  }

  @Override
  public long getQueuedBytes(Peer address) {
    if (!cells.isSparse()) {
      return 0;
    }
    Entry local = cells.findRunningEntry(localStartId);
    Entry target = cells.findEntry(address);
    if (local == null || target == null) {
      return 0;
    }
    int column =
        selectColumn(
            target, bulkRate.getBytesPerSecond(loop.nowNanos()) / BYTES_PER_SECOND_PER_RELAY);
    Entry relay = selector.findRelay(cells, local.cell, column, local, /* isSecondary= */ false);
    return relay == null || relay == target ? 0 : links.getSocketQueueBytes(relay.node);
  }

  @Override
  public long getRerouteNanos() {
    return cells.isSparse()
        ? ReceiptTimeouts.URGENT_DELAY_NANOS
            + links.getTimeouts().getMarginNanos()
            + ReceiptTimeouts.RECHECK_DELAY_NANOS
            + TRANSIT_NANOS
        : 0;
  }

  private static boolean isCombinable(
      Entry local, Entry target, long byteCount, long bytesPerSecond, Route route) {
    return route == Route.PRIMARY
        && (local.isCombined || target.isCombined)
        && byteCount <= MAX_WORKER_FRAME_BYTES
        && bytesPerSecond <= MAX_WORKER_BYTES_PER_SECOND;
  }

  private void handleBundle(Peer sender, Bundle bundle) {
    Entry neighbor = cells.findRunningEntry(bundle.senderStartId());
    // Without a receipt, the sender chooses another relay.
    if (neighbor == null
        || !neighbor.node.address().equals(sender)
        || bundle.receiverStartId() != localStartId
        || bundle.historyId() != links.getHistoryId()
        || cells.findRunningEntry(localStartId) == null) {
      return;
    }
    Link link = links.getLink(neighbor);
    link.handleBundle(bundle);
    routeFrames(bundle.frames(), localStartId, 1, new Arrival(link, bundle.sequence()));
  }

  /**
   * Returns the index, within each cell on the way, of the server that relays a frame. {@code load}
   * is the number of relays that the origin's traffic fills, rounded down.
   */
  private static int selectColumn(Entry target, long load) {
    // With powers of two, origins at different rates still share most relays.
    long relayCount = Long.highestOneBit(2 * load + 1);
    return (int) (target.column & (relayCount - 1));
  }

  private void routeFrames(
      Bytes frames, long receiverStartId, int stageIncrement, @Nullable Arrival arrival) {
    for (WireReader reader = new WireReader(frames); reader.hasRemaining(); ) {
      routeFrame(RoutedFrame.readFrame(reader, receiverStartId, stageIncrement), arrival);
    }
  }

  private void routeFrame(RoutedFrame frame, @Nullable Arrival arrival) {
    Entry local = cells.findRunningEntry(localStartId);
    Entry origin = cells.findRunningEntry(frame.originStartId());
    if (local == null || origin == null) {
      return;
    }
    if (frame.isAddressedTo(localStartId)) {
      deliverFrame(frame, origin);
      return;
    }
    if (origin != local) {
      relayCounter.increment();
    }
    if (frame.isMulticast()) {
      forwardMulticast(frame, local, arrival);
      return;
    }
    Entry target = cells.findRunningEntry(frame.destination());
    if (target != null) {
      forwardFrame(frame, local, target, arrival);
    }
  }

  private void deliverFrame(RoutedFrame frame, Entry origin) {
    deliveryCounter.increment();
    // A copy, because a retained slice would keep the whole bundle in memory.
    messenger.deliverForwardedFrame(
        origin.address,
        Bytes.concatenate(frame.parts()),
        frame.service() == Service.SECONDARY ? Route.SECONDARY : Route.PRIMARY);
  }

  private void forwardMulticast(RoutedFrame frame, Entry local, @Nullable Arrival arrival) {
    // The origin's map may have more cells. Each target's frame then finds its own way.
    boolean isCellKnown = frame.destination() < cells.getCellCount();
    if (!isCellKnown || !tryForwardToRelay(frame, local, (int) frame.destination(), arrival)) {
      splitMulticast(frame, local, arrival);
    }
  }

  private void splitMulticast(RoutedFrame multicast, Entry local, @Nullable Arrival arrival) {
    WireReader reader = new WireReader(multicast.parts().get(0));
    Bytes prefix = reader.readBytes();
    while (reader.hasRemaining()) {
      RoutedFrame frame = multicast.toUnicast(reader.readFixedLong(), prefix, reader.readBytes());
      Entry target = cells.findRunningEntry(frame.destination());
      if (target == local && frame.service() == Service.DEFERRABLE) {
        frame.writeTo(localOutput.frames, localStartId, frame.stage());
        links.getQueue(Traffic.SHARD_DOWNLINK).addOutput(localOutput, /* isTransit= */ true);
      } else if (target == local) {
        routeFrame(frame, arrival);
      } else if (target != null) {
        forwardFrame(frame, local, target, arrival);
      }
    }
  }

  private void forwardFrame(
      RoutedFrame frame, Entry local, Entry target, @Nullable Arrival arrival) {
    if (!tryForwardToRelay(frame, local, target.cell, arrival)) {
      forwardToTarget(frame, local, target, arrival);
    }
  }

  /** Skips each stage whose relay is this node, or that has no usable relay. */
  private boolean tryForwardToRelay(
      RoutedFrame frame, Entry local, int targetCell, @Nullable Arrival arrival) {
    boolean isSecondary = frame.service() == Service.SECONDARY;
    for (int stage = frame.stage(); stage < RoutedFrame.DOWNLINK; stage++) {
      int cell = stage == RoutedFrame.UPLINK ? local.cell : targetCell;
      if (stage == RoutedFrame.CROSSING && cell == local.cell) {
        break;
      }
      Entry relay = selector.findRelay(cells, cell, frame.column(), local, isSecondary);
      if (relay != null && relay != local) {
        queueFrame(links.getLink(relay), frame, stage, arrival, /* isAwaited= */ true);
        return true;
      }
    }
    return false;
  }

  private void forwardToTarget(
      RoutedFrame frame, Entry local, Entry target, @Nullable Arrival arrival) {
    int stage = Math.max(frame.stage(), RoutedFrame.DOWNLINK);
    Link link = links.getLink(target);
    if (link.checkHealth() == Health.SILENT && stage < RoutedFrame.LAST_STAGE) {
      Entry detour =
          selector.findDetour(cells.listRelays(target.cell, frame.column()), local, target);
      link = detour == null ? link : links.getLink(detour);
    }
    // A wave comes from the other cells' relays. This cell's frames skip a hop, and are early.
    queueFrame(link, frame, stage, arrival, /* isAwaited= */ frame.stage() == stage);
  }

  private void queueFrame(
      Link link, RoutedFrame frame, int stage, @Nullable Arrival arrival, boolean isAwaited) {
    Traffic traffic =
        cells.isSparse() ? Traffic.classifyFrame(frame.service(), stage) : Traffic.STANDARD;
    link.addFrame(frame, stage, traffic);
    WriteQueue queue = links.getQueue(traffic);
    queue.addOutput(link, /* isTransit= */ frame.originStartId() != localStartId);
    if (arrival != null) {
      queue.addSource(arrival.link().getSource(traffic), arrival.sequence(), isAwaited);
    }
  }

  private void handleTimeout(Link link) {
    timeoutCounter.increment();
    rerouteFrames(link);
    silenceListener.accept(link.getNeighbor().id());
  }

  private void handleDisconnect(Peer peer) {
    Entry neighbor = cells.findEntry(peer);
    Link link = neighbor == null ? null : links.findLink(neighbor);
    if (link != null) {
      rerouteFrames(link);
    }
  }

  private void rerouteFrames(Link link) {
    link.takeUnconfirmedFrames()
        .forEach(frames -> routeFrames(frames, link.getNeighbor().startId(), 0, null));
  }

  private void handleViewChange() {
    if (view.getHistoryId() != links.getHistoryId()) {
      localOutput.frames.reset();
    }
    links.setHistoryId(view.getHistoryId());
    if (!cells.isCurrent(view)) {
      replaceCells();
    }
  }

  private void replaceCells() {
    CellMap previous = cells;
    cells = new CellMap(view, topology);
    for (Link link : links.listLinks()) {
      if (cells.findRunningEntry(link.getNeighbor().startId()) == null) {
        links.removeLink(link);
        rerouteFrames(link);
      }
    }
    for (Entry entry : previous.getRunningEntries()) {
      if (cells.findRunningEntry(entry.node.startId()) == null) {
        standbyLinks.recordFailure();
        messenger.failRelayedCalls(entry.node.address());
      }
    }
    standbyLinks.scheduleRound();
  }
}
