package dev.gtflow.runtime.restore;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.checkpoint.SectionConsumer;

/**
 * A checkpoint section of an old task that a new task of a repartitioning reads.
 *
 * @param endListener runs when {@code consumer} has received the last such section of {@code task}
 */
public record ParentSection(
    TaskId task, String name, SectionConsumer consumer, Runnable endListener) {}
