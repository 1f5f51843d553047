package dev.gtflow.protocol.cluster;

import java.util.Comparator;

/** A segment's identity; {@code attempt} counts the segments that one epoch has created. */
public record SegmentId(LogId log, long epoch, int attempt) implements Comparable<SegmentId> {
  private static final Comparator<SegmentId> ORDER =
      Comparator.comparing(SegmentId::log)
          .thenComparingLong(SegmentId::epoch)
          .thenComparingInt(SegmentId::attempt);

  @Override
  public int compareTo(SegmentId other) {
    return ORDER.compare(this, other);
  }
}
