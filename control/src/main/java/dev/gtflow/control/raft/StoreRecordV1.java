package dev.gtflow.control.raft;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Optional;

/** A {@link StoreRecord} of format version 1, in which an entry added or removed one voter. */
record StoreRecordV1(
    long position,
    long clusterId,
    Optional<Base> base,
    boolean isVoting,
    int term,
    Optional<Voter> votedFor,
    long firstIndex,
    List<Entry> entries) {
  record Base(Voter local, List<Voter> initialVoters, Optional<Snapshot> snapshot) {
    StoreRecord.Base migrate() {
      return new StoreRecord.Base(
          local, snapshot.map(Snapshot::migrate).orElse(RaftSnapshot.createInitial(initialVoters)));
    }
  }

  record Snapshot(long index, int term, long votersIndex, List<Voter> voters, Bytes state) {
    RaftSnapshot migrate() {
      return new RaftSnapshot(index, term, Membership.of(voters), state);
    }
  }

  record Entry(long index, int term, Bytes batch, Optional<VoterChange> voterChange) {
    RaftEntry migrate() {
      return new RaftEntry(
          index, term, batch, voterChange.map(change -> Membership.of(change.voters())));
    }
  }

  record VoterChange(List<Voter> voters, Voter changed) {}

  StoreRecord migrate() {
    return new StoreRecord(
        position,
        clusterId,
        base.map(Base::migrate),
        term,
        votedFor,
        firstIndex,
        entries.stream().map(Entry::migrate).toList());
  }
}
