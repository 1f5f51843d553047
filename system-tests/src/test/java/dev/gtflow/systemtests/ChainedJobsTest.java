package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.DeployOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A job that reads another's sink, on real processes that are killed. */
class ChainedJobsTest {
  private static final int KEY_COUNT = 100;
  private static final int ROUND_COUNT = 1000;

  @RegisterExtension final Scenario scenario = new Scenario();

  @Test
  void consumerGetsEachKeysRecordsOnceAndInOrderThroughKillsAndRepartitionings() throws Exception {
    scenario.startCluster(3);
    AdminClient admin = scenario.job.getAdmin();
    // Only the consumer's hold keeps a record for more than a second.
    DeployOptions upstream =
        new DeployOptions(Map.of(), Optional.of(3), Map.of(), true, Map.of("counts", 1L));
    admin.deployJob("count", JobJars.buildJar(CountingJob.class), upstream).join();
    admin.deployJob("recount", JobJars.buildJar(RecountingJob.class), DeployOptions.DEFAULT).join();

    try (Producer producer =
        scenario.job.getClient().openProducer("count", "lines", ProducerOptions.DEFAULT)) {
      for (LocalNode node : scenario.cluster.getNodes()) {
        sendRounds(producer);
        producer.flush();
        scenario.cluster.killNode(node);
        sendRounds(producer);
        scenario.cluster.start();
        scenario.waitForFullTolerance();
        int index = scenario.cluster.getNodes().indexOf(node);
        admin
            .repartitionJob(index == 1 ? "count" : "recount", Optional.of(4 - index), Map.of())
            .join();
      }
    }
    admin.flushJob("recount", Scenario.REPAIR_TIMEOUT).join();

    Map<String, Long> countsByKey = new HashMap<>();
    for (SinkBatch batch : scenario.readSink("recount", "counts")) {
      for (RecountingJob.Counts counts :
          batch.decode(Codecs.ofRecord(RecountingJob.Counts.class))) {
        long expected = countsByKey.merge(counts.key(), 1L, Long::sum);
        assertThat(counts).isEqualTo(new RecountingJob.Counts(counts.key(), expected, expected));
      }
    }
    assertThat(countsByKey.values()).hasSize(KEY_COUNT).containsOnly(6L * ROUND_COUNT);
    scenario.waitUntil(
        "the deletion of the records that were read",
        Scenario.PROGRESS_LIMIT,
        () -> scenario.readSink("count", "counts").isEmpty());
  }

  private static void sendRounds(Producer producer) {
    for (int index = 0; index < ROUND_COUNT * KEY_COUNT; index++) {
      producer.sendLine("key-" + index % KEY_COUNT);
    }
  }
}
