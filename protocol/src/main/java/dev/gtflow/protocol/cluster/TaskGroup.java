package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.range.RangeMap;
import java.util.List;
import java.util.stream.IntStream;

/** Tasks that run the same code on different partitions. Placement spreads each group evenly. */
public record TaskGroup(int id, Kind kind, int partitionCount) {
  /** What the tasks run. */
  public enum Kind {
    /** Fused stages of the job. */
    CHAIN,
    /** Partitions records on behalf of HTTP producers. */
    RELAY,
    /** Owns the log that holds a jar. */
    ARTIFACT
  }

  /** Returns this group's tasks in partition order. */
  public List<TaskId> listTasks(long jobId) {
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> new TaskId(jobId, id, partition))
        .toList();
  }

  /** Returns the tasks' hash ranges. They are equal, since no command splits or merges one yet. */
  public RangeMap getRangeMap() {
    return RangeMap.createEqual(partitionCount);
  }
}
