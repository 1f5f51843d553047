package dev.gtflow.client.producer;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.List;

/** A producer's streams to the partitions of one generation of a source. */
final class StreamGroup {
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final byte[] NO_BYTES = {};

  private static final class BatchBuilder {
    /** Bytes of this partition's records that are not yet copied. */
    int remainingBytes;

    byte[] array = NO_BYTES;
    int length;
    int recordCount;

    void finishBatch(PartitionStream stream) {
      if (recordCount > 0) {
        stream.appendBatch(new Bytes(array, 0, length), recordCount);
      }
      remainingBytes -= length;
      array = NO_BYTES;
      length = 0;
      recordCount = 0;
    }
  }

  private final List<PartitionStream> streams;
  private final BatchBuilder[] builders;
  private long overlapCount;

  StreamGroup(List<PartitionStream> streams) {
    this.streams = streams;
    builders = new BatchBuilder[streams.size()];
    Arrays.setAll(builders, partition -> new BatchBuilder());
    overlapCount = streams.stream().mapToLong(PartitionStream::getOverlapCount).sum();
  }

  List<PartitionStream> getStreams() {
    return streams;
  }

  /** Returns how many stored records have not been appended yet. */
  long getOverlapCount() {
    return overlapCount;
  }

  int selectPartition(int routingHash) {
    return Partitioner.selectPartition(routingHash, builders.length);
  }

  /** Consumes the records that this generation already stores, and returns the others. */
  RecordBuffer skipOverlap(RecordBuffer records) {
    if (overlapCount == 0) {
      return records;
    }
    RecordBuffer remaining = new RecordBuffer();
    for (int index = 0; index < records.getRecordCount(); index++) {
      PartitionStream stream = streams.get(selectPartition(records.getRoutingHash(index)));
      if (stream.getOverlapCount() > 0) {
        stream.skipRecord(records.getArray(), records.getStart(index), records.getEnd(index));
        overlapCount--;
      } else {
        remaining.copyRecord(records, index);
      }
    }
    return remaining;
  }

  /** Copies the records into exactly sized batches, one or more for each partition. */
  void appendRecords(RecordBuffer records) {
    int recordCount = records.getRecordCount();
    for (int index = 0; index < recordCount; index++) {
      builders[selectPartition(records.getRoutingHash(index))].remainingBytes +=
          records.getEnd(index) - records.getStart(index);
    }
    for (int index = 0; index < recordCount; index++) {
      int partition = selectPartition(records.getRoutingHash(index));
      BatchBuilder builder = builders[partition];
      int start = records.getStart(index);
      int length = records.getEnd(index) - start;
      if (length > builder.array.length - builder.length) {
        builder.finishBatch(streams.get(partition));
        builder.array =
            new byte[Math.max(length, Math.min(builder.remainingBytes, MAX_BATCH_BYTES))];
      }
      System.arraycopy(records.getArray(), start, builder.array, builder.length, length);
      builder.length += length;
      builder.recordCount++;
    }
    for (int partition = 0; partition < builders.length; partition++) {
      builders[partition].finishBatch(streams.get(partition));
    }
  }
}
