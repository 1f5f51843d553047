package dev.gtflow.api.format;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Text;

/** The reason why a line is not a record. It has no stack trace, so that bad input is cheap. */
public final class InvalidRecordException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;
  private static final int MAX_VALUE_BYTES = 64;

  public InvalidRecordException(String reason) {
    super(reason);
  }

  static InvalidRecordException ofValue(Text value, String problem) {
    String excerpt =
        value.getLength() > MAX_VALUE_BYTES
            ? value.slice(0, MAX_VALUE_BYTES) + "..."
            : value.toString();
    return new InvalidRecordException("\"" + excerpt + "\" " + problem);
  }

  InvalidRecordException addFieldName(String name) {
    return new InvalidRecordException("field \"" + name + "\": " + getMessage());
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
