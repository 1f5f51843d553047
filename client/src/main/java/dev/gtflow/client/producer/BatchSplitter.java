package dev.gtflow.client.producer;

import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.SequenceCursor;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Collection;

/** Copies records into exactly sized batches, one or more for each of their hash ranges. */
final class BatchSplitter {
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final byte[] NO_BYTES = {};

  private static final class BatchBuilder {
    final PartitionStream stream;

    /** Bytes of this range's records that are in no finished batch. */
    int remainingBytes;

    byte[] array = NO_BYTES;
    int length;
    long nextSequence;

    // The batch's part of the array of gaps that all ranges share.
    int gapsStart;
    int gapsEnd;

    BatchBuilder(PartitionStream stream) {
      this.stream = stream;
    }

    void finishBatch(ProducerPosition end, byte[] gaps) {
      stream.addBatch(
          end, new Bytes(gaps, gapsStart, gapsEnd - gapsStart), new Bytes(array, 0, length));
      nextSequence = end.sequence();
      gapsStart = gapsEnd;
      remainingBytes -= length;
      array = NO_BYTES;
      length = 0;
    }
  }

  private final RangeLookup ranges;
  private final BatchBuilder[] builders;

  /** Takes the streams in the order of the entries of {@code rangeMap}. */
  BatchSplitter(RangeMap rangeMap, Collection<PartitionStream> streams) {
    ranges = new RangeLookup(rangeMap);
    builders = streams.stream().map(BatchBuilder::new).toArray(BatchBuilder[]::new);
  }

  /** Adds those records of an append that no range has. The stream is at {@code end} after it. */
  void splitRecords(RecordBuffer records, StreamPosition end, Span span) {
    byte[] gaps = new byte[measureBatches(records)];
    ProducerPosition endPosition = new ProducerPosition(end);
    for (int index = 0; index < records.getRecordCount(); index++) {
      BatchBuilder builder = builders[ranges.selectIndex(records.getRoutingHash(index))];
      int start = records.getStart(index);
      int length = records.getEnd(index) - start;
      long sequence = records.getSequence(index);
      if (length > builder.array.length - builder.length) {
        if (builder.length > 0) {
          builder.finishBatch(endPosition.withSequence(sequence), gaps);
        }
        builder.array =
            new byte[Math.max(length, Math.min(builder.remainingBytes, MAX_BATCH_BYTES))];
      }
      System.arraycopy(records.getArray(), start, builder.array, builder.length, length);
      builder.length += length;
      builder.gapsEnd =
          SequenceCursor.writeGap(gaps, builder.gapsEnd, sequence - builder.nextSequence);
      builder.nextSequence = sequence + 1;
    }
    for (BatchBuilder builder : builders) {
      if (builder.length > 0) {
        span.addPart(builder.stream, builder.nextSequence);
        builder.finishBatch(endPosition, gaps);
      }
    }
  }

  /** Gives each builder its size and its part of the gaps, and returns the size of all gaps. */
  private int measureBatches(RecordBuffer records) {
    for (BatchBuilder builder : builders) {
      builder.nextSequence = builder.stream.getEndSequence();
      builder.gapsEnd = 0;
    }
    for (int index = 0; index < records.getRecordCount(); index++) {
      BatchBuilder builder = builders[ranges.selectIndex(records.getRoutingHash(index))];
      long sequence = records.getSequence(index);
      builder.remainingBytes += records.getEnd(index) - records.getStart(index);
      builder.gapsEnd += SequenceCursor.countGapBytes(sequence - builder.nextSequence);
      builder.nextSequence = sequence + 1;
    }
    int gapBytes = 0;
    for (BatchBuilder builder : builders) {
      builder.nextSequence = builder.stream.getEndSequence();
      builder.gapsStart = gapBytes;
      gapBytes += builder.gapsEnd;
      builder.gapsEnd = builder.gapsStart;
    }
    return gapBytes;
  }
}
