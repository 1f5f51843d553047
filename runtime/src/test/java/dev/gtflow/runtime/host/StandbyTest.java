package dev.gtflow.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.protocol.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves a sender or a receiver under load to a node that has copied its state. */
class StandbyTest {
  private final TaskCluster cluster;

  StandbyTest() throws JobRejectedException {
    cluster =
        new TaskCluster(1, TestJobs.createDeletingJob(300), Map.of(), TaskCluster.SMALL_BUFFERS);
    cluster.workload.addInput(8_000, 1_000, 0);
    cluster.simulator.runFor(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"send", "receive"})
  void promotedStandbyDoesNotReadCopiedEntriesAgain(String stageName) {
    TaskId task = cluster.getTask(stageName, 0);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    TaskCluster.Node target = cluster.prepareMove(task);
    long copiedCount = cluster.logs.countReadEntries(task);

    cluster.moveTask(task, target);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.workload.addInput(800, 1_000, 0);

    verifyOutput();
    assertThat(cluster.logs.countReadEntries(task)).isPositive().isEqualTo(copiedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150, 3000})
  void promotionAppliesLaterEntries(int delayMillis) {
    for (String stageName : List.of("receive", "send")) {
      TaskId task = cluster.getTask(stageName, 0);
      TaskCluster.Node target = cluster.prepareMove(task);
      cluster.simulator.runFor(Duration.ofMillis(delayMillis));
      cluster.moveTask(task, target);
    }

    verifyOutput();
  }

  @ParameterizedTest
  @ValueSource(strings = {"send", "receive"})
  void standbyOfAPausedOwnerRestoresFromTheLog(String stageName) {
    TaskId task = cluster.getTask(stageName, 0);
    cluster.getOwner(task).process().pause();

    cluster.moveTask(task, cluster.prepareMove(task));

    verifyOutput();
  }

  /** The standby meets the gap while it follows the owner, or when it opens the log. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void standbyThatMissedTrimmedEntriesRestoresAgain(boolean isOwnerAlive) {
    TaskId task = cluster.getTask("receive", 0);
    TaskCluster.Node target = cluster.prepareMove(task);
    target.process().pause();
    cluster.simulator.runFor(Duration.ofMillis(1900));
    if (!isOwnerAlive) {
      cluster.getOwner(task).process().kill();
    }
    target.process().resume();
    cluster.simulator.runFor(Duration.ofMillis(100));

    cluster.moveTask(task, target);

    verifyOutput();
  }

  private void verifyOutput() {
    cluster.simulator.runFor(Duration.ofSeconds(15));
    cluster.verifyOutput(true, true);
  }
}
