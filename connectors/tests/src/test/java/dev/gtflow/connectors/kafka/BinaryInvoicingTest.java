package dev.gtflow.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.WordCountCluster;
import dev.gtflow.examples.invoicing.InvoicingJob;
import dev.gtflow.examples.invoicing.proto.Telemetry.PositionReport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The invoicing example on Protobuf and Avro topics that are keyed by truck, with tolls. */
class BinaryInvoicingTest {
  private static final int TRUCK_COUNT = Integer.getInteger("gtflow.truckCount", 40);
  private static final int CUSTOMER_COUNT = 4;
  private static final Instant JANUARY = Instant.parse("2026-12-31T23:00:00Z");
  private static final Duration INTERVAL = Duration.ofHours(4);
  private static final int POSITIONS_PER_DAY = 6;
  private static final String TARIFFS =
      """
      {"publisher":"pricing","zone":"DE","validFrom":"2026-01-01T00:00:00Z","pricePerKm":0.30}
      {"publisher":"pricing","completeBefore":"infinity"}
      """;

  @Test
  @Tag("slow")
  void billsABacklogExactlyThroughAKillAndAnAddedPartition(@TempDir Path directory)
      throws Exception {
    try (KafkaBroker broker = new KafkaBroker(directory);
        WordCountCluster cluster = new WordCountCluster(directory);
        MockTollService tolls = new MockTollService()) {
      broker.awaitStart();
      try (Admin admin = Admin.create(broker.createClientConfig())) {
        admin
            .createTopics(
                List.of(
                    new NewTopic("telemetry", 4, (short) 1), new NewTopic("fuel", 1, (short) 1)))
            .all()
            .get();
      }
      writePositions(broker.createClientConfig(), "", 0, 35);
      writePurchases(broker.createClientConfig(), "");
      deployJob(cluster, tolls, directory);
      startConnector(cluster, broker, "fuel").awaitExit(0);
      ChildProcess connector = startConnector(cluster, broker, "telemetry");
      assertThat(tolls.tryAwaitRequests(10 * TRUCK_COUNT)).isTrue();
      cluster.restartNode();
      connector.awaitExit(0);
      assertJanuaryInvoices(cluster);

      try (Admin admin = Admin.create(broker.createClientConfig())) {
        admin.createPartitions(Map.of("telemetry", NewPartitions.increaseTo(5))).all().get();
      }
      writePositions(broker.createClientConfig(), "", 35, 63);
      assertThat(startConnector(cluster, broker, "telemetry").awaitExit(1))
          .contains("the topic has 5 partitions, but the source declares 4");
      cluster.executeCommand(
          "job",
          "upgrade",
          "--name=words",
          "--keys-unchanged",
          "--param=telemetryPartitions=4, 5 from 2027-02-04T00:00:00Z");
      startConnector(cluster, broker, "telemetry").awaitExit(0);
      cluster.runCommand("flush words");
      assertThat(cluster.runCommand("read words invoices").lines())
          .hasSize(2 * CUSTOMER_COUNT)
          .containsAll(listInvoices("2027-02-01", 28 * POSITIONS_PER_DAY, 0, 0));

      try (KafkaProducer<String, byte[]> producer = createProducer(broker.createClientConfig())) {
        for (int partition = 0; partition < 5; partition++) {
          producer.send(createEndMark("telemetry", partition));
        }
      }
      startConnector(cluster, broker, "telemetry").awaitExit(0);
      cluster.runCommand("flush words");
      assertThat(cluster.runCommand("read words telemetry-late")).isEmpty();
      assertThat(tolls.getLegCount()).isEqualTo(TRUCK_COUNT * (63 * POSITIONS_PER_DAY - 1));
    }
  }

  @Test
  @Tag("slow")
  void billsExactlyThroughAKillWithoutABroker(@TempDir Path directory) throws Exception {
    try (WordCountCluster cluster = new WordCountCluster(directory, 3, /* servesKafka= */ true);
        MockTollService tolls = new MockTollService()) {
      deployJob(cluster, tolls, directory);
      Map<String, Object> config = cluster.createKafkaConfig();
      writePurchases(config, "words.");
      CompletableFuture<Void> positions =
          CompletableFuture.runAsync(() -> writePositions(config, "words.", 0, 35));
      assertThat(tolls.tryAwaitRequests(10 * TRUCK_COUNT)).isTrue();
      cluster.restartNode();
      positions.join();

      assertJanuaryInvoices(cluster);
    }
  }

  private static void deployJob(WordCountCluster cluster, MockTollService tolls, Path directory)
      throws Exception {
    cluster.startNodes();
    cluster.deployJar(
        "examples/invoicing/target/invoicing.jar",
        "--name=words",
        "--param=telemetryPartitions=4",
        "--param=fuelPartitions=1",
        "--param=verifyFuel=true",
        "--param=tollService=" + tolls.getAddress());
    cluster.runCommand("send words tariffs " + Files.writeString(directory.resolve("t"), TARIFFS));
  }

  private static void assertJanuaryInvoices(WordCountCluster cluster) throws Exception {
    cluster.runCommand("flush words");

    // A truck's first position of January has no leg.
    assertThat(cluster.runCommand("read words invoices").lines())
        .containsExactlyInAnyOrderElementsOf(
            listInvoices("2027-01-01", 31 * POSITIONS_PER_DAY - 1, 150, 50));
    assertThat(cluster.runCommand("read words telemetry-dead-letters").lines()).hasSize(1);
    assertThat(cluster.runCommand("read words fuel-dead-letters").lines()).hasSize(1);
  }

  /** Each leg has 10 km, at 0.30 and a toll of 0.10 for each. The amounts are for one truck. */
  private static List<String> listInvoices(String month, int legCount, int fuel, int unverified) {
    int truckCount = TRUCK_COUNT / CUSTOMER_COUNT;
    return IntStream.range(0, CUSTOMER_COUNT)
        .mapToObj(
            customer ->
                "{\"customer\":\"c%d\",\"month\":\"%s\",\"amount\":%d.00,\"unpricedKm\":0,\"unverifiedFuel\":%s}"
                    .formatted(
                        customer,
                        month,
                        truckCount * (4 * legCount + fuel),
                        unverified == 0 ? "0" : truckCount * unverified + ".00"))
        .toList();
  }

  private static ChildProcess startConnector(
      WordCountCluster cluster, KafkaBroker broker, String topic) throws IOException {
    return cluster.startConnector(
        KafkaMain.class,
        "kafka-source words %1$s --name=%1$s --topic=%1$s --until-end --bootstrap-servers=%2$s"
            .formatted(topic, broker.getAddress()));
  }

  private static void writePositions(
      Map<String, Object> config, String topicPrefix, int fromDay, int toDay) {
    try (KafkaProducer<String, byte[]> producer = createProducer(config)) {
      producer.send(new ProducerRecord<>(topicPrefix + "telemetry", "t0", new byte[] {-1}));
      for (int index = fromDay * POSITIONS_PER_DAY; index < toDay * POSITIONS_PER_DAY; index++) {
        for (int truck = 0; truck < TRUCK_COUNT; truck++) {
          PositionReport report =
              PositionReport.newBuilder()
                  .setCustomer("c" + truck % CUSTOMER_COUNT)
                  .setZone("DE")
                  .setTimeMillis(JANUARY.plus(INTERVAL.multipliedBy(index)).toEpochMilli())
                  .setOdometerMeters(10_000L * index)
                  .build();
          producer.send(
              new ProducerRecord<>(topicPrefix + "telemetry", "t" + truck, report.toByteArray()));
        }
      }
    }
  }

  /** Each truck pays 100 at 10 minutes after a position, and 50 at 11 minutes after one. */
  private static void writePurchases(Map<String, Object> config, String topicPrefix)
      throws IOException {
    try (KafkaProducer<String, byte[]> producer = createProducer(config);
        InputStream schemaText = InvoicingJob.class.getResourceAsStream("purchase.avsc")) {
      Schema schema = new Schema.Parser().parse(schemaText);
      for (int index = 0; index < 2 * TRUCK_COUNT; index++) {
        int truck = index / 2;
        Instant time = JANUARY.plus(INTERVAL).plus(Duration.ofMinutes(10 + index % 2));
        GenericRecord purchase =
            new GenericRecordBuilder(schema)
                .set("issuer", "cards")
                .set("id", new UUID(0, index).toString())
                .set("truck", "t" + truck)
                .set("customer", "c" + truck % CUSTOMER_COUNT)
                .set("time", time.toEpochMilli())
                .set("cents", index % 2 == 0 ? 10_000L : 5_000L)
                .build();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new GenericDatumWriter<>(schema)
            .write(purchase, EncoderFactory.get().directBinaryEncoder(bytes, null));
        producer.send(new ProducerRecord<>(topicPrefix + "fuel", "t" + truck, bytes.toByteArray()));
      }
      // This value starts a string of 2 billion bytes.
      producer.send(
          new ProducerRecord<>(topicPrefix + "fuel", "t0", new byte[] {-128, -48, -84, -13, 14}));
      producer.send(createEndMark(topicPrefix + "fuel", 0));
    }
  }

  private static ProducerRecord<String, byte[]> createEndMark(String topic, int partition) {
    return new ProducerRecord<>(
        topic, partition, BinaryRecord.MARK_KEY, "infinity".getBytes(UTF_8));
  }

  private static KafkaProducer<String, byte[]> createProducer(Map<String, Object> config) {
    return new KafkaProducer<>(config, new StringSerializer(), new ByteArraySerializer());
  }
}
