package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.systemtests.CountingJob.Count;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A reader that keeps only a cursor, while records are deleted, nodes fail and partitions change.
 */
@SlowTest
class RetentionTest {
  private static final Codec<Count> COUNT_CODEC = Codecs.ofRecord(Count.class);
  private static final int KEY_COUNT = 100;

  /** With keys of 100 bytes, this many rounds fill several blocks in each partition. */
  private static final int LARGE_ROUND_COUNT = 2000;

  private static final int REPARTITION_COUNT = 34;

  @RegisterExtension final Scenario scenario = new Scenario();
  private final Map<String, Long> countsByKey = new HashMap<>();
  private Bytes jar;
  private Producer producer;
  private Optional<Cursor> cursor = Optional.empty();
  private long sentRoundCount;

  @BeforeEach
  void deployJob() throws Exception {
    scenario.startCluster(3);
    jar = JobJars.buildJar(CountingJob.class);
    scenario.job.getAdmin().deployJob("count", jar, DeployOptions.DEFAULT).join();
    producer = scenario.job.getClient().openProducer("count", "lines", ProducerOptions.DEFAULT);
  }

  @Test
  void deletesOnlyAPrefixOfEachPartitionThroughKills() throws Exception {
    sendRounds(1);
    Cursor firstCursor = readNewRecords();
    for (int step = 0; step < 6; step++) {
      LocalNode node = scenario.cluster.getNodes().get(step % 3);
      sendRounds(LARGE_ROUND_COUNT);
      scenario.cluster.killNode(node);
      scenario.job.getClient().trimSink("count", "counts", cursor.orElseThrow());
      readNewRecords();
      scenario.cluster.start();
      if (step == 2) {
        repartitionJob(2);
      }
    }
    assertThatThrownBy(() -> readRecords(Optional.of(firstCursor)))
        .hasFieldOrPropertyWithValue("code", ReadRequest.CURSOR_TRIMMED);

    UpgradeOptions retention =
        new UpgradeOptions(Map.of(), Map.of("counts", 1000L), false).withDataLoss();
    scenario.job.getAdmin().upgradeJob("count", jar, retention).join();
    scenario.waitUntil(
        "the deletion of expired records",
        Scenario.PROGRESS_LIMIT,
        () -> countStoredRecords() < KEY_COUNT * LARGE_ROUND_COUNT / 10);
    // Otherwise the next records could expire while the flush waits for another task's restore.
    UpgradeOptions longRetention =
        new UpgradeOptions(Map.of(), Map.of("counts", 3_600_000L), false);
    scenario.job.getAdmin().upgradeJob("count", jar, longRetention).join();
    scenario.cluster.killNodes(scenario.cluster.getNodes());
    scenario.cluster.start();
    sendRounds(1);
    readNewRecords();
  }

  @Test
  void keepsStateProducerAndCursorThroughManyRepartitionings() throws Exception {
    for (int step = 0; step < REPARTITION_COUNT; step++) {
      sendRounds(10);
      repartitionJob(1 + step % 5);
      readNewRecords();
    }

    scenario.cluster.killNodes(scenario.cluster.getNodes());
    scenario.cluster.start();
    sendRounds(10);
    readNewRecords();
    cursor = Optional.empty();
    countsByKey.clear();
    readNewRecords();
  }

  private void sendRounds(int roundCount) {
    for (int index = 0; index < roundCount * KEY_COUNT; index++) {
      producer.sendLine("k".repeat(98) + index % KEY_COUNT);
    }
    sentRoundCount += roundCount;
  }

  private void repartitionJob(int partitionCount) {
    scenario.job.getAdmin().repartitionJob("count", Optional.of(partitionCount), Map.of()).join();
  }

  /** Checks that the records after the cursor continue each key's count up to the sent one. */
  private Cursor readNewRecords() {
    producer.flush();
    scenario.job.getAdmin().flushJob("count", Scenario.PROGRESS_LIMIT).join();
    cursor = Optional.of(Cursor.decode(readRecords(cursor).encode()));
    assertThat(countsByKey.values()).hasSize(KEY_COUNT).containsOnly(sentRoundCount);
    return cursor.get();
  }

  private Cursor readRecords(Optional<Cursor> start) {
    try (SinkReader reader =
        scenario.job.getClient().openReader("count", "counts", new ReaderOptions(false, start))) {
      while (!reader.isAtEnd()) {
        reader.poll(Scenario.PROGRESS_LIMIT).ifPresent(this::checkCounts);
      }
      return reader.getCursor();
    }
  }

  private void checkCounts(SinkBatch batch) {
    for (Count count : batch.decode(COUNT_CODEC)) {
      assertThat(count.count()).isEqualTo(countsByKey.merge(count.key(), 1L, Long::sum));
    }
  }

  /** Returns {@link Long#MAX_VALUE} if a deletion overtook the reader. */
  private long countStoredRecords() {
    try {
      List<SinkBatch> batches = scenario.readSink("count", "counts");
      return batches.stream().mapToLong(SinkBatch::recordCount).sum();
    } catch (RuntimeException e) {
      assertThat(e).hasFieldOrPropertyWithValue("code", ReadRequest.CURSOR_TRIMMED);
      return Long.MAX_VALUE;
    }
  }
}
