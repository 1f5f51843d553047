package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.connectors.WordCountCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Closes a month whose marks come through Kafka, HTTP and send, in a job restored from a backup.
 */
@Tag("slow")
class InvoicingTest {
  private static final Path DATA_DIRECTORY =
      Path.of(System.getProperty("gtflow.projectDirectory"), "examples/invoicing/data");

  @Test
  void closesTheMonthAtItsLastMark(@TempDir Path directory) throws Exception {
    List<String> telemetry = Files.readAllLines(DATA_DIRECTORY.resolve("telemetry.jsonl"));
    String lastMark = telemetry.remove(telemetry.size() - 1);
    try (KafkaBroker broker = new KafkaBroker(directory);
        WordCountCluster cluster = new WordCountCluster(directory)) {
      broker.awaitStart();
      writeTopic(broker.createClientConfig(), telemetry);
      cluster.startNodes();
      cluster.deployJar("examples/invoicing/target/invoicing.jar", "--name=words");
      cluster
          .startConnector(
              KafkaMain.class,
              "kafka-source words telemetry --name=in --topic=input --until-end --bootstrap-servers="
                  + broker.getAddress())
          .awaitExit(0);
      assertThat(
              cluster.runCommand("send words tariffs " + DATA_DIRECTORY.resolve("tariffs.jsonl")))
          .doesNotContain("invalid");
      cluster
          .createHttpClient()
          .callApi(
              "sources/fuel/records?producer=cards&sequence=0",
              Files.readString(DATA_DIRECTORY.resolve("fuel.jsonl")));
      cluster.runCommand("job repartition words --partitions=2");
      cluster.runCommand("job backup words --to=" + directory.resolve("backups"));
      cluster.runCommand("job restore " + directory.resolve("backups") + " --name=restored");
      cluster.runCommand("flush restored");
      assertThat(cluster.runCommand("read restored invoices")).doesNotContain("acme");

      cluster.runCommand(
          "send restored telemetry "
              + Files.writeString(directory.resolve("mark"), lastMark + "\n"));
      cluster.runCommand("flush restored");
      assertThat(cluster.runCommand("read restored invoices").lines())
          .containsExactly(
              "{\"customer\":\"acme\",\"month\":\"2027-01-01\",\"amount\":375.38,\"unpricedKm\":50.0}");
    }
  }

  private static void writeTopic(Map<String, Object> config, List<String> lines) throws Exception {
    try (Admin admin = Admin.create(config);
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      admin.createTopics(List.of(new NewTopic("input", 1, (short) 1))).all().get();
      lines.forEach(line -> producer.send(new ProducerRecord<>("input", line)));
    }
  }
}
