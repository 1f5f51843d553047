package dev.gtflow.runtime.guard;

/**
 * Thrown into job code that would otherwise end its node. As an error it does not become a dead
 * letter, and passes handlers for ordinary exceptions.
 */
public final class JobLimitError extends Error {
  private static final long serialVersionUID = 1;

  private final boolean isAbortedCall;

  public JobLimitError(String message) {
    this(message, /* isAbortedCall= */ false);
  }

  private JobLimitError(String message, boolean isAbortedCall) {
    super(message);
    this.isAbortedCall = isAbortedCall;
  }

  /** Returns the error that ends a call which {@link HeapWatchdog} has found filling the heap. */
  public static JobLimitError ofAbortedCall(String reason) {
    return new JobLimitError(reason, /* isAbortedCall= */ true);
  }

  public boolean isAbortedCall() {
    return isAbortedCall;
  }
}
