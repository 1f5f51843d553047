package dev.gtflow.connectors.kafka;

import dev.gtflow.connectors.common.ConnectorCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a Kafka topic, and the clients that they configure. */
final class KafkaOptions {
  private static final String TIMEOUT_MILLIS = "15000";
  private static final int MAX_QUERIED_REPLICA_COUNT = 5;

  @Option(
      names = "--bootstrap-servers",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "Kafka brokers.")
  private String bootstrapServers;

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "TOPIC",
      description = "An existing topic.")
  private String topic;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Kafka client properties, such as credentials.")
  private @Nullable Path propertiesFile;

  private volatile Set<String> liveAddresses = Set.of();

  /**
   * Restricts the bootstrap servers of later producers and consumers to {@code addresses}, if any
   * is among them. Each selects a random one, and waits for a silent broker until its timeout.
   */
  void setLiveAddresses(Set<String> addresses) {
    liveAddresses = addresses;
  }

  String getTopic() {
    return topic;
  }

  String getBootstrapServers() {
    return bootstrapServers;
  }

  Duration getRequestTimeout() throws IOException {
    return Duration.ofMillis(
        Long.parseLong(
            mergeProperties(Map.of(), Map.of()).getProperty("request.timeout.ms").strip()));
  }

  Admin createAdmin() throws IOException {
    // The client tries no other broker while it waits for a connection or for its first metadata.
    return Admin.create(
        mergeProperties(
            Map.of(
                "socket.connection.setup.timeout.ms",
                "2000",
                "request.timeout.ms",
                "5000",
                "default.api.timeout.ms",
                Long.toString(getRequestTimeout().toMillis())),
            Map.of("bootstrap.servers", bootstrapServers)));
  }

  KafkaProducer<String, byte[]> createProducer(String transactionalId) throws IOException {
    return new KafkaProducer<>(
        mergeProperties(
            Map.of("batch.size", "262144", "max.request.size", "8388608"),
            Map.of("transactional.id", transactionalId)),
        new StringSerializer(),
        new ByteArraySerializer());
  }

  KafkaConsumer<String, byte[]> createConsumer(IsolationLevel isolation) throws IOException {
    return new SizeLimitedConsumer(createConsumerProperties(isolation));
  }

  /** A response exceeds {@code maxFetchBytes} only if its first batch does. */
  KafkaConsumer<String, byte[]> createConsumer(IsolationLevel isolation, int maxFetchBytes)
      throws IOException {
    Properties properties = createConsumerProperties(isolation);
    properties.put("fetch.max.bytes", Integer.toString(maxFetchBytes));
    return new SizeLimitedConsumer(properties);
  }

  PartitionScanner createScanner(TopicPartition partition, IsolationLevel isolation)
      throws IOException {
    return new PartitionScanner(createConsumer(isolation), partition, getRequestTimeout());
  }

  private Properties createConsumerProperties(IsolationLevel isolation) throws IOException {
    return mergeProperties(
        Map.of(
            "max.poll.records",
            "100000",
            "max.partition.fetch.bytes",
            "8388608",
            "metadata.max.age.ms",
            "5000",
            "fetch.max.wait.ms",
            "100"),
        Map.of(
            "isolation.level",
            isolation.toString(),
            "auto.offset.reset",
            "none",
            "enable.auto.commit",
            "false",
            "allow.auto.create.topics",
            "false"));
  }

  /** Returns high watermarks, or for {@code READ_COMMITTED} the starts of open transactions. */
  Map<TopicPartition, Long> fetchEndOffsets(
      List<TopicPartition> partitions, IsolationLevel isolation) throws IOException {
    try (KafkaConsumer<String, byte[]> consumer = createConsumer(isolation)) {
      return consumer.endOffsets(partitions);
    }
  }

  /**
   * Like {@link #fetchEndOffsets}, for {@code partitions} of one topic. A broker that is cut off
   * from its controller names itself as their leader and reports old offsets, so other replicas are
   * asked too.
   */
  Map<TopicPartition, Long> fetchLatestEndOffsets(
      List<TopicPartition> partitions, IsolationLevel isolation) throws IOException {
    Map<TopicPartition, Long> endOffsets;
    List<Node> replicas;
    try (KafkaConsumer<String, byte[]> consumer = createConsumer(isolation)) {
      endOffsets = new HashMap<>(consumer.endOffsets(partitions));
      replicas =
          consumer.partitionsFor(partitions.get(0).topic()).stream()
              .filter(info -> info.replicas().length > 1)
              .flatMap(info -> Stream.of(info.replicas()))
              .filter(replica -> !replica.isEmpty())
              .distinct()
              .limit(MAX_QUERIED_REPLICA_COUNT)
              .toList();
    }
    fetchEndOffsetsFromReplicas(partitions, isolation, replicas)
        .forEach((partition, offset) -> endOffsets.merge(partition, offset, Math::max));
    return endOffsets;
  }

  /** Returns the highest offsets at the leaders that a majority of {@code replicas} name. */
  Map<TopicPartition, Long> fetchEndOffsetsFromReplicas(
      List<TopicPartition> partitions, IsolationLevel isolation, List<Node> replicas)
      throws IOException {
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    List<String> failedAddresses = new ArrayList<>();
    for (Node replica : replicas) {
      String address = Utils.formatAddress(replica.host(), replica.port());
      Properties properties = createConsumerProperties(isolation);
      properties.put("bootstrap.servers", address);
      try (KafkaConsumer<String, byte[]> consumer = new SizeLimitedConsumer(properties)) {
        consumer
            .endOffsets(partitions)
            .forEach((partition, offset) -> endOffsets.merge(partition, offset, Math::max));
      } catch (KafkaException e) {
        // Only the address differs from a valid configuration, so its host name is unresolvable.
        if (!(e instanceof TimeoutException || e.getCause() instanceof ConfigException)) {
          throw e;
        }
        failedAddresses.add(address);
        // Kafka removes a dead broker from its metadata, so a later attempt does not ask it.
        if (2 * failedAddresses.size() >= replicas.size()) {
          throw new TimeoutException(
              "the replicas at %s did not confirm the end offsets of %s"
                  .formatted(failedAddresses, partitions));
        }
      }
    }
    return endOffsets;
  }

  /** The user's file overrides {@code defaults}, but not what exactly-once delivery requires. */
  private Properties mergeProperties(Map<String, String> defaults, Map<String, String> required)
      throws IOException {
    Properties properties = ConnectorCommand.loadProperties(propertiesFile);
    defaults.forEach(properties::putIfAbsent);
    properties.putIfAbsent("request.timeout.ms", TIMEOUT_MILLIS);
    properties.putIfAbsent("default.api.timeout.ms", properties.get("request.timeout.ms"));
    List<String> liveServers =
        Stream.of(bootstrapServers.split(",", -1))
            .map(String::strip)
            .filter(liveAddresses::contains)
            .toList();
    properties.put(
        "bootstrap.servers",
        liveServers.isEmpty() ? bootstrapServers : String.join(",", liveServers));
    properties.putAll(required);
    return properties;
  }
}
