package dev.gtflow.server.identity;

import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.Observation;
import dev.gtflow.protocol.identity.WriteCounts;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import java.util.List;

/** The messages between a server and its witnesses. */
final class WitnessMessages {
  private WitnessMessages() {}

  /** Asks what the witness knows about a starting server. It changes nothing at the witness. */
  @MessageType(id = 213, urgent = true)
  record QueryWitness(String nodeId, long knownMembershipIndex) implements Message {}

  /** Whether the metadata shows any run of a server. */
  enum Registration {
    /** The witness has no contact with the controller. */
    UNKNOWN,
    NEVER_REGISTERED,
    REGISTERED
  }

  /** With {@code hasSeenExit}, the witness was connected to the server until its process ended. */
  record WitnessReply(
      Membership membership,
      List<Observation> observations,
      Registration registration,
      boolean hasSeenExit) {
    boolean hasController() {
      return registration != Registration.UNKNOWN;
    }
  }

  /**
   * Asks for the witness's {@link DiskHistory}. It need not wait for its feature level: an earlier
   * release refuses it as unavailable, and its history then counts as unknown.
   */
  @MessageType(id = 218, urgent = true)
  record QueryHistory() implements Message {}

  /** Asks which process answers at {@code address}; the response is its {@link ProcessIdentity}. */
  @MessageType(id = 214, urgent = true)
  record ProbeAddress(Peer address) implements Message {}

  /** Asks the witness to respond once the claim in the caller's identity is durable. */
  @MessageType(id = 215, urgent = true)
  record SaveClaim() implements Message {
    record Response() {}
  }

  @MessageType(id = 216)
  record ReportWrites(String nodeId, Incarnations incarnations, WriteCounts counts)
      implements Message {}
}
