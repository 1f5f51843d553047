package dev.gtflow.protocol.wire;

import org.jspecify.annotations.Nullable;

/** Bytes from a peer or a disk do not have the expected format. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
