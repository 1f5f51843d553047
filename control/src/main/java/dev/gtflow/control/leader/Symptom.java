package dev.gtflow.control.leader;

/** Evidence against a node that still answers probes. */
enum Symptom {
  /** Nodes report a link only after its own timeout. */
  BROKEN_LINK("its links to other nodes are broken", 0),
  /** Disks often fill together, and a task that moved then could not open its logs. */
  FAULT("it fails its self-check", 0.7),
  SLOW("it is slower than the others", 0.7),
  /** Within the first timeout, a failed log member would be replaced. */
  COMMIT_STALL("its tasks cannot commit", 1.9),

  UNREACHABLE_FROM_CLIENT("unreachable from a client", 1.9),
  /** Counts only for that client's jobs; see {@link ClientLinkTable}. */
  UNREACHABLE_FROM_JOB_CLIENT("unreachable from a client", 1.9),
  /** Lowers the node's capacity instead of moving all its tasks. A JVM's warm-up is shorter. */
  SATURATED("its CPU is saturated", 7.5);

  final String description;

  /** For how many failure timeouts it must be reported to be confirmed. */
  final double confirmationTimeouts;

  Symptom(String description, double confirmationTimeouts) {
    this.description = description;
    this.confirmationTimeouts = confirmationTimeouts;
  }

  /** Returns whether connections that are still being opened also cause it. */
  boolean isCausedByConnecting() {
    return this == COMMIT_STALL
        || this == UNREACHABLE_FROM_CLIENT
        || this == UNREACHABLE_FROM_JOB_CLIENT;
  }

  boolean affectsAllJobs() {
    return this != UNREACHABLE_FROM_JOB_CLIENT;
  }
}
