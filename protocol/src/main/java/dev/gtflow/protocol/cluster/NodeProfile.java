package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;

/**
 * The settings of one run of a node that the controller needs.
 *
 * @param zone a failure domain of many machines, or empty
 * @param maxTolerance the node's {@code max.fault.tolerance}, up to the limit of format level 2
 * @param stateLimitBytes the memory for the keyed state of all its tasks
 * @param formatLevel the highest {@link FormatLevel} of the node's release
 * @param extraTolerance the part of {@code max.fault.tolerance} above {@code maxTolerance}
 * @param millicores the CPU that the node may use at its start, or 0 if it is unknown
 * @param kafkaPort where the node serves Kafka producers, or 0
 */
public record NodeProfile(
    String zone,
    int maxTolerance,
    long stateLimitBytes,
    int formatLevel,
    @Since(FormatLevel.V3) int extraTolerance,
    @Since(FormatLevel.V4) int millicores,
    @Since(FormatLevel.V4) int kafkaPort) {
  public static final NodeProfile DEFAULT =
      new NodeProfile("", StripeGroups.MAX_TOLERANCE, Long.MAX_VALUE);

  /** Of a server that has not yet started, or that last ran a release without profiles. */
  public static final NodeProfile UNKNOWN = new NodeProfile("", -1, Long.MAX_VALUE, FormatLevel.V1);

  public NodeProfile(String zone, int maxTolerance, long stateLimitBytes) {
    this(zone, maxTolerance, stateLimitBytes, FormatLevel.CURRENT);
  }

  /** Splits {@code toleranceSetting}, so that a leader of an earlier release gets a valid value. */
  public NodeProfile(String zone, int toleranceSetting, long stateLimitBytes, int formatLevel) {
    this(
        zone,
        Math.min(toleranceSetting, StripeGroups.BASE_MAX_TOLERANCE),
        stateLimitBytes,
        formatLevel,
        Math.max(0, toleranceSetting - StripeGroups.BASE_MAX_TOLERANCE),
        /* millicores= */ 0,
        /* kafkaPort= */ 0);
  }

  public NodeProfile withMillicores(int newMillicores) {
    return new NodeProfile(
        zone, maxTolerance, stateLimitBytes, formatLevel, extraTolerance, newMillicores, kafkaPort);
  }

  public NodeProfile withKafkaPort(int port) {
    return new NodeProfile(
        zone, maxTolerance, stateLimitBytes, formatLevel, extraTolerance, millicores, port);
  }

  /** Returns {@code max.fault.tolerance}. A registration below format level 3 limits it. */
  public int getToleranceSetting() {
    return maxTolerance + extraTolerance;
  }
}
