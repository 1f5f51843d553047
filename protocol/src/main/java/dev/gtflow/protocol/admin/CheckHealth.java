package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/** Asks whether a node can serve administration requests. */
@MessageType(id = 508, urgent = true)
public record CheckHealth() implements Message {
  /** The response: whether the node is in contact with the controller. */
  public record Health(boolean isConnected) {}
}
