package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.wire.MalformedDataException;

/** Iterates over the numbers of a {@link StreamBatch}'s records. */
public final class SequenceCursor {
  private final byte[] gaps;
  private final int end;
  private int position;
  private long sequence;

  public SequenceCursor(StreamBatch batch) {
    gaps = batch.sequenceGaps().array();
    position = batch.sequenceGaps().offset();
    end = batch.sequenceGaps().end();
    sequence = batch.start().sequence() - 1;
  }

  /** Returns the size of {@code gap} as a varint. */
  public static int countGapBytes(long gap) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(gap | 1)) / 7;
  }

  /** Writes a varint at {@code offset}, and returns the offset after it. */
  public static int writeGap(byte[] gaps, int offset, long gap) {
    int position = offset;
    long remaining = gap;
    for (; remaining >= 0x80; remaining >>>= 7) {
      gaps[position++] = (byte) (remaining | 0x80);
    }
    gaps[position] = (byte) remaining;
    return position + 1;
  }

  public boolean hasNext() {
    return position < end;
  }

  /** Returns the number of the next record. */
  public long readSequence() {
    long gap = 0;
    for (int shift = 0; shift < Long.SIZE - 1 && position < end; shift += 7) {
      int next = gaps[position++];
      gap |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        sequence += gap + 1;
        if (sequence < 0) {
          break;
        }
        return sequence;
      }
    }
    throw new MalformedDataException("a record's number is missing, or exceeds 2^63 - 1");
  }

  /** Returns the number of the {@code count}th next record. */
  public long skipSequences(int count) {
    for (int index = 0; index < count; index++) {
      readSequence();
    }
    return sequence;
  }
}
