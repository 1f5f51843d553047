package dev.gtflow.runtime.state;

/** The new code of a migration has thrown in a {@link ValueCheck}. */
public final class ValueRefusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ValueRefusal(String subject, Throwable cause) {
    super("the new code fails on " + subject + ": " + cause, cause);
  }
}
