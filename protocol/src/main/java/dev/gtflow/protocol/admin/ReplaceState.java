package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.RequestException;

/** Replaces one key's state with the JSON object {@code json}. */
@MessageType(id = 612)
public record ReplaceState(String jobName, String stageName, String key, String json)
    implements Message {
  /** Error code: the state no longer has the version that the replacement names. */
  public static final String STATE_CHANGED = "state_changed";

  /** Error code: a replacement may or may not have taken effect. */
  public static final String OUTCOME_UNKNOWN = "outcome_unknown";

  /** The new, committed state, as one JSON object. */
  public record Response(String json) {}

  /** A replacement is never repeated, since that could undo input that was processed in between. */
  public RequestException convertFailure(Throwable cause) {
    RequestException failure = RequestException.from(cause);
    return failure.isTransient()
        ? new RequestException(
            OUTCOME_UNKNOWN,
            "the state may or may not have been replaced; get it to find out: "
                + failure.getMessage())
        : failure;
  }
}
