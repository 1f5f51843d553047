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
  /** The largest minority of 1,000 machines. */
  public static final int MAX_TOLERANCE_SETTING = 499;

  /**
   * The default setting: the highest tolerance at a fourfold storage cost, with 256 members. Wider
   * stripes store up to twelve times the data, and need up to three times the messages; see
   * journal/bug-minority-of-a-large-cluster.md.
   */
  public static final int MAX_TOLERANCE = 176;

  /** The highest tolerance below format level 3. */
  public static final int BASE_MAX_TOLERANCE = 44;

  /** The width that provides {@link #BASE_MAX_TOLERANCE} at a fourfold storage cost. */
  public static final int BASE_MAX_WIDTH = 64;

  public static final StripeGroups EMPTY = new StripeGroups(BASE_MAX_TOLERANCE, List.of());

  /** Returns T: the largest minority of {@code serverCount}, up to {@code maxTolerance}. */
  public int computeTolerance(int serverCount) {
    return Math.min((serverCount - 1) / 2, maxTolerance);
  }

  /** Returns the size of a group, which is the most members that a segment has. */
  public int computeWidth(int serverCount) {
    int tolerance = computeTolerance(serverCount);
    int scaledWidth = (tolerance * BASE_MAX_WIDTH + BASE_MAX_TOLERANCE - 1) / BASE_MAX_TOLERANCE;
    return Math.min(2 * tolerance + 1, Math.max(BASE_MAX_WIDTH, scaledWidth));
  }

  /** Returns the first group that has {@code serverId}, to which that server writes; or none. */
  public List<String> findGroup(String serverId) {
    return groups.stream().filter(group -> group.contains(serverId)).findFirst().orElse(List.of());
  }
}
