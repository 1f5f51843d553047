package dev.gtflow.protocol.identity;

/**
 * Names the content of a server's journals and of its Raft store. A store that may have lost a
 * confirmed write gets a new incarnation. Incarnations are random and have no order.
 */
public record Incarnations(long journal, long voter) {
  /** The incarnation of a store that is unverified, until the controller has admitted a new one. */
  public static final long UNASSIGNED = 0;

  public static final Incarnations NONE = new Incarnations(UNASSIGNED, UNASSIGNED);

  public boolean hasJournal() {
    return journal != UNASSIGNED;
  }

  public boolean hasVoter() {
    return voter != UNASSIGNED;
  }
}
