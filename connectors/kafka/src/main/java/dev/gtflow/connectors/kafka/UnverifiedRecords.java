package dev.gtflow.connectors.kafka;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.StoredRecords;
import dev.gtflow.connectors.kafka.SendIntent.Entry;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Finds the records that a job has after a producer's position, if Kafka has lost some of them. Its
 * memory depends on their number, not on that of the records that it examines.
 */
final class UnverifiedRecords {
  private final Producer producer;

  /** Its indexes are valid only for a source without a key. */
  private final StoredRecords stored;

  /** For each partition of the job, the number of its records that were added. */
  private final long[] addedCounts;

  private List<Entry> candidates = List.of();

  UnverifiedRecords(Producer producer) {
    this.producer = producer;
    stored = markStoredRecords(List.of());
    addedCounts = new long[producer.getGeneration().partitionCount()];
  }

  static boolean isSendable(ConsumerRecord<String, byte[]> record) {
    return record.value() != null && record.value().length <= RecordCursor.MAX_RECORD_BYTES;
  }

  /** Returns the token that follows all records that the job has. */
  ResumeToken getToken() {
    return stored.token();
  }

  /** Returns the records that the job may have, whichever ones Kafka has lost. */
  List<Entry> getCandidates() {
    return candidates;
  }

  /** Adds the next records that Kafka has, and returns whether later ones may be stored too. */
  boolean addEntries(List<Entry> entries) {
    entries.forEach(entry -> addedCounts[selectPartition(entry)]++);
    // Without a key, a record is routed by its index, which a lost predecessor has changed.
    long maxCount =
        producer.hasKey() ? producer.getPreviouslyStoredCount() : stored.indexes().length();
    if (candidates.size() < maxCount) {
      List<Entry> all = Stream.concat(candidates.stream(), entries.stream()).toList();
      candidates =
          producer.hasKey()
              ? markStoredRecords(all).indexes().get(0, all.size()).stream()
                  .mapToObj(all::get)
                  .toList()
              : all.stream().limit(maxCount).toList();
    }
    return candidates.size() < maxCount;
  }

  /**
   * Returns how many records before {@code later} each partition lacks. It is empty if a partition
   * has records after that token, or if the source was rescaled in between.
   */
  Optional<long[]> countMissingRecords(ResumeToken later) {
    return subtractTokens(stored.token(), producer.getResumeToken())
        .flatMap(unused -> subtractTokens(later, stored.token()));
  }

  /**
   * Returns exactly the added records that the job has, by counting back from {@code later}. They
   * must be the last records before that token, without a gap.
   */
  List<Entry> findStoredEntries(ResumeToken later) {
    long[] missingCounts = countMissingRecords(later).orElseThrow();
    if (!producer.hasKey()) {
      long lostCount = countLostRecords(later);
      return stored.indexes().stream()
          .filter(index -> index >= lostCount)
          .mapToObj(index -> candidates.get((int) (index - lostCount)))
          .toList();
    }
    long[] remainingCounts = addedCounts.clone();
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : candidates) {
      int partition = selectPartition(entry);
      if (remainingCounts[partition]-- > missingCounts[partition]) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /** Returns the indexes in the producer's sequence that a source without a key lacks. */
  PrimitiveIterator.OfLong iterateMissingIndexes() {
    long firstIndex = producer.getAcknowledgedCount();
    BitSet storedIndexes = stored.indexes();
    return LongStream.iterate(0, index -> index + 1)
        .filter(index -> index >= storedIndexes.length() || !storedIndexes.get((int) index))
        .map(index -> firstIndex + index)
        .iterator();
  }

  /** Returns how many records before {@code later} were not added. */
  long countLostRecords(ResumeToken later) {
    return later.recordCount() - producer.getAcknowledgedCount() - LongStream.of(addedCounts).sum();
  }

  /**
   * Returns the partitions for which {@link #findStoredEntries} may be wrong if up to {@code
   * gapCount} lost records follow the first added one.
   */
  List<Integer> listUncertainPartitions(ResumeToken later, long gapCount) {
    if (gapCount == 0 || candidates.isEmpty()) {
      return List.of();
    }
    if (!producer.hasKey()) {
      return countLostRecords(later) - gapCount >= stored.indexes().length()
          ? List.of()
          : IntStream.range(0, addedCounts.length).boxed().toList();
    }
    long[] missingCounts = countMissingRecords(later).orElseThrow();
    return candidates.stream()
        .map(this::selectPartition)
        .distinct()
        .filter(partition -> addedCounts[partition] + gapCount > missingCounts[partition])
        .toList();
  }

  private Optional<long[]> subtractTokens(ResumeToken later, ResumeToken earlier) {
    Map<TaskId, Long> differences = new HashMap<>();
    later
        .positions()
        .forEach((task, position) -> differences.put(task.withJobId(0), position.recordCount()));
    earlier
        .positions()
        .forEach(
            (task, position) ->
                differences.merge(task.withJobId(0), -position.recordCount(), Long::sum));
    differences.values().removeIf(difference -> difference == 0);
    JobEndpoints.Generation generation = producer.getGeneration();
    long[] counts = new long[generation.partitionCount()];
    for (Map.Entry<TaskId, Long> difference : differences.entrySet()) {
      TaskId task = difference.getKey();
      if (difference.getValue() < 0 || task.groupId() != generation.groupId()) {
        return Optional.empty();
      }
      counts[task.partition()] = difference.getValue();
    }
    return Optional.of(counts);
  }

  private int selectPartition(Entry entry) {
    return Partitioner.selectPartition(entry.routingHash(), addedCounts.length);
  }

  /** Arbitrary hashes stand for the stored records that outnumber {@code entries}. */
  private StoredRecords markStoredRecords(List<Entry> entries) {
    for (long paddingCount = producer.getPreviouslyStoredCount() + 1; ; paddingCount *= 2) {
      Optional<StoredRecords> result =
          producer.findStoredRecords(
              IntStream.concat(
                      entries.stream().mapToInt(Entry::routingHash),
                      new SplittableRandom(0).ints(paddingCount))
                  .toArray());
      if (result.isPresent()) {
        return result.get();
      }
    }
  }
}
