package dev.gtflow.storage.witness;

import dev.gtflow.protocol.cluster.ServerAddress;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.storage.witness.WitnessMessages.PositionReply;
import dev.gtflow.storage.witness.WitnessMessages.QueryPosition;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
  private final Set<WitnessSet> reportedSets = new LinkedHashSet<>();
  private final WitnessSet witnesses;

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
    advanceQuery(witnesses);
    return result;
  }

  String describeProgress() {
    return "starting: waiting for %d other servers to verify the disk; %d have answered"
        .formatted(witnesses.quorum(), answeredPeers.size());
  }

  private void advanceQuery(WitnessSet learned) {
    for (ServerAddress peer : learned.peers()) {
      if (askedPeers.add(peer)) {
        askPeer(peer);
      }
    }
    boolean isAwaitingPeer =
        request.claim().isEmpty()
            && askedPeers.stream()
                .anyMatch(
                    peer -> !answeredPeers.contains(peer) && !unreachablePeers.contains(peer));
    if (!isAwaitingPeer) {
      // The claim that follows uses the result, so it must not need more servers either.
      listCandidateSets().stream()
          .filter(this::hasQuorum)
          .min(Comparator.comparingInt(WitnessSet::quorum))
          .ifPresent(result::complete);
    }
  }

  /**
   * Peers correct the stored set, which may come from an old disk. But a restarted peer's metadata
   * can predate a removal, and it cannot catch up until this server votes, so no single reply
   * decides. The stored set also counts if it lacks just one server of a reported set.
   */
  private Set<WitnessSet> listCandidateSets() {
    Set<WitnessSet> candidates = new LinkedHashSet<>(reportedSets);
    if (reportedSets.isEmpty() || reportedSets.stream().anyMatch(this::precedesOneRemoval)) {
      candidates.add(witnesses);
    }
    return candidates;
  }

  private boolean precedesOneRemoval(WitnessSet reported) {
    return reported.peers().size() == witnesses.peers().size() + 1
        && reported.peers().containsAll(witnesses.peers());
  }

  private boolean hasQuorum(WitnessSet candidate) {
    return candidate.peers().stream().filter(answeredPeers::contains).count() >= candidate.quorum();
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
      reply.witnesses().ifPresent(reportedSets::add);
    }
    advanceQuery(reply == null ? witnesses : reply.witnesses().orElse(witnesses));
  }
}
