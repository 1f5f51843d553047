package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Key;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.Partitioning;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job with two initial ranges and {@code --partitions auto}, on three servers. */
class AutoPartitionsTest {
  private static final Duration ROUND_DURATION = Duration.ofMillis(100);

  private final RangeTestJob job = new RangeTestJob(2, Map.of());
  private final AsyncProducer producer = job.job.openProducer(RangeTestJob.SOURCE);
  private int roundCount;

  @BeforeEach
  void enableAutomaticPartitions() {
    job.await(job.cluster.startAdminClient().enableAutomaticPartitions(RangeTestJob.NAME));
    job.setRecordCost(Duration.ofMillis(2));
  }

  @Test
  void splitsUnderLoadAndMergesBackWithExactOutput() {
    job.await(job.job.startUpgrade(UpgradeOptions.DEFAULT.withLatencyMillis(500)));
    sendRounds(100);
    assertThat(countRanges()).isBetween(3, 6);
    assertThat(listChanges()).anyMatch(change -> change.contains("at the median of its load"));
    assertThat(job.cluster.findController().orElseThrow().getNode().getMetrics().collectSamples())
        .anyMatch(sample -> sample.name().equals("gtflow_needed_nodes"));

    job.waitForLayout(layout -> layout.map().entries().size() == 2);
    job.simulator.runFor(Duration.ofSeconds(20));
    assertThat(job.getLayout().map().entries())
        .extracting(RangeMap.Entry::range)
        .isEqualTo(RangeMap.createEqual(2).entries().stream().map(RangeMap.Entry::range).toList());
    assertThat(listChanges()).last().asString().contains("merged");
    sendRounds(1);
    job.await(producer.flush());
    RangeTestJob.assertCounts(job.readToEnd(ReaderOptions.TO_END).records(), 1, roundCount);
  }

  @Test
  void isolatesAHotKey() {
    for (int round = 0; round < 100; round++) {
      producer.append(Collections.nCopies(35, Bytes.encodeUtf8("hot")));
      job.simulator.runFor(ROUND_DURATION);
    }
    assertThat(listChanges()).singleElement().asString().contains("isolated a key");
    assertThat(getPartitioning().obstacles()).singleElement().asString().contains("single key");
  }

  @Test
  void waitsWhileEveryNodeIsSaturated() {
    job.cluster.getNodes().forEach(node -> node.getProcess().setCpuPercent(95));
    job.simulator.runFor(Duration.ofSeconds(5));
    sendRounds(60);
    assertThat(countRanges()).isEqualTo(2);
    assertThat(getPartitioning().obstacles()).singleElement().asString().contains("saturated");

    job.cluster.getNodes().forEach(node -> node.getProcess().setCpuPercent(50));
    sendRounds(60);
    assertThat(countRanges()).isGreaterThan(2);
  }

  @Test
  void waitsForABackup() {
    job.await(job.startCut(new Messenger(job.cluster.startClient(Permission.ADMIN))));

    sendRounds(100);
    assertThat(countRanges()).isEqualTo(2);
    assertThat(getPartitioning().obstacles()).containsExactly("a backup is running");

    sendRounds(150);
    assertThat(countRanges()).isGreaterThan(2);
  }

  @Test
  void keepsANumberFixed() {
    job.await(job.job.startRepartition(Optional.of(2), Map.of()));
    sendRounds(60);
    assertThat(countRanges()).isEqualTo(2);
    assertThat(getPartitioning().automatic()).isFalse();
  }

  @Test
  void isTheDefaultExceptForTheStagesWithACount() {
    Key<String> key = Key.ofString("key");
    Simulator simulator = new Simulator(1);
    DeployedJob deployed =
        new DeployedJob(
            simulator,
            (pipeline, parameters) ->
                List.of("a", "b")
                    .forEach(
                        name ->
                            pipeline
                                .readLines(name, key, ',', 0)
                                .writeTo(name + "-out", Guarantee.orderedBy(key).exactlyOnce())),
            DeployOptions.DEFAULT);
    assertThat(deployed.getSummary().partitioning().leastCounts())
        .containsEntry("a", 3)
        .containsEntry("b", 3);

    simulator.await(
        deployed.startRepartition(Optional.empty(), Map.of("b", 2)), DeployedJob.TIMEOUT);
    simulator.await(
        deployed.startUpgrade(UpgradeOptions.DEFAULT.withLatencyMillis(500)), DeployedJob.TIMEOUT);
    assertThat(deployed.getSummary().partitioning().leastCounts()).containsOnlyKeys("a", "a-out");

    simulator.await(
        deployed.getCluster().startAdminClient().enableAutomaticPartitions(RangeTestJob.NAME),
        DeployedJob.TIMEOUT);
    assertThat(deployed.getSummary().partitioning().leastCounts()).containsEntry("b", 2);
  }

  @Test
  void readersOfPartitionsAgreeWheneverTheyBegin() {
    sendRounds(1);
    job.await(producer.flush());
    RangeTestJob.Read early = job.readToEnd(ReaderOptions.TO_END.withPartitions(Set.of(0)));
    sendRounds(100);
    job.await(producer.flush());
    assertThat(countRanges()).isGreaterThan(2);

    assertPartitionReadersAreExact(early);
    assertThat(job.tryRead(ReaderOptions.TO_END.withPartitions(Set.of(2))).failure().orElseThrow())
        .hasMessageContaining("has the partitions 0 to 1");
  }

  @Test
  void migrationStartsFromThePresentRanges() {
    sendRounds(100);
    RangeTestJob.Read early = job.readToEnd(ReaderOptions.TO_END.withPartitions(Set.of(0)));
    sendRounds(30);
    int groupId = job.job.getPlan().getChainOf(RangeTestJob.SINK).groupId();

    job.await(job.startMigration());

    assertThat(job.job.getPlan().getChainOf(RangeTestJob.SINK).groupId()).isNotEqualTo(groupId);
    assertThat(listRanges(job.getLayout().map()))
        .hasSizeGreaterThan(2)
        .isEqualTo(listRanges(job.getJob().getRangeMap(groupId)));
    sendRounds(1);
    job.await(producer.flush());
    assertPartitionReadersAreExact(early);
    job.waitForLayout(layout -> layout.map().entries().size() == 2);
    assertPartitionReadersAreExact(early);
  }

  /** Continues the reader of partition 0, and begins that of partition 1 now. */
  private void assertPartitionReadersAreExact(RangeTestJob.Read first) {
    List<String> records = new ArrayList<>(first.records());
    records.addAll(
        job.readToEnd(ReaderOptions.TO_END.withPartitions(Set.of(0)).withCursor(first.cursor()))
            .records());
    records.addAll(job.readToEnd(ReaderOptions.TO_END.withPartitions(Set.of(1))).records());
    RangeTestJob.assertCounts(records, 1, roundCount);
  }

  private static List<HashRange> listRanges(RangeMap map) {
    return map.entries().stream().map(RangeMap.Entry::range).toList();
  }

  private void sendRounds(int count) {
    for (int round = 0; round < count; round++, roundCount++) {
      producer.append(RangeTestJob.createLines());
      job.simulator.runFor(ROUND_DURATION);
    }
  }

  private int countRanges() {
    return job.getLayout().map().entries().size();
  }

  private Partitioning getPartitioning() {
    return job.job.getSummary().partitioning();
  }

  private List<String> listChanges() {
    return getPartitioning().recentChanges().stream()
        .map(Partitioning.Change::description)
        .toList();
  }
}
