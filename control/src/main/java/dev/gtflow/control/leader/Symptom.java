package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Evidence against a node that still answers probes. */
enum Symptom {
  BROKEN_LINK("its links to other nodes are broken", 0, 4),
  /** Disks often fill together, and a task that moved then could not open its logs. */
  FAULT("it fails its self-check", 0.75, 2),
  /** Within the first timeout, a failed log member would be replaced. */
  COMMIT_STALL("its tasks cannot commit", 1.9, 3),
  /** Clients report every 2 s, and the third report confirms. */
  UNREACHABLE_FROM_CLIENT("unreachable from a client", 1.5, 6),
  SLOW("it is slower than the others", 0.75, 5),
  /** Lowers the node's capacity instead of moving all its tasks. A JVM's warm-up is shorter. */
  SATURATED("its CPU is saturated", 7.5, 5);

  final String description;

  /** For how many failure timeouts it must be reported to be confirmed. */
  final double confirmationTimeouts;

  /** For how long a report counts, unless the failure timeout is longer. */
  final long expiryNanos;

  Symptom(String description, double confirmationTimeouts, int expirySeconds) {
    this.description = description;
    this.confirmationTimeouts = confirmationTimeouts;
    expiryNanos = SECONDS.toNanos(expirySeconds);
  }

  /** Returns whether connections that are still being opened also cause it. */
  boolean isCausedByConnecting() {
    return this == BROKEN_LINK || this == COMMIT_STALL;
  }
}
