package dev.gtflow.storage.witness;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import java.util.Optional;

/** The messages by which servers record and compare each other's positions. */
final class WitnessMessages {
  private WitnessMessages() {}

  /** Asks what a witness knows, after it has persisted the incarnation of {@code claim}. */
  @MessageType(id = 210, urgent = true)
  record QueryPosition(String nodeId, Optional<ServerPosition> claim) implements Message {}

  /** The highest position seen, and the caller's witnesses if the sender has metadata. */
  record PositionReply(Optional<ServerPosition> position, Optional<WitnessSet> witnesses) {}

  @MessageType(id = 211)
  record ReportPosition(ServerPosition position) implements Message {}
}
