package dev.gtflow.simulator;

import dev.gtflow.protocol.identity.PeerFilter;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.net.Peer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** One endpoint's side of the handshake, which the simulation runs when a frame arrives. */
final class SimulatedAdmission extends PeerFilter {
  private final SimulatedLoop loop;
  private final Map<Peer, ProcessIdentity> acceptedPeers = new HashMap<>();

  SimulatedAdmission(SimulatedLoop loop, Peer address) {
    super(address);
    this.loop = loop;
  }

  /** Keeps only the identity, which the frames in flight still carry. */
  void close() {
    ProcessIdentity identity = policy.getLocalIdentity();
    setPolicy(() -> identity);
  }

  /** Takes effect at each peer's next frame. */
  @Override
  public void recheckPeers() {
    acceptedPeers.clear();
  }

  void forgetPeer(Peer name) {
    acceptedPeers.remove(name);
  }

  boolean hasAccepted(SimulatedAdmission remote, Peer name) {
    return remote.policy.getLocalIdentity().equals(acceptedPeers.get(name));
  }

  void acceptPeer(SimulatedAdmission remote, Peer name) {
    ProcessIdentity identity = remote.policy.getLocalIdentity();
    acceptedPeers.put(name, identity);
    policy.onPeerAccepted(name, identity);
  }

  /**
   * Returns whether this side refuses {@code remote}, and tells both policies if so.
   *
   * @param isDuplicate whether another connected process answers at {@code name}
   */
  boolean refusePeer(SimulatedAdmission remote, Peer name, boolean isDuplicate) {
    ProcessIdentity localIdentity = policy.getLocalIdentity();
    ProcessIdentity remoteIdentity = remote.policy.getLocalIdentity();
    Optional<Refusal> result =
        policy
            .findRefusal(name, remoteIdentity)
            .or(() -> isDuplicate ? Optional.of(Refusal.createDuplicate(name)) : Optional.empty());
    result.ifPresent(
        refusal -> {
          loop.enqueue(() -> policy.onPeerRefused(name, remoteIdentity, refusal));
          remote.loop.enqueue(() -> remote.policy.onRefusedByPeer(localIdentity, refusal));
        });
    return result.isPresent();
  }
}
