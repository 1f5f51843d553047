package dev.gtflow.connectors.common;

import org.jspecify.annotations.Nullable;

/** A failure of the external system, with a message for the operator. */
public final class ConnectorException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Whether reconnecting may help. */
  public enum Kind {
    /** Retried for as long as it lasts. */
    TRANSIENT,
    /** Retried until it has prevented all progress for a timeout. */
    UNCERTAIN,
    PERMANENT
  }

  private final Kind kind;

  /** Creates a permanent failure. */
  public ConnectorException(String message) {
    this(message, null, Kind.PERMANENT);
  }

  public ConnectorException(String message, @Nullable Throwable cause, Kind kind) {
    super(message, cause);
    this.kind = kind;
  }

  public static ConnectorException createFencedError(String connectorName) {
    return new ConnectorException(
        "a newer instance of connector \"" + connectorName + "\" has taken over");
  }

  /** It is retryable, because the next connection checks the saved position against the new one. */
  public static ConnectorException createReplacedError(String tableOrTopic) {
    return new ConnectorException(
        tableOrTopic + " was replaced by another of that name", null, Kind.TRANSIENT);
  }

  public Kind getKind() {
    return kind;
  }
}
