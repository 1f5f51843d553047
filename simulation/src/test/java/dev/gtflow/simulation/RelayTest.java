package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.producer.ProducerIds;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.server.relay.RelayClient;
import dev.gtflow.simulator.Simulator;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP producers and others beside a suspended partition. */
class RelayTest {
  private static final Key<Text> KEY = Key.ofText("key");
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Simulator simulator = new Simulator(1);
  private final AtomicBoolean isCodeFixed = new AtomicBoolean();
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
          (pipeline, parameters) ->
              pipeline
                  .readLines("in", KEY, ',', 0)
                  .map("parse", Codecs.STRING, this::parseLine)
                  .writeTo("out", Guarantee.orderedBy(KEY).exactlyOnce()),
          new DeployOptions(Map.of(), Optional.of(8), Map.of(), true, Map.of()));

  @Test
  void suspendedPartitionDelaysOnlyItsOwnRecords() {
    List<CompletableFuture<Long>> stalled =
        IntStream.range(0, 3).mapToObj(relay -> postLines("stalled" + relay, 0, "bad,1")).toList();
    simulator.runFor(TIMEOUT);

    // More than a relay can hold.
    for (int sequence = 0; sequence < 40; sequence++) {
      assertThat(
              simulator.await(
                  postLines("other", sequence, "healthy,1" + " ".repeat(900_000)), TIMEOUT))
          .isEqualTo(sequence + 1);
    }
    AsyncProducer producer = job.openProducer("in");
    producer.append(List.of(Bytes.encodeUtf8("healthy,2")));
    simulator.await(producer.flush(), TIMEOUT);
    producer.append(List.of(Bytes.encodeUtf8("bad,2")));
    assertThat(stalled).noneMatch(CompletableFuture::isDone);
    simulator.runFor(TIMEOUT);
    ClusterStatus status =
        simulator.await(job.getCluster().getNodes().get(0).getNode().getClusterStatus(), TIMEOUT);
    assertThat(status.findJob("job").orElseThrow().laggingProducers())
        .anyMatch(
            lag -> lag.producer().equals("producer") && lag.cause().equals("its task is stalled"));

    isCodeFixed.set(true);
    simulator.await(job.startChange(ChangeJob.Action.RESUME), DeployedJob.TIMEOUT);
    simulator.await(producer.flush(), TIMEOUT);
    stalled.forEach(response -> assertThat(simulator.await(response, TIMEOUT)).isOne());
    assertThat(
            job.readSink("out", Codecs.STRING).stream()
                .collect(Collectors.groupingBy(line -> line, Collectors.counting())))
        .isEqualTo(Map.of("bad,1", 3L, "bad,2", 1L, "healthy,1", 40L, "healthy,2", 1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatSuppliesExactlyTheRecordsThatARestartLost(boolean isSplit) {
    assertThat(simulator.await(postLines("gateway", 0, "bad,0\nhealthy,0"), TIMEOUT)).isEqualTo(2);
    CompletableFuture<Long> interrupted =
        postLines("gateway", 2, "healthy,1\nbad,1\nhealthy,2\nbad,2");
    simulator.runFor(Duration.ofSeconds(1));
    CompletableFuture<Long> successor = postLines("gateway", 6, "healthy,3");
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(List.of(interrupted, successor)).noneMatch(CompletableFuture::isDone);
    restartWithCorrectedCode();
    // These take the positions that the lost records had, if they share the relay.
    for (int relay = 0; relay < 3; relay++) {
      simulator.await(postLines("other" + relay, 0, "bad,x\nbad,x"), DeployedJob.TIMEOUT);
    }
    restartNodes();

    assertThat(simulator.await(postLines("gateway", 7, "bad,3"), DeployedJob.TIMEOUT)).isEqualTo(2);
    assertThatThrownBy(() -> simulator.await(postLines("gateway", 2, "healthy,1\nbad,9"), TIMEOUT))
        .hasMessageContaining("repeat the unanswered records from sequence 2");
    if (isSplit) {
      assertThat(simulator.await(postLines("gateway", 2, "healthy,1\nbad,1"), TIMEOUT))
          .isEqualTo(4);
    }
    assertThat(
            simulator.await(
                postLines("gateway", 2, "healthy,1\nbad,1\nhealthy,2\nbad,2\nhealthy,3\nbad,3"),
                TIMEOUT))
        .isEqualTo(8);

    List<String> lines = job.readSink("out", Codecs.STRING);
    for (String key : List.of("bad,", "healthy,")) {
      assertThat(lines)
          .filteredOn(line -> line.matches(key + "[0-9]"))
          .containsExactly(key + 0, key + 1, key + 2, key + 3);
    }
  }

  @Test
  void answerToARepeatWithoutMissingRecordsSurvivesARestart() {
    interruptRequest();

    assertThat(simulator.await(postLines("gateway", 1, "healthy,1"), TIMEOUT)).isEqualTo(2);
    restartNodes();

    assertThat(simulator.await(postLines("gateway", 2, "bad,1"), DeployedJob.TIMEOUT)).isEqualTo(3);
    assertThat(job.readSink("out", Codecs.STRING))
        .containsExactlyInAnyOrder("bad,0", "healthy,1", "bad,1");
  }

  @Test
  void producerThatHasLostABodyContinuesAfterAbandoningIt() {
    interruptRequest();
    assertThatThrownBy(() -> simulator.await(postLines("gateway", 1, "bad,3"), TIMEOUT))
        .hasMessageContaining("abandon=true and sequence=3");
    assertThat(abandonRecords(9)).isEqualTo(3);
    assertThat(simulator.await(postLines("gateway", 3, "bad,3"), TIMEOUT)).isOne();

    assertThat(abandonRecords(3)).isEqualTo(3);
    restartNodes();

    assertThat(simulator.await(postLines("gateway", 3, "bad,3"), DeployedJob.TIMEOUT)).isEqualTo(4);
    assertThat(job.readSink("out", Codecs.STRING))
        .containsExactlyInAnyOrder("bad,0", "healthy,1", "bad,3");
  }

  @Test
  void supersededRelayDoesNotAnswerARepeat() {
    // The repeats start at sequence 1, since sequence 0 also probes every source partition.
    simulator.await(postLines("gateway", 0, "healthy,0\nhealthy,1"), TIMEOUT);
    List<SimulatedNode> nodes = job.getCluster().getNodes();
    SimulatedNode superseded = findRelayOwner();
    Peer owner = superseded.getAddress();
    List<SimulatedNode> majority = nodes.stream().filter(node -> !node.equals(superseded)).toList();
    assertThat(simulator.await(postLines(superseded, "gateway", 1, "healthy,1"), TIMEOUT))
        .isEqualTo(2);
    simulator
        .getNetwork()
        .partition(List.of(owner), majority.stream().map(SimulatedNode::getAddress).toList());
    assertThat(
            simulator.await(
                postLines(majority.get(0), "gateway", 2, "healthy,2"), DeployedJob.TIMEOUT))
        .isEqualTo(3);

    CompletableFuture<Long> repeat = postLines(superseded, "gateway", 1, "healthy,1");
    simulator.runFor(TIMEOUT);
    simulator.getNetwork().heal();

    assertThat(simulator.await(repeat, DeployedJob.TIMEOUT)).isEqualTo(3);
  }

  @Test
  void relayWithoutAQuorumRetainsNoTimedOutBody() throws JMException {
    simulator.await(postLines("gateway", 0, "healthy,0\nhealthy,1"), TIMEOUT);
    SimulatedNode owner = findRelayOwner();
    simulator
        .getNetwork()
        .partition(
            List.of(owner.getAddress()),
            job.getCluster().getNodes().stream()
                .filter(node -> !node.equals(owner))
                .map(SimulatedNode::getAddress)
                .toList());
    long initialCount = countLiveCalls();

    CompletableFuture<Long> repeat = postLines(owner, "gateway", 1, "healthy,1");
    simulator.runFor(Duration.ofSeconds(9));

    assertThat(repeat).isNotDone();
    assertThat(countLiveCalls()).isBetween(1L, initialCount + 2);
  }

  /** The histogram is taken after a full collection. */
  private static long countLiveCalls() throws JMException {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
    return histogram
        .toString()
        .lines()
        .filter(line -> line.endsWith("RelayAdmission$Call"))
        .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[1]))
        .sum();
  }

  private SimulatedNode findRelayOwner() {
    List<SimulatedNode> nodes = job.getCluster().getNodes();
    RouteWatcher routes =
        simulator.await(
            nodes.get(0).getNode().getConnection().watchRoutes("job").whenResolved(), TIMEOUT);
    TaskId relay = new ProducerIds(routes, routes.getSource("in")).selectRelay("gateway");
    Peer owner = nodes.get(0).getView().findOwnerAddress(relay).orElseThrow();
    return nodes.stream().filter(node -> node.getAddress().equals(owner)).findAny().orElseThrow();
  }

  private long abandonRecords(long sequence) {
    return simulator.await(
        job.getCluster()
            .getNodes()
            .get(0)
            .getNode()
            .getConnection()
            .watchRoutes("job")
            .whenResolved()
            .thenCompose(
                routes ->
                    RelayClient.abandonRecords(
                        routes, routes.getSource("in"), "gateway", sequence)),
        TIMEOUT);
  }

  /** Of the unanswered records 1 and 2, only the first is stored. */
  private void interruptRequest() {
    simulator.await(postLines("gateway", 0, "bad,0"), TIMEOUT);
    CompletableFuture<Long> interrupted = postLines("gateway", 1, "healthy,1\nbad,1");
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(interrupted).isNotDone();
    restartWithCorrectedCode();
  }

  /** A suspension survives a restart. */
  private void restartWithCorrectedCode() {
    isCodeFixed.set(true);
    restartNodes();
    simulator.await(job.startChange(ChangeJob.Action.RESUME), DeployedJob.TIMEOUT);
  }

  private void restartNodes() {
    job.getCluster().getNodes().forEach(node -> node.getProcess().kill());
    job.getCluster().getNodes().forEach(SimulatedNode::restartProcess);
    simulator.runFor(Duration.ofSeconds(15));
  }

  private String parseLine(Text line) {
    if (line.toString().equals("bad,1") && !isCodeFixed.get()) {
      throw new IllegalArgumentException("invalid line");
    }
    return line.toString().strip();
  }

  private CompletableFuture<Long> postLines(String producerId, long sequence, String text) {
    return postLines(job.getCluster().getNodes().get(0), producerId, sequence, text);
  }

  private CompletableFuture<Long> postLines(
      SimulatedNode node, String producerId, long sequence, String text) {
    WireWriter body = new WireWriter();
    text.lines().forEach(body::writeString);
    return node.getNode()
        .getConnection()
        .watchRoutes("job")
        .whenResolved()
        .thenCompose(
            routes ->
                RelayClient.submitRecords(
                    routes,
                    routes.getSource("in"),
                    producerId,
                    new NumberedRecords(sequence, (int) text.lines().count(), body.toBytes()),
                    /* isReplay= */ false));
  }
}
