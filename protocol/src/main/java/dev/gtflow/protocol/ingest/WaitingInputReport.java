package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import java.util.List;

/**
 * Tells source tasks that a producer has records for them, and gets no status. The producer sends
 * it to another node, which passes it on, since the link to the owners may be broken.
 *
 * @param waitNanos the age of the oldest of those records
 */
@MessageType(id = 692, urgent = true)
public record WaitingInputReport(List<TaskId> tasks, long waitNanos) implements Message {}
