package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.common.ConnectorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.clients.producer.RoundRobinPartitioner;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KafkaInstanceTest {
  private static final Map<String, String> DURABILITY_CONFIG =
      Map.of(
          "min.insync.replicas",
          "2",
          "flush.messages",
          "1000",
          "unclean.leader.election.enable",
          "true");
  // A label of 64 characters is rejected without a DNS query.
  private static final String UNRESOLVABLE_HOST = "x".repeat(64) + ".invalid";
  private static final AtomicReference<Runnable> PRODUCER_HOOK = new AtomicReference<>(() -> {});
  private static final AtomicReference<String> PRODUCER_SERVERS = new AtomicReference<>("");

  @TempDir private static Path directory;
  private static KafkaBroker firstBroker;
  private static KafkaBroker secondBroker;
  private static ControllerProxy controllerProxy;
  private static KafkaOptions options;

  /** Runs the hook once, while a producer is being created. */
  public static final class HookPartitioner extends RoundRobinPartitioner {
    @Override
    public void configure(Map<String, ?> config) {
      PRODUCER_SERVERS.set(String.valueOf(config.get("bootstrap.servers")));
      PRODUCER_HOOK.getAndSet(() -> {}).run();
    }
  }

  @BeforeAll
  static void startBrokers() throws Exception {
    firstBroker = new KafkaBroker(directory);
    firstBroker.awaitStart();
    // This makes the first broker the transaction coordinator, so that only data can be stale.
    try (KafkaProducer<String, byte[]> producer =
        populateOptions(new KafkaOptions(), firstBroker, "").createProducer("first")) {
      producer.initTransactions();
    }
    controllerProxy = new ControllerProxy(firstBroker.getControllerPort());
    secondBroker =
        new KafkaBroker(
            Files.createDirectory(directory.resolve("second")),
            Optional.of(firstBroker),
            Optional.of(controllerProxy));
    secondBroker.awaitStart();
    Path configFile =
        Files.writeString(
            directory.resolve("client.properties"),
            "partitioner.class=" + HookPartitioner.class.getName());
    options =
        CommandLine.populateCommand(
            new KafkaOptions(),
            "--bootstrap-servers=" + firstBroker.getAddress(),
            "--topic=data",
            "--kafka-config=" + configFile);
    try (Admin admin = options.createAdmin()) {
      admin
          .createTopics(List.of(new NewTopic("data", 1, (short) 2).configs(DURABILITY_CONFIG)))
          .all()
          .get();
    }
    // Both brokers know the topic once they have replicated a record.
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", firstBroker.getAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      producer.send(new ProducerRecord<>("data", "value")).get();
    }
  }

  @AfterAll
  static void stopBrokers() throws IOException {
    Stream.of(firstBroker, secondBroker).filter(Objects::nonNull).forEach(KafkaBroker::close);
    controllerProxy.close();
  }

  @Test
  void createsTheStateTopicAsDurableAsTheDataTopic() throws Exception {
    runSession(new KafkaInstance(), "durable");

    String topic = "gtflow-connector-durable";
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try (Admin admin = options.createAdmin()) {
      TopicDescription description =
          admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic);
      Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
      assertThat(description.partitions().get(0).replicas()).hasSize(2);
      DURABILITY_CONFIG.forEach(
          (key, value) -> assertThat(config.get(key).value()).as(key).isEqualTo(value));
    }
  }

  @Test
  void reconnectingInstanceYieldsToOneThatStartsMeanwhile() {
    KafkaInstance older = new KafkaInstance();
    KafkaInstance newer = new KafkaInstance();
    runSession(older, "shared");
    PRODUCER_HOOK.set(() -> runSession(newer, "shared"));

    assertThatThrownBy(() -> runSession(older, "shared")).hasMessageContaining("has taken over");
    runSession(newer, "shared");
  }

  @Test
  void sessionBootstrapsItsClientsOnlyFromLiveBrokers() throws Exception {
    KafkaOptions mixedOptions =
        CommandLine.populateCommand(
            new KafkaOptions(),
            "--bootstrap-servers=" + UNRESOLVABLE_HOST + ":9092," + firstBroker.getAddress(),
            "--topic=data",
            "--kafka-config=" + directory.resolve("client.properties"));

    // A broker that misses its heartbeats is fenced temporarily.
    firstBroker.waitUntil(
        () -> {
          runSession(new KafkaInstance(), mixedOptions, "bootstrap");
          return firstBroker.getAddress().equals(PRODUCER_SERVERS.get());
        });
  }

  @Test
  void missingTruststoreIsPermanent() throws IOException {
    Path configFile =
        Files.writeString(
            directory.resolve("tls.properties"),
            "security.protocol=SSL\nssl.truststore.location=" + directory.resolve("missing.jks"));
    KafkaOptions tlsOptions =
        CommandLine.populateCommand(
            new KafkaOptions(),
            "--bootstrap-servers=" + firstBroker.getAddress(),
            "--topic=data",
            "--kafka-config=" + configFile);

    assertThatThrownBy(() -> new KafkaInstance().runSession(tlsOptions, "tls", session -> {}))
        .hasMessageContaining("missing.jks")
        .hasFieldOrPropertyWithValue("kind", ConnectorException.Kind.PERMANENT);
  }

  @Test
  void topicCheckFailsAfterADeletionWhileABrokerLags() throws Exception {
    List<Admin> admins = new ArrayList<>();
    try (Admin admin = options.createAdmin()) {
      Uuid topicId =
          admin
              .createTopics(List.of(new NewTopic("lagging", 1, (short) 1)))
              .topicId("lagging")
              .get();
      // Each client connects to a random broker.
      for (int index = 0; index < 24; index++) {
        Admin checker = options.createAdmin();
        admins.add(checker);
        firstBroker.waitUntil(() -> isTopicCurrent(checker, topicId));
      }

      TopicDescription deletedTopic = new KafkaTopics(admins.get(0)).describeTopic("lagging");

      long acceptedCount =
          controllerProxy.callWhilePaused(
              () -> {
                admin.deleteTopics(List.of("lagging")).all().get();
                admin
                    .createTopics(
                        List.of(new NewTopic("lagging", Map.of(0, List.of(1), 1, List.of(1)))))
                    .all()
                    .get();
                return countAcceptingSessions(admins, deletedTopic);
              });

      assertThat(acceptedCount).as("checks that accept the deleted topic").isZero();
    } finally {
      admins.forEach(Admin::close);
    }
  }

  @Test
  void sessionDoesNotTakeItsStateFromAFormerLeader() throws Exception {
    TopicPartition partition = new TopicPartition("gtflow-connector-stale", 0);
    String config = "request.timeout.ms=4000\npartitioner.class=" + HookPartitioner.class.getName();
    KafkaOptions staleOptions = new KafkaOptions();
    List<String> cursors = new ArrayList<>();
    try (Admin admin = options.createAdmin()) {
      NewTopic topic =
          new NewTopic(partition.topic(), Map.of(0, List.of(2, 1)))
              .configs(Map.of("cleanup.policy", "compact"));
      admin.createTopics(List.of(topic)).all().get();
      firstBroker.waitUntil(
          () -> tryRunSession(options, session -> session.commitState(Map.of("cursor", "old"))));
      // The next session waits until both brokers have the commit marker.
      runSession(new KafkaInstance(), "stale");

      controllerProxy.callWhilePaused(
          () -> {
            admin
                .alterPartitionReassignments(
                    Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(1)))))
                .all()
                .get();
            // Until then, the first broker would replicate the record from the former leader.
            firstBroker.waitUntil(() -> describePartition(partition.topic()).leader().id() == 1);
            AtomicLong cursorOffset = new AtomicLong();
            firstBroker.waitUntil(() -> trySaveCursor(partition, "new", cursorOffset));
            KafkaOptions formerLeader = populateOptions(new KafkaOptions(), secondBroker, "");
            assertThat(
                    formerLeader
                        .fetchLatestEndOffsets(List.of(partition), IsolationLevel.READ_UNCOMMITTED)
                        .get(partition))
                .as("the end offset after a write to the new leader")
                .isGreaterThan(cursorOffset.get());
            // Consumers that are created after the producer ask the former leader.
            PRODUCER_HOOK.set(() -> populateOptions(staleOptions, secondBroker, config));
            firstBroker.waitUntil(
                () ->
                    tryRunSession(
                        populateOptions(staleOptions, firstBroker, config),
                        session -> cursors.add(session.findState("cursor").orElseThrow())));
            return null;
          });
    }

    assertThat(cursors).containsExactly("new");
  }

  @Test
  void endOffsetNeedsOnlyAMajorityOfReplicas() throws IOException {
    List<TopicPartition> partitions = List.of(new TopicPartition("data", 0));
    Node unresolvableNode = new Node(3, UNRESOLVABLE_HOST, 9092);
    List<Node> replicas = List.of(unresolvableNode, findFirstReplica(), findFirstReplica());

    assertThat(
            options.fetchEndOffsetsFromReplicas(
                partitions, IsolationLevel.READ_UNCOMMITTED, replicas))
        .containsEntry(partitions.get(0), 1L);
  }

  @Test
  void endOffsetOfOneOfTwoReplicasIsNotTrusted() throws IOException {
    List<TopicPartition> partitions = List.of(new TopicPartition("data", 0));
    KafkaOptions shortTimeoutOptions =
        populateOptions(new KafkaOptions(), firstBroker, "request.timeout.ms=1000");
    try (ServerSocket silentBroker = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Node silentNode =
          new Node(3, silentBroker.getInetAddress().getHostAddress(), silentBroker.getLocalPort());
      List<Node> replicas = List.of(findFirstReplica(), silentNode);

      assertThatThrownBy(
              () ->
                  shortTimeoutOptions.fetchEndOffsetsFromReplicas(
                      partitions, IsolationLevel.READ_UNCOMMITTED, replicas))
          .isInstanceOf(RetriableException.class);
    }
  }

  /** Runs last, because it leaves the second broker paused. */
  @Test
  @Order(Integer.MAX_VALUE)
  void describesTheTopicWhileABrokerIsSilent() throws Exception {
    List<Admin> admins = new ArrayList<>();
    try {
      // Each client connects to a random broker.
      for (int index = 0; index < 12; index++) {
        admins.add(options.createAdmin());
        new KafkaTopics(admins.get(index)).describeTopic("data");
      }
      secondBroker.pauseProcess();

      List<CompletableFuture<TopicDescription>> results =
          admins.stream()
              .map(
                  admin ->
                      CompletableFuture.supplyAsync(
                          () -> new KafkaTopics(admin).describeTopic("data"),
                          task -> new Thread(task).start()))
              .toList();
      assertThat(results).extracting(result -> result.join().name()).containsOnly("data");
    } finally {
      admins.forEach(Admin::close);
    }
  }

  /**
   * Writes and reads a partition that only the new topic has, and returns how many sessions of the
   * producer or the consumer still accept {@code deletedTopic}.
   */
  private static long countAcceptingSessions(List<Admin> admins, TopicDescription deletedTopic)
      throws Exception {
    TopicPartition partition = new TopicPartition(deletedTopic.name(), 1);
    List<KafkaSession> sessions = new ArrayList<>();
    // Clients that ask the lagging broker do not find the partition, and are replaced.
    firstBroker.waitUntil(
        () -> {
          sessions.clear();
          try (KafkaProducer<String, byte[]> producer = createProducer();
              KafkaProducer<String, byte[]> idleProducer = createProducer();
              KafkaConsumer<String, byte[]> consumer =
                  options.createConsumer(IsolationLevel.READ_COMMITTED)) {
            for (Admin admin : admins) {
              KafkaTopics topics = new KafkaTopics(admin);
              KafkaSession sourceSession =
                  new KafkaSession(idleProducer, topics, partition, deletedTopic, Map.of());
              sourceSession.monitorConsumer(consumer);
              sessions.add(sourceSession);
              sessions.add(new KafkaSession(producer, topics, partition, deletedTopic, Map.of()));
            }
            producer.send(new ProducerRecord<>(partition.topic(), 1, null, new byte[1])).get();
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            return !consumer.poll(Duration.ofSeconds(1)).isEmpty();
          } catch (ExecutionException e) {
            return false;
          }
        });
    String expectedMessage =
        ConnectorException.createReplacedError("topic \"" + deletedTopic.name() + "\"")
            .getMessage();
    return sessions.stream()
        .map(session -> catchThrowable(session::requireSameTopic))
        .filter(failure -> failure == null || !expectedMessage.equals(failure.getMessage()))
        .count();
  }

  /** Another test may have left the second broker fenced, and so without an address. */
  private static Node findFirstReplica() throws IOException {
    return Stream.of(describePartition("data").replicas())
        .filter(replica -> replica.id() == 1)
        .findFirst()
        .orElseThrow();
  }

  private static PartitionInfo describePartition(String topic) throws IOException {
    try (var consumer = options.createConsumer(IsolationLevel.READ_UNCOMMITTED)) {
      return consumer.partitionsFor(topic).get(0);
    }
  }

  private static KafkaProducer<String, byte[]> createProducer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", firstBroker.getAddress(), "max.block.ms", "1000"),
        new StringSerializer(),
        new ByteArraySerializer());
  }

  /** The former leader cannot replicate the record, and so never acknowledges it. */
  private static boolean trySaveCursor(
      TopicPartition partition, String cursor, AtomicLong savedOffset) throws InterruptedException {
    KafkaProducer<String, byte[]> producer = createProducer();
    try {
      RecordMetadata metadata =
          producer
              .send(
                  new ProducerRecord<>(
                      partition.topic(), 0, "cursor", cursor.getBytes(StandardCharsets.UTF_8)))
              .get(2, TimeUnit.SECONDS);
      savedOffset.set(metadata.offset());
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return false;
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private static boolean tryRunSession(KafkaOptions sessionOptions, KafkaInstance.SessionBody body)
      throws IOException {
    try {
      new KafkaInstance().runSession(sessionOptions, "stale", body);
      return true;
    } catch (ConnectorException e) {
      assertThat(e.getKind()).as(e.getMessage()).isEqualTo(ConnectorException.Kind.TRANSIENT);
      return false;
    }
  }

  private static KafkaOptions populateOptions(
      KafkaOptions target, KafkaBroker broker, String config) {
    try {
      return CommandLine.populateCommand(
          target,
          "--bootstrap-servers=" + broker.getAddress(),
          "--topic=data",
          "--kafka-config=" + Files.writeString(directory.resolve("session.properties"), config));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isTopicCurrent(Admin admin, Uuid topicId) {
    try {
      return new KafkaTopics(admin).describeTopic("lagging").topicId().equals(topicId);
    } catch (KafkaException e) {
      return false;
    }
  }

  private static void runSession(KafkaInstance instance, String connectorName) {
    runSession(instance, options, connectorName);
  }

  /** Retries as a connector does, since brokers refuse requests while metadata propagates. */
  private static void runSession(
      KafkaInstance instance, KafkaOptions sessionOptions, String connectorName) {
    long deadlineNanos = System.nanoTime() + ChildProcess.TIMEOUT.toNanos();
    while (true) {
      try {
        instance.runSession(sessionOptions, connectorName, session -> {});
        return;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (ConnectorException e) {
        if (e.getKind() == ConnectorException.Kind.PERMANENT || System.nanoTime() > deadlineNanos) {
          throw e;
        }
      }
    }
  }
}
