package dev.gtflow.protocol.cluster;

import java.util.List;

/** A log's segments in index order. Each publication raises {@code version} by one. */
public record LogChain(long version, List<Segment> segments) {
  /** The chain of a log that was never published. */
  public static final LogChain EMPTY = new LogChain(0, List.of());
}
