package dev.gtflow.client.producer;

import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;

/** Copies records into exactly sized batches, one or more for each of their hash ranges. */
final class BatchSplitter {
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final byte[] NO_BYTES = {};

  /** Builds one range's part of one append. */
  private static final class PartBuilder {
    final PartitionStream stream;
    final StreamPosition end;
    final int[] routingHashes;
    final WireWriter gaps;
    int recordCount;
    long nextSequence;

    /** Bytes of records that are in no finished batch. */
    int remainingBytes;

    byte[] array = NO_BYTES;
    int length;
    int gapsStart;

    PartBuilder(
        PartitionStream stream,
        StreamPosition end,
        int totalCount,
        int totalBytes,
        int bytesPerGap) {
      this.stream = stream;
      this.end = end;
      routingHashes = new int[totalCount];
      gaps = new WireWriter(totalCount * bytesPerGap + 2 * Long.BYTES);
      remainingBytes = totalBytes;
      nextSequence = stream.getEndSequence();
    }

    void addRecord(RecordBuffer records, int index) {
      int start = records.getStart(index);
      int recordBytes = records.getEnd(index) - start;
      long sequence = records.getSequence(index);
      if (recordBytes > array.length - length) {
        if (length > 0) {
          finishBatch(sequence);
        }
        array = new byte[Math.max(recordBytes, Math.min(remainingBytes, MAX_BATCH_BYTES))];
      }
      System.arraycopy(records.getArray(), start, array, length, recordBytes);
      length += recordBytes;
      gaps.writeVarLong(sequence - nextSequence);
      nextSequence = sequence + 1;
      routingHashes[recordCount++] = records.getRoutingHash(index);
    }

    void finishPart(Span span) {
      long lastSequence = nextSequence - 1;
      finishBatch(end.recordCount());
      stream.addPart(new PartitionStream.Part(span, end, lastSequence, routingHashes));
    }

    private void finishBatch(long endSequence) {
      stream.addBatch(
          new ProducerPosition(endSequence, end.recordCount(), end.hash()),
          gaps.toBytes().slice(gapsStart, gaps.getSize() - gapsStart),
          new Bytes(array, 0, length));
      nextSequence = endSequence;
      gapsStart = gaps.getSize();
      remainingBytes -= length;
      length = 0;
    }
  }

  private final RangeLookup ranges;
  private final List<PartitionStream> streams;

  /** Takes the streams in the order of the entries of {@code rangeMap}. */
  BatchSplitter(RangeMap rangeMap, List<PartitionStream> streams) {
    ranges = new RangeLookup(rangeMap);
    this.streams = streams;
  }

  /** Adds those records of an append that no range has. The stream is at {@code end} after it. */
  @SuppressWarnings("NullAway") // Each range with a record has a builder.
  void splitRecords(RecordBuffer records, StreamPosition end, Span span) {
    int recordCount = records.getRecordCount();
    int[] counts = new int[streams.size()];
    int[] byteCounts = new int[streams.size()];
    for (int index = 0; index < recordCount; index++) {
      int rangeIndex = ranges.selectIndex(records.getRoutingHash(index));
      counts[rangeIndex]++;
      byteCounts[rangeIndex] += records.getEnd(index) - records.getStart(index);
    }
    PartBuilder[] builders = new PartBuilder[streams.size()];
    for (int index = 0; index < builders.length; index++) {
      if (counts[index] > 0) {
        // A varint of one byte holds a gap below 128, which a range with a 16th of the records
        // rarely exceeds.
        int bytesPerGap = counts[index] >= recordCount / 16 ? 1 : 2;
        builders[index] =
            new PartBuilder(streams.get(index), end, counts[index], byteCounts[index], bytesPerGap);
      }
    }
    for (int index = 0; index < recordCount; index++) {
      builders[ranges.selectIndex(records.getRoutingHash(index))].addRecord(records, index);
    }
    for (PartBuilder builder : builders) {
      if (builder != null) {
        builder.finishPart(span);
      }
    }
  }
}
