package dev.gtflow.client.producer;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.StreamPosition;
import java.util.Map;

/**
 * The first {@code recordCount} records of a producer's sequence.
 *
 * @param positions how those records divide among the partitions
 */
public record SequencePrefix(long recordCount, Map<TaskId, StreamPosition> positions) {
  public static final SequencePrefix EMPTY = new SequencePrefix(0, Map.of());
}
