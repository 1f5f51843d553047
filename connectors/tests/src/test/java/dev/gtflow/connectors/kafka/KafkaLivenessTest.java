package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.WordCountCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** Checks when connectors wait, continue and exit. */
class KafkaLivenessTest extends KafkaTestBase {
  @Test
  void boundedSourceWaitsForAnOpenTransaction() throws Exception {
    createTopic("open", 1);
    Map<String, Object> producerConfig = new HashMap<>(config);
    producerConfig.put("transactional.id", "open");
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(producerConfig, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("open", "opaborted")).get();
      sendValues("open", 0, "op0");

      ChildProcess connector =
          startConnector("kafka-source words lines --name=open --topic=open --until-end");
      connector.waitForOutput("offset 0 of open-0, where a Kafka transaction may be open");
      producer.abortTransaction();
      connector.awaitExit(0);
    }
    cluster.flushJob();
    assertThat(readCounts("op")).isEqualTo(formatCounts("op0"));
  }

  @Test
  void onlyAValidSuccessorEndsASource() throws Exception {
    String producerId = "owned/" + createTopic("owned", 1) + "/0";
    deployJob("other");
    sendValues("owned", 0, "ow0");
    ChildProcess connector = startConnector("kafka-source words lines --name=owned --topic=owned");
    connector.waitUntil(() -> readCounts("ow").size() == 1);

    // A superseded instance does this when it finds a new partition.
    try (GtflowClient client = cluster.connectClient()) {
      client
          .openProducer("words", "lines", ProducerOptions.DEFAULT.withProducerId(producerId))
          .abort();
    }
    sendValues("owned", 0, "ow1");
    connector.waitUntil(() -> readCounts("ow").size() == 2);

    runSource("other", "owned", "", 1);
    sendValues("owned", 0, "ow2");
    connector.waitUntil(() -> readCounts("ow").size() == 3);

    runSource("words", "owned", "", 0);
    assertThat(connector.awaitExit(1)).contains("has taken over");
    assertThat(readCounts("ow")).isEqualTo(formatCounts("ow0", "ow1", "ow2"));
  }

  @Test
  void onlyAValidSuccessorEndsASink() throws Exception {
    createTopic("output", 1);
    createTopic("wrong", 1);
    String sink = "kafka-sink words counts --name=output --topic=";
    cluster.sendLine("before");
    ChildProcess connector = startConnector(sink + "output");
    readTopicUntil(connector, "output", "before");

    startConnector(sink + "wrong").awaitExit(1);
    cluster.sendLine("after");
    readTopicUntil(connector, "output", "after");

    startConnector(sink + "output --until-end").awaitExit(0);
    assertThat(connector.awaitExit(1)).contains("has taken over");
  }

  @Test
  void sourceBoundsItsMemoryWhileTheJobIsStopped() throws Exception {
    deployJob("stopped");
    createTopic("backlog", 1);
    sendValues("backlog", 0, "first");
    try (ChildProcess connector = startSourceWithSmallHeap("stopped", "backlog");
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      connector.waitUntil(() -> !readSink("stopped", "counts").isEmpty());
      cluster.executeCommand("job", "stop", "stopped");
      Collections.nCopies(1_500_000, new ProducerRecord<String, String>("backlog", ""))
          .forEach(producer::send);
      producer.send(new ProducerRecord<>("backlog", "last")).get();

      connector.waitForOutput("waiting for the job to acknowledge records");
      cluster.executeCommand("job", "resume", "stopped");
      connector.waitUntil(() -> readSink("stopped", "counts").size() == 2);
    }
    assertEachWordOnce("stopped", "first", "last");
  }

  @Test
  void sourceBoundsTheMemoryOfCompressedRecords() throws Exception {
    deployJob("compressed");
    createTopic("compressed", 1);
    sendValues(
        "compressed", 0, Collections.nCopies(120, " ".repeat(1_000_000)).toArray(String[]::new));
    sendValues("compressed", 0, "last");

    try (ChildProcess connector = startSourceWithSmallHeap("compressed", "compressed");
        GtflowClient client = cluster.connectClient()) {
      connector.waitUntil(
          () ->
              client.listProducers("compressed", "lines", "").stream()
                  .anyMatch(producer -> producer.recordCount() == 121));
    }
    assertEachWordOnce("compressed", "last");
  }

  @Test
  void keysDoNotExpireWhileTheSourceIsAtItsRecordLimit() throws Exception {
    deployLineJob("limit", /* hasKey= */ true);
    createTopic("limit", 1);
    sendValues("limit", 0, "poison");
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      IntStream.range(0, 400_000)
          .mapToObj(index -> new ProducerRecord<String, String>("limit", "k" + index % 10))
          .forEach(producer::send);
    }

    try (ChildProcess connector = startSourceWithSmallHeap("limit", "limit")) {
      // This is printed after 10 s, which exceeds the job's idle timeout.
      connector.waitForOutput("waiting for the job to acknowledge records");
      assertThat(readSink("limit", "expired")).isEmpty();
    }
    assertThat(readSink("limit", "copies")).isNotEmpty();
  }

  @Test
  void sinkBoundsTheMemoryOfItsCheckForLostRecords() throws Exception {
    int partitionCount = 16;
    deployJob("shared");
    createTopic("shared", partitionCount);
    try (GtflowClient client = cluster.connectClient();
        Producer producer = client.openProducer("shared", "lines", ProducerOptions.DEFAULT)) {
      WordCountCluster.listWords().forEach(producer::sendLine);
    }
    cluster.executeCommand("flush", "shared");
    String options = "shared counts --name=shared --topic=shared --key-field=word";
    runConnector(new KafkaSinkCommand(), options, 0);
    String value = "x".repeat(1_000_000);
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int index = 0; index < 8 * partitionCount; index++) {
        producer.send(new ProducerRecord<>("shared", index % partitionCount, null, value)).get();
      }
    }

    startConnectorWithSmallHeap("kafka-sink " + options + " --until-end").awaitExit(0);
  }

  @Test
  void skipOfDeletedRecordsWaitsForNoAcknowledgment() throws Exception {
    prepareRecordForStoppedJob(
        "skip",
        forwarder -> {
          forwarder.sendPreparedRecords();
          assertThat(forwarder.tryMoveToOffset(new OffsetAndMetadata(5))).isTrue();
          assertThat(forwarder.getNextOffset().offset()).isEqualTo(5);
          assertThat(forwarder.countPendingRecords()).isOne();
          assertThat(forwarder.tryMoveToOffset(new OffsetAndMetadata(0))).isFalse();
        });
  }

  @Test
  void positionAfterAReplayWaitsForNoAcknowledgment() throws Exception {
    prepareRecordForStoppedJob(
        "replay",
        forwarder -> {
          forwarder.sendPreparedRecords();
          forwarder.collectState(new HashMap<>());
          assertThat(forwarder.countPendingRecords()).isPositive();
        },
        "stored");
  }

  @Test
  void truncationDuringAReplayWaitsForNoAcknowledgment() throws Exception {
    prepareRecordForStoppedJob(
        "truncated",
        forwarder -> {
          forwarder.sendPreparedRecords();
          assertThat(forwarder.tryMoveToOffset(new OffsetAndMetadata(1))).isFalse();
          assertThat(forwarder.countPendingRecords()).isPositive();
        },
        "stored");
  }

  @Test
  void unreadPartitionIsNotReportedAsAnOpenTransaction() throws Exception {
    Uuid topicId = createTopic("unread", 1);
    sendValues("unread", 0, "a");
    Map<TopicPartition, PartitionForwarder> forwarders = new HashMap<>();
    prepareFirstRecords(
        "words",
        "unread",
        topicId,
        0,
        1,
        forwarder -> forwarders.put(new TopicPartition("unread", 0), forwarder));
    sendValues("unread", 0, "b");
    List<String> reports = new ArrayList<>();

    try (StallReporter stalls =
        new StallReporter(Admin.create(config), Duration.ofMillis(300), reports::add)) {
      for (int index = 0; index < 3; index++) {
        stalls.checkProgress(forwarders, /* isWaitingForJob= */ false);
        Thread.sleep(300);
      }
    }

    assertThat(reports).noneMatch(report -> report.contains("transaction"));
  }

  /** Prepares {@code storedLines}, which the job has, and one record that it cannot acknowledge. */
  private static void prepareRecordForStoppedJob(
      String name, Consumer<PartitionForwarder> action, String... storedLines) throws Exception {
    deployJob(name);
    Uuid topicId = createTopic(name, 1);
    sendValues(name, 0, storedLines);
    sendValues(name, 0, "pending");
    try (GtflowClient client = cluster.connectClient();
        Producer producer = openProducer(client, name, name + "/" + topicId + "/0")) {
      storeValues(producer, 0, storedLines);
    }
    assertTimeoutPreemptively(
        ChildProcess.TIMEOUT,
        () ->
            prepareFirstRecords(
                name,
                name,
                topicId,
                0,
                storedLines.length + 1,
                forwarder -> {
                  cluster.executeCommand("job", "stop", name);
                  action.accept(forwarder);
                }));
  }

  private static ChildProcess startSourceWithSmallHeap(String jobName, String topic)
      throws IOException {
    return startConnectorWithSmallHeap(
        "kafka-source %s lines --name=%s --topic=%s".formatted(jobName, topic, topic));
  }

  private static ChildProcess startConnectorWithSmallHeap(String arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--class-path=" + System.getProperty("java.class.path"),
                KafkaMain.class.getName()));
    Collections.addAll(command, arguments.split(" "));
    command.add("--bootstrap-servers=" + broker.getAddress());
    command.add(cluster.getConfigOption());
    return ChildProcess.startCommand(directory, command);
  }
}
