package dev.gtflow.protocol.wire;

/**
 * The revisions of all records that have a {@link WireFormat}. A release that adds components
 * raises the level once. The reader of a stored format maps that format's version to a level.
 */
public final class FormatLevel {
  /** Release 0.1.0 and earlier. */
  public static final int V1 = 1;

  public static final int V2 = 2;

  public static final int V3 = 3;

  public static final int V4 = 4;

  /** The highest level that this release reads and can write. */
  public static final int CURRENT = V4;

  /**
   * The lowest level at which a cluster of this release runs, and that of all clients' messages. No
   * node of a lower level can connect, so a cluster takes this level without being finalized.
   */
  public static final int MIN_RUNNING = V4;

  /** The level of handshakes, and of stored formats that name no level. */
  public static final int BASE = V2;

  private FormatLevel() {}
}
