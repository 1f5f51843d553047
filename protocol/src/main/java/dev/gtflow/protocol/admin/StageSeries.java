package dev.gtflow.protocol.admin;

import java.util.List;

/** The recent totals of one stage, oldest first. The component names are those of the JSON form. */
public record StageSeries(String job, String stage, List<Point> points) {
  /**
   * The totals at one time. They lack the tasks of nodes that have failed since, if {@code
   * partitionCount} exceeds their task count.
   */
  public record Point(long timeMillis, int partitionCount, StageTotals totals) {
    public Point addPoint(Point other) {
      return new Point(
          timeMillis,
          Math.max(partitionCount, other.partitionCount),
          totals.addTotals(other.totals));
    }
  }
}
