package dev.gtflow.protocol.cluster;

/**
 * Persists how far other servers' Raft stores have advanced, so that a server whose store was
 * rolled back finds out before it votes again. Main loop only; called for every Raft message.
 */
@FunctionalInterface
public interface RaftPositionWitness {
  void observeRaftPosition(Member server, long position);
}
