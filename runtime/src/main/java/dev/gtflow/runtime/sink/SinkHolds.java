package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.cluster.TaskId;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells which sink records other jobs have yet to read. Call it on the main loop. */
public interface SinkHolds {
  /** Holds nothing. */
  SinkHolds NONE = (jobId, sinkName) -> task -> Optional.empty();

  /** Job {@code jobName} may still read the records of a partition from {@code offset} on. */
  record Hold(String jobName, long offset) {}

  /** The holds on one sink at one time. Any thread may use it. */
  interface Table {
    /** Returns the partition's earliest hold. */
    Optional<Hold> findHold(TaskId task);

    default long findHeldOffset(TaskId task) {
      return findHold(task).map(Hold::offset).orElse(Long.MAX_VALUE);
    }
  }

  /** Returns the known holds, which are never less than the present ones. */
  Table getHolds(long jobId, String sinkName);

  /** Asks the consumers first. One that does not answer keeps its known holds. */
  default CompletableFuture<Table> fetchHolds(long jobId, String sinkName) {
    return CompletableFuture.completedFuture(getHolds(jobId, sinkName));
  }
}
