package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkReader;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More input than the cluster can take. The heaps are small, and a node exits when one is full. */
@SlowTest
class OverloadTest {
  @RegisterExtension final Scenario scenario = new Scenario();

  @BeforeEach
  void startClusterWithSmallHeaps() throws Exception {
    scenario.startCluster(ClusterLayout.withFreePorts(3, 3), Map.of("jvm.options", "-Xmx512m"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void appliesBackpressureUnderOverload(boolean isFusionEnabled) throws Exception {
    scenario.load.workload.eventsPerSecond = 50_000_000;
    scenario.load.workload.gatewayCount = 4;
    scenario.load.workload.windowMillis = 10;
    scenario.deployFleetJob(isFusionEnabled);
    scenario.startLoad();
    for (int interval = 0; interval < 4; interval++) {
      long acknowledgedCount = scenario.run.getAcknowledgedEventCount();
      Thread.sleep(8000);
      assertThat(scenario.run.getAcknowledgedEventCount() - acknowledgedCount)
          .isBetween(1L, 8 * scenario.load.workload.eventsPerSecond / 2);
    }
    assertExactWithoutFailover();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void joinsEventsThatWaitedForWithheldPlans(boolean isFusionEnabled) throws Exception {
    scenario.load.hasArchive = false;
    scenario.load.workload.eventsPerSecond = 600_000;
    scenario.load.workload.withholdPlansMillis = 40_000;
    scenario.deployFleetJob(isFusionEnabled);
    scenario.startLoad();
    // The 24 million lines before the first plan exceed the three heaps together.
    scenario.waitUntil(
        "the events after the plans to be acknowledged",
        Scenario.REPAIR_TIMEOUT,
        () -> scenario.run.getAcknowledgedEventCount() > 27_000_000);
    assertExactWithoutFailover();
  }

  @Test
  void keepsRecordsForReaderThatStopsReading() throws Exception {
    scenario.load.workload.paddingBytes = 4000;
    scenario.startSteadyLoad(true);
    try (SinkReader reader =
        scenario.job.getClient().openReader("fleet", "archive", ReaderOptions.FOLLOW)) {
      long readCount = reader.poll(Scenario.PROGRESS_LIMIT).orElseThrow().recordCount();
      StallWindow window = scenario.faults.openWindow("a reader stopped", "");
      Thread.sleep(25_000);
      scenario.assertProgress(window);
      assertExactWithoutFailover();
      while (readCount < scenario.run.getAcknowledgedEventCount()) {
        readCount += reader.poll(Scenario.PROGRESS_LIMIT).orElseThrow().recordCount();
      }
      assertThat(readCount).isEqualTo(scenario.run.getAcknowledgedEventCount());
    }
  }

  private void assertExactWithoutFailover() throws InterruptedException {
    scenario.assertExactHistory();
    assertThat(scenario.cluster.getNodes())
        .allMatch(node -> scenario.cluster.findProcess(node).isPresent());
    assertThat(scenario.job.fetchStatus().failovers()).isEmpty();
  }
}
