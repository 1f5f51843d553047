package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.cluster.TaskId;

/** Names a link and the epochs of both of its ends. Every frame starts with it. */
public record LinkHeader(
    int channelId, TaskId sender, long senderEpoch, TaskId receiver, long receiverEpoch) {}
