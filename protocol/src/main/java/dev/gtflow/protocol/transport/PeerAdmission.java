package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.PeerFilter;
import dev.gtflow.protocol.identity.PeerPolicy;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Applies a {@link PeerPolicy} to the sessions of a network. Of two processes that state the same
 * address, the one that answers there has the session.
 */
final class PeerAdmission extends PeerFilter {
  /** A probe of the address of {@code session}, which the caller {@code instanceId} also states. */
  private record Conflict(PeerSession session, long instanceId, CompletableFuture<?> probe) {}

  private final SocketNetwork network;
  private final Map<Peer, PeerSession> sessions;
  private final Map<Peer, Conflict> conflicts = new HashMap<>();

  private ProcessIdentity publishedIdentity;

  PeerAdmission(SocketNetwork network, Map<Peer, PeerSession> sessions, Peer localAddress) {
    super(localAddress);
    this.network = network;
    this.sessions = sessions;
    publishedIdentity = policy.getLocalIdentity();
  }

  /**
   * Refuses a caller while another process has its address's session, and resolves the conflict.
   */
  Optional<Refusal> checkAddress(Handshake.Identity caller) {
    Peer address = caller.address();
    PeerSession session = sessions.get(address);
    if (session == null || session.matchesIdentity(caller) || address.isClient()) {
      return Optional.empty();
    }
    Conflict conflict = conflicts.get(address);
    if (conflict == null
        || conflict.session() != session
        || conflict.instanceId() != caller.instanceId()) {
      conflicts.put(address, new Conflict(session, caller.instanceId(), closeIfStale(session)));
    } else if (conflict.probe().isDone()) {
      return Optional.of(Refusal.createDuplicate(address));
    }
    return Optional.of(
        new Refusal(
            Refusal.Kind.ADDRESS_IN_USE,
            "an earlier process at " + address + " is still connected"));
  }

  /** Tells the policy of each side's refusal, and returns this side's. */
  Optional<Refusal> reportRefusals(Handshake.Result result) {
    Peer address = result.identity().address();
    // The policy may have learned more during the last round trip.
    Optional<Refusal> localRefusal =
        result.localRefusal().or(() -> policy.findRefusal(address, result.remote()));
    localRefusal.ifPresent(refusal -> policy.onPeerRefused(address, result.remote(), refusal));
    result.remoteRefusal().ifPresent(refusal -> policy.onRefusedByPeer(result.remote(), refusal));
    return localRefusal;
  }

  void acceptPeer(PeerSession session, Handshake.Result result) {
    // The handshake of a second socket may be older than an update on the first.
    if (session.getProcess() == null) {
      session.setProcess(result.remote());
      policy.onPeerAccepted(session.getPeer(), result.remote());
    }
    if (!result.announced().equals(policy.getLocalIdentity())) {
      sendIdentity(session);
    }
  }

  /** Handles a frame that starts with {@link Network#IDENTITY_FRAME_TYPE}. */
  void handleIdentityFrame(PeerSession session, Bytes frame) {
    try {
      session.setProcess(
          WireFormat.of(ProcessIdentity.class).decode(frame.slice(1, frame.length() - 1)));
    } catch (MalformedDataException e) {
      network.closeSession(
          session, DisconnectCause.MALFORMED, "the peer sent a malformed identity");
    }
    recheckPeer(session);
  }

  @Override
  public void recheckPeers() {
    List<PeerSession> established =
        sessions.values().stream().filter(PeerSession::isEstablished).toList();
    if (!publishedIdentity.equals(policy.getLocalIdentity())) {
      publishedIdentity = policy.getLocalIdentity();
      established.forEach(this::sendIdentity);
    }
    network.getLoop().execute(() -> established.forEach(this::recheckPeer));
  }

  private void recheckPeer(PeerSession session) {
    ProcessIdentity remote = session.getProcess();
    if (remote == null || session.isClosed()) {
      return;
    }
    Optional<Refusal> refusal = policy.findRefusal(session.getPeer(), remote);
    if (refusal.isEmpty()) {
      policy.onPeerAccepted(session.getPeer(), remote);
    } else {
      // The peer learns the reason in its next handshake.
      policy.onPeerRefused(session.getPeer(), remote, refusal.get());
      network.closeSession(session, DisconnectCause.REFUSED, refusal.get().reason());
    }
  }

  private CompletableFuture<?> closeIfStale(PeerSession session) {
    return network
        .startProbe(session.getPeer())
        .whenComplete(
            (result, failure) -> {
              if (result == null
                  || !session.matchesIdentity(result.identity())
                  || !result.remote().address().equals(session.getPeer())) {
                network.closeSession(session, DisconnectCause.CLOSED, "the peer restarted");
              }
            });
  }

  private void sendIdentity(PeerSession session) {
    WireWriter writer = new WireWriter();
    writer.writeVarInt(Network.IDENTITY_FRAME_TYPE);
    WireFormat.of(ProcessIdentity.class).write(writer, policy.getLocalIdentity());
    network.send(session.getPeer(), List.of(writer.toBytes()), /* isUrgent= */ true);
  }
}
