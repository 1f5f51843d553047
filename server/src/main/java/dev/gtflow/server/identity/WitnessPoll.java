package dev.gtflow.server.identity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.server.identity.WitnessMessages.ProbeAddress;
import dev.gtflow.server.identity.WitnessMessages.QueryHistory;
import dev.gtflow.server.identity.WitnessMessages.QueryWitness;
import dev.gtflow.server.identity.WitnessMessages.SaveClaim;
import dev.gtflow.server.identity.WitnessMessages.WitnessReply;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps asking a starting server's witnesses, and has one of them verify the server's address. */
final class WitnessPoll {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);
  private static final int WITNESSES_PER_RETRY_INTERVAL = 8;

  private final Environment environment;
  private final EventLoop loop;
  private final Messenger messenger;
  private final LocalIdentity identity;
  private final Runnable listener;
  private final Set<Peer> polledPeers = new HashSet<>();
  private final Set<Peer> firstAttempts = new HashSet<>();
  private final Map<Peer, WitnessReply> replies = new LinkedHashMap<>();
  private final Map<Peer, HistoryComparison.Witness> histories = new LinkedHashMap<>();
  private final Set<Peer> outdatedPeers = new LinkedHashSet<>();
  private final Cancellable disconnectListener;
  private Optional<String> addressProblem = Optional.of("no other server has answered");
  private boolean isVerifyingAddress;
  private boolean isStopped;

  /** {@code listener} runs after each reply or failure. */
  WitnessPoll(
      Environment environment, Messenger messenger, LocalIdentity identity, Runnable listener) {
    this.environment = environment;
    this.messenger = messenger;
    this.identity = identity;
    this.listener = listener;
    loop = environment.getMainLoop();
    disconnectListener = messenger.addDisconnectListener(this::handleDisconnect);
  }

  void addWitness(Peer peer) {
    if (!isStopped && !peer.equals(messenger.getLocalPeer()) && polledPeers.add(peer)) {
      firstAttempts.add(peer);
      queryWitness(peer);
    }
  }

  /** Returns whether every witness has either answered or failed to. */
  boolean hasTriedAll() {
    return firstAttempts.isEmpty();
  }

  /** Returns the latest reply of each witness. */
  Map<Peer, WitnessReply> getReplies() {
    return replies;
  }

  /** Returns the latest answers of the witnesses whose release reports a history. */
  List<HistoryComparison.Witness> listHistories() {
    return List.copyOf(histories.values());
  }

  /** Returns empty once a witness has reached this process at the server's address. */
  Optional<String> findAddressProblem() {
    return addressProblem;
  }

  /** Returns the witnesses whose latest handshake was that of an earlier release. */
  List<Peer> listOutdatedPeers() {
    return List.copyOf(outdatedPeers);
  }

  void stopPolling() {
    isStopped = true;
    disconnectListener.cancel();
  }

  private void handleDisconnect(Peer peer, DisconnectCause cause, String detail) {
    if (cause == DisconnectCause.OUTDATED && polledPeers.contains(peer)) {
      outdatedPeers.add(peer);
    } else if (cause == DisconnectCause.REFUSED) {
      outdatedPeers.remove(peer);
    }
  }

  /** Completes when each witness that answered has persisted the published claim, or timed out. */
  CompletableFuture<Void> announceClaim() {
    return CompletableFuture.allOf(
            replies.keySet().stream()
                .map(
                    peer ->
                        messenger.call(
                            peer, new SaveClaim(), SaveClaim.Response.class, TIMEOUT_NANOS))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(failure -> null);
  }

  private void queryWitness(Peer peer) {
    if (isStopped) {
      return;
    }
    long knownIndex = identity.getClusterId() == 0 ? -1 : identity.getMembership().index();
    Futures.onCompletion(
        messenger.call(
            peer,
            new QueryWitness(identity.getLocalNode().nodeId(), knownIndex),
            WitnessReply.class,
            TIMEOUT_NANOS),
        (reply, failure) -> loop.execute(() -> queryHistory(peer, reply)));
  }

  private void queryHistory(Peer peer, @Nullable WitnessReply reply) {
    if (reply == null) {
      handleReply(peer, null, null);
      return;
    }
    Futures.onCompletion(
        messenger.call(peer, new QueryHistory(), DiskHistory.class, TIMEOUT_NANOS),
        (history, failure) -> {
          boolean isAnswered =
              history != null
                  || RequestException.from(failure).getCode().equals(RequestException.UNAVAILABLE);
          loop.execute(() -> handleReply(peer, isAnswered ? reply : null, history));
        });
  }

  private void handleReply(Peer peer, @Nullable WitnessReply reply, @Nullable DiskHistory history) {
    if (isStopped) {
      return;
    }
    firstAttempts.remove(peer);
    if (reply != null) {
      replies.put(peer, reply);
      outdatedPeers.remove(peer);
      if (history == null) {
        histories.remove(peer);
      } else {
        histories.put(peer, new HistoryComparison.Witness(peer, reply, history));
      }
      verifyAddress(peer);
    }
    loop.schedule(
        RETRY_NANOS * (1 + polledPeers.size() / WITNESSES_PER_RETRY_INTERVAL),
        () -> queryWitness(peer));
    listener.run();
  }

  private void verifyAddress(Peer witness) {
    if (addressProblem.isPresent() && !isVerifyingAddress) {
      isVerifyingAddress = true;
      Futures.onCompletion(
          messenger.call(
              witness,
              new ProbeAddress(messenger.getLocalPeer()),
              ProcessIdentity.class,
              TIMEOUT_NANOS),
          (process, failure) -> loop.execute(() -> handleProbeResult(witness, process, failure)));
    }
  }

  private void handleProbeResult(
      Peer witness, @Nullable ProcessIdentity process, Throwable failure) {
    isVerifyingAddress = false;
    ProcessIdentity local = identity.getProcess();
    if (process != null && process.startId() == local.startId()) {
      addressProblem = Optional.empty();
    } else if (process != null
        && process.nodeId().equals(local.nodeId())
        && process.address().equals(local.address())) {
      environment.halt(
          new SupersededException(
              "another process answers as node " + local.nodeId() + " at " + local.address(),
              /* isRestartable= */ false));
    } else {
      String cause =
          process == null
              ? RequestException.from(failure).getMessage()
              : "node " + process.nodeId() + " answers there";
      addressProblem =
          Optional.of(
              "%s cannot reach this process at %s: %s".formatted(witness, local.address(), cause));
    }
    if (!isStopped) {
      listener.run();
    }
  }
}
