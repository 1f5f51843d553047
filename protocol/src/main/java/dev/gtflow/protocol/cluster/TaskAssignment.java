package dev.gtflow.protocol.cluster;

/**
 * The owner of a task: one run ({@code startId}) of one node. The epoch starts at 1 and rises with
 * every new assignment.
 */
public record TaskAssignment(TaskId task, String nodeId, long startId, long epoch) {}
