package dev.gtflow.protocol.route;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;

/**
 * Tells any server that a client has waited several seconds for a task's owner and received nothing
 * from it. The client repeats it every few seconds while that node owns a task that it needs.
 *
 * @param silenceMillis how much of that wait counts against the owner
 */
@MessageType(id = 401, urgent = true)
public record UnreachableOwnerReport(Peer owner, int silenceMillis) implements Message {
  public UnreachableOwnerReport(Peer owner) {
    this(owner, 0);
  }
}
