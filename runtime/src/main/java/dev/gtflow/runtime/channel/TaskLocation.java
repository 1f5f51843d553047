package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.net.Peer;

/** The owner of one epoch of a task. */
public record TaskLocation(Peer address, long epoch) {}
