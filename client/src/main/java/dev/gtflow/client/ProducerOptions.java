package dev.gtflow.client;

import dev.gtflow.client.producer.ProducerSettings;
import dev.gtflow.protocol.ingest.ProducerRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * The settings of a producer.
 *
 * @param producerId names one sequence of records, so that a restarted producer adds nothing twice;
 *     without it, retries are deduplicated only while this instance runs
 * @param resumeToken where to continue; without it, the sequence is sent from its first record
 * @param linger how long records may wait for a batch to fill; by default 50 ms, and longer when
 *     the batches would be small for the number of nodes
 * @param bufferBytes the bound on unacknowledged records, at which sending blocks
 * @param acknowledgmentListener receives the length of the acknowledged prefix, on the client's
 *     network thread, which it must not block
 */
public record ProducerOptions(
    Optional<String> producerId,
    Optional<ResumeToken> resumeToken,
    Optional<Duration> linger,
    long bufferBytes,
    LongConsumer acknowledgmentListener,
    boolean isCompressed,
    boolean hasOwnSequences) {
  /** No producer id, and a buffer of 256 MiB or a quarter of the heap, whichever is less. */
  public static final ProducerOptions DEFAULT =
      new ProducerOptions(
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          ProducerSettings.DEFAULT_BUFFER_BYTES,
          count -> {},
          false);

  public ProducerOptions {
    producerId.ifPresent(ProducerRequest::checkNewProducerId);
    if (bufferBytes <= 0 || linger.filter(Duration::isNegative).isPresent()) {
      throw new IllegalArgumentException(
          "bufferBytes " + bufferBytes + " must be positive and linger must not be negative");
    }
    if (resumeToken.isPresent() && !resumeToken.map(ResumeToken::producerId).equals(producerId)) {
      throw new IllegalArgumentException(
          "resumeToken belongs to producer \"%s\", not \"%s\""
              .formatted(resumeToken.get().producerId(), producerId.orElse("")));
    }
  }

  public ProducerOptions(
      Optional<String> producerId,
      Optional<ResumeToken> resumeToken,
      Optional<Duration> linger,
      long bufferBytes,
      LongConsumer acknowledgmentListener,
      boolean isCompressed) {
    this(producerId, resumeToken, linger, bufferBytes, acknowledgmentListener, isCompressed, false);
  }

  public ProducerOptions withProducerId(String id) {
    return new ProducerOptions(
        Optional.of(id),
        resumeToken,
        linger,
        bufferBytes,
        acknowledgmentListener,
        isCompressed,
        hasOwnSequences);
  }

  /** Also sets the producer id to the token's, if none is set. */
  public ProducerOptions withResumeToken(ResumeToken token) {
    return new ProducerOptions(
        Optional.of(producerId.orElse(token.producerId())),
        Optional.of(token),
        linger,
        bufferBytes,
        acknowledgmentListener,
        isCompressed,
        hasOwnSequences);
  }

  public ProducerOptions withLinger(Duration duration) {
    return new ProducerOptions(
        producerId,
        resumeToken,
        Optional.of(duration),
        bufferBytes,
        acknowledgmentListener,
        isCompressed,
        hasOwnSequences);
  }

  public ProducerOptions withBufferBytes(long byteCount) {
    return new ProducerOptions(
        producerId,
        resumeToken,
        linger,
        byteCount,
        acknowledgmentListener,
        isCompressed,
        hasOwnSequences);
  }

  public ProducerOptions withAcknowledgmentListener(LongConsumer listener) {
    return new ProducerOptions(
        producerId, resumeToken, linger, bufferBytes, listener, isCompressed, hasOwnSequences);
  }

  /**
   * Compresses batches, which cuts the network bytes of telemetry lines to about 40%. It is off by
   * default because on a fast network it costs more CPU than it saves; turn it on for slow or
   * metered links. See journal/producer-protocol.md.
   */
  public ProducerOptions withCompression() {
    return new ProducerOptions(
        producerId,
        resumeToken,
        linger,
        bufferBytes,
        acknowledgmentListener,
        true,
        hasOwnSequences);
  }

  /**
   * For input that has numbers of its own and may lose records before it is repeated, such as a
   * compacted log. Send it with {@link Producer#sendNumbered}. A repeat is then recognized by its
   * number alone, and is not compared.
   */
  public ProducerOptions withOwnSequences() {
    return new ProducerOptions(
        producerId, resumeToken, linger, bufferBytes, acknowledgmentListener, isCompressed, true);
  }
}
