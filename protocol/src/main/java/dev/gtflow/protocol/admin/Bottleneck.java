package dev.gtflow.protocol.admin;

/**
 * The stage that limits a job, and why.
 *
 * @param task the stage's task that is furthest behind
 * @param cause an {@link Activity} in lower case, {@code marks} or {@code network}
 * @param taskCount how many of the stage's tasks have this cause
 */
public record Bottleneck(
    String stage,
    String task,
    String node,
    String cause,
    int taskCount,
    long lagMillis,
    String description,
    String remedy) {}
