package dev.gtflow.server.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.node.NodeServices;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds out whether other nodes can pass HTTP requests to this one's relays. Main loop only. */
final class EntryNodeMonitor {
  /** Below the time for which a source task waits for a relay task's input cutoff. */
  private static final long PING_TIMEOUT_NANOS = SECONDS.toNanos(1);

  @MessageType(id = 691, urgent = true)
  record PingEntryNode() implements Message {}

  record Pong() {}

  /** What may have happened to the requests that a node has accepted. */
  sealed interface Status {
    /** It passes them on. */
    record Reachable() implements Status {}

    /** It was removed, or its process has exited, which closed its clients' connections. */
    record Gone() implements Status {}

    /** It runs, but its link to this node is broken. */
    record Unreachable(String nodeId) implements Status {}

    /** It is paused, cut off or without power, since this steady time at the latest. */
    record Silent(String nodeId, long sinceMillis) implements Status {}
  }

  private final NodeServices services;
  private final Messenger messenger;
  private final Map<Peer, NodeInfo> nodesByAddress = new HashMap<>();
  private final Map<Peer, Long> downMillisByAddress = new HashMap<>();
  private final Set<Peer> refusingAddresses = new HashSet<>();
  private final Map<Peer, CompletableFuture<Boolean>> pingsByAddress = new HashMap<>();

  EntryNodeMonitor(NodeServices services) {
    this.services = services;
    messenger = services.messenger();
  }

  void start() {
    messenger.serve(
        PingEntryNode.class,
        Permission.NODE,
        (sender, ping) -> CompletableFuture.completedFuture(new Pong()));
    messenger.addDisconnectListener(
        (peer, cause, detail) -> {
          if (cause == DisconnectCause.REFUSED && downMillisByAddress.containsKey(peer)) {
            refusingAddresses.add(peer);
          }
        });
    services.cluster().addListener(this::updateNodes);
    updateNodes();
  }

  /** Never fails. */
  CompletableFuture<Map<Peer, Status>> checkNodes(List<Peer> addresses) {
    Map<Peer, Status> statuses = new HashMap<>();
    return CompletableFuture.allOf(
            addresses.stream()
                .map(address -> checkNode(address).thenAccept(each -> statuses.put(address, each)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> statuses);
  }

  private CompletableFuture<Status> checkNode(Peer address) {
    NodeInfo node = nodesByAddress.get(address);
    Long downMillis = downMillisByAddress.get(address);
    if (node == null || refusingAddresses.contains(address)) {
      return CompletableFuture.completedFuture(new Status.Gone());
    }
    long silenceNanos = services.getMainLoop().nowNanos() - messenger.getLastReceiveNanos(address);
    // An input cutoff trails by twice this delay.
    if (address.equals(messenger.getLocalPeer())
        || (downMillis == null && silenceNanos < ProduceBatch.BLOCK_REPORT_DELAY.toNanos())) {
      return CompletableFuture.completedFuture(new Status.Reachable());
    }
    // For a node that is down, this finds out whether its address refuses connections.
    CompletableFuture<Boolean> ping = pingNode(address);
    return downMillis == null
        ? ping.thenApply(
            hasAnswered -> hasAnswered ? new Status.Reachable() : new Status.Unreachable(node.id()))
        : CompletableFuture.completedFuture(new Status.Silent(node.id(), downMillis));
  }

  private CompletableFuture<Boolean> pingNode(Peer address) {
    return pingsByAddress.compute(
        address,
        (unused, previous) ->
            previous != null && !previous.isDone()
                ? previous
                : messenger
                    .call(address, new PingEntryNode(), Pong.class, PING_TIMEOUT_NANOS)
                    .handle((pong, failure) -> failure == null));
  }

  private void updateNodes() {
    nodesByAddress.clear();
    for (NodeInfo node : services.cluster().getNodes()) {
      // A new node may have the address of one that is down.
      nodesByAddress.merge(node.address(), node, (one, other) -> one.isRunning() ? one : other);
    }
    nodesByAddress.forEach(
        (address, node) -> {
          if (node.isRunning()) {
            downMillisByAddress.remove(address);
          } else {
            downMillisByAddress.putIfAbsent(address, services.clock().getSteadyMillis());
          }
        });
    downMillisByAddress.keySet().retainAll(nodesByAddress.keySet());
    refusingAddresses.retainAll(downMillisByAddress.keySet());
    pingsByAddress.values().removeIf(CompletableFuture::isDone);
  }
}
