package dev.gtflow.testkit;

import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.runtime.chain.SinkAnnotator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** What all partitions of one sink have stored, in the order of their writes. */
final class SinkContent {
  private final List<byte[]> records = new ArrayList<>();
  private final Map<Integer, Long> timesByIndex = new HashMap<>();
  private final Map<Integer, Long> marksByPartition = new HashMap<>();

  List<byte[]> getRecords() {
    return records;
  }

  Optional<Long> findTimeMillis(int index) {
    return Optional.ofNullable(timesByIndex.get(index));
  }

  long computeMarkMillis(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToLong(partition -> marksByPartition.getOrDefault(partition, Long.MIN_VALUE))
        .min()
        .orElseThrow();
  }

  /** Takes over the records of the sink's previous version. New tasks state their own marks. */
  void importRecords(SinkContent previous, ValueConverter converter) {
    timesByIndex.putAll(previous.timesByIndex);
    previous.records.forEach(
        record -> records.add(converter.convertRecord(record, 0, record.length)));
  }

  SinkAnnotator createAnnotator(int partition) {
    return new SinkAnnotator() {
      @Override
      public void setTime(long timeMillis) {
        timesByIndex.put(records.size(), timeMillis);
      }

      @Override
      public void advanceMark(long markMillis) {
        marksByPartition.merge(partition, markMillis, Math::max);
      }
    };
  }
}
