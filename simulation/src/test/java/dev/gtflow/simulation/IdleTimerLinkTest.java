package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.unordered;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys whose records wait behind a broken link, or inside a failed node. */
class IdleTimerLinkTest {
  private static final Key<Text> KEY = Key.ofText("key");
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);
  private static final int GATEWAY_COUNT = 12;

  private final Simulator simulator = new Simulator(1);
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          (pipeline, parameters) ->
              pipeline
                  .readLines("in", KEY, ',', 0)
                  .keyBy(KEY, line -> line)
                  .aggregateWindows(
                      "count",
                      Windows.ofTumbling(line -> 0, Duration.ofDays(1), IDLE_TIMEOUT),
                      WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count))
                  .writeTo("out", unordered().exactlyOnce()),
          new DeployOptions(Map.of(), Optional.of(3), Map.of(), true, Map.of()));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWindowStaysOpenWhileItsProducerCannotReachOneServer(int nodeIndex) {
    AsyncProducer producer = job.openProducer("in");
    List<Bytes> lines =
        IntStream.range(0, 24).mapToObj(index -> Bytes.encodeUtf8("k" + index)).toList();
    for (int round = 0; round < 60; round++) {
      if (round == 10) {
        cutLink(job.getProducerAddress("in"), getAddress(nodeIndex));
      } else if (round == 50) {
        simulator.getNetwork().heal();
      }
      producer.append(lines);
      simulator.runFor(Duration.ofMillis(500));
    }
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(job.readSink("out", Codecs.LONG)).hasSize(lines.size()).containsOnly(60L);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "1,0", "1,2", "2,0", "2,1"})
  void aWindowStaysOpenWhileItsHttpRequestWaitsBehindABrokenLink(int entryIndex, int otherIndex) {
    awaitAll(postLines(entryIndex, 0));

    cutLink(getAddress(entryIndex), getAddress(otherIndex));
    List<CompletableFuture<Long>> responses = postLines(entryIndex, 1);
    simulator.runFor(Duration.ofSeconds(60));
    simulator.getNetwork().heal();
    awaitAll(responses);
    simulator.runFor(Duration.ofSeconds(40));

    assertThat(job.readSink("out", Codecs.LONG)).hasSize(GATEWAY_COUNT).containsOnly(2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWindowStaysOpenHoweverLongAPausedNodeHoldsItsHttpRequest(int entryIndex) {
    awaitAll(postLines(entryIndex, 0));

    getProcess(entryIndex).pause();
    List<CompletableFuture<Long>> responses = postLines(entryIndex, 1);
    simulator.runFor(Duration.ofMinutes(2));
    getProcess(entryIndex).resume();
    awaitAll(responses);
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(job.readSink("out", Codecs.LONG)).hasSize(GATEWAY_COUNT).containsOnly(2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void windowsCloseWithin30SecondsIfTheGatewaysOfALostNodeTurnToAnother(int entryIndex) {
    awaitAll(postLines(entryIndex, 0));

    getProcess(entryIndex).losePower();
    simulator.runFor(Duration.ofSeconds(10));
    awaitAll(postLines((entryIndex + 1) % 3, 1));
    simulator.runFor(Duration.ofSeconds(18));

    assertThat(job.readSink("out", Codecs.LONG)).hasSize(GATEWAY_COUNT).containsOnly(2L);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,1", "2,2", "0,1", "0,2"})
  void windowsCloseWithin30SecondsOfAFailureThatCanHoldNoRequest(int entryIndex, int failedIndex) {
    awaitAll(postLines(entryIndex, 0));

    if (failedIndex == entryIndex) {
      getProcess(failedIndex).kill();
    } else {
      getProcess(failedIndex).losePower();
    }
    simulator.runFor(Duration.ofSeconds(28));

    assertThat(job.readSink("out", Codecs.LONG)).hasSize(GATEWAY_COUNT).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusNamesALostNodeThatHoldsTheTimersUntilItReturnsOrIsRemoved(boolean isRemoved) {
    SimulatedNode node = job.getCluster().getNodes().get(2);
    awaitAll(postLines(2, 0));

    node.getProcess().losePower();
    simulator.runFor(Duration.ofMinutes(1));
    assertThat(job.readSink("out", Codecs.LONG)).isEmpty();
    assertThat(job.getSummary().stallCause()).contains("gtflow cluster remove " + node.getId());

    if (isRemoved) {
      job.startRemoval(node.getId());
    } else {
      node.ensureRunning();
    }
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(job.readSink("out", Codecs.LONG)).hasSize(GATEWAY_COUNT).containsOnly(1L);
    assertThat(job.getSummary().stallCause()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWindowStaysOpenUntilTheKafkaClientOfALostNodeHasTimedOut(int entryIndex) {
    produceLine(entryIndex, 0);
    getProcess(entryIndex).losePower();
    simulator.runFor(Duration.ofSeconds(60));
    produceLine((entryIndex + 1) % 3, 1);
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(job.readSink("out", Codecs.LONG)).containsExactly(2L);
  }

  private void produceLine(int nodeIndex, int sequence) {
    RandomGenerator random = simulator.createRandom();
    KafkaLink.Port port = KafkaLink.Port.start(job.getCluster().getNodes().get(nodeIndex), random);
    byte[] line = {'k'};
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 1, (short) 0, sequence, new SimpleRecord(line, line));
    CompletableFuture<AbstractResponse> response = new CompletableFuture<>();
    new KafkaLink(simulator, port, random, KafkaLink.TOKEN)
        .sendRequest(
            KafkaLink.createProduceRequest("job.in", Map.of(0, batch)).setTimeoutMs(30_000),
            KafkaLink.PRODUCE_VERSION,
            response::complete,
            () -> {});
    assertThat(simulator.await(response, DeployedJob.TIMEOUT).errorCounts())
        .containsOnlyKeys(Errors.NONE);
  }

  /** Each gateway has one key. */
  private List<CompletableFuture<Long>> postLines(int nodeIndex, long sequence) {
    List<CompletableFuture<Long>> responses = new ArrayList<>();
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      WireWriter body = new WireWriter();
      body.writeString("k" + index);
      responses.add(
          job.postRecords(
              nodeIndex, "in", "g" + index, new NumberedRecords(sequence, 1, body.toBytes())));
    }
    return responses;
  }

  private void awaitAll(List<CompletableFuture<Long>> responses) {
    responses.forEach(response -> simulator.await(response, DeployedJob.TIMEOUT));
  }

  private void cutLink(Peer first, Peer second) {
    simulator.getNetwork().partition(List.of(first), List.of(second));
  }

  private SimulatedProcess getProcess(int nodeIndex) {
    return job.getCluster().getNodes().get(nodeIndex).getProcess();
  }

  private Peer getAddress(int nodeIndex) {
    return getProcess(nodeIndex).getNetwork().getLocalPeer();
  }
}
