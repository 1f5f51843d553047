package dev.gtflow.server.relay;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.KafkaRelayRequest.Outcome;

/**
 * What a relay has accepted from one Kafka producer for one topic partition. Records have numbers
 * that neither wrap nor restart: each epoch begins at a multiple of 2^31, so a number's low bits
 * are Kafka's sequence.
 *
 * @param firstNumber lower numbers belong to an earlier epoch, or may have been skipped
 * @param recentBatches the record count and checksum of each, newest first, in one value that is
 *     quick to log
 */
record KafkaStream(int epoch, long firstNumber, long endNumber, Bytes recentBatches) {
  /** An idempotent producer has at most this many unacknowledged batches in a partition. */
  private static final int RECENT_BATCH_COUNT = 5;

  private static final int SUMMARY_BYTES = 2 * Integer.BYTES;
  private static final long SEQUENCE_COUNT = 1L << 31;

  /** Returns an empty stream that {@code batch} continues. */
  static KafkaStream startAt(KafkaBatch batch) {
    return new KafkaStream(batch.epoch(), batch.sequence(), batch.sequence(), Bytes.EMPTY);
  }

  KafkaStream startEpoch(int newEpoch) {
    long number = (endNumber / SEQUENCE_COUNT + 1) * SEQUENCE_COUNT;
    return new KafkaStream(newEpoch, number, number, Bytes.EMPTY);
  }

  KafkaStream skipTo(long number) {
    return new KafkaStream(epoch, number, endNumber, recentBatches);
  }

  /** Returns the number of the first record of a batch of this epoch. */
  long computeNumber(KafkaBatch batch) {
    return endNumber + KafkaBatch.subtractSequences(batch.sequence(), (int) endNumber);
  }

  /** Returns {@code STORED} if a batch of this epoch is the next one, or a repeat. */
  Outcome checkBatch(KafkaBatch batch) {
    long number = computeNumber(batch);
    if (number >= endNumber) {
      return number == endNumber ? Outcome.STORED : Outcome.GAP;
    }
    if (number < firstNumber) {
      return Outcome.CONFLICT;
    }
    long start = endNumber;
    for (WireReader summaries = new WireReader(recentBatches); summaries.hasRemaining(); ) {
      int recordCount = summaries.readFixedInt();
      int checksum = summaries.readFixedInt();
      start -= recordCount;
      if (number >= start) {
        return number == start && recordCount == batch.recordCount() && checksum == batch.checksum()
            ? Outcome.STORED
            : Outcome.CONFLICT;
      }
    }
    // Only a delayed copy of a request is this old.
    return number + batch.recordCount() <= start ? Outcome.STORED : Outcome.CONFLICT;
  }

  KafkaStream appendBatch(KafkaBatch batch) {
    int keptBytes = Math.min(recentBatches.length(), (RECENT_BATCH_COUNT - 1) * SUMMARY_BYTES);
    WireWriter summaries = new WireWriter(SUMMARY_BYTES + keptBytes);
    summaries.writeFixedInt(batch.recordCount());
    summaries.writeFixedInt(batch.checksum());
    summaries.writeRaw(recentBatches.slice(0, keptBytes));
    return new KafkaStream(
        epoch, firstNumber, endNumber + batch.recordCount(), summaries.toBytes());
  }

  /** A restored value must not retain its whole section. */
  KafkaStream compact() {
    return new KafkaStream(epoch, firstNumber, endNumber, recentBatches.compact());
  }
}
