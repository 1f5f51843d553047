package dev.gtflow.protocol.net;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** A failed request, with a stable code that crosses the network. */
public class RequestException extends RuntimeException {
  /** No response arrived in time. The request may have taken effect. */
  public static final String TIMEOUT = "timeout";

  /** The connection failed. The request may have taken effect. */
  public static final String DISCONNECTED = "disconnected";

  /** The peer did not accept the token, the certificate or the protocol version. */
  public static final String UNAUTHENTICATED = "unauthenticated";

  /** The token is valid but does not allow this request. */
  public static final String FORBIDDEN = "forbidden";

  /** The peer does not serve this request, or not yet. */
  public static final String UNAVAILABLE = "unavailable";

  /** The handler failed unexpectedly. */
  public static final String INTERNAL = "internal";

  private static final long serialVersionUID = 1;

  private final String code;

  public RequestException(String code, String message) {
    // These are expected by the thousand during a failover, and a loop's stack says nothing.
    super(message, null, true, false);
    this.code = code;
  }

  /** Unwraps the failure of a future; any other exception gets the code {@link #INTERNAL}. */
  public static RequestException from(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return from(cause);
    }
    return failure instanceof RequestException known
        ? known
        : new RequestException(INTERNAL, failure.toString());
  }

  public String getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  /** Returns whether the same request may succeed later or at another node. */
  public boolean isTransient() {
    return code.equals(TIMEOUT) || code.equals(DISCONNECTED) || code.equals(UNAVAILABLE);
  }
}
