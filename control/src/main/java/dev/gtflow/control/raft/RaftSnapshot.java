package dev.gtflow.control.raft;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;

/** Replaces the entries up to {@code index}, on the wire and on disk. */
record RaftSnapshot(long index, int term, Membership membership, Bytes state) {
  /** Returns what precedes the first entry. */
  static RaftSnapshot createInitial(List<Voter> bootstrapVoters) {
    return new RaftSnapshot(0, 0, Membership.of(bootstrapVoters), Bytes.EMPTY);
  }
}
