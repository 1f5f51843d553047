package dev.gtflow.runtime.guard;

/**
 * Thrown into job code that would otherwise end its node. As an error it does not become a dead
 * letter, and passes handlers for ordinary exceptions.
 */
public final class JobLimitError extends Error {
  private static final long serialVersionUID = 1;

  public JobLimitError(String message) {
    super(message);
  }
}
