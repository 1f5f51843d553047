package dev.gtflow.connectors.kafka;

import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.ConnectorException.Kind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/**
 * One run of a Kafka connector. Its first session fences older instances; its later ones check that
 * no newer instance exists, so that reconnecting does not fence that one in turn.
 */
final class KafkaInstance {
  private static final String OWNER_KEY = "owner";
  // Brokers report even a lost race between transactions as an unknown error, so all else is
  // retried.
  private static final List<Class<? extends Exception>> PERMANENT_FAILURES =
      List.of(
          ConfigException.class,
          AuthenticationException.class,
          AuthorizationException.class,
          InvalidConfigurationException.class,
          InvalidTopicException.class,
          PolicyViolationException.class,
          RecordTooLargeException.class,
          UnsupportedVersionException.class);

  private final String instanceId = UUID.randomUUID().toString();
  private final Map<String, String> stateConfig;
  private boolean hasClaimedOwnership;

  KafkaInstance() {
    this(Map.of());
  }

  /** {@code stateConfig} overrides the settings that a new state topic inherits. */
  KafkaInstance(Map<String, String> stateConfig) {
    this.stateConfig = stateConfig;
  }

  /** The work of one session. */
  interface SessionBody {
    void copyRecords(KafkaSession session) throws IOException;
  }

  void runSession(KafkaOptions options, String connectorName, SessionBody body) throws IOException {
    runSession(options, connectorName, (topic, state) -> {}, body);
  }

  /**
   * Runs {@code stateCheck} before fencing older instances, so that a start that is refused does
   * not end a running connector.
   */
  void runSession(
      KafkaOptions options,
      String connectorName,
      BiConsumer<TopicDescription, Map<String, String>> stateCheck,
      SessionBody body)
      throws IOException {
    TopicPartition statePartition = new TopicPartition("gtflow-connector-" + connectorName, 0);
    KafkaProducer<String, byte[]> producer = null;
    try (Admin admin = createAdmin(options)) {
      KafkaTopics topics = new KafkaTopics(admin);
      TopicDescription topic =
          topics.prepareTopics(
              options.getTopic(), statePartition.topic(), stateConfig, hasClaimedOwnership);
      options.setLiveAddresses(topics.fetchLiveAddresses());
      if (hasClaimedOwnership) {
        requireOwnership(readState(options, statePartition, READ_UNCOMMITTED), connectorName);
      } else {
        stateCheck.accept(topic, readState(options, statePartition, READ_COMMITTED));
      }
      producer = options.createProducer(statePartition.topic());
      producer.initTransactions();
      // A former leader reports an old end offset, but cannot acknowledge a write.
      Map<String, String> state =
          readState(
              options,
              statePartition,
              READ_COMMITTED,
              KafkaSession.commitHeartbeat(producer, statePartition) + 1);
      if (hasClaimedOwnership) {
        // A newer instance may have started since the first check. It reconnects by itself.
        requireOwnership(state, connectorName);
      }
      KafkaSession session = new KafkaSession(producer, topics, statePartition, topic, state);
      session.commitState(Map.of(OWNER_KEY, instanceId));
      hasClaimedOwnership = true;
      body.copyRecords(session);
    } catch (KafkaException e) {
      throw convertFailure(options, e, !isPermanent(e));
    } finally {
      if (producer != null) {
        producer.close(Duration.ZERO);
      }
    }
  }

  /** Creating a client reads only the configuration, its files and host names. */
  private Admin createAdmin(KafkaOptions options) throws IOException {
    try {
      return options.createAdmin();
    } catch (KafkaException e) {
      throw convertFailure(options, e, hasClaimedOwnership);
    }
  }

  private void requireOwnership(Map<String, String> state, String connectorName) {
    if (!instanceId.equals(state.get(OWNER_KEY))) {
      throw ConnectorException.createFencedError(connectorName);
    }
  }

  private static Map<String, String> readState(
      KafkaOptions options, TopicPartition partition, IsolationLevel isolation) throws IOException {
    long endOffset =
        Objects.requireNonNull(
            options.fetchEndOffsets(List.of(partition), isolation).get(partition));
    return readState(options, partition, isolation, endOffset);
  }

  /** Returns the entries in the order of their last change. */
  private static Map<String, String> readState(
      KafkaOptions options, TopicPartition partition, IsolationLevel isolation, long endOffset)
      throws IOException {
    try (PartitionScanner scanner = options.createScanner(partition, isolation)) {
      Map<String, String> state = new LinkedHashMap<>();
      scanner.scanRecords(
          0,
          endOffset,
          records -> {
            for (ConsumerRecord<String, byte[]> record : records) {
              state.remove(record.key());
              state.put(record.key(), new String(record.value(), StandardCharsets.UTF_8));
            }
            return true;
          });
      return state;
    }
  }

  private static boolean isPermanent(KafkaException failure) {
    return listCauses(failure).stream()
        .anyMatch(cause -> PERMANENT_FAILURES.stream().anyMatch(type -> type.isInstance(cause)));
  }

  private static List<Throwable> listCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList();
  }

  private static ConnectorException convertFailure(
      KafkaOptions options, KafkaException failure, boolean isRetryable) {
    List<Throwable> causes = listCauses(failure);
    String message =
        "Kafka at "
            + options.getBootstrapServers()
            + ": "
            + causes.get(causes.size() - 1).getMessage();
    return new ConnectorException(message, failure, isRetryable ? Kind.TRANSIENT : Kind.PERMANENT);
  }
}
