package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.testsupport.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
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
    // The restarted broker may write the commit marker again, which must not refill the log.
    cluster.sendLine("lost ".repeat(50));
    runSink("lossy", "", 0);

    broker.truncateLog("lossy-0", 0);

    assertThat(runSink("lossy", "", 1)).contains("lost committed records of [lossy-0]");
    // A running connector finds out only after its aborted records have replaced the lost ones.
    KafkaOptions options = createOptions("lossy");
    KafkaInstance.SessionBody body =
        session ->
            session.commitRecords(
                Collections.nCopies(1000, new ProducerRecord<>("lossy", new byte[1])),
                new WrittenRecords(options, session, new HashMap<>())::createEntries);
    assertThatThrownBy(() -> new KafkaInstance().runSession(options, "lossy", body))
        .hasMessageContaining("assigned the offset");
    String error = runSink("lossy", "", 1).strip();
    runSink("lossy", error.substring(error.indexOf("--continue-from")).replace("'", ""), 0);
    runSink("lossy", "", 0);
  }

  @Test
  void sinkDoesNotAttributeAReusedOffsetToCompaction() throws Exception {
    Uuid topicId = createTopic("compacted", 1);
    configureTopic("compacted", Map.of("cleanup.policy", "compact"));
    // The abort marker of the next transaction gets this offset.
    commitState("compacted", "written:" + topicId + ":0", "1 1000");
    KafkaOptions options = createOptions("compacted");
    Map<String, String> lossEntries = new HashMap<>();
    KafkaInstance.SessionBody writeBody =
        session ->
            session.commitRecords(
                List.of(new ProducerRecord<>("compacted", "key", new byte[1])),
                new WrittenRecords(options, session, lossEntries)::createEntries);
    KafkaInstance.SessionBody checkBody =
        session -> new WrittenRecords(options, session, lossEntries).requireNoLoss("", null);

    assertThatThrownBy(() -> new KafkaInstance().runSession(options, "compacted", writeBody))
        .hasMessageContaining("assigned the offset");

    assertThatThrownBy(() -> new KafkaInstance().runSession(options, "compacted", checkBody))
        .hasMessageContaining("lost committed records");
    assertThat(runSink("compacted", "--key-field=word", 1)).contains("lost committed records");
  }

  @Test
  void heartbeatWritesTheCursorAgain() throws Exception {
    createTopic("repeated", 1);
    commitState("repeated", "cursor", "current");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("gtflow-connector-repeated", 0)));
      List<String> values = new ArrayList<>();
      KafkaInstance.SessionBody body =
          session -> {
            while (Collections.frequency(values, "current") < 2) {
              session.commitHeartbeatIfDue("cursor");
              consumer.poll(Duration.ofMillis(50)).forEach(record -> values.add(record.value()));
            }
          };
      assertTimeoutPreemptively(
          ChildProcess.TIMEOUT,
          () -> new KafkaInstance().runSession(createOptions("repeated"), "repeated", body));
    }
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
  void followingSourceWithoutItsStateStopsAtTheEndOfAShortReplay() throws Exception {
    ProducerOptions options =
        ProducerOptions.DEFAULT.withProducerId("short/" + createTopic("short", 1) + "/0");
    try (GtflowClient client = cluster.connectClient();
        Producer producer = client.openProducer("words", "lines", options)) {
      producer.sendLine("sh0");
    }

    assertThat(startConnector("kafka-source words lines --name=short --topic=short").awaitExit(1))
        .contains("records after the saved position that Kafka no longer has");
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
}
