package dev.gtflow.kafka;

import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.ingest.SourcePartition;
import java.util.List;

/**
 * One source, as Kafka clients see it.
 *
 * @param relays the job's relay tasks, whose number never changes
 * @param latencyMillis the job's latency target, or 0
 */
record Topic(
    String jobName, JobEndpoints.Endpoint source, List<TaskId> relays, long latencyMillis) {
  /**
   * Clients map keys to partitions by this number, so it must never change. The Java client has
   * five batches in flight for each partition; journal/kafka-port.md compares other numbers.
   */
  static final int DEFAULT_PARTITION_COUNT = 12;

  int getPartitionCount() {
    return source.keyRule().findInputPartitionCount().orElse(DEFAULT_PARTITION_COUNT);
  }

  SourcePartition selectRelay(int partition) {
    return new SourcePartition(relays.get(partition % relays.size()), source.name());
  }

  /** Clients spread records without a key over the partitions, which have no common order. */
  boolean needsKeys() {
    SourceKeyRule.Kind kind = source.keyRule().kind();
    return kind != SourceKeyRule.Kind.NONE && kind != SourceKeyRule.Kind.INPUT_PARTITION;
  }
}
