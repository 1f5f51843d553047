package dev.gtflow.api.codec;

/** Bytes do not match their codec, or a value or type cannot be encoded. */
public final class CodecException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CodecException(String message) {
    super(message);
  }

  public CodecException(String message, Throwable cause) {
    super(message, cause);
  }
}
