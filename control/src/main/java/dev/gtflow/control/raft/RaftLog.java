package dev.gtflow.control.raft;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The latest snapshot and the entries after it, in memory. */
final class RaftLog {
  private final NavigableMap<Long, RaftEntry> entries = new TreeMap<>();
  private final NavigableMap<Long, Membership> memberships = new TreeMap<>();
  private RaftSnapshot snapshot;

  RaftLog(RaftSnapshot snapshot) {
    this.snapshot = snapshot;
    memberships.put(snapshot.index(), snapshot.membership());
  }

  RaftSnapshot getSnapshot() {
    return snapshot;
  }

  long getLastIndex() {
    return snapshot.index() + entries.size();
  }

  int getLastTerm() {
    return getTerm(getLastIndex());
  }

  /** Returns the term at {@code index}, which must be that of an entry or of the snapshot. */
  int getTerm(long index) {
    return index == snapshot.index() ? snapshot.term() : getEntry(index).term();
  }

  RaftEntry getEntry(long index) {
    return requireNonNull(entries.get(index));
  }

  Collection<RaftEntry> getEntriesFrom(long firstIndex) {
    return entries.tailMap(firstIndex).values();
  }

  /** Returns whether this log has the leader's entry. Compacted entries are committed, so match. */
  boolean containsEntry(long index, int term) {
    return index < snapshot.index() || (index <= getLastIndex() && getTerm(index) == term);
  }

  boolean isAheadOf(int lastTerm, long lastIndex) {
    return getLastTerm() != lastTerm ? getLastTerm() > lastTerm : getLastIndex() > lastIndex;
  }

  /** Returns the membership in effect, which may be uncommitted. */
  Membership getMembership() {
    return getMembershipAt(getLastIndex());
  }

  Membership getMembershipAt(long index) {
    return requireNonNull(memberships.floorEntry(index)).getValue();
  }

  /** Returns whether the membership at {@code index}, or a later one, includes {@code voter}. */
  boolean isVoterSince(Voter voter, long index) {
    return getMembershipAt(index).contains(voter)
        || memberships.tailMap(index).values().stream().anyMatch(later -> later.contains(voter));
  }

  /** Returns the index of the entry or snapshot that holds {@link #getMembership}. */
  long getMembershipIndex() {
    return memberships.lastKey();
  }

  /** Replaces the entries from {@code firstIndex} on. */
  void replaceEntries(long firstIndex, List<RaftEntry> replacement) {
    long lastKeptIndex = Math.max(snapshot.index(), firstIndex - 1);
    entries.tailMap(lastKeptIndex, false).clear();
    memberships.tailMap(lastKeptIndex, false).clear();
    for (RaftEntry entry : replacement) {
      if (entry.index() != getLastIndex() + 1) {
        throw new IllegalStateException(
            "Raft entry " + entry.index() + " does not follow index " + getLastIndex());
      }
      entries.put(entry.index(), entry);
      entry.membership().ifPresent(membership -> memberships.put(entry.index(), membership));
    }
  }

  /** Adopts a later snapshot, and keeps the entries after it only if they continue it. */
  void replaceSnapshot(RaftSnapshot newSnapshot) {
    long lastDroppedIndex =
        containsEntry(newSnapshot.index(), newSnapshot.term())
            ? newSnapshot.index()
            : Long.MAX_VALUE;
    entries.headMap(lastDroppedIndex, true).clear();
    memberships.headMap(lastDroppedIndex, true).clear();
    memberships.put(newSnapshot.index(), newSnapshot.membership());
    snapshot = newSnapshot;
  }
}
