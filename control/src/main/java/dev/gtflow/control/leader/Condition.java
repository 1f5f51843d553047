package dev.gtflow.control.leader;

/** All that placement knows of a running node's health. */
enum Condition {
  HEALTHY(0),
  /** It has just started or recovered, or has the symptoms of most nodes, so rebalancing waits. */
  SETTLING(0),
  /** It has had incidents in quick succession, or pauses again and again. */
  QUARANTINED(1),
  /** Its only symptom is unconfirmed slowness, which a single long collection causes. */
  DELAYED(2),
  /** It is silent, or has another symptom that is not confirmed. */
  SUSPECTED(2),
  /** It fails its self-check, is slow, or has a confirmed symptom. Its tasks leave. */
  UNFIT(3),
  DRAINING(4);

  /** A task that must move goes to a node of the lowest rank. */
  final int rank;

  Condition(int rank) {
    this.rank = rank;
  }

  Condition selectWorse(Condition other) {
    return other.compareTo(this) > 0 ? other : this;
  }
}
