package dev.gtflow.protocol.forward;

import static dev.gtflow.protocol.forward.ForwardMessages.NO_SEQUENCE;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.forward.ForwardMessages.ForwardRequest;
import dev.gtflow.protocol.forward.ForwardMessages.ForwardedFrames;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.FrameRouter;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends the small frames of a machine's workers through its server, so that a worker makes one
 * write for all of its targets, and a target one read for each machine. See journal/forwarding.md.
 *
 * <p>A frame is not changed on the way, and only its target acknowledges it. The server and the
 * target both drop it unless their metadata shows its origin as running. Main loop only.
 */
public final class ForwardingService implements FrameRouter {
  /** Copying a larger frame twice more costs more than its own write. */
  static final int MAX_FRAME_BYTES = 8 << 10;

  /** The server through which a process's last forwarded frame arrived. */
  private record ReplyPath(Peer server, long receiveNanos) {}

  private final EventLoop loop;
  private final Network network;
  private final Messenger messenger;
  private final ClusterView view;
  private final ForwardingClient client;
  private final ForwardingServer server;
  private final Counter frameCounter;
  private final Map<Peer, ReplyPath> replyPaths = new HashMap<>();
  private final Map<Peer, WireWriter> unsentReplies = new LinkedHashMap<>();
  private @Nullable ProcessDirectory cachedDirectory;

  public ForwardingService(
      Environment environment, Messenger messenger, ClusterView view, Metrics metrics) {
    this.messenger = messenger;
    this.view = view;
    loop = environment.getMainLoop();
    network = environment.getNetwork();
    client = new ForwardingClient(loop, messenger, view.getLocalStartId(), this::sendDirectly);
    server = new ForwardingServer(loop, messenger);
    frameCounter =
        metrics.counter(
            "gtflow_forwarded_frames_total", "Frames that arrived through another node.");
  }

  public void start() {
    messenger.subscribe(ForwardRequest.class, Permission.NODE, this::handleRequest);
    messenger.subscribe(ForwardedFrames.class, Permission.NODE, this::handleFrames);
    messenger.addDisconnectListener(
        (peer, cause, detail) -> {
          if (!peer.isClient()) {
            client.handleDisconnect(peer);
            replyPaths.values().removeIf(path -> path.server().equals(peer));
          }
        });
    view.addListener(() -> cachedDirectory = null);
    messenger.setRouter(this);
  }

  @Override
  public boolean tryForwardFrame(Peer target, List<Bytes> parts, boolean isReply) {
    if (Bytes.sumLengths(parts) > MAX_FRAME_BYTES) {
      return false;
    }
    if (isReply) {
      return tryForwardReply(target, parts);
    }
    NodeInfo forwarder = getDirectory().findForwarder();
    NodeInfo node = getDirectory().findNode(target);
    return forwarder != null
        && node != null
        && client.tryForwardFrame(forwarder.address(), node, parts);
  }

  private boolean tryForwardReply(Peer target, List<Bytes> parts) {
    ReplyPath path = replyPaths.get(target);
    if (path == null
        || (path.receiveNanos() < network.getLastReceiveNanos(target)
            && !path.server().equals(network.getLocalPeer()))) {
      return false;
    }
    NodeInfo node = getDirectory().findNode(target);
    if (node == null) {
      return false;
    }
    if (unsentReplies.isEmpty()) {
      loop.execute(this::sendReplies);
    }
    WireWriter bundle = unsentReplies.computeIfAbsent(path.server(), peer -> new WireWriter());
    ForwardMessages.appendFrame(bundle, node.startId(), parts);
    return true;
  }

  private void sendReplies() {
    unsentReplies.forEach(
        (peer, bundle) ->
            messenger.send(
                peer, new ForwardRequest(view.getLocalStartId(), NO_SEQUENCE, bundle.toBytes())));
    unsentReplies.clear();
  }

  private void sendDirectly(Bytes frame, long targetStartId) {
    NodeInfo target = getDirectory().findNode(targetStartId);
    if (target != null) {
      network.send(target.address(), List.of(frame), /* isUrgent= */ false);
    }
  }

  private void handleRequest(Peer sender, ForwardRequest request) {
    NodeInfo origin = getDirectory().findNode(request.originStartId());
    if (origin != null && origin.address().equals(sender)) {
      server.handleRequest(origin, request, getDirectory());
    }
  }

  private void handleFrames(Peer sender, ForwardedFrames frames) {
    if (frames.targetStartId() != view.getLocalStartId()) {
      return;
    }
    client.handleReceipt(frames.receipt());
    ReplyPath path = new ReplyPath(sender, loop.nowNanos());
    ForwardMessages.forEachFrame(
        frames.bundle(),
        (frame, originStartId) -> {
          NodeInfo origin = getDirectory().findNode(originStartId);
          if (origin != null) {
            frameCounter.increment();
            replyPaths.put(origin.address(), path);
            // A copy, because a retained slice would keep the whole bundle in memory.
            messenger.deliverForwardedFrame(origin.address(), Bytes.wrap(frame.toArray()));
          }
        });
  }

  private ProcessDirectory getDirectory() {
    ProcessDirectory directory = cachedDirectory;
    if (directory == null) {
      ProcessDirectory created = new ProcessDirectory(view);
      replyPaths.keySet().removeIf(address -> created.findNode(address) == null);
      cachedDirectory = created;
      return created;
    }
    return directory;
  }
}
