package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/** Tells a node that a frame was rejected because {@code task} has reached {@code currentEpoch}. */
@MessageType(id = 302, urgent = true)
public record EpochRejection(TaskId task, long currentEpoch) implements Message {}
