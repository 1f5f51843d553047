package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.RequestException;

/** The codes of the {@link RequestException}s that end a producer. */
public final class ProducerErrors {
  /** The job has no source of that name. */
  public static final String UNKNOWN_SOURCE = "unknown_source";

  /** Another instance has opened the same producer id. */
  public static final String FENCED = "producer_fenced";

  /** An operator has retired the producer id. */
  public static final String RETIRED = "producer_retired";

  /** The id is used both over HTTP and by the client library. */
  public static final String WRONG_PATH = "producer_wrong_path";

  /** The source's producer table is full. */
  public static final String TOO_MANY_PRODUCERS = "too_many_producers";

  /** The records differ from those that the same id sent before, or are fewer. */
  public static final String INPUT_MISMATCH = "input_mismatch";

  /**
   * A repeat cannot be compared: its checksums are no longer known (HTTP), or it does not fit into
   * the buffer.
   */
  public static final String UNVERIFIABLE_REPEAT = "unverifiable_repeat";

  /** The cluster has fewer records than a resume token or an acknowledgment states. */
  public static final String POSITION_AHEAD = "position_ahead";

  private ProducerErrors() {}

  public static RequestException createFencedError(String producerId) {
    return new RequestException(
        FENCED,
        "producer \""
            + producerId
            + "\" was opened by another instance, retired or offline for 30 days; run one instance per producer id");
  }

  public static RequestException createRetiredError(String producerId) {
    return new RequestException(
        RETIRED, "producer \"" + producerId + "\" is retired; use a new producer id");
  }
}
