package dev.gtflow.protocol.ingest;

import org.jspecify.annotations.Nullable;

/**
 * How far one hash range is in a producer's stream, whose records are numbered across all ranges.
 * See journal/producer-sequences.md.
 *
 * @param sequence the range has every one of its records that is numbered below this, and no other
 * @param sentCount where the producer's append with the last of those records ended. It exceeds
 *     {@code sequence} within an append, where no checksum is known
 * @param checksum of the whole stream below {@code sentCount}
 */
public record ProducerPosition(long sequence, long sentCount, int checksum) {
  public static final ProducerPosition START = new ProducerPosition(0, 0, 0);

  public ProducerPosition {
    if (sequence < 0 || sentCount < sequence) {
      throw new IllegalArgumentException(
          "sequence %s must be from 0 to sentCount %s".formatted(sequence, sentCount));
    }
  }

  /** Creates the position after all records of {@code prefix}. */
  public ProducerPosition(StreamPosition prefix) {
    this(prefix.recordCount(), prefix.recordCount(), prefix.hash());
  }

  public static ProducerPosition selectLater(ProducerPosition first, ProducerPosition second) {
    return second.sequence > first.sequence ? second : first;
  }

  public ProducerPosition withSequence(long newSequence) {
    return new ProducerPosition(newSequence, sentCount, checksum);
  }

  public StreamPosition getSentPrefix() {
    return new StreamPosition(sentCount, checksum);
  }

  // The generated methods are slow without C2; see journal/forwarding.md.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ProducerPosition that
        && sequence == that.sequence
        && sentCount == that.sentCount
        && checksum == that.checksum;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(sequence) * 31 + checksum;
  }
}
