package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.connectors.BackgroundLoad;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.WordCountCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs topic "input", kafka-source, word count, kafka-sink and topic "output" in a row. */
class KafkaConnectorTest {
  @TempDir private Path directory;
  private final Map<String, Integer> countsByWord = new HashMap<>();

  @Test
  void deliversEachRecordOnceAndInOrderThroughKills() throws Exception {
    try (KafkaBroker broker = new KafkaBroker(directory)) {
      broker.awaitStart();
      Map<String, Object> config = broker.createClientConfig();
      try (WordCountCluster cluster = new WordCountCluster(directory);
          Admin admin = Admin.create(config);
          KafkaProducer<String, String> input = createProducer(config);
          KafkaConsumer<String, String> output =
              new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
        admin
            .createTopics(
                List.of(
                    new NewTopic("input", 3, (short) 1),
                    new NewTopic("output", 2, (short) 1),
                    new NewTopic("gtflow-connector-expiring", 1, (short) 1)))
            .all()
            .get();
        output.assign(List.of(new TopicPartition("output", 0), new TopicPartition("output", 1)));
        cluster.deployJob();
        String servers = " --bootstrap-servers=" + broker.getAddress();
        String source = "kafka-source words lines --name=in --topic=input" + servers;
        String sink =
            "kafka-sink words counts --name=out --topic=output --key-field=word" + servers;

        int roundCount;
        try (BackgroundLoad load = new BackgroundLoad(() -> sendRound(input, null))) {
          List<ChildProcess> connectors = List.of();
          for (int step = 0; step < 3; step++) {
            List<ChildProcess> previous = connectors;
            connectors =
                List.of(
                    cluster.startConnector(KafkaMain.class, source),
                    cluster.startConnector(KafkaMain.class, sink));
            for (ChildProcess superseded : previous) {
              assertThat(superseded.awaitExit(1))
                  .containsPattern("a newer instance|by another instance");
            }
            awaitRound(connectors.get(0), output, load.getRoundCount() + 10);
            if (step == 0) {
              sendSkippedRecords(config);
              cluster.restartNode();
              broker.restartAfterKill();
              awaitRound(connectors.get(1), output, load.getRoundCount() + 10);
            } else {
              connectors.forEach(ChildProcess::close);
              connectors = List.of();
            }
          }
          roundCount = load.stopLoad();
        }
        input.flush();
        admin.createPartitions(Map.of("input", NewPartitions.increaseTo(4))).all().get();
        try (KafkaProducer<String, String> producer = createProducer(config)) {
          sendRound(producer, 3);
        }
        cluster.startConnector(KafkaMain.class, source + " --until-end").awaitExit(0);
        cluster.flushJob();
        cluster.startConnector(KafkaMain.class, sink + " --until-end").awaitExit(0);
        readToEnd(admin, output);

        assertThat(countsByWord).hasSize(WordCountCluster.WORD_COUNT);
        assertThat(countsByWord.values()).containsOnly(roundCount + 1);
        assertThat(
                cluster
                    .startConnector(KafkaMain.class, source.replace("input", "missing"))
                    .awaitExit(1))
            .contains("Kafka has no topic \"missing\"");
        assertThat(
                cluster
                    .startConnector(KafkaMain.class, sink.replace("=out ", "=expiring "))
                    .awaitExit(1))
            .contains("cleanup.policy=delete");

        long unsentOffset = input.send(new ProducerRecord<>("input", 0, "w0", "w0")).get().offset();
        admin
            .deleteRecords(
                Map.of(
                    new TopicPartition("input", 0), RecordsToDelete.beforeOffset(unsentOffset + 1)))
            .all()
            .get();
        assertThat(cluster.startConnector(KafkaMain.class, source + " --until-end").awaitExit(1))
            .contains("Kafka no longer has the records");
        assertThat(
                cluster
                    .startConnector(
                        KafkaMain.class,
                        sink.replace("=out ", "=other ").replace("=word ", "=missing "))
                    .awaitExit(1))
            .contains("gtflow: --key-field \"missing\" is not a scalar field");
      }
    }
  }

  private void awaitRound(ChildProcess connector, KafkaConsumer<String, String> output, int round)
      throws Exception {
    connector.waitUntil(
        () -> {
          checkRecords(output);
          return countsByWord.getOrDefault("w0", 0) >= round;
        });
  }

  private void readToEnd(Admin admin, KafkaConsumer<String, String> output) throws Exception {
    long deadlineNanos = System.nanoTime() + ChildProcess.TIMEOUT.toNanos();
    for (TopicPartition partition : output.assignment()) {
      long endOffset =
          admin
              .listOffsets(Map.of(partition, OffsetSpec.latest()))
              .partitionResult(partition)
              .get()
              .offset();
      while (output.position(partition) < endOffset) {
        assertThat(System.nanoTime()).isLessThan(deadlineNanos);
        checkRecords(output);
      }
    }
  }

  private void checkRecords(KafkaConsumer<String, String> output) {
    for (ConsumerRecord<String, String> record : output.poll(Duration.ofMillis(50))) {
      int expectedCount = countsByWord.merge(record.key(), 1, Integer::sum);
      assertThat(record.value())
          .isEqualTo("{\"word\":\"" + record.key() + "\",\"count\":" + expectedCount + "}");
    }
  }

  /** Writes an aborted transaction and a tombstone, which leave gaps between offsets. */
  private static void sendSkippedRecords(Map<String, Object> config) {
    Map<String, Object> transactionalConfig = new HashMap<>(config);
    transactionalConfig.put("transactional.id", "test");
    try (KafkaProducer<String, String> producer = createProducer(transactionalConfig)) {
      producer.initTransactions();
      producer.beginTransaction();
      sendRound(producer, null);
      producer.flush();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("input", "w0", null));
      producer.commitTransaction();
    }
  }

  private static void sendRound(
      KafkaProducer<String, String> producer, @Nullable Integer partition) {
    WordCountCluster.listWords()
        .forEach(word -> producer.send(new ProducerRecord<>("input", partition, word, word)));
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> config) {
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }
}
