package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.List;
import java.util.Set;

/**
 * The partitions of each generation that a reader of some partition numbers reads.
 *
 * @param numbers empty for all partitions
 * @param startGroupId see {@link Cursor#startGroupId}
 */
record PartitionSelection(Set<Integer> numbers, int startGroupId) {
  /** Returns the {@link Cursor#startGroupId} of a reader that begins now. */
  static int findStartGroupId(JobEndpoints.Endpoint sink) {
    List<JobEndpoints.Generation> generations = sink.generations();
    for (int index = 1; index < generations.size(); index++) {
      if (generations.get(index).partitionCount() < generations.get(index - 1).partitionCount()) {
        return sink.getCurrentGeneration().groupId();
      }
    }
    return 0;
  }

  /** Throws unless the sink has had each number since the reader began. */
  void checkNumbers(JobEndpoints.Endpoint sink) {
    int partitionCount =
        sink.generations().stream()
            .filter(generation -> generation.groupId() >= startGroupId)
            .mapToInt(JobEndpoints.Generation::partitionCount)
            .reduce(sink.getCurrentGeneration().partitionCount(), Math::max);
    if (numbers.stream().anyMatch(number -> number < 0 || number >= partitionCount)) {
      throw new RequestException(
          ReadRequest.UNKNOWN_SINK,
          "sink \"%s\" has the partitions 0 to %d, not %s"
              .formatted(sink.name(), partitionCount - 1, numbers));
    }
  }

  /**
   * A partition that was removed before the reader began belongs to exactly one remaining number.
   */
  boolean containsTask(JobEndpoints.Endpoint sink, TaskId task) {
    int number = task.partition();
    for (JobEndpoints.Generation generation : sink.generations()) {
      if (generation.groupId() > task.groupId() && generation.groupId() <= startGroupId) {
        number %= generation.partitionCount();
      }
    }
    return numbers.isEmpty() || numbers.contains(number);
  }
}
