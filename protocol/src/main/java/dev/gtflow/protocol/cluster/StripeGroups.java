package dev.gtflow.protocol.cluster;

import java.util.List;

/**
 * The few sets of servers that store segments. The fewer distinct sets there are, the less likely
 * it is that a mass failure exceeds the tolerance of one.
 *
 * @param maxTolerance the cluster's {@code max.fault.tolerance}
 * @param groups the identifiers of each group's servers
 */
public record StripeGroups(int maxTolerance, List<List<String>> groups) {
  /** The highest tolerance that the widest stripes provide at a fourfold storage cost. */
  public static final int MAX_TOLERANCE = 44;

  public static final int MAX_WIDTH = 64;
  public static final StripeGroups EMPTY = new StripeGroups(MAX_TOLERANCE, List.of());

  /** Returns T: the largest minority of {@code serverCount}, up to {@code maxTolerance}. */
  public int computeTolerance(int serverCount) {
    return Math.min((serverCount - 1) / 2, maxTolerance);
  }

  /** Returns the size of a group, which is the most members that a segment has. */
  public int computeWidth(int serverCount) {
    return Math.min(2 * computeTolerance(serverCount) + 1, MAX_WIDTH);
  }

  /** Returns the first group that has {@code serverId}, to which that server writes; or none. */
  public List<String> findGroup(String serverId) {
    return groups.stream().filter(group -> group.contains(serverId)).findFirst().orElse(List.of());
  }
}
