package dev.gtflow.storage.witness;

import dev.gtflow.protocol.cluster.ServerAddress;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.storage.witness.WitnessMessages.PositionReply;
import dev.gtflow.storage.witness.WitnessMessages.QueryPosition;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks a starting server's witnesses until a quorum, and every reachable one, has answered. */
final class WitnessQuery {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Messenger messenger;
  private final QueryPosition request;
  private final Consumer<ServerPosition> observer;
  private final CompletableFuture<WitnessSet> result = new CompletableFuture<>();
  private final Set<ServerAddress> askedPeers = new HashSet<>();
  private final Set<ServerAddress> answeredPeers = new HashSet<>();
  private final Set<ServerAddress> unreachablePeers = new HashSet<>();
  private WitnessSet witnesses;

  WitnessQuery(
      EventLoop loop,
      Messenger messenger,
      WitnessSet witnesses,
      QueryPosition request,
      Consumer<ServerPosition> observer) {
    this.loop = loop;
    this.messenger = messenger;
    this.witnesses = witnesses;
    this.request = request;
    this.observer = observer;
  }

  /** Completes with the witnesses, as corrected by peers that have metadata. */
  CompletableFuture<WitnessSet> start() {
    advanceQuery();
    return result;
  }

  String describeProgress() {
    return "starting: waiting for %d other servers to verify the disk; %d have answered"
        .formatted(witnesses.quorum(), answeredPeers.size());
  }

  private void advanceQuery() {
    int answerCount = 0;
    boolean isAwaitingPeer = false;
    for (ServerAddress peer : witnesses.peers()) {
      if (askedPeers.add(peer)) {
        askPeer(peer);
      }
      if (answeredPeers.contains(peer)) {
        answerCount++;
      } else {
        isAwaitingPeer |= request.claim().isEmpty() && !unreachablePeers.contains(peer);
      }
    }
    if (answerCount >= witnesses.quorum() && !isAwaitingPeer) {
      result.complete(witnesses);
    }
  }

  private void askPeer(ServerAddress peer) {
    messenger
        .call(peer.address(), request, PositionReply.class, TIMEOUT_NANOS)
        .whenComplete((reply, failure) -> loop.execute(() -> handleReply(peer, reply)));
  }

  private void handleReply(ServerAddress peer, @Nullable PositionReply reply) {
    if (result.isDone()) {
      return;
    }
    if (reply == null) {
      unreachablePeers.add(peer);
      loop.schedule(RETRY_NANOS * (1 + witnesses.peers().size() / 8), () -> askPeer(peer));
    } else {
      answeredPeers.add(peer);
      reply.position().ifPresent(observer);
      witnesses = reply.witnesses().orElse(witnesses);
    }
    advanceQuery();
  }
}
