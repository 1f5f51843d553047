package dev.gtflow.protocol.overlay;

/**
 * Which servers relay a node's small frames: the setting {@code overlay}. A frame's origin chooses
 * its relays, so nodes with different settings work together. See journal/overlay.md.
 */
public enum Topology {
  /**
   * {@link #CELLS} in a large cluster. In a small one, only a machine's many workers send through
   * its server.
   */
  AUTO,
  /** No relays: a connection and a write for each target. */
  DIRECT,
  /** One server of each cell relays for all of it, and more do as the traffic grows. */
  CELLS
}
