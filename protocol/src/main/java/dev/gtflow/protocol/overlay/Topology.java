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
  /**
   * Every server relays: along the origin's row, and then the target's column. It saves one hop,
   * but every machine writes to all of its neighbors, so it is not the default.
   */
  GRID,
  /** One server of each cell relays for all of it, and more do as the traffic grows. */
  CELLS,
  /**
   * Like {@link #CELLS}, but light traffic takes both routes at once, so a relay that stalls delays
   * nothing. It doubles the bytes, and on 400 machines commits were slower, so it is not the
   * default. Use it where {@code gtflow_relay_timeouts_total} keeps rising.
   */
  PAIRS;

  /** The traffic of one origin that one relay of its cell takes. It carries all origins' shares. */
  private static final long BYTES_PER_SECOND_PER_RELAY = 512 << 10;

  /** A frame of this size costs its relays little more than its header. */
  private static final int MAX_ALWAYS_DUPLICATED_BYTES = 128;

  boolean usesBothRoutes(long frameBytes, long sentBytesPerSecond) {
    return this == PAIRS
        && (frameBytes <= MAX_ALWAYS_DUPLICATED_BYTES
            || sentBytesPerSecond < BYTES_PER_SECOND_PER_RELAY);
  }

  /** Returns the index, within each cell on the way, of the server that relays a frame. */
  int selectColumn(int targetColumn, long sentBytesPerSecond) {
    if (this == GRID) {
      return targetColumn;
    }
    // With powers of two, origins at different rates still share most relays.
    long relayCount = Long.highestOneBit(2 * (sentBytesPerSecond / BYTES_PER_SECOND_PER_RELAY) + 1);
    return (int) (targetColumn % relayCount);
  }
}
