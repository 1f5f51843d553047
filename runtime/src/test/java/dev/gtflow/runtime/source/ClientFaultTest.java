package dev.gtflow.runtime.source;

import static dev.gtflow.runtime.route.CopyJobCluster.createLines;
import static dev.gtflow.runtime.route.CopyJobCluster.groupByKey;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.runtime.route.CopyJobCluster;
import dev.gtflow.simulator.NetworkFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults of the network, the nodes and the clients, while one client sends and one reads.
 */
class ClientFaultTest {
  private static final int LINE_COUNT = 1_500;
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withProducerId("gateway").withBufferBytes(8_000);

  private final List<String> seenLines = new ArrayList<>();
  private CopyJobCluster cluster;
  private RandomGenerator random;
  private String sourceName;
  private CopyJobCluster.Client producerClient;
  private CopyJobCluster.Client readerClient;
  private AsyncProducer producer;
  private AsyncReader reader;
  private int sentCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("gtflow.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyLineIsReadOnceAndInOrder(long seed) {
    cluster = new CopyJobCluster(seed, 3);
    random = cluster.simulator.createRandom();
    sourceName = seed % 4 == 0 ? "unkeyed" : "keyed";
    cluster
        .simulator
        .getNetwork()
        .setFaults(new NetworkFaults(random.nextDouble(0.05), 0.05, 0.1, Duration.ofMillis(300)));
    startProducer(OPTIONS);
    readerClient = cluster.startClient();
    reader = readerClient.createReader(sourceName + "-out", ReaderOptions.FOLLOW);

    for (int step = 0; step < 600 && sentCount < LINE_COUNT; step++) {
      runClients();
      injectFault();
    }
    cluster.simulator.getNetwork().setFaults(NetworkFaults.NONE);
    long deadlineNanos = cluster.simulator.nowNanos() + SECONDS.toNanos(30);
    while ((sentCount < LINE_COUNT || seenLines.size() < LINE_COUNT)
        && cluster.simulator.nowNanos() < deadlineNanos) {
      runClients();
    }

    cluster.await(producer.flush());
    assertThat(producer.getAcknowledgedCount()).isEqualTo(LINE_COUNT);
    verifyLines(seenLines);
    verifyLines(cluster.readSink(sourceName + "-out"));
  }

  private void runClients() {
    if (producer.hasCapacity() && sentCount < LINE_COUNT) {
      int end =
          Math.min(
              LINE_COUNT, sentCount + random.nextInt(1, producer.getOverlapCount() > 0 ? 300 : 30));
      CopyJobCluster.appendLines(producer, createLines(sentCount, end));
      sentCount = end;
    }
    for (Optional<SinkBatch> batch; (batch = reader.pollBatch()).isPresent(); ) {
      seenLines.addAll(batch.get().decode(Codecs.STRING));
    }
    cluster.simulator.runFor(Duration.ofMillis(random.nextInt(1, 100)));
  }

  private void injectFault() {
    switch (random.nextInt(120)) {
      case 0, 1 -> cluster.restartNode(cluster.getOwner(0));
      case 2, 3 -> cluster.moveTasks(cluster.getOwner(0));
      case 4 -> cluster.repartitionJob(random.nextInt(1, 12));
      case 5, 6 -> {
        producerClient.process().kill();
        startProducer(
            random.nextBoolean() ? OPTIONS : OPTIONS.withResumeToken(producer.getResumeToken()));
      }
      case 7, 8 -> {
        reader.close();
        reader =
            readerClient.createReader(
                sourceName + "-out", ReaderOptions.FOLLOW.withCursor(reader.getCursor()));
      }
      default -> {}
    }
  }

  private void startProducer(ProducerOptions options) {
    producerClient = cluster.startClient();
    producer = producerClient.createProducer(sourceName, options);
    sentCount = (int) producer.getAcknowledgedCount();
  }

  private void verifyLines(List<String> lines) {
    List<String> expected = createLines(0, LINE_COUNT);
    if (sourceName.equals("keyed")) {
      assertThat(groupByKey(lines)).isEqualTo(groupByKey(expected));
    } else {
      assertThat(lines.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
    }
  }
}
