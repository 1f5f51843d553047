package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.runtime.guard.JobLimitError;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call fills the heap, and the collections pause its node until its task has moved. */
class AllocatingTaskTest {
  private static final String ABORT_REASON = "job code has filled the heap";

  /** For each of the next calls, the time until it is aborted. Further calls succeed. */
  private final Queue<Duration> callDurations = new ArrayDeque<>();

  private final AdminCluster cluster = new AdminCluster(1, TaskSettings.DEFAULT, this::createJob);

  private CompletableFuture<Void> sent = new CompletableFuture<>();

  /** The call ends before or after its node learns of the move. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void abortedCallSuspendsTheTaskOnItsNextOwner(int callSeconds) {
    SimulatedProcess owner = pauseOwnerInCall(Duration.ofSeconds(callSeconds));
    cluster.simulator.runFor(Duration.ofSeconds(8));
    resumeOwner(owner);

    assertThat(cluster.getJob().stallCause()).contains(ABORT_REASON);
    resumeJob();
    assertJobRuns();
  }

  @Test
  void abortedCallDoesNotSuspendUpgradedCode() {
    SimulatedProcess owner = pauseOwnerInCall(Duration.ofSeconds(1));
    cluster.simulator.runFor(Duration.ofSeconds(8));
    cluster.awaitResult(cluster.upgradeJob(Map.of("version", "2")));
    resumeOwner(owner);

    assertJobRuns();
  }

  @Test
  void abortedCallOfALongAbsentNodeSuspendsNothing() {
    SimulatedProcess owner = pauseOwnerInCall(Duration.ofSeconds(1));
    cluster.simulator.runFor(Duration.ofSeconds(70));
    resumeOwner(owner);

    assertJobRuns();
  }

  @Test
  void abortedCallOfTheSecondOwnerDoesNotUndoAResume() {
    SimulatedProcess owner = pauseOwnerInCall(Duration.ofSeconds(1));
    callDurations.add(Duration.ofSeconds(18));
    cluster.simulator.runFor(Duration.ofSeconds(8));
    resumeOwner(owner);
    assertThat(callDurations).isEmpty();

    resumeJob();
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertJobRuns();
  }

  private Job createJob(Simulator simulator) {
    return (pipeline, parameters) -> {
      long version = parameters.getLong("version", 1);
      pipeline
          .readLines("lines")
          .map(
              "parse",
              Codecs.ofRecord(SumJob.Sum.class),
              line -> {
                if (!callDurations.isEmpty()) {
                  simulator.chargeTime(callDurations.remove().toNanos());
                  throw JobLimitError.ofAbortedCall(ABORT_REASON);
                }
                return new SumJob.Sum(line.toString(), version);
              })
          .writeTo("sums", Guarantee.unordered().exactlyOnce());
    };
  }

  private SimulatedProcess pauseOwnerInCall(Duration callDuration) {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of())));
    SimulatedProcess owner = cluster.getProcess(cluster.getJob().tasks().get(0).node());
    callDurations.add(callDuration);
    sent = cluster.sendLines("key");
    assertThat(cluster.simulator.runUntil(callDurations::isEmpty, AdminCluster.TIMEOUT)).isTrue();
    owner.pause();
    return owner;
  }

  private void resumeOwner(SimulatedProcess owner) {
    owner.resume();
    cluster.simulator.runFor(Duration.ofSeconds(6));
  }

  private void resumeJob() {
    cluster.awaitResult(cluster.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.RESUME));
  }

  private void assertJobRuns() {
    assertThat(cluster.getJob().stallCause()).isNull();
    cluster.awaitResult(sent);
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
    assertThat(cluster.readSink("sums", SumJob.Sum.class)).hasSize(1);
  }
}
