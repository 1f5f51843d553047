package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.ChildProcess;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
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
    try (ChildProcess connector =
            ChildProcess.startCommand(
                directory,
                List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx96m",
                    "-XX:+UseSerialGC",
                    "-XX:+ExitOnOutOfMemoryError",
                    "--class-path=" + System.getProperty("java.class.path"),
                    KafkaMain.class.getName(),
                    "kafka-source",
                    "stopped",
                    "lines",
                    "--name=backlog",
                    "--topic=backlog",
                    "--bootstrap-servers=" + broker.getAddress(),
                    cluster.getConfigOption()));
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
}
