package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/** Asks for the {@link ClusterStatus}. */
@MessageType(id = 503)
public record GetStatus() implements Message {}
