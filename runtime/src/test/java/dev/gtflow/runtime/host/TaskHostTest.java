package dev.gtflow.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Job;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.monitor.TaskStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskHostTest {
  private final Set<String> failingLines = new HashSet<>();
  private final TaskCluster cluster;
  private final TaskId sender;
  private final TaskId receiver;

  TaskHostTest() throws JobRejectedException {
    Job job = TestJobs.createTwoStageJob(this::checkLine);
    cluster = new TaskCluster(1, job, Map.of("send", 2), TaskCluster.SMALL_BUFFERS);
    sender = cluster.getTask("send", 1);
    receiver = cluster.getTask("receive", 0);
  }

  @Test
  void failingUserCodeSuspendsItsTaskUntilTheNextEpoch() {
    failingLines.add("0-3,20,");
    cluster.workload.addInput(4_000, 2_000, 0);
    cluster.simulator.runFor(Duration.ofSeconds(3));

    TaskStatus status = cluster.getStatus(receiver);
    assertThat(status.state()).isEqualTo(TaskState.SUSPENDED);
    assertThat(status.stallCause().orElseThrow()).contains("receive", "0-3,20,", "invalid line");
    assertThat(status.queuedInputBytes()).isBetween(1L, 4_600L);
    assertThat(cluster.getStatus(sender).stallCause().orElseThrow()).contains("backpressure");
    assertThat(cluster.getStatus(sender).retainedOutputBytes()).isBetween(16_000L, 17_500L);
    assertThatThrownBy(cluster::flushJob).hasMessageContaining("did not flush in time");

    failingLines.clear();
    cluster.replaceOwner(receiver);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    cluster.verifyOutput(true, true);
  }

  @Test
  void flushDoesNotWaitForTicksOrDelayedAcknowledgments() {
    cluster.workload.addInput(8, 160, 0);
    cluster.simulator.runFor(Duration.ofMillis(50));
    long startNanos = cluster.simulator.nowNanos();

    cluster.flushJob();

    assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(60));
    cluster.verifyOutput(true, true);
  }

  @Test
  void boundsTheFlushesThatWaitForASuspendedReceiver() {
    failingLines.add("0-3,20,");
    cluster.workload.addInput(4_000, 2_000, 0);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    Messenger messenger = cluster.getOwner(sender).messenger();
    List<String> errorCodes = new ArrayList<>();

    for (long flushId = 0; flushId <= JobFlusher.MAX_PENDING_FLUSH_COUNT; flushId++) {
      CompletableFuture<?> call =
          messenger.call(
              messenger.getLocalPeer(),
              new JobFlusher.FlushTask(flushId, sender, 1),
              JobFlusher.TaskFlushed.class,
              Duration.ofMillis(10).toNanos());
      errorCodes.add(
          cluster.simulator.await(
              call.handle((response, cause) -> RequestException.from(cause).getCode()),
              Duration.ofSeconds(1)));
    }

    assertThat(errorCodes).endsWith(RequestException.TIMEOUT, RequestException.UNAVAILABLE);
    failingLines.clear();
    cluster.replaceOwner(receiver);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    cluster.flushJob();
    cluster.verifyOutput(true, true);
  }

  @Test
  void wokenZombieIsRejectedAndStopsItsTask() {
    cluster.getOwner(receiver).process().pause();
    cluster.workload.addInput(4_000, 4_000, 0);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    TaskCluster.Node zombie = cluster.replaceOwner(sender);
    zombie.process().pause();
    cluster.getOwner(receiver).process().resume();
    cluster.simulator.runFor(Duration.ofSeconds(3));
    long rejectionCount = cluster.sumMetric(Metrics.STALE_EPOCH_REJECTIONS);

    zombie.process().resume();
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.sumMetric(Metrics.STALE_EPOCH_REJECTIONS)).isGreaterThan(rejectionCount);
    assertThat(zombie.host().getTaskStatuses().get(0).state()).isEqualTo(TaskState.FENCED);
    cluster.verifyOutput(true, true);
  }

  @Test
  void pausedSenderCannotKeepTheCreditBudget() {
    cluster.getOwner(cluster.getTask("send", 0)).process().pause();
    cluster.workload.addInput(800, 16_000, 10);
    cluster.simulator.runUntil(
        () -> cluster.simulator.getNetwork().getFrameCount() > 0, Duration.ofSeconds(1));
    cluster.getOwner(sender).process().pause();
    cluster.getOwner(cluster.getTask("send", 0)).process().resume();

    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.sumMetric("gtflow_channel_credit_revocations_total")).isEqualTo(1);
    assertThat(cluster.workload.getOutputByKey().get("0-0")).hasSize(100);
  }

  @ParameterizedTest
  @CsvSource({"send,committed output was lost", "receive,committed input was lost"})
  void taskWhoseLogWasLostIsSuspended(String stageName, String expectedCause) {
    cluster.workload.addInput(800, 200, 0);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    TaskId task = cluster.getTask(stageName, 0);

    cluster.logs.eraseLog(task);
    cluster.replaceOwner(task).process().kill();
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getStatus(task).state()).isEqualTo(TaskState.SUSPENDED);
    assertThat(cluster.getStatus(task).stallCause().orElseThrow()).startsWith(expectedCause);
  }

  private String checkLine(String line) {
    if (failingLines.contains(line)) {
      throw new IllegalArgumentException("invalid line");
    }
    return line;
  }
}
