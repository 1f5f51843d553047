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
 */
public record DeployOptions(
    Map<String, String> parameters,
    Optional<Integer> partitionCount,
    Map<String, Integer> stagePartitionCounts,
    boolean isFusionEnabled) {
  public static final DeployOptions DEFAULT =
      new DeployOptions(Map.of(), Optional.empty(), Map.of(), true);

  public DeployOptions {
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
    stagePartitionCounts = Collections.unmodifiableMap(new TreeMap<>(stagePartitionCounts));
  }
}
