package dev.gtflow.simulation;

/** A broken promise or invariant. */
final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  Violation(String message) {
    super(message);
  }
}
