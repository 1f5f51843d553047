package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.graph.Since;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The deployment choices that turn a graph into a plan.
 *
 * @param stagePartitionCounts overrides of {@code defaultPartitionCount}, by stage name
 * @param fusion whether processing stages may share a task
 * @param firstGroupId the group id of the first chain; the others follow consecutively
 * @param checksRecords whether fused channels refuse records that cannot be encoded, and merging
 *     ones carry each record's origin. It is false for a job that version 0.1.0 deployed, whose
 *     code and stored records predate these checks
 * @param isAutomatic whether the runtime splits and merges ranges by load. The counts are then the
 *     least ones, whose boundaries no merge crosses
 * @param fixedStageNames the stages whose chains keep their counts even then
 * @param forwardsHashes whether forwarded records carry routing hashes; see {@link OrderOrigins}.
 *     It is false for the tasks and stored records of earlier releases
 */
public record PlanOptions(
    int defaultPartitionCount,
    Map<String, Integer> stagePartitionCounts,
    boolean fusion,
    int firstGroupId,
    @Since(2) boolean checksRecords,
    @Since(4) boolean isAutomatic,
    @Since(4) List<String> fixedStageNames,
    @Since(4) boolean forwardsHashes) {
  public static final int MAX_PARTITION_COUNT = 4096;

  public PlanOptions {
    stagePartitionCounts = Collections.unmodifiableMap(new TreeMap<>(stagePartitionCounts));
    fixedStageNames = fixedStageNames.stream().distinct().sorted().toList();
    checkPartitionCount(defaultPartitionCount);
    stagePartitionCounts.values().forEach(PlanOptions::checkPartitionCount);
  }

  /** Creates the options of a new job. */
  public PlanOptions(
      int defaultPartitionCount,
      Map<String, Integer> stagePartitionCounts,
      boolean fusion,
      int firstGroupId) {
    this(
        defaultPartitionCount,
        stagePartitionCounts,
        fusion,
        firstGroupId,
        true,
        false,
        List.of(),
        true);
  }

  public PlanOptions withAutomatic(boolean automatic, Collection<String> fixedNames) {
    return new PlanOptions(
        defaultPartitionCount,
        stagePartitionCounts,
        fusion,
        firstGroupId,
        checksRecords,
        automatic,
        automatic ? List.copyOf(fixedNames) : List.of(),
        forwardsHashes);
  }

  /** Returns these options with other counts, for groups from {@code newFirstGroupId} on. */
  public PlanOptions withCounts(
      int defaultCount, Map<String, Integer> stageCounts, int newFirstGroupId) {
    return new PlanOptions(
        defaultCount,
        stageCounts,
        fusion,
        newFirstGroupId,
        checksRecords,
        isAutomatic,
        fixedStageNames,
        forwardsHashes);
  }

  /**
   * Returns the options for new tasks with empty channels, which can change their records' format.
   */
  public PlanOptions withForwardedHashes() {
    return new PlanOptions(
        defaultPartitionCount,
        stagePartitionCounts,
        fusion,
        firstGroupId,
        checksRecords,
        isAutomatic,
        fixedStageNames,
        checksRecords);
  }

  /** Returns options with one partition count for all stages and group ids from 0. */
  public static PlanOptions of(int partitionCount, boolean fusion) {
    return new PlanOptions(partitionCount, Map.of(), fusion, 0);
  }

  private static void checkPartitionCount(int partitionCount) {
    if (partitionCount < 1 || partitionCount > MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "partition count " + partitionCount + " must be from 1 to " + MAX_PARTITION_COUNT);
    }
  }
}
