package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.wire.FormatLevel;

/**
 * The settings of one run of a node that the controller needs.
 *
 * @param zone a failure domain of many machines, or empty
 * @param maxTolerance the node's {@code max.fault.tolerance}
 * @param stateLimitBytes the memory for the keyed state of all its tasks
 * @param formatLevel the highest {@link FormatLevel} of the node's release
 */
public record NodeProfile(String zone, int maxTolerance, long stateLimitBytes, int formatLevel) {
  public static final NodeProfile DEFAULT =
      new NodeProfile("", StripeGroups.MAX_TOLERANCE, Long.MAX_VALUE);

  /** Of a server that has not yet started, or that last ran a release without profiles. */
  public static final NodeProfile UNKNOWN = new NodeProfile("", -1, Long.MAX_VALUE, FormatLevel.V1);

  public NodeProfile(String zone, int maxTolerance, long stateLimitBytes) {
    this(zone, maxTolerance, stateLimitBytes, FormatLevel.CURRENT);
  }
}
