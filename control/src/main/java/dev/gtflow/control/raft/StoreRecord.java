package dev.gtflow.control.raft;

import java.util.List;
import java.util.Optional;

/**
 * One atomic write to the Raft store.
 *
 * @param position counts this voter's writes
 * @param base present in the first record of a file only
 * @param firstIndex {@code entries} replace the log from this index on
 */
record StoreRecord(
    long position,
    long clusterId,
    Optional<Base> base,
    int term,
    Optional<Voter> votedFor,
    long firstIndex,
    List<RaftEntry> entries) {
  /** What precedes the log entries. */
  record Base(Voter owner, RaftSnapshot snapshot) {}
}
