package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.range.HashRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The status of one task. Its counts restart with each epoch.
 *
 * @param name the first and last processing stage and the partition, as in {@code parse..window[2]}
 * @param range the routing hashes of its keys
 * @param lagMillis the longest wait at its producers, in its queues or operators, or for a commit
 */
public record TaskSummary(
    String name,
    List<String> stages,
    int group,
    int partition,
    HashRange range,
    String node,
    long epoch,
    String state,
    @Nullable String stallCause,
    long processedRecordCount,
    long queuedInputBytes,
    long retainedOutputBytes,
    long lagMillis,
    double recordsPerSecond,
    long stateBytes,
    TimeShares time,
    List<HotKey> hotKeys) {}
