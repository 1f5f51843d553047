package dev.gtflow.runtime.source;

import static dev.gtflow.runtime.route.CopyJobCluster.appendLines;
import static dev.gtflow.runtime.route.CopyJobCluster.createLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.RangeSequence;
import dev.gtflow.protocol.ingest.RetireProducerRequest;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.route.CopyJobCluster;
import dev.gtflow.simulator.NetworkFaults;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerProtocolTest {
  private static final ProducerOptions GATEWAY = ProducerOptions.DEFAULT.withProducerId("gateway");

  private final CopyJobCluster cluster = new CopyJobCluster(1, 3);

  @Test
  void repeatedInputAddsOnlyWhatPartitionsLack() {
    CopyJobCluster.Client client = cluster.startClient();
    AsyncProducer killed = client.createProducer("keyed", GATEWAY);
    cluster.await(killed.whenOpen());
    cluster.sendLines(killed, createLines(0, 100));
    cluster
        .simulator
        .getNetwork()
        .blockLink(client.process().getAddress(), cluster.getOwner(0).getAddress());
    appendLines(killed, createLines(100, 200));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(killed.getAcknowledgedCount()).isEqualTo(100);
    assertThat(cluster.readSink("keyed-out"))
        .as("the other partitions go on")
        .hasSizeBetween(101, 199);
    client.process().kill();

    cluster.sendLines(cluster.openProducer(GATEWAY.withCompression()), createLines(0, 1_000));
    cluster.sendLines(
        cluster.openProducer(GATEWAY.withResumeToken(killed.getResumeToken())),
        createLines(100, 1_100));

    cluster.verifyOutput(createLines(0, 1_100));
  }

  @Test
  void ownNumbersIdentifyTheStoredRecordsAfterOthersWereDeleted() {
    ProducerOptions options = GATEWAY.withOwnSequences();
    CopyJobCluster.Client client = cluster.startClient();
    AsyncProducer killed = client.createProducer("keyed", options);
    cluster.await(killed.whenOpen());
    cluster
        .simulator
        .getNetwork()
        .blockLink(client.process().getAddress(), cluster.getOwner(0).getAddress());
    appendNumberedLines(killed, IntStream.range(0, 100));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    client.process().kill();
    Set<String> stored = Set.copyOf(cluster.readSink("keyed-out"));
    assertThat(stored).hasSizeBetween(1, 99);
    cluster.repartitionJob(2);

    AsyncProducer successor = cluster.openProducer(options);
    assertThat(successor.getLatestStoredPosition()).isEqualTo(new ProducerPosition(991, 991, 7));
    appendNumberedLines(successor, IntStream.range(0, 150).filter(index -> index % 3 > 0));
    cluster.await(successor.flush());

    List<String> lines = createLines(0, 150);
    cluster.verifyOutput(
        IntStream.range(0, 150)
            .filter(index -> index % 3 > 0 || stored.contains(lines.get(index)))
            .mapToObj(lines::get)
            .toList());
  }

  @Test
  void differentInputIsAnErrorAndStoresNothing() {
    cluster.sendLines(cluster.openProducer(GATEWAY), createLines(0, 100));
    List<String> changed = new ArrayList<>(createLines(0, 200));
    changed.set(40, "key0,changed");

    AsyncProducer producer = cluster.openProducer(GATEWAY);
    appendLines(producer, changed);

    assertThat(cluster.awaitErrorCode(producer.flush())).isEqualTo(ProducerErrors.INPUT_MISMATCH);
    assertThat(producer.getAcknowledgedCount()).isZero();
    cluster.verifyOutput(createLines(0, 100));
  }

  @Test
  void mismatchAfterTheBufferHasFilledStoresNothing() {
    List<String> otherPartitions =
        createLines(0, 400).stream()
            .filter(line -> selectPartition(line) != selectPartition("key0"))
            .toList();
    CopyJobCluster.Client client = cluster.startClient();
    AsyncProducer killed = client.createProducer("keyed", GATEWAY);
    cluster.await(killed.whenOpen());
    IntStream.range(0, 3)
        .filter(partition -> partition != selectPartition("key0"))
        .forEach(
            partition ->
                cluster
                    .simulator
                    .getNetwork()
                    .blockLink(
                        client.process().getAddress(), cluster.getOwner(partition).getAddress()));
    appendLines(killed, otherPartitions);
    appendLines(killed, List.of("key0,1", "key0,2"));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    client.process().kill();
    AsyncProducer producer = cluster.openProducer(GATEWAY.withBufferBytes(100));
    appendLines(producer, otherPartitions);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    appendLines(producer, List.of("key0,1", "key0,changed"));

    assertThat(cluster.awaitErrorCode(producer.flush())).isEqualTo(ProducerErrors.INPUT_MISMATCH);
    cluster.verifyOutput(List.of("key0,1", "key0,2"));
  }

  @Test
  void resumeTokenOfAnotherHistoryIsRefused() {
    CopyJobCluster other = new CopyJobCluster(2, 3);
    other.repartitionJob(2);
    AsyncProducer producer = other.openProducer(GATEWAY);
    other.sendLines(producer, createLines(0, 101));
    ResumeToken ofLaterHistory = producer.getResumeToken();
    producer = cluster.openProducer(GATEWAY);
    cluster.sendLines(producer, createLines(0, 100));
    ResumeToken local = producer.getResumeToken();
    ResumeToken ofOtherCluster =
        new ResumeToken(
            local.clusterId() + 1,
            local.jobId(),
            "keyed",
            "gateway",
            100,
            local.positions(),
            local.coverage());

    for (ResumeToken token : List.of(ofLaterHistory, ofOtherCluster)) {
      AsyncProducer resumed =
          cluster.startClient().createProducer("keyed", GATEWAY.withResumeToken(token));
      assertThat(cluster.awaitErrorCode(resumed.whenOpen()))
          .isEqualTo(ProducerErrors.POSITION_AHEAD);
    }
  }

  @Test
  void resumeTokenOfDifferentInputIsRefused() {
    CopyJobCluster other = new CopyJobCluster(2, 3);
    AsyncProducer producer = other.openProducer(GATEWAY);
    other.sendLines(producer, createLines(100, 200));
    cluster.sendLines(cluster.openProducer(GATEWAY), createLines(0, 100));

    AsyncProducer resumed =
        cluster
            .startClient()
            .createProducer("keyed", GATEWAY.withResumeToken(producer.getResumeToken()));

    assertThat(cluster.awaitErrorCode(resumed.whenOpen())).isEqualTo(ProducerErrors.INPUT_MISMATCH);
  }

  @Test
  void producerReturnsAfterManyRepartitioningsAndAsksOnlyTheCurrentTasks() {
    CopyJobCluster.Client client = cluster.startClient();
    AsyncProducer killed = client.createProducer("keyed", GATEWAY);
    cluster.await(killed.whenOpen());
    cluster.sendLines(killed, createLines(0, 50));
    cluster
        .simulator
        .getNetwork()
        .blockLink(client.process().getAddress(), cluster.getOwner(1).getAddress());
    appendLines(killed, createLines(50, 200));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    client.process().kill();
    for (int round = 0; round < 40; round++) {
      cluster.repartitionJob(1 + round * 5 % 7);
    }
    cluster.repartitionJob(1);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    // The other nodes run only retired tasks.
    CopyJobCluster.Client returned = cluster.startClient();
    for (Peer server : CopyJobCluster.SERVERS.subList(1, 3)) {
      cluster.simulator.getNetwork().blockLink(returned.process().getAddress(), server);
    }
    AsyncProducer producer =
        returned.createProducer("keyed", GATEWAY.withResumeToken(killed.getResumeToken()));
    cluster.await(producer.whenOpen());
    cluster.sendLines(producer, createLines(50, 300));

    cluster.verifyOutput(createLines(0, 300));
    assertThat(producer.getResumeToken().coverage().orElseThrow().sequences())
        .containsExactly(new RangeSequence(HashRange.FULL, 300));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkpointInsideABatchKeepsExactlyTheProcessedRecords(boolean isProducerKilled) {
    cluster.repartitionJob(1);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    CopyJobCluster.Client client = cluster.startClient();
    AsyncProducer producer = client.createProducer("keyed", GATEWAY);
    cluster.await(producer.whenOpen());
    List<String> lines = createLines(0, 20_000);

    appendLines(producer, lines);
    // A sink takes only a part of a batch before its blocks are durable.
    awaitCheckpoints(3);
    if (isProducerKilled) {
      client.process().kill();
      cluster.repartitionJob(2);
      producer = cluster.openProducer(GATEWAY);
      assertThat(producer.getLowestStoredSequence())
          .as("inside the first batch")
          .isBetween(1L, 19_000L);
      appendLines(producer, lines);
    } else {
      // Later checkpoints fall inside a batch whose first records are repeats.
      for (int round = 0; round < 4; round++) {
        cluster.restartNode(cluster.getOwner(0));
        awaitCheckpoints(3);
      }
    }

    cluster.await(producer.flush());

    cluster.verifyOutput(lines);
  }

  @Test
  void idleRangesGetNoBatch() {
    AsyncProducer producer = cluster.openProducer(GATEWAY);
    List<String> lines = new ArrayList<>(createLines(0, 20));
    cluster.sendLines(producer, lines);
    List<SimulatedProcess> idleOwners =
        IntStream.range(0, 3)
            .filter(partition -> partition != selectPartition("key0"))
            .mapToObj(cluster::getOwner)
            .toList();
    idleOwners.forEach(SimulatedProcess::pause);
    for (int index = 0; index < 10; index++) {
      lines.add("key0,busy" + index);
      cluster.sendLines(producer, lines.subList(lines.size() - 1, lines.size()));
    }
    idleOwners.forEach(SimulatedProcess::resume);

    cluster.sendLines(
        cluster.openProducer(GATEWAY.withResumeToken(producer.getResumeToken())),
        createLines(20, 40));

    lines.addAll(createLines(20, 40));
    cluster.verifyOutput(lines);
  }

  @Test
  void shorterInputIsNotAcknowledgedUntilItIsComplete() {
    cluster.sendLines(cluster.openProducer(GATEWAY), createLines(0, 100));
    AsyncProducer producer = cluster.openProducer(GATEWAY);

    appendLines(producer, createLines(0, 99));
    assertThat(cluster.awaitErrorCode(producer.flush())).isEqualTo(ProducerErrors.INPUT_MISMATCH);
    assertThat(producer.getAcknowledgedCount()).isZero();

    cluster.sendLines(producer, createLines(99, 120));
    cluster.verifyOutput(createLines(0, 120));
  }

  @Test
  void supersededInstanceIsFenced() {
    AsyncProducer superseded = cluster.openProducer(GATEWAY);
    cluster.sendLines(cluster.openProducer(GATEWAY), createLines(0, 50));

    appendLines(superseded, createLines(500, 600));

    assertThat(cluster.awaitErrorCode(superseded.flush())).isEqualTo(ProducerErrors.FENCED);
    assertThat(cluster.sumMetric(Metrics.STALE_EPOCH_REJECTIONS)).isPositive();
    cluster.verifyOutput(createLines(0, 50));
  }

  @Test
  void delayedClaimOfPredecessorLosesToItsSuccessor() {
    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(10), Duration.ofMillis(11));
    CopyJobCluster.Client paused = cluster.startClient();
    AsyncProducer predecessor = paused.createProducer("keyed", GATEWAY);
    // One round trip for the routes; the probes have arrived, but their responses have not.
    cluster.simulator.runFor(Duration.ofMillis(36));
    paused.process().pause();
    AsyncProducer successor = cluster.startClient().createProducer("keyed", GATEWAY);
    cluster.simulator.runFor(Duration.ofMillis(36));

    paused.process().resume();

    cluster.await(successor.whenOpen());
    cluster.sendLines(successor, createLines(0, 50));
    predecessor.close();
    cluster.verifyOutput(createLines(0, 50));
  }

  @Test
  void claimAfterItsSuccessorsGrantIsRefused() {
    cluster.openProducer(GATEWAY);
    RouteWatcher routes =
        cluster.await(cluster.startClient().connection().watchRoutes("job").whenResolved());
    SourcePartition partition = new SourcePartition(cluster.getTask(0), "keyed");
    ProducerRequest delayedClaim =
        new ProducerRequest(partition, "gateway", ProducerRequest.Action.CLAIM, 1, 1);

    CompletableFuture<?> grant =
        TaskCall.startAll(
            routes,
            List.of(partition.task()),
            task -> delayedClaim,
            ProducerRequest.Response.class);

    assertThat(cluster.awaitErrorCode(grant)).isEqualTo(ProducerErrors.FENCED);
  }

  @Test
  void retriesAreNotAcknowledgedBeforeTheOriginalIsDurable() {
    AsyncProducer producer = cluster.openProducer(GATEWAY);
    // With its log sealed, the owner still receives and processes, but commits nothing.
    SimulatedProcess owner = cluster.getOwner(0);
    cluster
        .logs
        .createService(owner.getMainLoop())
        .open(new LogId(cluster.getTask(0), LogId.Kind.CHECKPOINT), 2, () -> {});
    cluster.simulator.getNetwork().setFaults(new NetworkFaults(0, 1, 0, Duration.ofMillis(1)));

    appendLines(producer, createLines(0, 100));
    CompletableFuture<Void> flush = producer.flush();
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(flush).isNotDone();

    cluster.restartNode(owner);
    cluster.await(flush);
    cluster.verifyOutput(createLines(0, 100));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void findsSuccessorOfPausedOwnerAtOnce(int partition) {
    AsyncProducer producer = cluster.openProducer(GATEWAY);
    SimulatedProcess owner = cluster.getOwner(partition);
    owner.pause();
    appendLines(producer, createLines(0, 100));
    CompletableFuture<Void> flush = producer.flush();
    cluster.simulator.runFor(Duration.ofMillis(500));

    cluster.moveTasks(owner);

    assertThat(cluster.simulator.runUntil(flush::isDone, Duration.ofMillis(100))).isTrue();
    owner.resume();
    cluster.verifyOutput(createLines(0, 100));
  }

  @Test
  void lostAcknowledgedRecordsAreReported() {
    AsyncProducer first = cluster.openProducer(GATEWAY);
    cluster.sendLines(first, createLines(0, 100));
    cluster.logs.eraseLog(cluster.getTask(0));
    cluster.restartNode(cluster.getOwner(0));

    AsyncProducer second =
        cluster
            .startClient()
            .createProducer("keyed", GATEWAY.withResumeToken(first.getResumeToken()));

    assertThat(cluster.awaitErrorCode(second.whenOpen())).isEqualTo(ProducerErrors.POSITION_AHEAD);
  }

  @Test
  void manyProducersShareBoundedQueueAndTable() {
    CopyJobCluster.Client client = cluster.startClient();
    List<AsyncProducer> producers =
        IntStream.range(0, 300)
            .mapToObj(index -> client.createProducer("keyed", ProducerOptions.DEFAULT))
            .toList();
    producers.forEach(producer -> cluster.await(producer.whenOpen()));
    assertThat(cluster.awaitErrorCode(client.createProducer("keyed", GATEWAY).whenOpen()))
        .isEqualTo(ProducerErrors.TOO_MANY_PRODUCERS);

    for (int index = 0; index < producers.size(); index++) {
      appendLines(producers.get(index), createLines(40 * index, 40 * index + 40));
    }
    producers.forEach(producer -> cluster.await(producer.flush()));

    assertThat(cluster.sumMetric("gtflow_source_refused_batches_total")).isPositive();
    assertThat(cluster.readSink("keyed-out").stream().sorted().toList())
        .isEqualTo(createLines(0, 12_000).stream().sorted().toList());
    producers.get(0).close();
    cluster.await(producers.get(0).whenClosed());
    assertThat(cluster.awaitErrorCode(client.createProducer("keyed", GATEWAY).whenOpen()))
        .isEqualTo("success");
  }

  @Test
  void retiredIdIsRefusedAfterFailoverAndRepartitioning() {
    AsyncProducer producer = cluster.openProducer(GATEWAY);
    CopyJobCluster.Client client = cluster.startClient();
    RouteWatcher routes = cluster.await(client.connection().watchRoutes("job").whenResolved());
    cluster.await(
        TaskCall.startAll(
            routes,
            routes.listTasks(cluster.getTask(0).groupId()),
            task ->
                new RetireProducerRequest(new SourcePartition(task, "keyed"), List.of("gateway")),
            RetireProducerRequest.Response.class));

    appendLines(producer, createLines(0, 10));
    assertThat(cluster.awaitErrorCode(producer.flush())).isEqualTo(ProducerErrors.RETIRED);
    cluster.repartitionJob(2);

    assertThat(cluster.awaitErrorCode(client.createProducer("keyed", GATEWAY).whenOpen()))
        .isEqualTo(ProducerErrors.RETIRED);
    cluster.verifyOutput(List.of());
  }

  @Test
  void unknownNamesAndReservedIdsAreRefused() {
    CopyJobCluster.Client client = cluster.startClient();

    assertThat(cluster.awaitErrorCode(client.createProducer("other", GATEWAY).whenOpen()))
        .isEqualTo(ProducerErrors.UNKNOWN_SOURCE);
    assertThat(
            cluster.awaitErrorCode(
                new AsyncProducer(client.connection(), "other", "keyed", GATEWAY).whenOpen()))
        .isEqualTo(RouteRequest.UNKNOWN_JOB);
    assertThat(
            cluster.awaitErrorCode(
                client.createProducer("keyed", GATEWAY.withProducerId("~relay/0")).whenOpen()))
        .isEqualTo(ProducerErrors.WRONG_PATH);
  }

  @Test
  void repeatThatOverflowsTheBufferIsNotReportedAsDifferent() {
    cluster.sendLines(cluster.openProducer(GATEWAY), Collections.nCopies(10_000, "key0,1"));
    AsyncProducer producer = cluster.openProducer(GATEWAY);
    String otherPartitionLine =
        createLines(0, 20).stream()
            .filter(line -> selectPartition(line) != selectPartition("key0"))
            .findFirst()
            .orElseThrow();
    List<Bytes> records = List.of(Bytes.encodeUtf8(otherPartitionLine + " ".repeat(100_000)));

    while (producer.hasCapacity()) {
      producer.append(records);
    }

    assertThat(cluster.awaitErrorCode(producer.flush()))
        .isEqualTo(ProducerErrors.UNVERIFIABLE_REPEAT);
  }

  private void awaitCheckpoints(int count) {
    long expectedCount = cluster.sumMetric("gtflow_checkpoints_total") + count;
    cluster.simulator.runUntil(
        () -> cluster.sumMetric("gtflow_checkpoints_total") >= expectedCount,
        CopyJobCluster.TIMEOUT);
  }

  private static void appendNumberedLines(AsyncProducer producer, IntStream indexes) {
    RecordBuffer records = new RecordBuffer();
    indexes.forEach(
        index -> {
          byte[] line = Bytes.encodeUtf8(createLines(index, index + 1).get(0)).toArray();
          records.addRecord(
              producer.getSource().keyRule().createKeyExtractor(), line, 0, line.length);
          records.setLastSequence(10L * index);
        });
    producer.append(records, 7);
  }

  private static int selectPartition(String line) {
    Bytes record = Bytes.encodeUtf8(line);
    return SourceKeyRule.ofField(',', 0).computePartition(record.array(), 0, record.length(), 3);
  }
}
