package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

/** Replaces and truncates the topics of connectors that have a saved position. */
class KafkaTopicChangeTest extends KafkaTestBase {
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
  void sinkStopsAtTruncatedRecordsUntilTheirLossIsAccepted() throws Exception {
    createTopic("lossy", 1);
    cluster.sendLine("lost");
    runSink("lossy", "", 0);

    truncateTopic("lossy");

    assertThat(runSink("lossy", "", 1)).contains("lost committed records of [lossy-0]");
    // A running connector finds out only after its aborted records have replaced the lost ones.
    assertThatThrownBy(() -> writeRecords("lossy", 1000)).hasMessageContaining("lack records");
    assertThatThrownBy(() -> writeRecords("lossy", 1), "a write after the offsets were reused")
        .hasMessageContaining("lack records");
    String error = runSink("lossy", "", 1).strip();
    runSink("lossy", error.substring(error.indexOf("--continue-from")).replace("'", ""), 0);
    runSink("lossy", "", 0);
  }

  @Test
  void sinkDoesNotAttributeAReusedOffsetToCompaction() throws Exception {
    createTopic("compacted", 1);
    configureTopic("compacted", Map.of("cleanup.policy", "compact"));
    writeRecords("compacted", 2);
    truncateTopic("compacted");
    try (KafkaProducer<String, byte[]> producer =
        createOptions("compacted").createProducer("other")) {
      producer.initTransactions();
      // The first transaction's marker gets the saved offset before the second one can begin.
      KafkaSession.commitHeartbeat(producer, new TopicPartition("compacted", 0));
      assertThat(KafkaSession.commitHeartbeat(producer, new TopicPartition("compacted", 0)))
          .isEqualTo(2);
    }

    assertThat(runSink("compacted", "--key-field=word", 1)).contains("lost committed records");
    assertThatThrownBy(() -> writeRecords("compacted", 1)).hasMessageContaining("lack records");
  }

  @Test
  void sinkReportsNoLossAfterCompactionWasDisabled() throws Exception {
    createTopic("cleaned", 1);
    writeRecords("cleaned", 1);
    compactValues("cleaned", "key");

    runSink("cleaned", "--key-field=word", 0);
  }

  @Test
  void heartbeatWritesTheCursorAgain() throws Exception {
    createTopic("repeated", 1);
    try (ChildProcess connector =
        startConnector("kafka-sink words counts --name=repeated --topic=repeated")) {
      // Any other transaction changes the cursor.
      readCursorsUntil(
          connector, "repeated", cursors -> Set.copyOf(cursors).size() < cursors.size());
    }
  }

  @Test
  void reconnectingSinkRestoresItsLostCursor() throws Exception {
    createTopic("restored", 1);
    cluster.sendLine("rs0");
    try (ChildProcess connector =
            startConnector("kafka-sink words counts --name=restored --topic=restored");
        KafkaProducer<String, byte[]> producer =
            createOptions("restored").createProducer("gtflow-connector-restored")) {
      String oldCursor =
          readCursorsUntil(connector, "restored", cursors -> !cursors.isEmpty()).get(0);
      cluster.sendLine("rs1");
      readTopicUntil(connector, "restored", "rs0", "rs1");

      // Ends the session, and leaves the state that a truncation would.
      connector.sendSignal("STOP");
      producer.initTransactions();
      producer.beginTransaction();
      producer
          .send(
              new ProducerRecord<>(
                  "gtflow-connector-restored",
                  "cursor",
                  oldCursor.getBytes(StandardCharsets.UTF_8)))
          .get();
      producer.commitTransaction();
      connector.sendSignal("CONT");
      cluster.sendLine("rs2");

      readTopicUntil(connector, "restored", "rs2");
      // The sink's partitions are not ordered, so a repeated record may follow rs2.
      runSink("restored", "", 0);
    }
    cluster.sendLine("rs3");
    try (ChildProcess connector =
        startConnector("kafka-sink words counts --name=restored --topic=restored")) {
      assertThat(readTopicUntil(connector, "restored", "rs3")).doesNotHaveDuplicates();
    }
  }

  @Test
  void sinkFindsTheOutcomeOfATransactionWithoutItsCursor() throws Exception {
    createTopic("outcome", 1);
    KafkaOptions options = createOptions("outcome");
    List<RecordMetadata> records = new ArrayList<>();
    try (KafkaProducer<String, byte[]> producer =
        options.createProducer("gtflow-connector-outcome")) {
      producer.initTransactions();
      for (Runnable completion :
          List.<Runnable>of(producer::abortTransaction, producer::commitTransaction, () -> {})) {
        producer.beginTransaction();
        records.add(producer.send(new ProducerRecord<>("outcome", new byte[1])).get());
        completion.run();
      }
    }
    List<Boolean> outcomes = new ArrayList<>();

    new KafkaInstance()
        .runSession(
            options,
            "outcome",
            session -> {
              for (RecordMetadata record : records) {
                outcomes.add(new WrittenRecords(options, session).isCommitted(record));
              }
            });

    assertThat(outcomes).containsExactly(false, true, false);
  }

  @Test
  void sinkDisablesUncleanElectionsOfItsStateTopic() throws Exception {
    String key = "unclean.leader.election.enable";
    createTopic("unclean", 1);
    configureTopic("unclean", Map.of(key, "true"));
    broker.waitUntil(() -> fetchSetting("unclean", key).equals("true"));

    runSink("unclean", "", 0);

    assertThat(fetchSetting("gtflow-connector-unclean", key)).isEqualTo("false");
  }

  @Test
  @KnownIssue(
      title = "kafka-sink can miss an unclean leader election",
      failurePattern = "end offset after the restart")
  void sinkRepeatsNoRecordAfterKafkaHasLostItsCursor() throws Exception {
    createTopic("rewound", 1);
    cluster.sendLine("once");
    runSink("rewound", "", 0);
    // A new session waits for the previous one's transaction marker.
    runSink("rewound", "", 0);
    List<TopicPartition> partitions = List.of(new TopicPartition("rewound", 0));
    KafkaOptions options = createOptions("rewound");
    var endOffsets = options.fetchEndOffsets(partitions, IsolationLevel.READ_UNCOMMITTED);
    deleteTopic("gtflow-connector-rewound");

    runSink("rewound", "", 0);

    assertThat(options.fetchEndOffsets(partitions, IsolationLevel.READ_UNCOMMITTED))
        .as("end offset after the restart")
        .isEqualTo(endOffsets);
  }

  /** Commits records as a running connector does, without the check at the start of a session. */
  private static void writeRecords(String topic, int recordCount) throws IOException {
    KafkaOptions options = createOptions(topic);
    KafkaInstance.SessionBody body =
        session ->
            session.commitRecords(
                Collections.nCopies(recordCount, new ProducerRecord<>(topic, "key", new byte[1])),
                new WrittenRecords(options, session)::createEntries);
    new KafkaInstance().runSession(options, topic, body);
  }

  private static void truncateTopic(String topic) throws Exception {
    // A commit returns before its markers are written, and a restarted broker would append them to
    // the truncated log. A new session waits until the previous transaction is complete.
    new KafkaInstance().runSession(createOptions(topic), topic, session -> {});
    broker.truncateLog(topic + "-0", 0);
  }

  private static String fetchSetting(String topic, String key) throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try (Admin admin = Admin.create(config)) {
      return admin.describeConfigs(List.of(resource)).all().get().get(resource).get(key).value();
    }
  }

  private static List<String> readCursorsUntil(
      ChildProcess connector, String name, Predicate<List<String>> condition) throws Exception {
    List<String> cursors = new ArrayList<>();
    Map<String, Object> consumerConfig = new HashMap<>(config);
    consumerConfig.put("allow.auto.create.topics", false);
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(consumerConfig, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("gtflow-connector-" + name, 0)));
      connector.waitUntil(
          () -> {
            for (var record : consumer.poll(Duration.ofMillis(50))) {
              if (record.key().equals(KafkaSinkCommand.CURSOR_KEY)) {
                cursors.add(record.value());
              }
            }
            return condition.test(cursors);
          });
    }
    return cursors;
  }

  private static String runSink(String topic, String options, int expectedCode) {
    return runConnector(
        new KafkaSinkCommand(),
        "words counts --topic=%s --name=%s %s".formatted(topic, topic, options),
        expectedCode);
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

      deleteTopic("input");
      connector.waitForOutput("Kafka has no topic");
      createTopic("input", 1);
      sendValues("input", 0, "in5");
      connector.waitUntil(() -> !readCounts("in5").isEmpty());
    }
    startConnector("kafka-source words lines --name=input --topic=input --until-end").awaitExit(0);
    cluster.flushJob();

    assertThat(readCounts("in")).isEqualTo(formatCounts("in0", "in1", "in2", "in3", "in4", "in5"));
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
    Uuid topicId = createTopic("expiring", 4);
    String source = "kafka-source words lines --name=expiring --topic=expiring --until-end";
    sendValues("expiring", 0, "ex0");
    sendValues("expiring", 2, "ex1");
    startConnector(source).awaitExit(0);
    sendValues("expiring", 0, "exlost", "ex2");
    // Sixteen runs of records reach every range, which shows that none lacks the deleted record.
    String[] values =
        Stream.concat(Stream.of("ex3", "ex4"), Stream.generate(() -> "").limit(254))
            .toArray(String[]::new);
    sendValues("expiring", 1, values);
    crashAfterSending("expiring", topicId, 1, values);
    // Two records leave a range idle, which cannot be told from one that lacks the deleted record.
    sendValues("expiring", 3, "ex6", "ex7");
    crashAfterSending("expiring", topicId, 3, "ex6", "ex7");
    deleteRecords("expiring", 3, 1);
    deleteRecords("expiring", 0, 2);
    deleteRecords("expiring", 1, 1);

    assertThat(startConnector(source).awaitExit(1)).contains("--skip-deleted");
    assertThat(startConnector(source + " --skip-deleted").awaitExit(0))
        .contains("offsets 1 to 1 of expiring-0", "offsets 0 to 0 of expiring-3")
        .doesNotContain("expiring-1");
    sendValues("expiring", 1, "ex5");
    startConnector(source).awaitExit(0);
    cluster.flushJob();

    assertThat(readCounts("ex"))
        .isEqualTo(formatCounts("ex0", "ex1", "ex2", "ex3", "ex4", "ex5", "ex6", "ex7"));
  }

  @Test
  void sourceWithoutItsStateNeverTakesNewRecordsForStoredOnes() throws Exception {
    Uuid topicId = createTopic("stateless", 1);
    try (GtflowClient client = cluster.connectClient();
        Producer producer = openProducer(client, "words", "stateless/" + topicId + "/0")) {
      storeValues(producer, 0, "sl0");
    }
    sendValues("stateless", 0, "sl0", "sl1", "sl2");
    deleteRecords("stateless", 0, 1);
    assertThat(runSource("words", "stateless", "", 1)).contains("--skip-deleted");
    runSource("words", "stateless", "--skip-deleted", 0);

    cluster.flushJob();
    assertThat(readCounts("sl")).isEqualTo(formatCounts("sl0", "sl1", "sl2"));
  }

  @Test
  void followingSourceWithoutItsStateStopsAtTheEndOfAShortReplay() throws Exception {
    String producerId = "short/" + createTopic("short", 1) + "/0";
    try (GtflowClient client = cluster.connectClient();
        Producer producer = openProducer(client, "words", producerId)) {
      storeValues(producer, 0, "sh0");
    }

    assertThat(startConnector("kafka-source words lines --name=short --topic=short").awaitExit(1))
        .contains("truncated short-0 at offset 0");
  }

  @Test
  void sourceNoticesDeletedRecordsOfAnAddedPartition() throws Exception {
    createTopic("grown", 1);
    runSource("words", "grown", "", 0);
    try (Admin admin = Admin.create(config)) {
      admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(2))).all().get();
    }
    sendValues("grown", 1, "gr0", "gr1");
    deleteRecords("grown", 1, 1);

    assertThat(runSource("words", "grown", "", 1)).contains("offsets 0 to 0 of grown-1");
  }

  @Test
  void emptyFetchKeepsTheLeaderEpoch() throws Exception {
    Uuid topicId = createTopic("idle", 1);
    sendValues("idle", 0, "id0");
    prepareFirstRecords(
        "words",
        "idle",
        topicId,
        0,
        1,
        forwarder -> {
          forwarder.prepareRecords(List.of(), new OffsetAndMetadata(1));
          assertThat(forwarder.getNextOffset().leaderEpoch()).contains(0);
        });
  }

  @Test
  void sourceStopsAtATruncationBeyondItsSavedOffset() throws Exception {
    Uuid topicId = createTopic("gap", 1);
    sendValues("gap", 0, "ga0", "ga1");
    // The job has offset 4 but not offset 0, and Kafka's epoch 0 ends at offset 2.
    SendIntent stored = SendIntent.create(true, List.of(new SendIntent.Entry(4, 0, 0)));
    commitState("gap", "gap/" + topicId + "/0/intent/0", stored.text());

    assertThat(runSource("words", "gap", "", 1)).contains("truncated gap-0 at offset 2");
    runSource("words", "gap", "--accept-truncation", 0);
    runSource("words", "gap", "", 0);
    cluster.flushJob();
    assertThat(readCounts("ga")).isEqualTo(formatCounts("ga0", "ga1"));
  }

  @Test
  void sourceSendsTheRecordsThatReuseTheOffsetsOfUnsavedOnes() throws Exception {
    String producerId = "shifted/" + createTopic("shifted", 1) + "/0";
    sendValues("shifted", 0, "ru0", "ru1");
    try (GtflowClient client = cluster.connectClient();
        Producer producer = openProducer(client, "words", producerId)) {
      commitState("shifted", producerId, formatPosition(0, producer));
      storeValues(producer, 0, "ru0", "ru1", "ru2", "ru3");
    }

    assertThat(runSource("words", "shifted", "", 1)).contains("truncated shifted-0 at offset 2");
    runSource("words", "shifted", "--accept-truncation", 0);
    sendValues("shifted", 0, "ru4");
    // Only the job's bookmark still has the numbering.
    deleteTopic("gtflow-connector-shifted");
    runSource("words", "shifted", "", 0);

    cluster.flushJob();
    assertThat(readCounts("ru")).isEqualTo(formatCounts("ru0", "ru1", "ru2", "ru3", "ru4"));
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

    sendValues("oversized", 0, "ov1");
    assertThat(runSource("words", "oversized", "--skip-oversized", 0))
        .contains("skipping the 1048577 bytes at offset 1");
    cluster.flushJob();
    assertThat(readCounts("ov")).isEqualTo(formatCounts("ov0", "ov1"));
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
  void connectorsCopyOtherPartitionsWhileOneIsOffline() throws Exception {
    // Creates the state topic and Kafka's transaction log on the first broker.
    Uuid topicId = createTopic("partial", 1);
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

    Map<String, String> savedRecord = Map.of("written:" + topicId + ":1", "0 1000 0");
    new KafkaInstance()
        .runSession(
            createOptions("partial"), "partial-sink", session -> session.commitState(savedRecord));
    try (ChildProcess connector =
        startConnector("kafka-sink words counts --name=partial-sink --topic=partial")) {
      readTopicUntil(connector, "partial", "pa0");
    }
  }
}
