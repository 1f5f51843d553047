package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import java.util.List;

/**
 * A node that the controller declared down or unreachable, and how many tasks it owned at that
 * time.
 */
public record Failover(
    long timeMillis,
    String nodeId,
    String cause,
    int taskCount,
    @Since(FormatLevel.V4) List<TaskId> tasks) {}
