package dev.gtflow.protocol.identity;

import dev.gtflow.protocol.net.Peer;
import java.util.Optional;

/**
 * Decides which authenticated processes a network exchanges frames with. The network asks at each
 * handshake, and again when either side's identity changes. Main loop only.
 */
public interface PeerPolicy {
  /** Returns the policy of a process that belongs to no cluster and accepts every peer. */
  static PeerPolicy createPermissive(Peer localAddress) {
    ProcessIdentity identity = ProcessIdentity.createAnonymous(localAddress, 0);
    return () -> identity;
  }

  ProcessIdentity getLocalIdentity();

  /** Returns the membership with which this process answers a probe. */
  default Membership getMembership() {
    return Membership.UNKNOWN;
  }

  /** Returns why {@code remote} is not accepted as the process at {@code address}. No effects. */
  default Optional<Refusal> findRefusal(Peer address, ProcessIdentity remote) {
    return Optional.empty();
  }

  /** Called before any frame that {@code remote} sent under this identity is delivered. */
  default void onPeerAccepted(Peer address, ProcessIdentity remote) {}

  /** Called when this process has refused {@code remote}. */
  default void onPeerRefused(Peer address, ProcessIdentity remote, Refusal refusal) {}

  /** Called when {@code remote} has refused this process. */
  default void onRefusedByPeer(ProcessIdentity remote, Refusal refusal) {}
}
