package dev.gtflow.client.producer;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.RunningPosition;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Recognizes the records that partitions stored at format level 3 or lower, when each counted only
 * its own. A record belongs to the oldest generation whose partition for it has that many records.
 */
public final class CountedOverlap {
  private static final class Partition {
    final StreamPosition stored;
    final RunningPosition repeated;

    Partition(StreamPosition stored, StreamPosition start) {
      this.stored = stored;
      repeated = new RunningPosition(start);
    }
  }

  private record Generation(int partitionCount, Map<Integer, Partition> partitions) {}

  private final Map<Integer, Generation> generationsByGroupId = new TreeMap<>();
  private final Map<TaskId, StreamPosition> storedPositions = new TreeMap<>();
  private long remainingCount;
  private boolean hasMismatch;

  /** Creates the overlap from {@code start}, whose tasks have {@code jobId}, to {@code stored}. */
  public CountedOverlap(
      long jobId,
      Collection<InheritedPositions.Counted> stored,
      Map<TaskId, StreamPosition> start) {
    for (InheritedPositions.Counted counted : stored) {
      TaskId task = new TaskId(jobId, counted.groupId(), counted.partition());
      storedPositions.put(task, counted.position());
      Partition partition =
          new Partition(counted.position(), start.getOrDefault(task, StreamPosition.START));
      remainingCount +=
          Math.max(0, counted.position().recordCount() - partition.repeated.getRecordCount());
      compareIfComplete(partition);
      generationsByGroupId
          .computeIfAbsent(
              counted.groupId(), id -> new Generation(counted.partitionCount(), new HashMap<>()))
          .partitions()
          .put(counted.partition(), partition);
    }
  }

  /** Returns how many stored records have not been consumed yet. */
  public long getRemainingCount() {
    return remainingCount;
  }

  /** Returns whether all records of a partition were consumed, and differ from the stored ones. */
  public boolean hasMismatch() {
    return hasMismatch;
  }

  public Map<TaskId, StreamPosition> getStoredPositions() {
    return storedPositions;
  }

  /** Takes the stream's next length-prefixed record, and returns whether it is stored. */
  public boolean tryConsumeRecord(int routingHash, Bytes record) {
    for (Generation generation : generationsByGroupId.values()) {
      Partition partition =
          generation
              .partitions()
              .get(Partitioner.selectPartition(routingHash, generation.partitionCount()));
      if (partition != null
          && partition.repeated.getRecordCount() < partition.stored.recordCount()) {
        partition.repeated.addRecords(record.array(), record.offset(), record.length(), 1);
        remainingCount--;
        compareIfComplete(partition);
        return true;
      }
    }
    return false;
  }

  private void compareIfComplete(Partition partition) {
    hasMismatch |=
        partition.repeated.getRecordCount() == partition.stored.recordCount()
            && !partition.repeated.toPosition().equals(partition.stored);
  }
}
