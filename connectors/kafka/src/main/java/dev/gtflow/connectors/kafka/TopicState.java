package dev.gtflow.connectors.kafka;

import dev.gtflow.protocol.wire.FormatVersions;
import java.util.List;

/**
 * What a source connector saves about a whole topic, in Kafka and as a bookmark of the job.
 *
 * @param producerName starts the producer ids; a clone's connector inherits it from the original's
 * @param initialPartitionCount the partitions that start at their oldest record. Those added after
 *     the first run start at offset 0, so that deleted records are noticed
 * @param jobIds the job that was fed last, followed by its origins
 */
record TopicState(
    String connectorName, String producerName, int initialPartitionCount, List<String> jobIds) {
  private static final int FORMAT_VERSION = 1;

  static TopicState decode(String text) {
    List<String> parts = List.of(text.split(" ", -1));
    FormatVersions.requireVersion(
        "the topic's state", Long.parseLong(parts.get(0)), FORMAT_VERSION);
    return new TopicState(
        parts.get(1), parts.get(2), Integer.parseInt(parts.get(3)), parts.subList(4, parts.size()));
  }

  String encode() {
    return "%s %s %s %s %s"
        .formatted(
            FORMAT_VERSION,
            connectorName,
            producerName,
            initialPartitionCount,
            String.join(" ", jobIds));
  }
}
