package dev.gtflow.client.producer;

import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Arrays;

/** Copies records into exactly sized batches, one or more for each of their partitions. */
public final class BatchSplitter {
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final byte[] NO_BYTES = {};

  /** Receives each partition's batches in order. */
  @FunctionalInterface
  public interface BatchConsumer {
    void accept(int partition, Bytes records, int recordCount);
  }

  private static final class BatchBuilder {
    /** Bytes of this partition's records that are not yet copied. */
    int remainingBytes;

    byte[] array = NO_BYTES;
    int length;
    int recordCount;
  }

  private final BatchBuilder[] builders;
  private final RangeLookup ranges;
  private final BatchConsumer consumer;

  public BatchSplitter(RangeLookup ranges, BatchConsumer consumer) {
    this.ranges = ranges;
    this.consumer = consumer;
    builders = new BatchBuilder[ranges.getRangeCount()];
    Arrays.setAll(builders, partition -> new BatchBuilder());
  }

  public void splitRecords(RecordBuffer records) {
    int recordCount = records.getRecordCount();
    for (int index = 0; index < recordCount; index++) {
      builders[records.selectPartition(index, ranges)].remainingBytes +=
          records.getEnd(index) - records.getStart(index);
    }
    for (int index = 0; index < recordCount; index++) {
      int partition = records.selectPartition(index, ranges);
      BatchBuilder builder = builders[partition];
      int start = records.getStart(index);
      int length = records.getEnd(index) - start;
      if (length > builder.array.length - builder.length) {
        finishBatch(partition);
        builder.array =
            new byte[Math.max(length, Math.min(builder.remainingBytes, MAX_BATCH_BYTES))];
      }
      System.arraycopy(records.getArray(), start, builder.array, builder.length, length);
      builder.length += length;
      builder.recordCount++;
    }
    for (int partition = 0; partition < builders.length; partition++) {
      finishBatch(partition);
    }
  }

  private void finishBatch(int partition) {
    BatchBuilder builder = builders[partition];
    if (builder.recordCount > 0) {
      consumer.accept(partition, new Bytes(builder.array, 0, builder.length), builder.recordCount);
    }
    builder.remainingBytes -= builder.length;
    builder.array = NO_BYTES;
    builder.length = 0;
    builder.recordCount = 0;
  }
}
