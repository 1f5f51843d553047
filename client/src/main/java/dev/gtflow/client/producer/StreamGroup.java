package dev.gtflow.client.producer;

import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import java.util.List;

/** A producer's streams to the partitions of one generation of a source. */
final class StreamGroup {
  private final List<PartitionStream> streams;
  private final BatchSplitter splitter;
  private final RangeLookup ranges;
  private long overlapCount;

  StreamGroup(List<PartitionStream> streams, RangeMap rangeMap) {
    ranges = new RangeLookup(rangeMap);
    this.streams = streams;
    splitter =
        new BatchSplitter(
            ranges,
            (partition, records, recordCount) ->
                streams.get(partition).appendBatch(records, recordCount));
    recountOverlap();
  }

  void recountOverlap() {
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
    return ranges.selectPartition(routingHash);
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

  void appendRecords(RecordBuffer records) {
    splitter.splitRecords(records);
  }
}
