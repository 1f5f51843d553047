package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;
import java.util.Map;
import java.util.Optional;

/**
 * Changes the partition counts of a running job.
 *
 * @param partitionCount the new count of all stages not in {@code stagePartitionCounts}; if empty,
 *     they keep theirs
 * @param stagePartitionCounts each applies to the named stage and to those fused with it
 * @param isAutomatic whether the runtime is to choose the ranges from now on, instead of any counts
 */
@MessageType(id = 510)
public record RepartitionJob(
    long operationId,
    FindJob.JobVersion job,
    Optional<Integer> partitionCount,
    Map<String, Integer> stagePartitionCounts,
    boolean isAutomatic)
    implements Operation {}
