package dev.gtflow.connectors.audit;

import static dev.gtflow.connectors.audit.SegmentHistory.TRUCKS_PER_INPUT;
import static dev.gtflow.connectors.audit.SegmentHistory.TRUCK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gtflow.client.ClientConfig;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Sends events to a running fleet job over HTTP and through Kafka, and checks its segments over
 * HTTP, in Kafka and in PostgreSQL, while an operator injects faults. See
 * docs/internals/fault-tests.md.
 */
public final class InterfaceAudit implements Callable<Integer> {
  private static final int ROUNDS_PER_SECOND = 10;
  private static final int FINISH_TIMEOUT_SECONDS = 180;
  private static final String JOB = "interfaces";

  @Option(names = "--config", required = true)
  private Path configFile;

  @Option(names = "--bootstrap-servers", required = true)
  private String bootstrapServers;

  @Option(names = "--url", required = true)
  private String jdbcUrl;

  @Option(names = "--duration", required = true, paramLabel = "SECONDS")
  private int durationSeconds;

  private final Map<String, Integer> roundsByPath = new ConcurrentSkipListMap<>();
  private final long startNanos = System.nanoTime();
  private int roundCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new InterfaceAudit()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    roundCount = durationSeconds * ROUNDS_PER_SECOND;
    List<Callable<String>> paths =
        List.of(
            this::sendOverHttp,
            this::sendToKafka,
            () -> readOverHttp("http-read") + ", " + readOverHttp("http-reread"),
            this::readFromKafka,
            this::readFromPostgresql);
    CompletionService<String> results =
        new ExecutorCompletionService<>(Executors.newCachedThreadPool());
    paths.forEach(results::submit);
    for (int pendingCount = paths.size(); pendingCount > 0; ) {
      Future<String> result = results.poll(1, TimeUnit.SECONDS);
      if (result != null) {
        System.out.println("finished: " + result.get());
        pendingCount--;
      } else if (countElapsedRounds() > roundCount + FINISH_TIMEOUT_SECONDS * ROUNDS_PER_SECOND) {
        throw new IllegalStateException("expected " + roundCount + " rounds, got " + roundsByPath);
      }
      printLag();
    }
    System.out.println("exact: " + roundCount * TRUCK_COUNT + " segments on each path");
    return 0;
  }

  private String sendOverHttp() throws Exception {
    RetryingHttpClient client = new RetryingHttpClient(ClientConfig.load(configFile), JOB);
    Random random = new Random(1);
    for (int sentCount = 0; sentCount < roundCount; ) {
      int skippedCount = Math.max(0, sentCount - random.nextInt(3));
      sentCount = Math.min(waitForRound(sentCount + 1), sentCount + 20 * ROUNDS_PER_SECOND);
      List<String> lines = new ArrayList<>();
      for (int round = skippedCount + 1; round <= sentCount; round++) {
        lines.addAll(SegmentHistory.createRound("H", round));
      }
      JsonNode reply =
          client.callApi(
              "sources/telemetry/records?producer=audit&sequence="
                  + skippedCount * TRUCKS_PER_INPUT,
              String.join("\n", lines));
      assertThat(reply.get("nextSequence").asInt()).isEqualTo(sentCount * TRUCKS_PER_INPUT);
      roundsByPath.put("http-send", sentCount);
    }
    return "http-send";
  }

  private String sendToKafka() throws InterruptedException {
    Map<String, Object> config = Map.of("bootstrap.servers", bootstrapServers);
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int round = 1; round <= roundCount; round++) {
        waitForRound(round);
        for (String line : SegmentHistory.createRound("K", round)) {
          String truckId = line.substring(0, line.indexOf(','));
          producer.send(new ProducerRecord<>("telemetry", truckId, line));
        }
        producer.flush();
        roundsByPath.put("kafka-send", round);
      }
    }
    return "kafka-send";
  }

  private String readOverHttp(String pathName) throws Exception {
    RetryingHttpClient client = new RetryingHttpClient(ClientConfig.load(configFile), JOB);
    SegmentHistory history = new SegmentHistory();
    for (String cursor = ""; history.countCompleteRounds() < roundCount; ) {
      JsonNode page =
          client.callApi("sinks/segments/records?waitMillis=20000&cursor=" + cursor, "");
      page.get("records").forEach(history::checkSegment);
      cursor = page.get("cursor").asText();
      roundsByPath.put(pathName, history.countCompleteRounds());
    }
    return pathName;
  }

  private String readFromKafka() throws Exception {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "none",
            // A fetch from a broker that lost power is never answered; the default waits 30 s.
            "request.timeout.ms",
            5000,
            "max.poll.records",
            100_000);
    SegmentHistory history = new SegmentHistory();
    ObjectMapper json = new ObjectMapper();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          consumer.partitionsFor("segments").stream()
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList());
      consumer.seekToBeginning(consumer.assignment());
      while (history.countCompleteRounds() < roundCount) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
          history.checkSegment(json.readTree(record.value()));
        }
        roundsByPath.put("kafka-read", history.countCompleteRounds());
      }
    }
    return "kafka-read";
  }

  private String readFromPostgresql() throws InterruptedException {
    int expectedCount = roundCount * TRUCK_COUNT;
    for (int rowCount = 0; rowCount < expectedCount; Thread.sleep(1000)) {
      int previousCount = rowCount;
      rowCount = queryCount("SELECT count(*) FROM segments");
      assertThat(rowCount).as("rows").isBetween(previousCount, expectedCount);
      roundsByPath.put("postgresql", rowCount / TRUCK_COUNT);
    }
    String query =
        """
        SELECT sum(count) FROM (
          SELECT count(DISTINCT segment_no) FROM segments
          WHERE segment_no = first_seq AND segment_no BETWEEN 1 AND %d
          GROUP BY truck_id) AS trucks
        """
            .formatted(roundCount);
    assertThat(queryCount(query)).isEqualTo(expectedCount);
    return "postgresql";
  }

  private int queryCount(String query) throws InterruptedException {
    while (true) {
      try (Connection connection = DriverManager.getConnection(jdbcUrl);
          ResultSet result = connection.createStatement().executeQuery(query)) {
        result.next();
        return result.getInt(1);
      } catch (SQLException e) {
        System.err.println("retrying the query after: " + e.getMessage());
        Thread.sleep(1000);
      }
    }
  }

  /** Waits until {@code round} is due, and returns the last round that is. */
  private int waitForRound(int round) throws InterruptedException {
    while (countElapsedRounds() < round) {
      Thread.sleep(10);
    }
    return Math.min(roundCount, countElapsedRounds());
  }

  private int countElapsedRounds() {
    return (int)
        TimeUnit.NANOSECONDS.toSeconds((System.nanoTime() - startNanos) * ROUNDS_PER_SECOND);
  }

  private void printLag() {
    int dueCount = Math.min(roundCount, countElapsedRounds());
    StringBuilder line = new StringBuilder("Unix time " + System.currentTimeMillis() + " ms, lag:");
    roundsByPath.forEach(
        (path, count) ->
            line.append(
                " %s %d ms".formatted(path, (dueCount - count) * 1000 / ROUNDS_PER_SECOND)));
    System.out.println(line);
  }
}
