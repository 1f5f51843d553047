package dev.gtflow.connectors.kafka;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.connectors.kafka.SendIntent.Entry;
import dev.gtflow.protocol.ingest.StreamPosition;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Finds a backup's cut by counting back from the position that the restored job has refused. An
 * offset without a record is either a transaction's, or that of a compacted record which the
 * position counts. Where that matters, the result must match the position's checksums.
 *
 * @param start the position of {@code producer}, which precedes the cut
 */
record CutFinder(
    Producer producer,
    UnverifiedRecords unverified,
    PartitionScanner scanner,
    SourcePosition start,
    SourcePosition refused) {

  /** Returns the remaining Kafka records that the job has, or empty if they are not certain. */
  Optional<List<Entry>> findStoredEntries() {
    if (unverified.countMissingRecords(refused.token()).isEmpty()) {
      return Optional.empty();
    }
    LongSummaryStatistics offsets = new LongSummaryStatistics();
    scanRecords(
        records -> {
          records.forEach(record -> offsets.accept(record.offset()));
          unverified.addEntries(
              records.stream()
                  .filter(UnverifiedRecords::isSendable)
                  .map(record -> Entry.create(record, producer))
                  .toList());
        });
    long lostCount = unverified.countLostRecords(refused.token());
    if (lostCount < 0) {
      return Optional.empty();
    }
    List<Integer> uncertainPartitions =
        unverified.listUncertainPartitions(refused.token(), computeMaxGapCount(offsets, lostCount));
    return Optional.of(unverified.findStoredEntries(refused.token()))
        .filter(
            entries ->
                uncertainPartitions.isEmpty() || matchesChecksums(entries, uncertainPartitions));
  }

  /** Returns how many of the lost records may follow the first of the remaining {@code offsets}. */
  private long computeMaxGapCount(LongSummaryStatistics offsets, long lostCount) {
    long endOffset = refused.offset().offset();
    long firstOffset = Math.min(offsets.getMin(), endOffset);
    long truncatedCount = refused.truncatedOffsetCount() - start.truncatedOffsetCount();
    long gapCount = endOffset - firstOffset - offsets.getCount() + truncatedCount;
    // Earlier releases do not count truncated offsets.
    boolean mayHaveUncountedTruncation =
        truncatedCount < 0 || lostCount > firstOffset - start.offset().offset() + gapCount;
    return mayHaveUncountedTruncation ? lostCount : Math.min(gapCount, lostCount);
  }

  /** Returns whether the other records extend the job's {@code partitions} to the refused token. */
  private boolean matchesChecksums(List<Entry> storedEntries, List<Integer> partitions) {
    Set<Entry> skippedEntries = new HashSet<>(storedEntries);
    StreamPosition[] positions = listPositions(unverified.getToken());
    PrimitiveIterator.OfLong indexes = unverified.iterateMissingIndexes();
    scanRecords(
        records -> {
          for (ConsumerRecord<String, byte[]> record : records) {
            if (!UnverifiedRecords.isSendable(record)) {
              continue;
            }
            Entry entry = Entry.create(record, producer);
            if (!skippedEntries.contains(entry)) {
              int routingHash =
                  producer.hasKey()
                      ? entry.routingHash()
                      : producer.computeUnkeyedHash(indexes.nextLong());
              int partition = Partitioner.selectPartition(routingHash, positions.length);
              positions[partition] = producer.advancePosition(positions[partition], record.value());
            }
          }
        });
    StreamPosition[] expectedPositions = listPositions(refused.token());
    return partitions.stream()
        .allMatch(partition -> positions[partition].equals(expectedPositions[partition]));
  }

  private StreamPosition[] listPositions(ResumeToken token) {
    StreamPosition[] positions = new StreamPosition[producer.getGeneration().partitionCount()];
    Arrays.fill(positions, StreamPosition.START);
    token
        .positions()
        .forEach(
            (task, position) -> {
              if (task.groupId() == producer.getGeneration().groupId()) {
                positions[task.partition()] = position;
              }
            });
    return positions;
  }

  private void scanRecords(Consumer<List<ConsumerRecord<String, byte[]>>> visitor) {
    long endOffset = refused.offset().offset();
    scanner.scanRecords(
        start.offset().offset(),
        endOffset,
        records -> {
          visitor.accept(records.stream().filter(record -> record.offset() < endOffset).toList());
          return true;
        });
  }
}
