package dev.gtflow.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.checkpoint.CheckpointLimits;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The failures of a task with 300 senders. */
class WideMergeTest {
  private static final int SENDER_COUNT = 300;

  @Test
  void replayStormStaysWithinTheCreditBudget() throws JobRejectedException {
    TaskSettings settings =
        new TaskSettings(
            Duration.ofMillis(200),
            Duration.ofMillis(20),
            8_000,
            100_000,
            60_000,
            10_000,
            CheckpointLimits.DEFAULT,
            1 << 24);
    TaskCluster cluster = createCluster(1, settings);
    // Processing takes no simulated time, so latency is what spreads the replay over several ticks.
    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(2), Duration.ofMillis(3));
    TaskId receiver = cluster.getTask("receive", 0);
    cluster.getOwner(receiver).process().kill();
    cluster.workload.addInput(96, 200, 100);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(cluster.sumMetric("gtflow_task_stalled")).isEqualTo(SENDER_COUNT);

    cluster.replaceOwner(receiver);
    assertThat(
            cluster.simulator.runUntil(
                () -> cluster.workload.countOutput() > 0, Duration.ofMillis(100)))
        .isTrue();
    cluster.replaceOwner(receiver).process().kill();
    assertThat(cluster.workload.countOutput()).isLessThan(SENDER_COUNT * 96 / 2);
    cluster.simulator.runUntil(
        () -> !cluster.getOwner(receiver).host().getTaskStatuses().isEmpty(),
        Duration.ofSeconds(1));
    long initialSentBytes = cluster.sumMetric("gtflow_channel_sent_bytes_total");
    cluster.simulator.runUntil(
        () -> cluster.getStatus(receiver).processedRecordCount() > 3_000, Duration.ofSeconds(1));
    // While the receiver is paused, every sender uses all the credit that it holds.
    cluster.getOwner(receiver).process().pause();
    cluster.simulator.runFor(Duration.ofMillis(200));

    long sentBytes = cluster.sumMetric("gtflow_channel_sent_bytes_total") - initialSentBytes;
    long minProcessedBytes = cluster.getStatus(receiver).processedRecordCount() * 107;
    assertThat(sentBytes - minProcessedBytes)
        .isBetween(1L, settings.creditBudgetBytes() + settings.reservedCreditBytes());
    cluster.getOwner(receiver).process().resume();
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.verifyOutput(true, true);
    assertThat(cluster.sumMetric("gtflow_channel_in_flight_limit_bytes")).isEqualTo(160_000);
    assertThat(cluster.sumMetric("gtflow_channel_peak_in_flight_bytes"))
        .isBetween(100_000L, 160_000L);
    assertThat(cluster.sumMetric("gtflow_channel_peak_sender_positions")).isEqualTo(SENDER_COUNT);
  }

  @Test
  void pausedSenderDelaysOnlyItsOwnRecords() throws JobRejectedException {
    TaskCluster cluster = createCluster(1, TaskSettings.DEFAULT);
    SimulatedProcess paused = cluster.getOwner(cluster.getTask("send", 7)).process();
    paused.pause();

    cluster.workload.addInput(16, 20, 0);
    cluster.simulator.runFor(Duration.ofMillis(1_200));

    assertThat(cluster.workload.countOutput()).isEqualTo((SENDER_COUNT - 1) * 16);
    paused.resume();
    cluster.simulator.runFor(Duration.ofMillis(1_200));
    cluster.verifyOutput(true, true);
  }

  @Test
  void lightShuffleNeedsNoCreditMessagesAndIsSilentWhenIdle() throws JobRejectedException {
    TaskCluster cluster = createCluster(100, TaskSettings.DEFAULT);
    cluster.workload.addInput(1, 20, 0);

    cluster.simulator.runFor(Duration.ofSeconds(12));

    assertThat(cluster.workload.countOutput()).isEqualTo(SENDER_COUNT);
    assertThat(cluster.simulator.getNetwork().getFrameCount()).isEqualTo(2 * SENDER_COUNT);
    assertThat(cluster.logs.countEntries(cluster.getTask("send", 0).groupId()))
        .isEqualTo(SENDER_COUNT);
  }

  private static TaskCluster createCluster(int receiverCount, TaskSettings settings)
      throws JobRejectedException {
    Map<String, Integer> partitionCounts = Map.of("send", SENDER_COUNT, "receive", receiverCount);
    return new TaskCluster(1, TestJobs.createShuffleJob(), partitionCounts, settings);
  }
}
