package dev.gtflow.connectors.kafka;

import dev.gtflow.client.Producer;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.StoredRecords;
import dev.gtflow.connectors.kafka.SendIntent.Entry;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The records that a job may have, if it has an unknown subset of those that Kafka has lost.
 *
 * @param token follows all records that the job has
 */
record UnverifiedRecords(List<Entry> entries, ResumeToken token) {
  /**
   * Returns empty if later records of the Kafka partition may be stored too.
   *
   * @param entries the records that Kafka still has after the position of {@code producer}
   */
  static Optional<UnverifiedRecords> findRecords(
      Producer producer, List<Entry> entries, boolean isAtEnd) {
    int[] hashes = entries.stream().mapToInt(Entry::routingHash).toArray();
    Optional<StoredRecords> stored = producer.findStoredRecords(hashes);
    // Arbitrary hashes stand for the stored records that outnumber the remaining ones.
    for (long paddingCount = 1; isAtEnd && stored.isEmpty(); paddingCount *= 2) {
      stored =
          producer.findStoredRecords(
              IntStream.concat(IntStream.of(hashes), new SplittableRandom(0).ints(paddingCount))
                  .toArray());
    }
    return stored.map(
        records -> {
          // Without a key, a record is routed by its index, which a lost predecessor has changed.
          IntStream indexes =
              producer.hasKey()
                  ? records.indexes().stream()
                  : IntStream.range(0, records.indexes().length());
          return new UnverifiedRecords(
              indexes.filter(index -> index < entries.size()).mapToObj(entries::get).toList(),
              records.token());
        });
  }
}
