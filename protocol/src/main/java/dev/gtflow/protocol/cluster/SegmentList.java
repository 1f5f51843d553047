package dev.gtflow.protocol.cluster;

import java.util.List;

/** A log's segments in index order. Each publication raises {@code version} by one. */
public record SegmentList(long version, List<Segment> segments) {
  /** The segment list of a log that was never published. */
  public static final SegmentList EMPTY = new SegmentList(0, List.of());
}
