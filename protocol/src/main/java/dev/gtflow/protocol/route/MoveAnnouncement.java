package dev.gtflow.protocol.route;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;

/**
 * Says that a task is about to move to {@code target}. That node sends it to the owner, which
 * passes it on to its clients, so that they connect before the move.
 */
@MessageType(id = 409, urgent = true)
public record MoveAnnouncement(Peer target) implements Message {}
