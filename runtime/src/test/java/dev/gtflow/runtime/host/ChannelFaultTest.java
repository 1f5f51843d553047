package dev.gtflow.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Job;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.NetworkFaults;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChannelFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("gtflow.seedCount", 8);
  private static final Map<String, Integer> PARTITION_COUNTS =
      Map.of("send", 3, "forward", 2, "receive", 3);

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void keepsItsGuaranteeThroughNetworkFaultsKillsAndZombies(
      boolean isOrdered, boolean isExactlyOnce) throws JobRejectedException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      TaskCluster cluster = createCluster(seed, isOrdered, isExactlyOnce);
      try {
        // In every fourth run a record exceeds the reserved credit, and in every eighth the budget.
        int paddingLength = seed % 8 == 0 ? 5_000 : seed % 4 == 0 ? 700 : 10;
        cluster.workload.addInput(seed % 4 == 0 ? 160 : 2_400, 400, paddingLength);
        injectFaults(cluster);
        cluster.simulator.runFor(Duration.ofSeconds(20));
        cluster.flushJob();

        cluster.verifyOutput(isOrdered, isExactlyOnce);
        for (TaskId task : cluster.listTasks()) {
          assertThat(cluster.getStatus(task).retainedOutputBytes()).isZero();
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void paysOnlyForItsGuarantee(boolean isOrdered, boolean isExactlyOnce)
      throws JobRejectedException {
    Job job = TestJobs.createThreeStageJob(isOrdered, isExactlyOnce);
    TaskCluster cluster = new TaskCluster(1, job, PARTITION_COUNTS, TaskSettings.DEFAULT);
    cluster.simulator.getNetwork().setFaults(new NetworkFaults(0, 0, 0.3, Duration.ofMillis(600)));
    cluster.workload.addInput(800, 100, 10);
    cluster.simulator.runFor(Duration.ofSeconds(9));
    cluster.flushJob();

    cluster.verifyOutput(isOrdered, isExactlyOnce);
    long forwarderEntryCount = cluster.logs.countEntries(cluster.getTask("forward", 0).groupId());
    assertThat(forwarderEntryCount > 0).isEqualTo(isExactlyOnce);
    assertThat(cluster.sumMetric("gtflow_channel_reordered_bytes_total") > 0).isEqualTo(isOrdered);
  }

  @Test
  void retriesUnorderedAtLeastOnceRecordsAtAnotherReceiver() throws JobRejectedException {
    TaskCluster cluster = createCluster(1, false, false);
    cluster.getOwner(cluster.getTask("forward", 0)).process().pause();
    cluster.getOwner(cluster.getTask("receive", 1)).process().pause();

    cluster.workload.addInput(400, 200, 10);
    cluster.simulator.runFor(Duration.ofSeconds(15));

    cluster.verifyOutput(false, false);
  }

  private static TaskCluster createCluster(long seed, boolean isOrdered, boolean isExactlyOnce)
      throws JobRejectedException {
    Job job = TestJobs.createThreeStageJob(isOrdered, isExactlyOnce);
    return new TaskCluster(seed, job, PARTITION_COUNTS, TaskCluster.SMALL_BUFFERS);
  }

  private static void injectFaults(TaskCluster cluster) {
    Simulator simulator = cluster.simulator;
    RandomGenerator random = simulator.createRandom();
    simulator
        .getNetwork()
        .setFaults(new NetworkFaults(random.nextDouble(0.1), 0.1, 0.2, Duration.ofMillis(400)));
    List<TaskId> tasks = cluster.listTasks();
    for (int step = 0; step < 20; step++) {
      simulator.runFor(Duration.ofMillis(random.nextInt(800)));
      SimulatedProcess previous =
          cluster.replaceOwner(tasks.get(random.nextInt(tasks.size()))).process();
      if (random.nextBoolean()) {
        previous.kill();
      } else {
        previous.pause();
        simulator.schedule(random.nextLong(TimeUnit.SECONDS.toNanos(2)), previous::resume);
      }
    }
    simulator.getNetwork().setFaults(NetworkFaults.NONE);
  }
}
