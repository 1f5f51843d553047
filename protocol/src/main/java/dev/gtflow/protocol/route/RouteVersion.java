package dev.gtflow.protocol.route;

import java.util.Comparator;

/** Orders the route tables of one job name, whichever nodes they come from. */
public record RouteVersion(
    long clusterId, long jobId, long jobVersion, long layoutRevisionSum, long epochSum) {
  /** Older than any table. */
  public static final RouteVersion NONE = new RouteVersion(0, -1, 0, 0, 0);

  private static final Comparator<RouteVersion> ORDER =
      Comparator.comparingLong(RouteVersion::jobId)
          .thenComparingLong(RouteVersion::jobVersion)
          .thenComparingLong(RouteVersion::layoutRevisionSum)
          .thenComparingLong(RouteVersion::epochSum);

  /** Also true for another cluster's table, so that a client notices a rebuilt cluster. */
  public boolean isNewerThan(RouteVersion other) {
    return clusterId != other.clusterId || ORDER.compare(this, other) > 0;
  }

  public boolean isSameJob(RouteVersion other) {
    return clusterId == other.clusterId && jobId == other.jobId;
  }
}
