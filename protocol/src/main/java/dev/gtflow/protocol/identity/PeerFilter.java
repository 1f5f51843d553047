package dev.gtflow.protocol.identity;

import dev.gtflow.protocol.net.Peer;

/** Applies a {@link PeerPolicy} to the connections of a network. Main loop only. */
public abstract class PeerFilter {
  protected PeerPolicy policy;

  protected PeerFilter(Peer localAddress) {
    policy = PeerPolicy.createPermissive(localAddress);
  }

  public final PeerPolicy getPolicy() {
    return policy;
  }

  /** Replaces the default policy, which accepts every authenticated peer. */
  public final void setPolicy(PeerPolicy policy) {
    this.policy = policy;
    recheckPeers();
  }

  /**
   * Tells connected peers of a changed local identity, ahead of any later frame, and disconnects
   * those that the policy now refuses.
   */
  public abstract void recheckPeers();
}
