package dev.gtflow.server.relay;

import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** A relay's stream to one task that it has claimed, until the records are acknowledged. */
final class PartitionQueue {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final Deque<StreamBatch> batches = new ArrayDeque<>();
  private final Deque<OpenRequests.Progress> requests = new ArrayDeque<>();
  private List<StreamBatch> newBatches = new ArrayList<>();

  /** The end of the last batch. */
  private ProducerPosition end;

  private long byteCount;

  // Records that are not yet in a batch.
  private WireWriter staged = new WireWriter();
  private WireWriter stagedGaps = new WireWriter();
  private long nextSequence;

  PartitionQueue(ProducerPosition stored) {
    end = stored;
    nextSequence = stored.sequence();
  }

  long getByteCount() {
    return byteCount + staged.getSize();
  }

  /** Copies a length-prefixed record that has {@code sequence} in the relay's stream. */
  void addRecord(long sequence, Bytes record) {
    if (staged.getSize() + record.length() > MAX_BATCH_BYTES) {
      finishBatch(sequence);
    }
    staged.writeRaw(record);
    stagedGaps.writeVarLong(sequence - nextSequence);
    nextSequence = sequence + 1;
  }

  void addRequest(OpenRequests.Progress request) {
    requests.add(request);
  }

  /** Returns the batches since the previous call. The relay's stream is at {@code endSequence}. */
  List<StreamBatch> takeNewBatches(long endSequence) {
    finishBatch(endSequence);
    List<StreamBatch> added = newBatches;
    newBatches = new ArrayList<>();
    return added;
  }

  /** Removes what ends by {@code sequence}, and passes those requests to {@code consumer}. */
  void acknowledgeRecords(long sequence, Consumer<OpenRequests.Progress> consumer) {
    while (!batches.isEmpty() && batches.element().end().sequence() <= sequence) {
      byteCount -= batches.remove().records().length();
    }
    while (!requests.isEmpty() && requests.element().getRelayEndSequence() <= sequence) {
      consumer.accept(requests.remove());
    }
  }

  /** The stream has no checksum, since the relay compares each producer's repeats itself. */
  private void finishBatch(long endSequence) {
    Bytes records = staged.toBytes().compact();
    if (!records.isEmpty()) {
      StreamBatch batch =
          new StreamBatch(
              end,
              new ProducerPosition(endSequence, endSequence, 0),
              stagedGaps.toBytes(),
              records);
      batches.add(batch);
      newBatches.add(batch);
      end = batch.end();
      nextSequence = endSequence;
      byteCount += records.length();
    }
    // The next batch is likely to have about the same size.
    staged = new WireWriter(Math.min(records.length() / 4 * 5, MAX_BATCH_BYTES));
    stagedGaps = new WireWriter(stagedGaps.getSize() / 4 * 5);
  }
}
