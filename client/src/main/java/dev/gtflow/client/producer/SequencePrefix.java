package dev.gtflow.client.producer;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.StreamPosition;
import java.util.Map;
import java.util.Optional;

/**
 * The first {@code recordCount} records of a producer's stream.
 *
 * @param countedPositions without {@code coverage}, how those records divide among partitions that
 *     stored them at format level 3 or lower
 * @param coverage present once any was stored by its number. The prefix then includes all others
 */
public record SequencePrefix(
    long recordCount,
    Map<TaskId, StreamPosition> countedPositions,
    Optional<StreamCoverage> coverage) {
  public static final SequencePrefix EMPTY = new SequencePrefix(0, Map.of(), Optional.empty());
}
