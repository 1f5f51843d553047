package dev.gtflow.server.relay;

import dev.gtflow.server.relay.KafkaRelayRequest.Outcome;
import java.util.ArrayList;
import java.util.List;

/**
 * What a relay has accepted from one Kafka producer for one topic partition. Records have numbers
 * that neither wrap nor restart: each epoch begins at a multiple of 2^31, so a number's low bits
 * are Kafka's sequence.
 *
 * @param firstNumber lower numbers belong to an earlier epoch, or may have been skipped
 * @param recentBatches oldest first; the last ends at {@code endNumber}
 */
record KafkaStream(int epoch, long firstNumber, long endNumber, List<Summary> recentBatches) {
  /** An idempotent producer has at most this many unacknowledged batches in a partition. */
  private static final int RECENT_BATCH_COUNT = 5;

  private static final long SEQUENCE_COUNT = 1L << 31;

  record Summary(int recordCount, int checksum) {}

  /** Returns an empty stream that {@code batch} continues. */
  static KafkaStream startAt(KafkaBatch batch) {
    return new KafkaStream(batch.epoch(), batch.sequence(), batch.sequence(), List.of());
  }

  KafkaStream startEpoch(int newEpoch) {
    long number = (endNumber / SEQUENCE_COUNT + 1) * SEQUENCE_COUNT;
    return new KafkaStream(newEpoch, number, number, List.of());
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
    for (int index = recentBatches.size() - 1; index >= 0; index--) {
      start -= recentBatches.get(index).recordCount();
      if (number >= start) {
        return number == start && recentBatches.get(index).equals(summarizeBatch(batch))
            ? Outcome.STORED
            : Outcome.CONFLICT;
      }
    }
    // Only a delayed copy of a request is this old.
    return number + batch.recordCount() <= start ? Outcome.STORED : Outcome.CONFLICT;
  }

  KafkaStream appendBatch(KafkaBatch batch) {
    int count = recentBatches.size();
    List<Summary> summaries = new ArrayList<>(RECENT_BATCH_COUNT);
    summaries.addAll(recentBatches.subList(Math.max(0, count + 1 - RECENT_BATCH_COUNT), count));
    summaries.add(summarizeBatch(batch));
    return new KafkaStream(epoch, firstNumber, endNumber + batch.recordCount(), summaries);
  }

  private static Summary summarizeBatch(KafkaBatch batch) {
    return new Summary(batch.recordCount(), batch.checksum());
  }
}
