package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.connectors.ChildProcess;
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

class InvoicingTest {
  private static final Path DATA_DIRECTORY =
      Path.of(System.getProperty("gtflow.projectDirectory"), "examples/invoicing/data");

  /** The marks come through Kafka, HTTP and send, in a job that was restored from a backup. */
  @Test
  @Tag("slow")
  void closesTheMonthAtItsLastMark(@TempDir Path directory) throws Exception {
    List<String> telemetry = Files.readAllLines(DATA_DIRECTORY.resolve("telemetry.jsonl"));
    String lastMark = telemetry.remove(telemetry.size() - 1);
    try (KafkaBroker broker = new KafkaBroker(directory);
        WordCountCluster cluster = new WordCountCluster(directory)) {
      broker.awaitStart();
      writeTopic(broker.createClientConfig(), "input", List.of(telemetry));
      cluster.startNodes();
      cluster.deployJar(
          "examples/invoicing/target/invoicing.jar", "--name=words", "--param=verifyFuel=true");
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
              "{\"customer\":\"acme\",\"month\":\"2027-01-01\",\"amount\":375.38,\"unpricedKm\":50.0,\"unverifiedFuel\":60.00}");
    }
  }

  @Test
  void stopsBeforeSendingAProducerThatIsInSeveralPartitions(@TempDir Path directory)
      throws Exception {
    List<String> north =
        Files.readAllLines(DATA_DIRECTORY.resolve("telemetry.jsonl")).subList(0, 2);
    List<String> south = north.stream().map(line -> line.replace("north", "south")).toList();
    try (KafkaBroker broker = new KafkaBroker(directory);
        WordCountCluster cluster = new WordCountCluster(directory, 1)) {
      broker.awaitStart();
      writeTopic(broker.createClientConfig(), "by-truck", List.of(north, south, north));
      writeTopic(broker.createClientConfig(), "by-gateway", List.of(north, south));
      cluster.startNodes();
      cluster.deployJar("examples/invoicing/target/invoicing.jar", "--name=words");
      String command =
          "kafka-source words telemetry --until-end --bootstrap-servers=" + broker.getAddress();

      ChildProcess refused =
          cluster.startConnector(KafkaMain.class, command + " --name=a --topic=by-truck");

      assertThat(refused.awaitExit(1)).contains("producer \"north\" are in Kafka partitions");
      try (GtflowClient client = cluster.connectClient()) {
        assertThat(client.listProducers("words", "telemetry", ""))
            .noneMatch(producer -> producer.recordCount() > 0);
      }
      for (String options :
          List.of(
              " --name=b --topic=by-gateway",
              " --name=a --topic=by-truck --allow-split-producers")) {
        cluster.startConnector(KafkaMain.class, command + options).awaitExit(0);
      }
    }
  }

  private static void writeTopic(
      Map<String, Object> config, String topic, List<List<String>> partitions) throws Exception {
    try (Admin admin = Admin.create(config);
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      admin.createTopics(List.of(new NewTopic(topic, partitions.size(), (short) 1))).all().get();
      for (int partition = 0; partition < partitions.size(); partition++) {
        for (String line : partitions.get(partition)) {
          producer.send(new ProducerRecord<>(topic, partition, null, line));
        }
      }
    }
  }
}
