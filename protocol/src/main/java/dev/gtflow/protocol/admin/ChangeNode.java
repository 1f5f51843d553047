package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;

/** Takes a node out of service. */
@MessageType(id = 506)
public record ChangeNode(long operationId, String nodeId, Action action) implements Operation {
  /** What to do. */
  public enum Action {
    /** Moves the node's tasks away until it restarts. */
    DRAIN,
    /** Also re-encodes its log shards elsewhere and deletes it from the membership. */
    REMOVE
  }
}
