package dev.gtflow.control.raft;

import java.util.List;

/** Applies the committed part of the log, compacts it, and on a follower adopts the leader's. */
final class ReplicatedLog {
  private final RaftStore store;
  private final RaftLog log;
  private final StateMachine stateMachine;
  private final int snapshotEntryCount;
  private long commitIndex;

  ReplicatedLog(RaftStore store, StateMachine stateMachine, int snapshotEntryCount) {
    this.store = store;
    this.stateMachine = stateMachine;
    this.snapshotEntryCount = snapshotEntryCount;
    log = store.getLog();
    commitIndex = log.getSnapshot().index();
    if (commitIndex > 0) {
      stateMachine.installSnapshot(log.getSnapshot().state());
    }
  }

  long getCommitIndex() {
    return commitIndex;
  }

  Membership getCommittedMembership() {
    return log.getMembershipAt(commitIndex);
  }

  /** Applies the entries up to {@code index}, unless they are applied already. */
  void commitUpTo(long index) {
    while (commitIndex < index) {
      RaftEntry entry = log.getEntry(++commitIndex);
      if (!entry.batch().isEmpty()) {
        stateMachine.applyBatch(entry.index(), entry.batch());
      }
      if (entry.membership().isPresent()) {
        stateMachine.handleGroupChange();
      }
    }
    if (commitIndex - log.getSnapshot().index() >= snapshotEntryCount) {
      store.setSnapshot(createSnapshot());
    }
  }

  /** Returns a snapshot at the commit index, which must be positive. */
  RaftSnapshot createSnapshot() {
    return new RaftSnapshot(
        commitIndex,
        log.getTerm(commitIndex),
        getCommittedMembership(),
        stateMachine.encodeSnapshot());
  }

  /** Handles a request of the current leader, and returns the reply. */
  RaftMessage acceptEntries(RaftMessage.Append append) {
    long previousIndex = append.previousIndex();
    if (!log.containsEntry(previousIndex, append.previousTerm())) {
      // After a conflict, only the committed entries are known to match.
      long lastIndex = previousIndex > log.getLastIndex() ? log.getLastIndex() : commitIndex;
      return new RaftMessage.AppendRejected(store.getTerm(), previousIndex, lastIndex + 1);
    }
    // A delayed request must not truncate the entries that followed it.
    List<RaftEntry> missing =
        append.entries().stream()
            .dropWhile(entry -> log.containsEntry(entry.index(), entry.term()))
            .toList();
    if (!missing.isEmpty()) {
      requireUncommitted(missing.get(0).index());
      store.appendEntries(missing);
    }
    commitUpTo(Math.min(append.commitIndex(), append.getLastIndex()));
    return new RaftMessage.AppendAccepted(store.getTerm(), append.getLastIndex());
  }

  /** Handles a snapshot from the current leader, and returns the reply. */
  RaftMessage acceptSnapshot(RaftSnapshot snapshot) {
    if (log.containsEntry(snapshot.index(), snapshot.term())) {
      commitUpTo(snapshot.index());
    } else {
      requireUncommitted(snapshot.index());
      store.setSnapshot(snapshot);
      commitIndex = snapshot.index();
      stateMachine.installSnapshot(snapshot.state());
      stateMachine.handleGroupChange();
    }
    return new RaftMessage.AppendAccepted(store.getTerm(), snapshot.index());
  }

  private void requireUncommitted(long index) {
    if (index <= commitIndex) {
      throw new IllegalStateException(
          "the leader of term %d replaces Raft entry %d, but the commit index is %d"
              .formatted(store.getTerm(), index, commitIndex));
    }
  }
}
