package dev.gtflow.connectors.kafka;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;

import dev.gtflow.connectors.common.ConnectorException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.utils.Utils;

/**
 * Provides the topic for a connector's position. It must be as durable as the data topic: if the
 * position is lost while the records survive, a sink copies them again.
 */
final class KafkaTopics {
  private static final int TIMEOUT_STEP_MILLIS = 1_000;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final List<String> DURABILITY_KEYS =
      List.of(
          TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
          TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG,
          TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG);

  private final Admin admin;

  KafkaTopics(Admin admin) {
    this.admin = admin;
  }

  /**
   * Creates or checks {@code stateTopic}, and returns the description of {@code dataTopic}.
   *
   * @param stateConfig overrides the settings that a new {@code stateTopic} inherits
   * @param isReconnecting whether a missing {@code dataTopic} may be about to be created again
   */
  TopicDescription prepareTopics(
      String dataTopic,
      String stateTopic,
      Map<String, String> stateConfig,
      boolean isReconnecting) {
    Set<String> names = awaitResult(admin.listTopics().names());
    if (!names.contains(dataTopic)) {
      throw new ConnectorException(
          "Kafka has no topic \"" + dataTopic + "\"; create it first",
          null,
          isReconnecting ? ConnectorException.Kind.TRANSIENT : ConnectorException.Kind.PERMANENT);
    }
    TopicDescription description = describeTopic(dataTopic);
    if (names.contains(stateTopic)) {
      requireCompaction(stateTopic);
    } else {
      createStateTopic(stateTopic, description, stateConfig);
    }
    return description;
  }

  TopicDescription describeTopic(String name) {
    Map<String, TopicDescription> descriptions =
        retryRequest(
            timeoutMillis ->
                admin
                    .describeTopics(
                        List.of(name), new DescribeTopicsOptions().timeoutMs(timeoutMillis))
                    .allTopicNames());
    return Objects.requireNonNull(descriptions.get(name));
  }

  /** Returns the addresses of the brokers that Kafka has not fenced. */
  Set<String> fetchLiveAddresses() {
    return retryRequest(
            timeoutMillis ->
                admin
                    .describeCluster(new DescribeClusterOptions().timeoutMs(timeoutMillis))
                    .nodes())
        .stream()
        .map(node -> Utils.formatAddress(node.host(), node.port()))
        .collect(Collectors.toSet());
  }

  /** Returns the high watermark and the leader epoch of each of {@code partitions}. */
  Map<TopicPartition, ListOffsetsResultInfo> fetchLogEnds(Set<TopicPartition> partitions) {
    Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
    partitions.forEach(partition -> specs.put(partition, OffsetSpec.latest()));
    return retryRequest(
        timeoutMillis ->
            admin.listOffsets(specs, new ListOffsetsOptions().timeoutMs(timeoutMillis)).all());
  }

  /** The client waits for a silent broker until the call's timeout, so attempts start short. */
  private static <T> T retryRequest(IntFunction<Future<T>> requestWithTimeoutMillis) {
    for (int attempt = 1; ; attempt++) {
      try {
        return awaitResult(requestWithTimeoutMillis.apply(attempt * TIMEOUT_STEP_MILLIS));
      } catch (KafkaException e) {
        if (!(e.getCause() instanceof TimeoutException) || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private String fetchCleanupPolicy(String topic) {
    return fetchConfig(topic).get(CLEANUP_POLICY_CONFIG).value();
  }

  private void createStateTopic(
      String name, TopicDescription dataTopic, Map<String, String> overrides) {
    Map<String, String> config = new HashMap<>();
    config.put(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_COMPACT);
    config.put(TopicConfig.SEGMENT_BYTES_CONFIG, "16777216");
    Config dataConfig = fetchConfig(dataTopic.name());
    dataConfig.entries().stream()
        .filter(entry -> DURABILITY_KEYS.contains(entry.name()) && !entry.isDefault())
        .forEach(entry -> config.put(entry.name(), entry.value()));
    config.putAll(overrides);
    short replicaCount = (short) dataTopic.partitions().get(0).replicas().size();
    awaitResult(
        admin.createTopics(List.of(new NewTopic(name, 1, replicaCount).configs(config))).all());
  }

  private void requireCompaction(String stateTopic) {
    String policy = fetchCleanupPolicy(stateTopic);
    if (!policy.equals(CLEANUP_POLICY_COMPACT)) {
      throw new ConnectorException(
          "topic \"%s\" has cleanup.policy=%s, so Kafka would delete the connector's position; set it to compact"
              .formatted(stateTopic, policy));
    }
  }

  private Config fetchConfig(String topic) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return Objects.requireNonNull(
        awaitResult(admin.describeConfigs(List.of(resource)).all()).get(resource));
  }

  static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new KafkaException(e.getCause());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
