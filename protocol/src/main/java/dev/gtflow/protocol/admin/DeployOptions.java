package dev.gtflow.protocol.admin;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How a job is planned.
 *
 * @param partitionCount the partitions of each stage not in {@code stagePartitionCounts}; if empty,
 *     the cluster chooses
 * @param retentionMillis by sink name, the age at which records are deleted
 * @param latencyMillis the target from send to committed output, or {@link Latencies#NONE}
 * @param hasAutomaticPartitions whether the runtime splits and merges ranges by load, starting from
 *     {@code partitionCount}. The stages in {@code stagePartitionCounts} keep theirs
 */
public record DeployOptions(
    Map<String, String> parameters,
    Optional<Integer> partitionCount,
    Map<String, Integer> stagePartitionCounts,
    boolean isFusionEnabled,
    Map<String, Long> retentionMillis,
    long latencyMillis,
    boolean hasAutomaticPartitions) {
  public static final DeployOptions DEFAULT =
      new DeployOptions(Map.of(), Optional.empty(), Map.of(), true, Map.of());

  public DeployOptions {
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
    stagePartitionCounts = Collections.unmodifiableMap(new TreeMap<>(stagePartitionCounts));
    retentionMillis = Collections.unmodifiableMap(new TreeMap<>(retentionMillis));
  }

  /** Creates options without a latency target. Only a given count is fixed. */
  public DeployOptions(
      Map<String, String> parameters,
      Optional<Integer> partitionCount,
      Map<String, Integer> stagePartitionCounts,
      boolean isFusionEnabled,
      Map<String, Long> retentionMillis) {
    this(
        parameters,
        partitionCount,
        stagePartitionCounts,
        isFusionEnabled,
        retentionMillis,
        Latencies.NONE,
        partitionCount.isEmpty());
  }

  public DeployOptions withLatencyMillis(long newLatencyMillis) {
    return new DeployOptions(
        parameters,
        partitionCount,
        stagePartitionCounts,
        isFusionEnabled,
        retentionMillis,
        newLatencyMillis,
        hasAutomaticPartitions);
  }

  public DeployOptions withAutomaticPartitions(boolean isAutomatic) {
    return new DeployOptions(
        parameters,
        partitionCount,
        stagePartitionCounts,
        isFusionEnabled,
        retentionMillis,
        latencyMillis,
        isAutomatic);
  }
}
