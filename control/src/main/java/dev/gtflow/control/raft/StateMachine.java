package dev.gtflow.control.raft;

import dev.gtflow.protocol.wire.Bytes;

/** What Raft replicates. Its knowledge of the voters affects only timing, never safety. */
interface StateMachine {
  /** Applies a committed batch. */
  void applyBatch(long index, Bytes batch);

  /** Returns a state that includes at least the batches applied so far. */
  Bytes encodeSnapshot();

  void installSnapshot(Bytes state);

  /**
   * Returns the batch with which this voter, whose log ends at {@code lastIndex}, begins to lead.
   */
  Bytes createFirstBatch(int term, long lastIndex);

  /** Learns that the leader or the committed membership has changed. */
  void handleGroupChange();

  /** Returns whether this voter, whose log ends at {@code lastIndex}, may start an election. */
  boolean mayCampaign(long lastIndex);

  /** Returns false if {@code voter} is known to be down. */
  boolean isRunning(Voter voter);

  /** Returns a number that is lower for voters that should become candidates earlier. */
  long getCandidateOrder(Voter voter);
}
