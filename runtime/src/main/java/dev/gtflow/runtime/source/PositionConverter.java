package dev.gtflow.runtime.source;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import java.util.List;

/**
 * Gives a position that a {@link ProducerTable} stored at format level 3 or lower its present form.
 */
@FunctionalInterface
interface PositionConverter {
  /** A relay has always counted a producer's whole stream. */
  PositionConverter WHOLE_STREAM =
      (kind, position) ->
          new ProducerArchive.Row(kind, new ProducerPosition(position), InheritedPositions.NONE);

  ProducerArchive.Row convertPosition(Kind kind, StreamPosition position);

  /** A source's task counted only its own records, which gives no number in the whole stream. */
  static PositionConverter createForPartition(TaskId task, int partitionCount) {
    return (kind, position) ->
        new ProducerArchive.Row(
            kind,
            ProducerPosition.START,
            position.recordCount() == 0
                ? InheritedPositions.NONE
                : new InheritedPositions(
                    List.of(),
                    List.of(
                        new InheritedPositions.Counted(
                            task.groupId(), task.partition(), partitionCount, position))));
  }
}
