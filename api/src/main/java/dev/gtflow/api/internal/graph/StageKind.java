package dev.gtflow.api.internal.graph;

/** Selects the type rule of a stage. Every kind except SOURCE and SINK runs an operator. */
public enum StageKind {
  /** Receives producers' records. It has no input and one output. */
  SOURCE,
  /** Stores records for readers. It has one input and no output. */
  SINK,
  /** A deterministic stateless function: map, filter or flat-map. */
  TRANSFORM,
  /** Arbitrary user code, with state if it is keyed. */
  PROCESS,
  /** Drops repeats by an increasing identifier, which makes ordered input exactly-once. */
  DEDUPLICATE,
  /** Sorts by a contiguous per-key sequence, which makes any input ordered and exactly-once. */
  REORDER,
  /** Checkpoints the order of arrival, which becomes the order of the stage's key. */
  COMMIT_ORDER,
  /** A fold whose final value does not depend on order. */
  COMMUTATIVE_AGGREGATE,
  /** A fold whose final value depends on neither order nor repeats. */
  IDEMPOTENT_AGGREGATE,
  /** User code with two inputs, whose output does not depend on how they interleave. */
  COMMUTATIVE_PROCESS,
  /** Follows the marks of its keys, which are producers. That makes its first output complete. */
  PROGRESS,
  /** Has complete inputs, and the time before which they are complete as its clock. */
  EVENT_TIME,
  /** Like EVENT_TIME, but every partition gets all of the second input. */
  BROADCAST_JOIN,
  /** Calls a service for each record, and keeps each key's order and its input's completeness. */
  ASYNC;

  public boolean usesEventTime() {
    return this == EVENT_TIME || this == BROADCAST_JOIN;
  }

  /** Returns whether the stage runs arbitrary user code. */
  public boolean isProcess() {
    return this == PROCESS || this == COMMUTATIVE_PROCESS;
  }

  /** Returns whether such a stage accepts any order, and emits in the order of arrival. */
  public boolean commitsArrivalOrder() {
    return this == COMMIT_ORDER || this == COMMUTATIVE_AGGREGATE || this == IDEMPOTENT_AGGREGATE;
  }

  /** Returns whether such a stage makes at-least-once input exactly-once. */
  public boolean removesRepeats() {
    return this == DEDUPLICATE || this == REORDER || this == IDEMPOTENT_AGGREGATE;
  }
}
