package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkReader;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.WordCountCluster;
import dev.gtflow.connectors.common.ConnectorCommand;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A broker and a cluster with the job "words", which the tests of one class share. */
abstract class KafkaTestBase {
  @TempDir static Path directory;
  static KafkaBroker broker;
  static WordCountCluster cluster;
  static Map<String, Object> config;

  @BeforeAll
  static void startServers() throws Exception {
    broker = new KafkaBroker(directory);
    broker.awaitStart();
    cluster = new WordCountCluster(directory);
    cluster.deployJob();
    config = broker.createClientConfig();
  }

  @AfterAll
  static void stopServers() throws IOException {
    broker.close();
    cluster.close();
  }

  /** Sends a partition's first records as a connector does, but saves no position after them. */
  static void crashAfterSending(String topic, Uuid topicId, int partition, String... values)
      throws IOException {
    prepareFirstRecords(
        "words",
        topic,
        topicId,
        partition,
        values.length,
        forwarder -> {
          forwarder.sendPreparedRecords();
          forwarder.flushRecords();
        });
  }

  /**
   * Prepares a partition's first records, saves the position before them, and then runs {@code
   * action}.
   */
  static void prepareFirstRecords(
      String jobName,
      String topic,
      Uuid topicId,
      int partition,
      int recordCount,
      Consumer<PartitionForwarder> action)
      throws IOException {
    KafkaOptions options = createOptions(topic);
    TopicPartition topicPartition = new TopicPartition(topic, partition);
    try (GtflowClient client = cluster.connectClient();
        var consumer = options.createConsumer(IsolationLevel.READ_COMMITTED)) {
      consumer.assign(List.of(topicPartition));
      consumer.seek(topicPartition, 0);
      var records = consumer.poll(ChildProcess.TIMEOUT);
      assertThat(records.count()).isEqualTo(recordCount);
      KafkaInstance.SessionBody body =
          session -> {
            PartitionForwarder forwarder =
                new PartitionForwarder(
                    session,
                    topic + "/" + topicId + "/" + partition,
                    0,
                    new PositionBookmark(
                        client, jobName, "lines", topic + "/" + topicId + "/" + partition),
                    producerOptions -> client.openProducer(jobName, "lines", producerOptions));
            forwarder.prepareRecords(
                records.records(topicPartition), records.nextOffsets().get(topicPartition));
            Map<String, String> state = new HashMap<>();
            forwarder.collectState(state);
            session.commitState(state);
            action.accept(forwarder);
          };
      new KafkaInstance().runSession(options, topic, body);
    }
  }

  /** Opens the producer of a Kafka partition, as the connector does. */
  static Producer openProducer(GtflowClient client, String jobName, String producerId) {
    return client.openProducer(
        jobName, "lines", ProducerOptions.DEFAULT.withProducerId(producerId).withOwnSequences());
  }

  /**
   * Stores {@code values} as the records from {@code firstOffset} on, in the first leader epoch.
   */
  static void storeValues(Producer producer, int firstOffset, String... values) {
    for (int index = 0; index < values.length; index++) {
      producer.sendNumbered(firstOffset + index, 0, values[index].getBytes(StandardCharsets.UTF_8));
    }
    producer.flush();
  }

  static String formatPosition(long offset, Producer producer) {
    return new SourcePosition(
            new OffsetAndMetadata(offset),
            producer.getResumeToken(),
            offset,
            OffsetNumbering.IDENTITY)
        .encode();
  }

  static void commitState(String topic, String key, String value) throws IOException {
    new KafkaInstance()
        .runSession(
            createOptions(topic), topic, session -> session.commitState(Map.of(key, value)));
  }

  static KafkaOptions createOptions(String topic) {
    return CommandLine.populateCommand(
        new KafkaOptions(), "--bootstrap-servers=" + broker.getAddress(), "--topic=" + topic);
  }

  /** Runs a source connector that is named after its topic to the end, and returns its output. */
  static String runSource(String jobName, String topic, String options, int expectedCode)
      throws Exception {
    return runSource(jobName, topic, topic, options, expectedCode);
  }

  static String runSource(
      String jobName, String topic, String name, String options, int expectedCode)
      throws Exception {
    return runConnector(
        new KafkaSourceCommand(),
        "%s lines --topic=%s --name=%s %s".formatted(jobName, topic, name, options),
        expectedCode);
  }

  static String runConnector(ConnectorCommand command, String options, int expectedCode) {
    String arguments = "--until-end --bootstrap-servers=" + broker.getAddress() + " " + options;
    String[] allArguments =
        Stream.concat(Stream.of(arguments.split(" ")), Stream.of(cluster.getConfigOption()))
            .toArray(String[]::new);
    // A child process would take several times as long.
    ByteArrayOutputStream errorBytes = new ByteArrayOutputStream();
    PrintStream originalError = System.err;
    System.setErr(new PrintStream(errorBytes, true, StandardCharsets.UTF_8));
    try {
      int exitCode =
          assertTimeoutPreemptively(
              ChildProcess.TIMEOUT, () -> new CommandLine(command).execute(allArguments));
      String output = errorBytes.toString(StandardCharsets.UTF_8);
      assertThat(exitCode).as(output).isEqualTo(expectedCode);
      return output;
    } finally {
      System.setErr(originalError);
    }
  }

  static void deployJob(String jobName) {
    cluster.deployJar(
        "examples/word-count/target/word-count.jar", "--name=" + jobName, "--partitions=2");
  }

  static void deployLineJob(String jobName, boolean hasKey) throws IOException {
    Path jar = LineJob.writeJar(directory);
    cluster.deployJar(
        jar.toString(), "--name=" + jobName, "--partitions=2", "--param=hasKey=" + hasKey);
  }

  static void assertEachWordOnce(String jobName, String... words) throws IOException {
    cluster.executeCommand("flush", jobName);
    assertThat(readSink(jobName, "counts"))
        .containsExactlyInAnyOrderElementsOf(formatCounts(words));
  }

  static void deleteRecords(String topic, int partition, long endOffset) throws Exception {
    try (Admin admin = Admin.create(config)) {
      admin
          .deleteRecords(
              Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(endOffset)))
          .all()
          .get();
    }
  }

  static ChildProcess startConnector(String arguments) throws IOException {
    return cluster.startConnector(
        KafkaMain.class, arguments + " --bootstrap-servers=" + broker.getAddress());
  }

  static Uuid createTopic(String topic, int partitionCount) throws Exception {
    try (Admin admin = Admin.create(config)) {
      Uuid topicId =
          admin
              .createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1)))
              .topicId(topic)
              .get();
      // The controller answers before the broker has applied the change.
      broker.waitUntil(() -> admin.listTopics().names().get().contains(topic));
      return topicId;
    }
  }

  static void configureTopic(String topic, Map<String, String> settings) throws Exception {
    List<AlterConfigOp> changes =
        settings.entrySet().stream()
            .map(setting -> new ConfigEntry(setting.getKey(), setting.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    try (Admin admin = Admin.create(config)) {
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), changes))
          .all()
          .get();
    }
  }

  /** Makes Kafka's cleaner remove {@code values}, and then restores the cleanup policy. */
  static void compactValues(String topic, String... values) throws Exception {
    try (KafkaProducer<String, String> producer =
            new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
        PartitionScanner scanner =
            createOptions(topic)
                .createScanner(new TopicPartition(topic, 0), IsolationLevel.READ_COMMITTED)) {
      for (String value : values) {
        producer.send(new ProducerRecord<>(topic, value, null)).get();
      }
      configureTopic(
          topic,
          Map.of(
              "cleanup.policy",
              "compact,delete",
              "segment.ms",
              "1",
              "min.cleanable.dirty.ratio",
              "0"));
      broker.waitUntil(
          () -> {
            // The tombstone starts a new segment, so that the previous one can be compacted.
            long endOffset =
                producer.send(new ProducerRecord<>(topic, "other", null)).get().offset();
            List<String> remainingValues = new ArrayList<>();
            scanner.scanRecords(
                0,
                endOffset,
                records -> {
                  records.stream()
                      .filter(record -> record.value() != null)
                      .forEach(record -> remainingValues.add(record.key()));
                  return true;
                });
            return Collections.disjoint(remainingValues, List.of(values));
          });
    }
    configureTopic(topic, Map.of("cleanup.policy", "delete"));
  }

  static void recreateTopic(String topic) throws Exception {
    deleteTopic(topic);
    createTopic(topic, 1);
  }

  static void deleteTopic(String topic) throws Exception {
    try (Admin admin = Admin.create(config)) {
      admin.deleteTopics(List.of(topic)).all().get();
      broker.waitUntil(() -> !admin.listTopics().names().get().contains(topic));
    }
  }

  static void sendValues(String topic, int partition, String... values) throws Exception {
    // Compression lets a value above 1 MiB pass the broker's limit.
    Map<String, Object> producerConfig = new HashMap<>(config);
    producerConfig.putAll(Map.of("compression.type", "gzip", "max.request.size", 2 << 20));
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(producerConfig, new StringSerializer(), new StringSerializer())) {
      for (String value : values) {
        producer.send(new ProducerRecord<>(topic, partition, null, value)).get();
      }
    }
  }

  static List<String> readTopicUntil(ChildProcess connector, String topic, String... words)
      throws Exception {
    List<String> values = new ArrayList<>();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      connector.waitUntil(
          () -> {
            consumer.poll(Duration.ofMillis(50)).forEach(record -> values.add(record.value()));
            return values.containsAll(formatCounts(words));
          });
    }
    return values;
  }

  static List<String> readCounts(String wordPrefix) throws IOException {
    return readSink("words", "counts").stream()
        .filter(json -> json.contains(":\"" + wordPrefix))
        .sorted()
        .toList();
  }

  static List<String> readSink(String jobName, String sinkName) throws IOException {
    List<String> records = new ArrayList<>();
    try (GtflowClient client = cluster.connectClient();
        SinkReader reader = client.openReader(jobName, sinkName, ReaderOptions.TO_END)) {
      while (!reader.isAtEnd()) {
        reader.poll(Duration.ofSeconds(1)).ifPresent(batch -> records.addAll(batch.toJson()));
      }
    }
    return records;
  }

  static List<String> formatCounts(String... words) {
    return Stream.of(words).map(word -> "{\"word\":\"" + word + "\",\"count\":1}").toList();
  }
}
