package dev.gtflow.protocol.net;

/** How a small frame may travel between nodes. Frames on different routes overtake each other. */
public enum Route {
  /** On a connection between the sender and the target. */
  DIRECT,
  /** Through relays that combine it with other frames, where the cluster has any. */
  PRIMARY,
  /**
   * For retransmissions, probes and requests, which must not depend on the relays of {@link
   * #PRIMARY}: through other relays in a large cluster, and directly in a small one.
   */
  SECONDARY
}
