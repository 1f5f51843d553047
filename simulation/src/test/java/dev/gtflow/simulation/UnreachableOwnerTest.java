package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.control.metadata.Failover;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnreachableOwnerTest {
  @Test
  void movesTasksOffNodeThatOnlyProducersCannotReach() {
    Simulator simulator = new Simulator(1);
    Workload workload =
        new Workload(
            simulator, ClusterShape.createDefault(5, ControlSettings.DEFAULT_FAILURE_TIMEOUT));
    workload.awaitCommand();
    workload.runFor(Duration.ofSeconds(5));
    SimulatedNode owner =
        Collections.max(
            workload.getCluster().getNodes(),
            Comparator.comparingLong(UnreachableOwnerTest::countSourceRecords));
    simulator
        .getNetwork()
        .partition(
            List.of(owner.getAddress()),
            workload.getProducers().stream().map(ProducerClient::getAddress).toList());

    workload.runFor(Duration.ofSeconds(11));
    assertThat(fetchWarnings(workload))
        .singleElement()
        .asString()
        .startsWith(owner.getId() + ": a client cannot reach it");
    workload.finishInput(Duration.ofSeconds(30 - 11));

    assertThat(workload.verifyStoredOutput()).isPositive();
    assertThat(owner.getNode().getControl().getRecentFailovers())
        .extracting(Failover::nodeId)
        .containsExactly(owner.getId());
    workload.runFor(Duration.ofSeconds(6));
    assertThat(fetchWarnings(workload)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 5", "1, 5", "2, 5", "0, 12"})
  void oneOfTwentyClientsMovesNoTaskByAShortOutage(int serverIndex, int outageSeconds) {
    ManyProducers job = new ManyProducers(serverIndex, 20);

    job.disconnectProducers(1);
    job.sendLinesFor(outageSeconds);
    job.simulator.getNetwork().heal();
    job.sendLinesFor(30);

    assertThat(job.server.getNode().getControl().getRecentFailovers()).isEmpty();
    job.verifyOutput();
  }

  /** The more clients are cut off, the sooner a move is worth its stall. */
  @ParameterizedTest
  @CsvSource({"1, 25", "5, 8", "20, 8"})
  void clientsThatStayCutOffAreServed(int clientCount, int maxSeconds) {
    ManyProducers job = new ManyProducers(1, 20);

    job.disconnectProducers(clientCount);
    job.sendLinesFor(maxSeconds);

    assertThat(job.server.getNode().getControl().getRecentFailovers())
        .extracting(Failover::nodeId)
        .containsExactly(job.server.getId());
    job.verifyOutput();
  }

  /** The other clients would justify a longer wait than the promise of progress allows. */
  @Test
  void oneOfFortyClientsIsAcknowledgedWithinThirtySeconds() {
    ManyProducers job = new ManyProducers(1, 40);

    job.disconnectProducers(1);
    job.sendLinesFor(1);
    CompletableFuture<?> flushed = job.producers.get(0).flush();
    job.sendLinesFor(29);

    assertThat(flushed).isCompleted();
    job.verifyOutput();
  }

  /** The client prefers the first server, which is one end of the link. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 1", "2, 2", "3, 1", "3, 2"})
  void flushAndUpgradeFinishWhileALinkBetweenServersIsBroken(long seed, int peerIndex) {
    Simulator simulator = new Simulator(seed);
    DeployedJob job =
        new DeployedJob(
            simulator,
            (pipeline, parameters) ->
                pipeline
                    .readLines("in")
                    .writeTo(
                        parameters.getString("sink", "out"), Guarantee.unordered().exactlyOnce()),
            new DeployOptions(Map.of(), Optional.of(3), Map.of(), true, Map.of()));
    List<SimulatedNode> servers = job.getCluster().getServers();
    AsyncProducer producer = job.openProducer("in");
    simulator
        .getNetwork()
        .partition(
            List.of(servers.get(0).getAddress()), List.of(servers.get(peerIndex).getAddress()));
    for (int second = 0; second < 30; second++) {
      producer.append(List.of(Bytes.encodeUtf8("line")));
      simulator.runFor(Duration.ofSeconds(1));
    }

    job.flushChannels();
    simulator.await(
        job.getCluster()
            .startAdminClient()
            .upgradeJob("job", new UpgradeOptions(Map.of("sink", "out"), Map.of(), false)),
        DeployedJob.TIMEOUT);

    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
    assertThat(job.readSink("out", Codecs.STRING)).hasSize(30);
  }

  /** The drained server has no traffic that would reveal the broken link. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 1", "2, 2", "3, 1", "3, 2"})
  void resumeFinishesWhileOnlyStatusRequestsUseABrokenLink(long seed, int peerIndex) {
    Simulator simulator = new Simulator(seed);
    CopyJobDriver job = new CopyJobDriver(simulator, "");
    List<SimulatedNode> servers = job.cluster.getServers();
    job.deployJob(Map.of());
    job.awaitResult(
        job.admin.changeNode(
            servers.get(0).getId(), ChangeNode.Action.DRAIN, CopyJobDriver.TIMEOUT));
    job.changeJob(ChangeJob.Action.STOP);
    simulator.runFor(Duration.ofSeconds(10));
    simulator
        .getNetwork()
        .partition(
            List.of(servers.get(0).getAddress()), List.of(servers.get(peerIndex).getAddress()));

    job.changeJob(ChangeJob.Action.RESUME);

    job.sendLines(List.of("line"));
    assertThat(job.readLines()).containsExactly("line");
  }

  /** A {@code restartCount} of 0 partitions the client from all servers instead. */
  @ParameterizedTest
  @CsvSource({"3, 1", "3, 3", "2, 1", "2, 3", "0, 1"})
  void commonOutageIsNoEvidenceAgainstAnOwner(int restartCount, int partitionCount) {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(listFailoversAfterOutage(seed, restartCount, partitionCount))
          .as("failovers with seed %d", seed)
          .noneMatch(failover -> failover.cause().contains("client"));
    }
  }

  private static List<Failover> listFailoversAfterOutage(
      long seed, int restartCount, int partitionCount) {
    Simulator simulator = new Simulator(seed);
    Random random = new Random(simulator.createRandom().nextLong());
    SimulatedCluster cluster =
        new DeployedJob(
                simulator,
                (pipeline, parameters) ->
                    pipeline.readLines("in").writeTo("out", Guarantee.unordered().exactlyOnce()),
                new DeployOptions(Map.of(), Optional.of(partitionCount), Map.of(), true, Map.of()))
            .getCluster();
    SimulatedProcess client = cluster.startClient(Permission.PRODUCE);
    AsyncProducer producer =
        new AsyncProducer(cluster.connect(client), "job", "in", ProducerOptions.DEFAULT);
    simulator.await(producer.whenOpen(), DeployedJob.TIMEOUT);
    sendLines(simulator, producer, 20);
    List<SimulatedNode> servers = new ArrayList<>(cluster.getServers());
    Collections.shuffle(servers, random);

    if (restartCount == 0) {
      simulator
          .getNetwork()
          .partition(
              List.of(client.getAddress()),
              servers.stream().map(SimulatedNode::getAddress).toList());
    }
    servers.subList(0, restartCount).forEach(server -> server.getProcess().kill());
    sendLines(simulator, producer, random.nextInt(35, 120));
    simulator.getNetwork().heal();
    for (SimulatedNode server : servers.subList(0, restartCount)) {
      server.ensureRunning();
      sendLines(simulator, producer, random.nextInt(20));
    }
    sendLines(simulator, producer, 200);

    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
    return servers.get(0).getNode().getControl().getRecentFailovers();
  }

  /** Sends ten lines a second. */
  private static void sendLines(Simulator simulator, AsyncProducer producer, int lineCount) {
    for (int index = 0; index < lineCount; index++) {
      producer.append(List.of(Bytes.encodeUtf8("line")));
      simulator.runFor(Duration.ofMillis(100));
    }
  }

  private static List<String> fetchWarnings(Workload workload) {
    var status = workload.getAdmin().getStatus();
    workload.awaitOperation("status", status);
    return status.join().warnings();
  }

  private static long countSourceRecords(SimulatedNode node) {
    return node.getNode().getTaskStatuses().stream()
        .filter(status -> status.task().groupId() == 0)
        .mapToLong(TaskStatus::processedRecordCount)
        .sum();
  }

  /** A job with a task on each of three servers, to all of which every client process sends. */
  private static final class ManyProducers {
    final Simulator simulator = new Simulator(1);
    final SimulatedNode server;
    private final DeployedJob job =
        new DeployedJob(
            simulator,
            (pipeline, parameters) ->
                pipeline
                    .readLines("in", Key.ofText("key"), ',', 0)
                    .writeTo("out", Guarantee.unordered().exactlyOnce()),
            new DeployOptions(Map.of(), Optional.of(3), Map.of(), true, Map.of()));
    private final List<Peer> addresses = new ArrayList<>();
    final List<AsyncProducer> producers = new ArrayList<>();
    private final List<String> sentLines = new ArrayList<>();

    ManyProducers(int serverIndex, int producerCount) {
      server = job.getCluster().getServers().get(serverIndex);
      for (int index = 0; index < producerCount; index++) {
        SimulatedProcess client = job.getCluster().startClient(Permission.PRODUCE);
        AsyncProducer producer =
            new AsyncProducer(
                job.getCluster().connect(client), "job", "in", ProducerOptions.DEFAULT);
        simulator.await(producer.whenOpen(), DeployedJob.TIMEOUT);
        addresses.add(client.getAddress());
        producers.add(producer);
      }
      sendLinesFor(10);
    }

    void disconnectProducers(int count) {
      simulator.getNetwork().partition(addresses.subList(0, count), List.of(server.getAddress()));
    }

    void sendLinesFor(int seconds) {
      for (int round = 0; round < 2 * seconds; round++) {
        for (AsyncProducer producer : producers) {
          List<String> lines =
              IntStream.range(0, 12).mapToObj(key -> key + "," + sentLines.size()).toList();
          sentLines.addAll(lines);
          producer.append(lines.stream().map(Bytes::encodeUtf8).toList());
        }
        simulator.runFor(Duration.ofMillis(500));
      }
    }

    void verifyOutput() {
      producers.forEach(producer -> simulator.await(producer.flush(), Duration.ofSeconds(5)));
      assertThat(job.readSink("out", Codecs.STRING).stream().sorted().toList())
          .isEqualTo(sentLines.stream().sorted().toList());
    }
  }
}
