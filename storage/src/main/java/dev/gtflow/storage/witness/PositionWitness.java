package dev.gtflow.storage.witness;

/**
 * Records how far servers' journals have advanced, so that a server whose disk went back in time is
 * found out. Main loop only.
 */
@FunctionalInterface
public interface PositionWitness {
  void observePosition(ServerPosition position);

  /** Returns the token of this server's present start, or 0 if starts are not recorded. */
  default long getLocalStartToken() {
    return 0;
  }
}
