package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.protocol.admin.Partitioning;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    // A cut pins the logs, until the backup renews or ends the pins.
    job.await(
        new Messenger(job.cluster.startClient(Permission.ADMIN))
            .call(
                job.cluster.getNodes().get(0).getAddress(),
                new BackupMessages.CutJob(job.getJob().id(), 1),
                JobCut.class,
                DeployedJob.TIMEOUT.toNanos()));
    sendRounds(100);
    assertThat(countRanges()).isEqualTo(2);
    assertThat(getPartitioning().obstacles()).containsExactly("a backup is running");

    sendRounds(150);
    assertThat(countRanges()).isGreaterThan(2);
  }

  @Test
  void keepsANumberFixed() {
    assertThatThrownBy(
            () -> job.await(job.job.startRepartition(Optional.empty(), Map.of("count", 3))))
        .hasMessageContaining("has automatic partitions");
    job.await(job.job.startRepartition(Optional.of(2), Map.of()));
    sendRounds(60);
    assertThat(countRanges()).isEqualTo(2);
    assertThat(getPartitioning().automatic()).isFalse();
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
