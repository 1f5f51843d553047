package dev.gtflow.control.raft;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * Carries Raft messages along routes that their origin chooses, and relays those of other voters.
 *
 * <p>A route lists the servers between the origin of a request and its targets, and replies return
 * along it. Its last server, the relay, sends the request to each target and forwards the replies
 * in batches. A relay holds no Raft state and answers for nobody, so to Raft it is only a network
 * that may lose, repeat or reorder messages.
 */
final class RaftNetwork {
  /** A request on its way to the relay. */
  @MessageType(id = 101, urgent = true)
  record RelayRequest(Sender sender, List<Peer> route, List<Voter> targets, RaftMessage message)
      implements Message {}

  /** A request on its last hop. Any other incarnation at the target's address ignores it. */
  @MessageType(id = 102, urgent = true)
  record Request(Sender sender, List<Peer> route, Member target, RaftMessage message)
      implements Message {}

  /** Without {@code replies}, it only shows that the route works. */
  @MessageType(id = 103, urgent = true)
  record ReplyBatch(Voter origin, List<Peer> route, List<Reply> replies) implements Message {}

  record Reply(Sender sender, RaftMessage message) {}

  /** The sender has lost the connection over which it got the leader's requests. */
  @MessageType(id = 104, urgent = true)
  record UpstreamClosed() implements Message {}

  /** Opens a connection between neighbors. */
  @MessageType(id = 105, urgent = true)
  record Connect(boolean isReply) implements Message {}

  /** Consumes what is addressed to the local voter. */
  interface Receiver {
    void handleRequest(Request request);

    void handleReplies(List<Peer> route, List<Reply> replies);

    /** Learns that no more requests will arrive through {@code peer}. */
    void handleClosedRoute(Peer peer);
  }

  private record BatchKey(Voter origin, List<Peer> route) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final Supplier<Sender> localSender;
  private final BiPredicate<Sender, RaftMessage> senderFilter;
  private final Map<BatchKey, List<Reply>> openBatches = new HashMap<>();
  private final Set<Peer> downstreamPeers = new LinkedHashSet<>();

  /** Messages that {@code senderFilter} rejects are neither received nor relayed. */
  RaftNetwork(
      EventLoop loop,
      Messenger messenger,
      Supplier<Sender> localSender,
      BiPredicate<Sender, RaftMessage> senderFilter) {
    this.loop = loop;
    this.messenger = messenger;
    this.localSender = localSender;
    this.senderFilter = senderFilter;
  }

  void start(Receiver receiver) {
    messenger.subscribe(
        RelayRequest.class, Permission.NODE, (peer, request) -> relayRequest(request));
    messenger.subscribe(
        Request.class,
        Permission.NODE,
        (peer, request) -> {
          if (senderFilter.test(request.sender(), request.message()) && isLocal(request.target())) {
            receiver.handleRequest(request);
          }
        });
    messenger.subscribe(
        ReplyBatch.class, Permission.NODE, (peer, batch) -> routeReplies(batch, receiver));
    messenger.subscribe(
        UpstreamClosed.class, Permission.NODE, (peer, notice) -> receiver.handleClosedRoute(peer));
    messenger.subscribe(
        Connect.class,
        Permission.NODE,
        (peer, connect) -> {
          if (!connect.isReply()) {
            messenger.send(peer, new Connect(true));
          }
        });
    messenger.addDisconnectListener(
        (peer, cause, detail) -> {
          if (cause == DisconnectCause.CLOSED || cause == DisconnectCause.REFUSED) {
            receiver.handleClosedRoute(peer);
          }
        });
  }

  /** Sends {@code message} to each target; directly if {@code route} is empty. */
  void sendRequest(List<Peer> route, List<Voter> targets, RaftMessage message) {
    RelayRequest request = new RelayRequest(localSender.get(), route, targets, message);
    if (route.isEmpty()) {
      deliverRequest(request, messenger::send);
    } else {
      messenger.send(route.get(0), request);
    }
  }

  void sendReply(Voter origin, List<Peer> route, RaftMessage message) {
    messenger.send(
        getPreviousHop(origin, route, route.size()),
        new ReplyBatch(origin, route, List.of(new Reply(localSender.get(), message))));
  }

  /** Passes a closed connection on to the servers that got requests through this one. */
  void closeDownstreamRoutes() {
    downstreamPeers.stream()
        .filter(this::isConnected)
        .forEach(peer -> messenger.send(peer, new UpstreamClosed()));
    downstreamPeers.clear();
  }

  boolean isConnected(Peer peer) {
    return messenger.getLastReceiveNanos(peer) != Network.NEVER;
  }

  void connectTo(Peer peer) {
    messenger.send(peer, new Connect(false));
  }

  /** Returns the server from which this one got {@code request}, also if it is its own relay. */
  Peer getUpstream(Request request) {
    List<Peer> route = request.route();
    int hopIndex = route.indexOf(messenger.getLocalPeer());
    return getPreviousHop(request.sender().voter(), route, hopIndex < 0 ? route.size() : hopIndex);
  }

  private static Peer getPreviousHop(Voter origin, List<Peer> route, int hopIndex) {
    return hopIndex == 0 ? origin.address() : route.get(hopIndex - 1);
  }

  private boolean isLocal(Member member) {
    return member.equals(localSender.get().voter().toMember());
  }

  private void relayRequest(RelayRequest request) {
    List<Peer> route = request.route();
    int hopIndex = route.indexOf(messenger.getLocalPeer());
    if (hopIndex < 0 || !senderFilter.test(request.sender(), request.message())) {
      return;
    }
    if (hopIndex < route.size() - 1) {
      sendDownstream(route.get(hopIndex + 1), request);
    } else {
      deliverRequest(request, this::sendDownstream);
      openBatch(new BatchKey(request.sender().voter(), route));
    }
  }

  private static void deliverRequest(RelayRequest request, BiConsumer<Peer, Message> output) {
    for (Voter target : request.targets()) {
      output.accept(
          target.address(),
          new Request(request.sender(), request.route(), target.toMember(), request.message()));
    }
  }

  private void sendDownstream(Peer peer, Message message) {
    downstreamPeers.add(peer);
    messenger.send(peer, message);
  }

  private void routeReplies(ReplyBatch batch, Receiver receiver) {
    List<Peer> route = batch.route();
    int hopIndex = route.indexOf(messenger.getLocalPeer());
    if (isLocal(batch.origin().toMember())) {
      receiver.handleReplies(
          route,
          batch.replies().stream()
              .filter(reply -> senderFilter.test(reply.sender(), reply.message()))
              .toList());
    } else if (hopIndex >= 0 && hopIndex == route.size() - 1) {
      openBatch(new BatchKey(batch.origin(), route)).addAll(batch.replies());
    } else if (hopIndex >= 0) {
      messenger.send(getPreviousHop(batch.origin(), route, hopIndex), batch);
    }
  }

  private List<Reply> openBatch(BatchKey key) {
    return openBatches.computeIfAbsent(
        key,
        absent -> {
          loop.schedule(RaftSettings.RELAY_LINGER_NANOS, () -> flushBatch(key));
          return new ArrayList<>();
        });
  }

  private void flushBatch(BatchKey key) {
    messenger.send(
        getPreviousHop(key.origin(), key.route(), key.route().size() - 1),
        new ReplyBatch(key.origin(), key.route(), requireNonNull(openBatches.remove(key))));
  }
}
