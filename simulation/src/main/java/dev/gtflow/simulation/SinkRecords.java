package dev.gtflow.simulation;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.client.SinkBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The records that readers have seen of one sink. The record at an offset must never change. */
final class SinkRecords<T> {
  private record Partition(int groupId, int index) {}

  private final String sinkName;
  private final Codec<T> codec;
  private final Consumer<T> newRecordCheck;
  private final Map<Partition, List<T>> recordsByPartition = new HashMap<>();
  private final List<T> records = new ArrayList<>();

  SinkRecords(String sinkName, Codec<T> codec, Consumer<T> newRecordCheck) {
    this.sinkName = sinkName;
    this.codec = codec;
    this.newRecordCheck = newRecordCheck;
  }

  /** Returns the record of each offset, in the order in which they were first read. */
  List<T> getRecords() {
    return records;
  }

  /** Checks {@code batch}, and returns its records. */
  List<T> addBatch(SinkBatch batch) {
    List<T> known =
        recordsByPartition.computeIfAbsent(
            new Partition(batch.groupId(), batch.partition()), partition -> new ArrayList<>());
    if (batch.firstOffset() > known.size()) {
      throw new Violation(
          sinkName + " skipped from offset " + known.size() + " to " + batch.firstOffset());
    }
    List<T> batchRecords = batch.decode(codec);
    int offset = (int) batch.firstOffset();
    for (T record : batchRecords) {
      if (offset == known.size()) {
        newRecordCheck.accept(record);
        known.add(record);
        records.add(record);
      } else if (!known.get(offset).equals(record)) {
        throw new Violation(
            "%s changed at offset %d from %s to %s"
                .formatted(sinkName, offset, known.get(offset), record));
      }
      offset++;
    }
    return batchRecords;
  }
}
