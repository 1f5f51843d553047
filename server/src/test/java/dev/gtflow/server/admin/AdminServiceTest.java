package dev.gtflow.server.admin;

import static dev.gtflow.server.admin.AdminCluster.JAR;
import static dev.gtflow.server.admin.AdminCluster.JOB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.Operation;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.admin.UploadChunk;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdminServiceTest {
  private final AdminCluster cluster = new AdminCluster(1);

  @Test
  void deployReturnsWhenEveryTaskRuns() {
    cluster.awaitResult(cluster.deployJob(Map.of()));

    assertThat(cluster.getJob().tasks())
        .hasSize(6)
        .extracting(TaskSummary::state)
        .containsOnly("running");
    assertThat(cluster.getStatus().nodes())
        .filteredOn(ClusterStatus.NodeSummary::controller)
        .hasSize(1);
    assertThat(cluster.getStatus().warnings()).isEmpty();
    assertFailure(cluster.deployJob(Map.of()), AdminErrors.JOB_EXISTS, "already exists");
  }

  @Test
  void refusedDeployCreatesNothing() {
    assertFailure(cluster.deployJob(Map.of("facter", "2")), AdminErrors.INVALID_JOB, "facter");
    assertFailure(
        cluster.admin.deployJob("a/b", JAR, DeployOptions.DEFAULT), AdminErrors.INVALID_JOB, "a/b");
    assertFailure(
        cluster.admin.deployJob(JOB, Bytes.EMPTY, DeployOptions.DEFAULT),
        AdminErrors.INVALID_JOB,
        "0 bytes");
    assertFailure(
        cluster.admin.deployJob(JOB, JAR.slice(0, 9), DeployOptions.DEFAULT),
        AdminErrors.INVALID_JOB,
        "example/Missing");
    assertFailure(
        cluster.createAdmin(Permission.PRODUCE).deployJob(JOB, JAR, DeployOptions.DEFAULT),
        RequestException.FORBIDDEN,
        "ADMIN");

    assertThat(cluster.getStatus().jobs()).isEmpty();
  }

  @Test
  void deployAboveTheTaskLimitCreatesNothing() {
    DeployOptions options =
        new DeployOptions(Map.of(), Optional.of(4096), Map.of(), true, Map.of());

    assertFailure(
        cluster.admin.deployJob(JOB, JAR, options),
        AdminErrors.INVALID_REQUEST,
        "8196 tasks; the limit for 3 nodes is 2304");

    assertThat(cluster.getStatus().jobs()).isEmpty();
  }

  @Test
  void upgradeAndRepartitioningAboveTheTaskLimitLeaveTheJobRunning() {
    // Only a stage that an upgrade adds gets the default partition count.
    Map<String, Integer> stageCounts = Map.of("lines", 1, "parse", 1, "sum", 1, "sums", 1);
    cluster.awaitResult(
        cluster.admin.deployJob(
            JOB, JAR, new DeployOptions(Map.of(), Optional.of(4096), stageCounts, true, Map.of())));

    assertFailure(
        cluster.upgradeJob(Map.of("hasGrandTotal", "true")),
        AdminErrors.INVALID_REQUEST,
        "768 per node");
    assertFailure(
        cluster.admin.repartitionJob(JOB, Optional.of(4096), Map.of()),
        AdminErrors.INVALID_REQUEST,
        "768 per node");

    cluster.awaitResult(cluster.sendLines("x,1"));
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("x", 1L));
  }

  @Test
  void jarAndStateSurviveRestartOfAllNodes() {
    deployAndSend("x,1");

    Stream.of("a", "b", "c").forEach(cluster::restartNode);
    cluster.awaitResult(cluster.sendLines("x,2"));

    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("x", 3L));
  }

  @Test
  void stoppedJobStaysReadableAndResumesWithItsState() {
    deployAndSend("x,1");

    cluster.awaitResult(cluster.admin.changeJob(JOB, ChangeJob.Action.STOP));
    assertThat(cluster.getJob().state()).isEqualTo("stopped");
    assertThat(cluster.readTotals("sums")).isEqualTo(Map.of("x", 1L));
    assertFailure(
        cluster.admin.flushJob(JOB, Duration.ofSeconds(5)), AdminErrors.INVALID_REQUEST, "stopped");

    cluster.awaitResult(cluster.admin.changeJob(JOB, ChangeJob.Action.RESUME));
    cluster.awaitResult(cluster.sendLines("x,2"));
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("x", 3L));
  }

  @Test
  void resumeThroughANodeThatHasNotSeenTheStopTakesEffect() {
    deployAndSend("x,1");
    cluster.awaitResult(
        cluster.admin.changeNode("c", ChangeNode.Action.DRAIN, Duration.ofMinutes(1)));
    cluster.simulator.runFor(Duration.ofSeconds(5));
    Peer laggingNode = cluster.getProcess("c").getAddress();
    SimulatedProcess client = cluster.simulator.startClient(Permission.ADMIN);
    AdminClient laggingAdmin = new AdminClient(client, new Messenger(client), List.of(laggingNode));
    Stream.of("a", "b")
        .forEach(
            id ->
                cluster
                    .simulator
                    .getNetwork()
                    .blockLink(cluster.getProcess(id).getAddress(), laggingNode));
    cluster.admin.changeJob(JOB, ChangeJob.Action.STOP);
    cluster.simulator.runFor(Duration.ofMillis(200));
    cluster.simulator.schedule(
        TimeUnit.MILLISECONDS.toNanos(200), cluster.simulator.getNetwork()::heal);

    cluster.awaitResult(laggingAdmin.changeJob(JOB, ChangeJob.Action.RESUME));

    assertThat(cluster.getJob().state()).isEqualTo("running");
  }

  @Test
  void exceededMetadataLimitIsReportedInsteadOfRetried() {
    assertFailure(
        cluster.deployJob(Map.of("factor", "0".repeat(2 << 20))),
        JobCatalog.JOB_CONFLICT,
        "shorten the job's parameters");
  }

  @Test
  void upgradeThatExceedsAMetadataLimitIsReportedInsteadOfRetried() {
    deployAndSend("x,1");

    assertFailure(
        cluster.upgradeJob(Map.of("factor", "0".repeat(1 << 20))),
        AdminErrors.INVALID_JOB,
        "shorten the job's parameters");
  }

  @Test
  void jobAtTheMetadataLimitCanStillBeUpgraded() {
    DeployOptions unfused =
        new DeployOptions(Map.of(), Optional.of(3), Map.of("lines", 1, "parse", 3), true, Map.of());
    cluster.awaitResult(cluster.admin.deployJob(JOB, AdminCluster.JAR, unfused));
    cluster.awaitResult(cluster.sendLines("x,1"));
    cluster.flushAndReadTotals();
    // Finds the longest parameter, within 32 bytes.
    int length = (1 << 20) - 8192;
    for (int step = 4096; step >= 32; step /= 2) {
      length +=
          cluster.awaitResult(
                  upgradeWithLongParameter(length + step)
                      .handle((value, failure) -> failure == null))
              ? step
              : 0;
    }

    // A change that fuses stages adds a plan to the metadata, and splits do not.
    assertFailure(
        cluster.admin.repartitionJob(JOB, Optional.of(2), Map.of()),
        JobCatalog.JOB_CONFLICT,
        "shorten the job's parameters");
    assertThat(cluster.getJob().state()).isEqualTo("running");
    cluster.awaitResult(cluster.admin.repartitionJob(JOB, Optional.empty(), Map.of("parse", 2)));
    cluster.awaitResult(upgradeWithLongParameter(length - 1));
    cluster.awaitResult(cluster.upgradeJob(Map.of("factor", "1")));
    cluster.awaitResult(cluster.admin.repartitionJob(JOB, Optional.of(2), Map.of()));

    cluster.awaitResult(cluster.sendLines("x,2"));
    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("x", 3L));
  }

  @Test
  void delayedRepeatOfADeployDoesNotRecreateTheDeletedJob() {
    deployAndSend("x,1");
    cluster.awaitResult(cluster.admin.changeJob(JOB, ChangeJob.Action.DELETE));
    Messenger client = new Messenger(cluster.simulator.startClient(Permission.ADMIN));
    Peer server = cluster.getProcess("a").getAddress();
    long timeoutNanos = AdminCluster.TIMEOUT.toNanos();
    DeployJob repeat =
        new DeployJob(/* operationId= */ 7, /* minJobId= */ 1, JOB, DeployOptions.DEFAULT);

    cluster.awaitResult(
        client.call(
            server,
            new UploadChunk(repeat.operationId(), JAR.length(), 0, JAR),
            UploadChunk.Receipt.class,
            timeoutNanos));
    assertFailure(
        client.call(server, repeat, Operation.Progress.class, timeoutNanos),
        AdminErrors.CONCURRENT_CHANGE,
        "deleted");

    assertThat(cluster.getStatus().jobs()).isEmpty();
  }

  @Test
  void jobOfADeletedNameStartsEmpty() {
    deployAndSend("x,1");

    cluster.awaitResult(cluster.admin.changeJob(JOB, ChangeJob.Action.DELETE));
    assertFailure(
        cluster.admin.changeJob(JOB, ChangeJob.Action.STOP), AdminErrors.UNKNOWN_JOB, JOB);
    deployAndSend("x,2");

    assertThat(cluster.readTotals("sums")).isEqualTo(Map.of("x", 2L));
  }

  @Test
  void upgradeFixesSuspendedTaskAndKeepsStateAndParameters() {
    cluster.awaitResult(cluster.deployJob(Map.of("factor", "2")));
    cluster.awaitResult(cluster.sendLines("x,1"));
    CompletableFuture<Void> poisonRecord = cluster.sendLines("x,ff");
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getJob().stallCause()).contains("parse", "NumberFormatException");

    cluster.awaitResult(
        cluster
            .admin
            .changeJob(JOB, ChangeJob.Action.RESUME)
            .exceptionally(suspendedAgain -> null));
    assertThat(cluster.getJob().tasks()).filteredOn(task -> task.epoch() == 2).hasSize(1);

    cluster.awaitResult(cluster.upgradeJob(Map.of("radix", "16")));
    cluster.awaitResult(poisonRecord);

    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("x", 2 * (1 + 255L)));
    assertThat(cluster.getJob().stallCause()).isNull();
  }

  @Test
  void aDeadLetterParameterPassesAPoisonRecordUntilItIsDisabled() {
    deployAndSend("x,1");
    CompletableFuture<Void> poisonRecord = cluster.sendLines("x,ff", "x,2");
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(poisonRecord).isNotDone();

    cluster.awaitResult(cluster.upgradeJob(Map.of("gtflow.dead-letters.parse", "true")));
    cluster.awaitResult(poisonRecord);
    cluster.awaitResult(cluster.upgradeJob(Map.of("gtflow.dead-letters.parse", "false")));

    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("x", 3L));
    assertThat(cluster.readSink("parse-dead-letters", DeadLetter.class))
        .extracting(DeadLetter::record)
        .containsExactly("x,ff");
    cluster.sendLines("x,ff");
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getJob().stallCause()).contains("parse", "NumberFormatException");
  }

  @Test
  void longStageNameIsShortenedInItsDeadLetterSink() {
    String stageName = "p".repeat(64);
    cluster.awaitResult(cluster.deployJob(Map.of("parser", stageName)));

    cluster.awaitResult(
        cluster.upgradeJob(Map.of(DeadLetter.PARAMETER_PREFIX + stageName, "true")));
    cluster.awaitResult(cluster.sendLines("x,ff", "x,1"));

    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("x", 1L));
    assertThat(cluster.readSink("p".repeat(42) + "-99b9c000-dead-letters", DeadLetter.class))
        .extracting(DeadLetter::record)
        .containsExactly("x,ff");
  }

  @Test
  void upgradeThatDropsStateLeavesTheJobUntouched() {
    deployAndSend("x,1");

    assertFailure(cluster.upgradeJob(Map.of("stage", "renamed")), AdminErrors.DATA_LOSS, "sum");

    assertThat(cluster.getJob().tasks()).extracting(TaskSummary::epoch).containsOnly(1L);
  }

  @Test
  void upgradeAddsATaskGroupBetweenTwoRepartitionings() {
    deployAndSend("x,1");
    cluster.awaitResult(cluster.admin.repartitionJob(JOB, Optional.of(2), Map.of()));

    cluster.awaitResult(cluster.upgradeJob(Map.of("hasGrandTotal", "true")));
    cluster.awaitResult(cluster.sendLines("x,2", "y,4"));
    cluster.awaitResult(cluster.admin.repartitionJob(JOB, Optional.of(4), Map.of()));
    cluster.awaitResult(cluster.sendLines("x,8"));

    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("x", 11L, "y", 4L));
    assertThat(cluster.readTotals("grand-totals")).isEqualTo(Map.of("all", 14L));
  }

  @Test
  void drainedNodeHasNoTasks() {
    deployAndSend("x,1");

    cluster.awaitResult(
        cluster.admin.changeNode("a", ChangeNode.Action.DRAIN, Duration.ofMinutes(1)));

    assertThat(cluster.getJob().tasks()).extracting(TaskSummary::node).containsOnly("b", "c");
  }

  @Test
  void statusWorksWithFirstServerPausedAndWithoutAMajority() {
    deployAndSend("x,1");

    cluster.getProcess("a").pause();
    cluster.simulator.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getStatus().tolerance()).isEqualTo(new ClusterStatus.FaultTolerance(1, 0));
    assertThat(cluster.getStatus().nodes())
        .extracting(ClusterStatus.NodeSummary::state)
        .containsExactly("down", "up", "up");

    cluster.getProcess("b").kill();
    cluster.simulator.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getStatus().warnings()).first().asString().contains("majority");
  }

  private CompletableFuture<Void> upgradeWithLongParameter(int length) {
    return cluster.upgradeJob(Map.of("factor", "0".repeat(length) + "1"));
  }

  private void deployAndSend(String line) {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.awaitResult(cluster.sendLines(line));
    cluster.flushAndReadTotals();
  }

  private void assertFailure(
      CompletableFuture<?> request, String expectedCode, String expectedText) {
    Throwable cause = cluster.awaitResult(request.handle((value, failure) -> failure));
    assertThat(cause).hasMessageContaining(expectedText);
    assertThat(RequestException.from(cause).getCode()).isEqualTo(expectedCode);
  }
}
