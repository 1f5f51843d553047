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

  /** The highest level that this release reads and can write. */
  public static final int CURRENT = V3;

  /** The level of handshakes, of clients' messages, and of stored formats that name no level. */
  public static final int BASE = V2;

  private FormatLevel() {}
}
