package dev.gtflow.storage.witness;

import dev.gtflow.protocol.cluster.Member;

/** How many writes one incarnation of a server has synced to its journals and to its Raft store. */
public record ServerPosition(Member server, long journalPosition, long raftPosition) {
  /** Returns the later incarnation, or the higher positions of the same one. */
  ServerPosition mergeWith(ServerPosition other) {
    if (server.incarnation() != other.server.incarnation()) {
      return server.incarnation() > other.server.incarnation() ? this : other;
    }
    return new ServerPosition(
        server,
        Math.max(journalPosition, other.journalPosition),
        Math.max(raftPosition, other.raftPosition));
  }
}
