package dev.gtflow.protocol.cluster;

/**
 * Persists how far servers' Raft stores have advanced, so that a server whose store was rolled back
 * finds out before it votes again. Main loop only; called for every Raft message, and after every
 * sync of the local store.
 */
@FunctionalInterface
public interface RaftPositionWitness {
  /** {@code startId} names the run, which may reach this node only through a relay. */
  void observeRaftPosition(Member server, long startId, long position);
}
