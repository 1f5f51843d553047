package dev.gtflow.server.relay;

import dev.gtflow.protocol.wire.Bytes;

/**
 * One batch of an idempotent Kafka producer, with its records in the form that the source takes.
 *
 * @param sequence the number of the first record within {@code epoch}, which wraps at 2^31
 * @param checksum covers only what a client cannot change when it repeats the batch
 * @param records length-prefixed
 * @param isOldest whether the client has shown that it will not send any earlier batch again
 */
public record KafkaBatch(
    StreamKey stream,
    int epoch,
    int sequence,
    int recordCount,
    int checksum,
    Bytes records,
    boolean isOldest) {
  /** A producer numbers its records separately for each partition of a topic. */
  public record StreamKey(long producerId, int partition) {}

  /** Returns how far {@code sequence} is ahead of {@code base}, or behind it if negative. */
  public static int subtractSequences(int sequence, int base) {
    return ((sequence - base) << 1) >> 1;
  }

  public KafkaBatch markOldest() {
    return new KafkaBatch(
        stream, epoch, sequence, recordCount, checksum, records, /* isOldest= */ true);
  }
}
