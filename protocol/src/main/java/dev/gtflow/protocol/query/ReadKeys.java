package dev.gtflow.protocol.query;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;

/**
 * Reads the committed state of encoded keys from the task that owns them.
 *
 * @param stateNames the states and timers to read, or empty for all
 * @param schemaChecksum identifies the schemas of the keys and of the images that the caller
 *     expects
 * @param mayWait whether a key whose durable version is not in memory may wait for a checkpoint
 */
@MessageType(id = 615)
public record ReadKeys(
    TaskId task,
    String stageName,
    List<String> stateNames,
    int schemaChecksum,
    List<Bytes> keys,
    boolean mayWait)
    implements Message {
  public static final int MAX_KEY_COUNT = 1024;

  /** Error code: too many queries are pending. */
  public static final String OVERLOADED = "overloaded";

  /** Error code: the state of a key, or of a batch, exceeds its limit. */
  public static final String STATE_TOO_LARGE = "state_too_large";

  /** What became of one key. */
  public enum Outcome {
    /** The content is the key's image. */
    READ,
    /** The key must be requested again, with {@code mayWait}. */
    DEFERRED,
    TOO_LARGE,
    /** The content is the message of a codec's exception. */
    FAILED
  }

  /** The answer for one key. */
  public record Result(Outcome outcome, Bytes content) {}

  /** One result for each key, in their order. */
  public record Response(List<Result> results) {}
}
