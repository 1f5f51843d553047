package dev.gtflow.protocol.route;

import java.util.Comparator;

/** Orders the route tables of one job name, whichever nodes they come from. */
public record RouteVersion(long jobId, long jobVersion, long epochSum) {
  /** Older than any table. */
  public static final RouteVersion NONE = new RouteVersion(-1, 0, 0);

  private static final Comparator<RouteVersion> ORDER =
      Comparator.comparingLong(RouteVersion::jobId)
          .thenComparingLong(RouteVersion::jobVersion)
          .thenComparingLong(RouteVersion::epochSum);

  public boolean isNewerThan(RouteVersion other) {
    return ORDER.compare(this, other) > 0;
  }
}
