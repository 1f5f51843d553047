package dev.gtflow.server.relay;

import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** A relay's stream to one partition that it has claimed, until the records are acknowledged. */
final class PartitionQueue {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final Deque<StreamBatch> batches = new ArrayDeque<>();
  private final Deque<Transfer.Part> parts = new ArrayDeque<>();
  private List<StreamBatch> newBatches = new ArrayList<>();

  /** The end of the last batch. */
  private StreamPosition end;

  private long byteCount;

  // Records that are not yet in a batch.
  private WireWriter staged = new WireWriter();
  private int stagedCount;

  PartitionQueue(StreamPosition stored) {
    end = stored;
  }

  long getByteCount() {
    return byteCount + staged.getSize();
  }

  long getRecordCount() {
    return end.recordCount() + stagedCount;
  }

  /** Copies a length-prefixed record. */
  void addRecord(Bytes record) {
    if (staged.getSize() + record.length() > MAX_BATCH_BYTES) {
      finishBatch();
    }
    staged.writeRaw(record);
    stagedCount++;
  }

  void addPart(Transfer.Part part) {
    parts.add(part);
  }

  List<StreamBatch> takeNewBatches() {
    finishBatch();
    List<StreamBatch> added = newBatches;
    newBatches = new ArrayList<>();
    return added;
  }

  /** Removes what ends by {@code recordCount}, and passes those parts to {@code consumer}. */
  void acknowledgeRecords(long recordCount, Consumer<Transfer.Part> consumer) {
    while (!batches.isEmpty() && batches.element().end().recordCount() <= recordCount) {
      byteCount -= batches.remove().records().length();
    }
    while (!parts.isEmpty() && parts.element().getEndCount() <= recordCount) {
      consumer.accept(parts.remove());
    }
  }

  private void finishBatch() {
    Bytes records = staged.toBytes().compact();
    if (stagedCount > 0) {
      StreamBatch batch = new StreamBatch(end, end.advance(records, stagedCount), records);
      batches.add(batch);
      newBatches.add(batch);
      end = batch.end();
      byteCount += records.length();
    }
    // The next batch is likely to have about the same size.
    staged = new WireWriter(Math.min(records.length() / 4 * 5, MAX_BATCH_BYTES));
    stagedCount = 0;
  }
}
