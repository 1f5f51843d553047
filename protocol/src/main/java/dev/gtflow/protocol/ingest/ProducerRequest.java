package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * Reads or changes a producer's registration at one partition.
 *
 * @param instanceId a random number that identifies one run of the producer
 */
@MessageType(id = 410)
public record ProducerRequest(
    SourcePartition partition,
    String producerId,
    Action action,
    long producerEpoch,
    long instanceId)
    implements Message {
  public static final String ANONYMOUS_ID_PREFIX = "~";

  /** The longest producer id, in characters. */
  public static final int MAX_ID_LENGTH = 200;

  /** The grant id of an entry or a sender that has none. */
  public static final long NO_GRANT = 0;

  /** An open producer sends a batch or a probe to each partition at least this often. */
  public static final Duration KEEP_ALIVE_INTERVAL = Duration.ofMinutes(10);

  /** Starts the ids under which relay tasks forward, which nobody else may use. */
  public static final String RELAY_ID_PREFIX = "~relay/";

  /** Starts the ids that {@code send} generates for a file, and releases when it succeeds. */
  public static final String SEND_ID_PREFIX = "~send/";

  /** What to do. The response to a change is sent once the change is durable. */
  public enum Action {
    /** Reads the epoch and the durable position. */
    PROBE,
    /** Takes {@code producerEpoch}, which fences earlier instances. */
    CLAIM,
    /** Like CLAIM, but a suspended task answers at once with its position and no grant. */
    TRY_CLAIM,
    /** Like PROBE, for an id that is expected to be an HTTP producer's. */
    PROBE_FOR_HTTP,
    /** Marks the id as that of an HTTP producer, so that it cannot be claimed. */
    RESERVE_FOR_HTTP,
    /** Gives up the grant, so that the entry can be archived early. Not awaited. */
    CLOSE,
    /** Deletes the entry of a generated id, which nobody will use again. Not awaited. */
    RELEASE,
    /** Like CLAIM, but refused if the task has deleted the id, and so lost its position. */
    RECLAIM
  }

  /**
   * The producer's durable state.
   *
   * @param grantId identifies a successful claim, and batches must carry it; for a probe, a number
   *     above all earlier ones and above the epochs that the task has inherited
   */
  public record Response(
      long taskEpoch,
      boolean isSuspended,
      long producerEpoch,
      long grantId,
      ProducerPosition position,
      InheritedPositions inherited)
      implements TaskResponse {}

  public static String formatAnonymousId(long instanceId) {
    return ANONYMOUS_ID_PREFIX + Long.toHexString(instanceId);
  }

  public boolean isForHttp() {
    return action == Action.PROBE_FOR_HTTP || action == Action.RESERVE_FOR_HTTP;
  }

  /** Throws {@link IllegalArgumentException} if {@code producerId} is empty or too long. */
  public static void checkProducerId(String producerId) {
    if (producerId.isEmpty() || producerId.length() > MAX_ID_LENGTH) {
      throw new IllegalArgumentException(
          "a producer id needs 1 to " + MAX_ID_LENGTH + " characters, got " + producerId.length());
    }
  }

  /** Also refuses an id whose decoding lost characters, since it may equal another producer's. */
  public static void checkNewProducerId(String producerId) {
    checkProducerId(producerId);
    if (producerId.indexOf('\uFFFD') >= 0
        || !StandardCharsets.UTF_8.newEncoder().canEncode(producerId)) {
      throw new IllegalArgumentException(
          "producer id \""
              + producerId
              + "\" is not valid UTF-8; check the encoding of the URL or the locale");
    }
  }

  public ProducerRequest {
    checkProducerId(producerId);
  }
}
