package dev.gtflow.protocol.identity;

/** The cause of a deliberate halt: this process must no longer act as its node. */
public final class SupersededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isRestartable;

  public SupersededException(String message, boolean isRestartable) {
    super(message, null, false, false);
    this.isRestartable = isRestartable;
  }

  /** Returns whether the node has run no job code, and should start again in the same JVM. */
  public boolean isRestartable() {
    return isRestartable;
  }
}
