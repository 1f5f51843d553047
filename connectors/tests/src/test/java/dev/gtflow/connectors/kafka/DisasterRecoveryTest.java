package dev.gtflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.cli.Main;
import dev.gtflow.connectors.BackgroundLoad;
import dev.gtflow.connectors.ChildProcess;
import dev.gtflow.connectors.WordCountCluster;
import dev.gtflow.connectors.audit.RetryingHttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Backs up a job under three kinds of input, destroys its cluster, and restores it into another.
 */
@Tag("slow")
class DisasterRecoveryTest {
  private static final String ROUND = String.join("\n", WordCountCluster.listWords()) + "\n";
  private static final int FILE_ROUND_COUNT = 600;
  private static final int PARTITION_COUNT = 2;

  @TempDir private Path directory;
  private final AtomicInteger httpRoundCount = new AtomicInteger();
  private String sendCommand;
  private String sourceCommand;
  private String sinkCommand;

  @Test
  void inputThatIsSentAgainGivesExactOutput() throws Exception {
    Path file = Files.writeString(directory.resolve("input"), ROUND.repeat(FILE_ROUND_COUNT));
    sendCommand = "send words lines " + file + " --producer=file";
    try (KafkaBroker broker = new KafkaBroker(directory)) {
      broker.awaitStart();
      String servers = " --bootstrap-servers=" + broker.getAddress();
      sourceCommand = "kafka-source words lines --name=in --topic=input" + servers;
      sinkCommand = "kafka-sink words counts --name=out --topic=output --until-end" + servers;
      int kafkaRoundCount = runOriginalCluster(broker.createClientConfig());

      try (WordCountCluster cluster =
          new WordCountCluster(Files.createDirectory(directory.resolve("new")), 5)) {
        cluster.startNodes();
        cluster.runCommand("job restore " + directory.resolve("backups") + " --name=words");
        assertThat(
                cluster
                    .startConnector(KafkaMain.class, sourceCommand + " --until-end")
                    .awaitExit(0))
            .contains("rewinding to offset");
        cluster.runCommand(sendCommand);
        RetryingHttpClient http = cluster.createHttpClient();
        for (int round = 0; round < httpRoundCount.get(); round++) {
          postRound(http, round, "&replay=true");
        }
        cluster.flushJob();

        assertExactCounts(cluster, FILE_ROUND_COUNT + kafkaRoundCount + httpRoundCount.get());
        assertThat(cluster.startConnector(KafkaMain.class, sinkCommand).awaitExit(1))
            .contains("written after backup 000002-");
      }
    }
  }

  /** Returns the number of rounds that were written to Kafka. */
  private int runOriginalCluster(Map<String, Object> kafkaConfig) throws Exception {
    try (WordCountCluster cluster = new WordCountCluster(directory);
        Admin admin = Admin.create(kafkaConfig);
        KafkaProducer<String, String> kafka =
            new KafkaProducer<>(kafkaConfig, new StringSerializer(), new StringSerializer())) {
      admin
          .createTopics(
              List.of(
                  new NewTopic("input", PARTITION_COUNT, (short) 1),
                  new NewTopic("output", 1, (short) 1)))
          .all()
          .get();
      cluster.deployJob();
      RetryingHttpClient http = cluster.createHttpClient();
      cluster.startConnector(Main.class, sendCommand + " --rate=2000");
      ChildProcess source = cluster.startConnector(KafkaMain.class, sourceCommand);
      try (BackgroundLoad httpLoad =
              new BackgroundLoad(() -> postRound(http, httpRoundCount.getAndIncrement(), ""));
          BackgroundLoad kafkaLoad =
              new BackgroundLoad(
                  () ->
                      WordCountCluster.listWords()
                          .forEach(
                              word -> kafka.send(new ProducerRecord<>("input", word, word))))) {
        String backupCommand = "job backup words --to=" + directory.resolve("backups");
        source.waitUntil(
            () ->
                cluster
                    .runCommand("producers words lines --prefix=in/")
                    .matches("(?s).*\"recordCount\":\\d{5,}.*"));
        cluster.runCommand(backupCommand);
        cluster.runCommand("job repartition words --partitions=2");
        ChildProcess backup = cluster.startConnector(Main.class, backupCommand);
        cluster.restartNode();
        backup.awaitExit(0);

        int backedUpCount = httpRoundCount.get();
        source.waitUntil(() -> httpRoundCount.get() > backedUpCount + 5);
        cluster.startConnector(KafkaMain.class, sinkCommand).awaitExit(0);
        // A rewind must not need the start of the topic.
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          admin
              .deleteRecords(
                  Map.of(new TopicPartition("input", partition), RecordsToDelete.beforeOffset(100)))
              .all()
              .get();
        }
        httpLoad.stopLoad();
        return kafkaLoad.stopLoad();
      }
    }
  }

  private static void postRound(RetryingHttpClient http, int round, String options) {
    assertThatCode(
            () ->
                http.callApi(
                    "sources/lines/records?producer=gateway&sequence="
                        + round * WordCountCluster.WORD_COUNT
                        + options,
                    ROUND))
        .doesNotThrowAnyException();
  }

  private static void assertExactCounts(WordCountCluster cluster, int expectedCount)
      throws Exception {
    Map<String, Integer> countsByWord = new HashMap<>();
    ObjectMapper mapper = new ObjectMapper();
    for (String line :
        cluster
            .runCommand("read words counts")
            .lines()
            .filter(line -> line.startsWith("{"))
            .toList()) {
      JsonNode record = mapper.readTree(line);
      assertThat(record.get("count").asInt())
          .isEqualTo(countsByWord.merge(record.get("word").asText(), 1, Integer::sum));
    }
    assertThat(countsByWord.values())
        .hasSize(WordCountCluster.WORD_COUNT)
        .containsOnly(expectedCount);
  }
}
