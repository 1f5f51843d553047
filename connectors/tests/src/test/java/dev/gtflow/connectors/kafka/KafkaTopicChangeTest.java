package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkReader;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.WordCountCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Replaces and truncates the topics of connectors that have a saved position. */
class KafkaTopicChangeTest {
  @TempDir private static Path directory;
  private static KafkaBroker broker;
  private static WordCountCluster cluster;
  private static Map<String, Object> config;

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

  @Test
  void sinkRefusesThePositionOfAnotherTopic() throws Exception {
    Uuid firstId = createTopic("first", 1);
    createTopic("second", 1);
    String sink = "kafka-sink words counts --name=reused --topic=";
    cluster.sendLine("early");
    startConnector(sink + "first --until-end").awaitExit(0);
    cluster.sendLine("late");

    assertThat(startConnector(sink + "second --until-end").awaitExit(1))
        .contains("--continue-from 'first:" + firstId + "'");
    try (ChildProcess connector =
        startConnector(sink + "second --continue-from=first:" + firstId)) {
      assertThat(readTopicUntil(connector, "second", "late")).isEqualTo(formatCounts("late"));
    }
  }

  @Test
  void runningSinkStopsAtARecreatedTopic() throws Exception {
    Uuid topicId = createTopic("output", 1);
    cluster.sendLine("before");
    ChildProcess connector = startConnector("kafka-sink words counts --name=output --topic=output");
    readTopicUntil(connector, "output", "before");

    recreateTopic("output");
    cluster.sendLine("after");

    assertThat(connector.awaitExit(1)).contains("has copied records to output:" + topicId);
  }

  @Test
  void runningSourceReadsARecreatedTopicFromItsStart() throws Exception {
    createTopic("input", 1);
    sendValues("input", 0, "in0", "in1");
    try (ChildProcess connector =
        startConnector("kafka-source words lines --name=input --topic=input")) {
      connector.waitUntil(() -> readCounts("in").size() == 2);

      connector.sendSignal("STOP");
      recreateTopic("input");
      sendValues("input", 0, "in2", "in3", "in4");
      connector.sendSignal("CONT");
      connector.waitUntil(() -> !readCounts("in4").isEmpty());
    }
    startConnector("kafka-source words lines --name=input --topic=input --until-end").awaitExit(0);
    cluster.flushJob();

    assertThat(readCounts("in")).isEqualTo(formatCounts("in0", "in1", "in2", "in3", "in4"));
  }

  @Test
  void sourceKeysJsonValuesByTheirMember() throws Exception {
    cluster.deployJar("examples/fleet/target/fleet.jar", "--name=fleet", "--param=format=json");
    createTopic("telemetry", 1);
    String members =
        """
        "timeMs": 0, "lat": 0, "lon": 0, "odometerM": 0,
        "fuelMl": 0, "speedKph": 0, "planId": 0
        """;
    sendValues(
        "telemetry",
        0,
        "{\"truckId\":\"T1\",\"seq\":1,\"ignition\":1," + members + "}",
        "not JSON",
        "{" + members + ",\"ignition\":0,\"seq\":2,\"truckId\":\"T\\u0031\"}\n");

    startConnector("kafka-source fleet telemetry --name=json --topic=telemetry --until-end")
        .awaitExit(0);

    assertThat(readSink("fleet", "segments"))
        .singleElement()
        .asString()
        .contains("\"firstSeq\":1,\"lastSeq\":2,\"eventCount\":2");
  }

  @Test
  void sourceSkipsOnlyDeletedRecordsOnRequest() throws Exception {
    Uuid topicId = createTopic("expiring", 3);
    String source = "kafka-source words lines --name=expiring --topic=expiring --until-end";
    sendValues("expiring", 0, "ex0");
    sendValues("expiring", 2, "ex1");
    startConnector(source).awaitExit(0);
    sendValues("expiring", 0, "exlost", "ex2");
    sendValues("expiring", 1, "ex3", "ex4");
    crashAfterSending("expiring", topicId, 1, "ex3", "ex4");
    deleteRecords("expiring", 0, 2);
    deleteRecords("expiring", 1, 1);

    assertThat(startConnector(source).awaitExit(1)).contains("--skip-deleted");
    assertThat(startConnector(source + " --skip-deleted").awaitExit(0))
        .contains("offsets 1 to 1 of expiring-0")
        .doesNotContain("expiring-1");
    sendValues("expiring", 1, "ex5");
    startConnector(source).awaitExit(0);
    cluster.flushJob();

    assertThat(readCounts("ex")).isEqualTo(formatCounts("ex0", "ex1", "ex2", "ex3", "ex4", "ex5"));
  }

  @Test
  void sourceWithoutItsStateNeverTakesNewRecordsForStoredOnes() throws Exception {
    Uuid topicId = createTopic("stateless", 1);
    try (GtflowClient client = cluster.connectClient();
        Producer producer =
            client.openProducer(
                "words",
                "lines",
                ProducerOptions.DEFAULT.withProducerId("stateless/" + topicId + "/0"))) {
      producer.sendLine("sl0");
    }
    sendValues("stateless", 0, "sl0", "sl1", "sl2");
    deleteRecords("stateless", 0, 1);
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThat(
              startConnector(
                      "kafka-source words lines --name=stateless --topic=stateless --until-end")
                  .awaitExit(1))
          .contains("records after the saved position that Kafka no longer has");
    }
  }

  @Test
  void sourceStoresTheRecordsBeforeAnOversizedOne() throws Exception {
    createTopic("oversized", 1);
    sendValues("oversized", 0, "ov0", "x".repeat((1 << 20) + 1));
    assertThat(
            startConnector("kafka-source words lines --name=oversized --topic=oversized")
                .awaitExit(1))
        .contains("cannot send offset 1");
    cluster.flushJob();
    assertThat(readCounts("ov")).isEqualTo(formatCounts("ov0"));
  }

  @Test
  void sinkWritesRecordsWithoutAKeyToOnePartition() throws Exception {
    createTopic("unkeyed", 3);
    List<String> words = IntStream.range(0, 10).mapToObj(index -> "un" + index).toList();
    cluster.sendLine(String.join(" ", words));
    try (ChildProcess connector =
        startConnector("kafka-sink words counts --name=unkeyed --topic=unkeyed")) {
      String[] expectedWords = words.toArray(String[]::new);
      assertThat(readTopicUntil(connector, "unkeyed", expectedWords))
          .containsOnlyOnceElementsOf(formatCounts(expectedWords));
    }
  }

  @Test
  void sourceStopsAtATruncatedLog() throws Exception {
    createTopic("truncated", 1);
    String source = "kafka-source words lines --name=truncated --topic=truncated --until-end";
    sendValues("truncated", 0, "tr0");
    long sizeBytes = Files.size(broker.getLogFile("truncated-0"));
    sendValues("truncated", 0, "tr1", "tr2");
    startConnector(source).awaitExit(0);

    broker.truncateLog("truncated-0", sizeBytes);
    sendValues("truncated", 0, "tr3", "tr4");

    assertThat(startConnector(source).awaitExit(1)).contains("truncated-0 at offset 1");
    startConnector(source + " --accept-truncation").awaitExit(0);
    cluster.flushJob();
    assertThat(readCounts("tr")).isEqualTo(formatCounts("tr0", "tr1", "tr2", "tr3", "tr4"));
  }

  @Test
  void sourceCopiesOtherPartitionsWhileOneIsOffline() throws Exception {
    // Creates the state topic and Kafka's transaction log on the first broker.
    createTopic("partial", 1);
    String source = "kafka-source words lines --name=partial --topic=partial";
    startConnector(source + " --until-end").awaitExit(0);
    Path secondDirectory = Files.createDirectory(directory.resolve("second"));
    try (KafkaBroker second = new KafkaBroker(secondDirectory, Optional.of(broker));
        Admin admin = Admin.create(config)) {
      second.awaitStart();
      admin
          .createPartitions(Map.of("partial", NewPartitions.increaseTo(2, List.of(List.of(2)))))
          .all()
          .get();
    }
    sendValues("partial", 0, "pa0");

    try (ChildProcess connector = startConnector(source)) {
      connector.waitForOutput("waiting for a leader of Kafka partitions [1]");
      connector.waitUntil(() -> readCounts("pa").equals(formatCounts("pa0")));
    }
  }

  /** Sends a partition's first records as a connector does, but saves no position after them. */
  private static void crashAfterSending(String topic, Uuid topicId, int partition, String... values)
      throws IOException {
    KafkaOptions options =
        CommandLine.populateCommand(
            new KafkaOptions(), "--bootstrap-servers=" + broker.getAddress(), "--topic=" + topic);
    TopicPartition topicPartition = new TopicPartition(topic, partition);
    try (GtflowClient client = cluster.connectClient();
        var consumer = options.createConsumer(IsolationLevel.READ_COMMITTED)) {
      consumer.assign(List.of(topicPartition));
      consumer.seek(topicPartition, 0);
      var records = consumer.poll(ChildProcess.TIMEOUT);
      assertThat(records.count()).isEqualTo(values.length);
      KafkaInstance.SessionBody body =
          session -> {
            PartitionForwarder forwarder =
                new PartitionForwarder(
                    session,
                    topic + "/" + topicId + "/" + partition,
                    0,
                    new PositionBookmark(
                        client, "words", "lines", topic + "/" + topicId + "/" + partition),
                    producerOptions -> client.openProducer("words", "lines", producerOptions));
            forwarder.prepareRecords(
                records.records(topicPartition), records.nextOffsets().get(topicPartition));
            Map<String, String> state = new HashMap<>();
            forwarder.collectState(state);
            session.commitState(state);
            forwarder.sendPreparedRecords();
            forwarder.flushRecords();
          };
      new KafkaInstance().runSession(options, topic, body);
    }
  }

  private static void deleteRecords(String topic, int partition, long endOffset) throws Exception {
    try (Admin admin = Admin.create(config)) {
      admin
          .deleteRecords(
              Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(endOffset)))
          .all()
          .get();
    }
  }

  private static ChildProcess startConnector(String arguments) throws IOException {
    return cluster.startConnector(
        KafkaMain.class, arguments + " --bootstrap-servers=" + broker.getAddress());
  }

  private static Uuid createTopic(String topic, int partitionCount) throws Exception {
    try (Admin admin = Admin.create(config)) {
      return admin
          .createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1)))
          .topicId(topic)
          .get();
    }
  }

  private static void recreateTopic(String topic) throws Exception {
    try (Admin admin = Admin.create(config)) {
      admin.deleteTopics(List.of(topic)).all().get();
    }
    createTopic(topic, 1);
  }

  private static void sendValues(String topic, int partition, String... values) throws Exception {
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

  private static List<String> readTopicUntil(ChildProcess connector, String topic, String... words)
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

  private static List<String> readCounts(String wordPrefix) throws IOException {
    return readSink("words", "counts").stream()
        .filter(json -> json.contains(":\"" + wordPrefix))
        .sorted()
        .toList();
  }

  private static List<String> readSink(String jobName, String sinkName) throws IOException {
    List<String> records = new ArrayList<>();
    try (GtflowClient client = cluster.connectClient();
        SinkReader reader = client.openReader(jobName, sinkName, ReaderOptions.TO_END)) {
      while (!reader.isAtEnd()) {
        reader.poll(Duration.ofSeconds(1)).ifPresent(batch -> records.addAll(batch.toJson()));
      }
    }
    return records;
  }

  private static List<String> formatCounts(String... words) {
    return Stream.of(words).map(word -> "{\"word\":\"" + word + "\",\"count\":1}").toList();
  }
}
