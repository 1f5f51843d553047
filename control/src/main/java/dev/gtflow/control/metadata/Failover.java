package dev.gtflow.control.metadata;

/**
 * A node that the controller declared down or unreachable, and how many tasks it owned at that
 * time.
 */
public record Failover(long timeMillis, String nodeId, String cause, int taskCount) {}
