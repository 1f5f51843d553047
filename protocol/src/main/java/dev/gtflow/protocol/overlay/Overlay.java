package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.overlay.CellMap.Entry;
import dev.gtflow.protocol.overlay.Link.Health;
import dev.gtflow.protocol.rpc.FrameRouter;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends small frames through a relay of the origin's cell and one of the target's, so that a node's
 * writes and connections grow at most with the square root of the cluster's size. Each node chooses
 * the next hop from its own metadata and its own links' health. See journal/overlay.md.
 *
 * <p>A frame is not changed on the way, and only its target acknowledges it, so the overlay may
 * lose, repeat or reorder frames. Every hop drops a frame unless its metadata shows both the origin
 * and the target as running. Main loop only.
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

  /** Standby connections wait until a series of metadata changes has probably ended. */
  private static final long STANDBY_DELAY_NANOS = SECONDS.toNanos(2);

  /** About what the remaining hops of a rerouted frame and of its reply take. */
  private static final long TRANSIT_NANOS = MILLISECONDS.toNanos(150);

  private static final List<Route> BOTH_ROUTES = List.of(Route.PRIMARY, Route.SECONDARY);

  private final EventLoop loop;
  private final Messenger messenger;
  private final ClusterView view;
  private final Topology topology;
  private final Consumer<String> silenceListener;
  private final LinkTable links;
  private final RelaySelector selector;
  private final DuplicateFilter duplicates = new DuplicateFilter();
  private final RateMeter lightRate = new RateMeter();
  private final RateMeter bulkRate = new RateMeter();
  private final long localStartId;
  private final Counter deliveryCounter;
  private final Counter relayCounter;
  private final Counter timeoutCounter;
  private CellMap cells;
  private boolean isStandbyScheduled;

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
    int column = topology.selectColumn(target.column, rate);
    long targetStartId = target.node.startId();
    boolean usesBothRoutes = cells.isSparse() && topology.usesBothRoutes(byteCount, rate);
    long number = usesBothRoutes ? duplicates.takeNumber(targetStartId) : RoutedFrame.NO_NUMBER;
    for (Route taken : usesBothRoutes ? BOTH_ROUTES : List.of(route)) {
      forwardFrame(
          new RoutedFrame(
              localStartId,
              targetStartId,
              number,
              column,
              taken == Route.SECONDARY,
              RoutedFrame.UPLINK,
              parts),
          local,
          target);
    }
    return true;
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
    int column = topology.selectColumn(target.column, bulkRate.getBytesPerSecond(loop.nowNanos()));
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
    links.recordTransit(bundle);
    links.getLink(neighbor.node).handleBundle(bundle);
    routeFrames(bundle.frames(), 1);
  }

  private void routeFrames(Bytes frames, int stageIncrement) {
    for (WireReader reader = new WireReader(frames); reader.hasRemaining(); ) {
      routeFrame(RoutedFrame.readFrame(reader, stageIncrement));
    }
  }

  private void routeFrame(RoutedFrame frame) {
    Entry local = cells.findRunningEntry(localStartId);
    Entry origin = cells.findRunningEntry(frame.originStartId());
    Entry target = cells.findRunningEntry(frame.targetStartId());
    if (local == null || origin == null || target == null) {
      return;
    }
    if (target == local) {
      deliverFrame(frame, origin);
    } else {
      if (origin != local) {
        relayCounter.increment();
      }
      forwardFrame(frame, local, target);
    }
  }

  private void deliverFrame(RoutedFrame frame, Entry origin) {
    boolean isDuplicated = frame.number() != RoutedFrame.NO_NUMBER;
    if (isDuplicated && !duplicates.admitFrame(frame.originStartId(), frame.number())) {
      return;
    }
    deliveryCounter.increment();
    // A copy, because a retained slice would keep the whole bundle in memory.
    messenger.deliverForwardedFrame(
        origin.node.address(),
        Bytes.wrap(frame.parts().get(0).toArray()),
        frame.isSecondary() && !isDuplicated ? Route.SECONDARY : Route.PRIMARY);
  }

  /** Skips each stage whose relay is this node, or that has no usable relay. */
  private void forwardFrame(RoutedFrame frame, Entry local, Entry target) {
    boolean isTransit = frame.originStartId() != localStartId;
    for (int stage = frame.stage(); stage < RoutedFrame.DOWNLINK; stage++) {
      int cell = stage == RoutedFrame.UPLINK ? local.cell : target.cell;
      if (stage == RoutedFrame.CROSSING && cell == local.cell) {
        break;
      }
      Entry relay = selector.findRelay(cells, cell, frame.column(), local, frame.isSecondary());
      if (relay != null && relay != local) {
        links.getLink(relay.node).addFrame(frame, stage, isTransit);
        return;
      }
    }
    int stage = Math.max(frame.stage(), RoutedFrame.DOWNLINK);
    Link link = links.getLink(target.node);
    if (link.checkHealth() == Health.SILENT && stage < RoutedFrame.LAST_STAGE) {
      Entry detour =
          selector.findDetour(cells.listRelays(target.cell, frame.column()), local, target);
      link = detour == null ? link : links.getLink(detour.node);
    }
    link.addFrame(frame, stage, isTransit);
  }

  private void handleTimeout(Link link) {
    timeoutCounter.increment();
    rerouteFrames(link.takeUnconfirmedFrames());
    silenceListener.accept(link.getNeighbor().id());
  }

  private void handleDisconnect(Peer peer) {
    Entry neighbor = cells.findEntry(peer);
    Link link = neighbor == null ? null : links.findLink(neighbor.node);
    if (link != null) {
      rerouteFrames(link.takeUnconfirmedFrames());
    }
  }

  private void rerouteFrames(List<Bytes> bundles) {
    bundles.forEach(frames -> routeFrames(frames, 0));
  }

  private void handleViewChange() {
    links.setHistoryId(view.getHistoryId());
    if (!cells.isCurrent(view)) {
      replaceCells();
    }
  }

  private void replaceCells() {
    CellMap previous = cells;
    cells = new CellMap(view, topology);
    List<Bytes> unconfirmedFrames = new ArrayList<>();
    for (Link link : links.listLinks()) {
      if (cells.findRunningEntry(link.getNeighbor().startId()) == null) {
        unconfirmedFrames.addAll(link.takeUnconfirmedFrames());
        links.removeLink(link);
      }
    }
    rerouteFrames(unconfirmedFrames);
    duplicates.forgetProcesses(startId -> cells.findRunningEntry(startId) == null);
    for (Entry entry : previous.getRunningEntries()) {
      if (cells.findRunningEntry(entry.node.startId()) == null) {
        messenger.failRelayedCalls(entry.node.address());
      }
    }
    if (cells.isSparse() && !isStandbyScheduled) {
      isStandbyScheduled = true;
      loop.schedule(STANDBY_DELAY_NANOS, this::openStandbyLinks);
    }
  }

  /** Connects the links of both routes, and those between them, which replace a failed relay. */
  private void openStandbyLinks() {
    isStandbyScheduled = false;
    Entry local = cells.findRunningEntry(localStartId);
    if (local == null || !cells.isSparse()) {
      return;
    }
    boolean isRelay = listFirstRelays(local.cell).contains(local);
    for (int cell = 0; cell < cells.getCellCount(); cell++) {
      if (isRelay || cell == local.cell) {
        for (Entry relay : listFirstRelays(cell)) {
          NodeInfo node = relay.node;
          if (relay != local && !links.isConnected(node)) {
            links.getLink(node).sendProbe();
          }
        }
      }
    }
  }

  private List<Entry> listFirstRelays(int cell) {
    List<Entry> relays = cells.listRelays(cell, 0);
    return relays.subList(0, Math.min(2, relays.size()));
  }
}
