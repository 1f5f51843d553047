package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireReader;

/** Iterates over the numbers of a {@link StreamBatch}'s records. */
public final class SequenceCursor {
  private final WireReader gaps;
  private long sequence;

  public SequenceCursor(StreamBatch batch) {
    gaps = new WireReader(batch.sequenceGaps());
    sequence = batch.start().sequence() - 1;
  }

  public boolean hasNext() {
    return gaps.hasRemaining();
  }

  /** Returns the number of the next record. */
  public long readSequence() {
    long gap = gaps.readVarLong();
    if (gap < 0 || gap >= Long.MAX_VALUE - 1 - sequence) {
      throw new MalformedDataException(
          "the gap " + gap + " after sequence " + sequence + " overflows");
    }
    sequence += gap + 1;
    return sequence;
  }

  /** Returns the number of the {@code count}th next record. */
  public long skipSequences(int count) {
    for (int index = 0; index < count; index++) {
      readSequence();
    }
    return sequence;
  }
}
