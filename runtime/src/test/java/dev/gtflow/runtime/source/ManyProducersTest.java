package dev.gtflow.runtime.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.runtime.route.CopyJobCluster;
import dev.gtflow.simulator.NetworkFaults;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** So many small producers that they send through proxies, and have small equal shares. */
class ManyProducersTest {
  private static final int PRODUCER_COUNT = 260;

  private final List<String> sentLines = new ArrayList<>();
  private CopyJobCluster cluster;
  private CopyJobCluster.Client client;
  private List<AsyncProducer> producers;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void forwardedRecordsArriveOnceAndInOrderThroughFaults(long seed) {
    openProducers(seed, PRODUCER_COUNT, 3);
    Peer proxy = client.connection().watchProducerRoutes("job").findProxy();
    Map<Boolean, List<SimulatedProcess>> nodes =
        IntStream.range(0, 3)
            .mapToObj(cluster::getOwner)
            .collect(Collectors.partitioningBy(node -> node.getAddress().equals(proxy)));
    nodes
        .get(false)
        .forEach(
            node ->
                cluster
                    .simulator
                    .getNetwork()
                    .blockLink(client.process().getAddress(), node.getAddress()));
    sendRounds(1);
    assertThat(producers).allMatch(producer -> producer.getAcknowledgedCount() == 4 * 12);

    cluster.simulator.getNetwork().heal();
    cluster.simulator.getNetwork().blockLink(proxy, nodes.get(false).get(0).getAddress());
    sendRounds(2);
    cluster.simulator.runFor(Duration.ofSeconds(8));
    assertThat(producers).allMatch(producer -> producer.getAcknowledgedCount() == 6 * 12);

    cluster
        .simulator
        .getNetwork()
        .setFaults(new NetworkFaults(0.02, 0.05, 0.1, Duration.ofMillis(300)));
    cluster.restartNode(nodes.get(true).get(0));
    sendRounds(2);

    producers.stream().map(AsyncProducer::flush).toList().forEach(cluster::await);
    cluster.verifyOutput(sentLines);
  }

  @Test
  void backlogIsNotLimitedToAnEqualShareOrToOneWindowATick() {
    openProducers(1, 16, 3);
    AsyncProducer busy = producers.get(0);
    long expectedCount = busy.getAcknowledgedCount() + 2_000;

    for (int index = 0; index < 2_000; index++) {
      CopyJobCluster.appendLines(busy, List.of("key," + index));
    }
    cluster.simulator.runFor(Duration.ofMillis(700));

    assertThat(busy.getAcknowledgedCount()).isEqualTo(expectedCount);
  }

  @Test
  void flushedBacklogAboveTheFrameLimitIsSentInSeveralBundles() {
    openProducers(1, PRODUCER_COUNT, 12);
    AsyncProducer producer = producers.get(0);
    cluster.simulator.getNetwork().setFaults(new NetworkFaults(1, 0, 0, Duration.ZERO));
    for (int index = 0; index < 900; index++) {
      CopyJobCluster.appendLines(producer, List.of(index + "," + "x".repeat(30_000)));
    }
    cluster.simulator.runFor(Duration.ofMillis(100));
    cluster.simulator.getNetwork().setFaults(NetworkFaults.NONE);

    cluster.await(producer.flush());

    assertThat(producer.getAcknowledgedCount()).isEqualTo(3 * 12 + 900);
  }

  @Test
  void producersLeaveASilentProxyAndReturnToItLater() {
    openProducers(1, PRODUCER_COUNT, 3);
    RouteWatcher routes = client.connection().watchProducerRoutes("job");
    Peer homeServer = routes.findProxy();
    cluster.simulator.getNetwork().blockLink(client.process().getAddress(), homeServer);
    sendRounds(1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    assertThat(routes.findProxy()).isNotEqualTo(homeServer);
    assertThat(producers).allMatch(producer -> producer.getAcknowledgedCount() == 4 * 12);

    cluster.simulator.getNetwork().heal();
    cluster.simulator.runFor(Duration.ofSeconds(90));

    assertThat(routes.findProxy()).isEqualTo(homeServer);
  }

  private void openProducers(long seed, int producerCount, int partitionCount) {
    cluster = new CopyJobCluster(seed, partitionCount);
    client = cluster.startClient();
    producers =
        Stream.generate(() -> client.createProducer("keyed", ProducerOptions.DEFAULT))
            .limit(producerCount)
            .toList();
    producers.forEach(producer -> cluster.await(producer.whenOpen()));
    sendRounds(3);
  }

  private void sendRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      for (int index = 0; index < producers.size(); index++) {
        String suffix = index + "," + sentLines.size() / (12 * producers.size());
        List<String> lines =
            IntStream.range(0, 12).mapToObj(key -> (char) ('a' + key) + suffix).toList();
        CopyJobCluster.appendLines(producers.get(index), lines);
        sentLines.addAll(lines);
        cluster.simulator.runFor(Duration.ofMillis(2));
      }
      cluster.simulator.runFor(Duration.ofMillis(400));
    }
  }
}
