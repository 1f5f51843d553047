package dev.gtflow.storage.witness;

import dev.gtflow.protocol.cluster.Member;

/** How many writes one incarnation of a server has synced to its journals and to its Raft store. */
public record ServerPosition(Member server, JournalPositions journals, long raftPosition) {
  String describeWrites() {
    return "%d checkpoint, %d output and %d Raft writes"
        .formatted(journals.checkpoint(), journals.output(), raftPosition);
  }

  /** Returns the later incarnation, or the higher positions of the same one. */
  ServerPosition mergeWith(ServerPosition other) {
    if (server.incarnation() != other.server.incarnation()) {
      return server.incarnation() > other.server.incarnation() ? this : other;
    }
    return new ServerPosition(
        server, journals.mergeWith(other.journals), Math.max(raftPosition, other.raftPosition));
  }
}
