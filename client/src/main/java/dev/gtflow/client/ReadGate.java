package dev.gtflow.client;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;

/** Holds back the records that must follow those of other readers. Main loop only. */
@FunctionalInterface
public interface ReadGate {
  ReadGate OPEN = (task, range, endOffset, isIndivisible) -> true;

  /**
   * Returns whether the reader may return or skip a partition's records up to {@code endOffset}.
   * After a refusal it asks again at {@link AsyncReader#retryHeldRecords}.
   *
   * @param range the partition's hashes
   * @param isIndivisible whether the records lack hashes although {@code range} has keys of other
   *     readers. They then all belong to the reader of its first hash
   */
  boolean mayPass(TaskId task, HashRange range, long endOffset, boolean isIndivisible);
}
