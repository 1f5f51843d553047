package dev.gtflow.connectors.common;

import org.jspecify.annotations.Nullable;

/** A failure of the external system, with a message for the operator. */
public final class ConnectorException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isRetryable;

  /** Creates a permanent failure. */
  public ConnectorException(String message) {
    this(message, null, false);
  }

  public ConnectorException(String message, @Nullable Throwable cause, boolean isRetryable) {
    super(message, cause);
    this.isRetryable = isRetryable;
  }

  public static ConnectorException createFencedError(String connectorName) {
    return new ConnectorException(
        "a newer instance of connector \"" + connectorName + "\" has taken over");
  }

  /** It is retryable, because the next connection checks the saved position against the new one. */
  public static ConnectorException createReplacedError(String tableOrTopic) {
    return new ConnectorException(
        tableOrTopic + " was replaced by another of that name", null, true);
  }

  /** Returns whether reconnecting may help. */
  public boolean isRetryable() {
    return isRetryable;
  }
}
