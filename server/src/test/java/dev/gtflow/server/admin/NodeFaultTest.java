package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault of a node moves its tasks, and only a fault of the job suspends them. */
class NodeFaultTest {
  private static final String[] LINES =
      IntStream.range(0, 30).mapToObj(index -> "key" + index + ",1").toArray(String[]::new);

  private final AdminCluster cluster = new AdminCluster(1);

  @ParameterizedTest
  @CsvSource({"a, false", "c, false", "a, true", "ab, true"})
  void failureOnSomeNodesMovesTheTask(String failingNodes, String isDiskError) {
    cluster.awaitResult(
        cluster.deployJob(Map.of("failingNodes", failingNodes, "isDiskError", isDiskError)));

    cluster.simulator.await(cluster.sendLines(LINES), Duration.ofSeconds(5));

    assertThat(cluster.flushAndReadTotals().values()).hasSize(LINES.length).containsOnly(1L);
  }

  @Test
  void failureOnTwoHealthyNodesSuspendsTheTask() {
    cluster.awaitResult(cluster.deployJob(Map.of("failingNodes", "abc")));
    cluster.sendLines("key,1");
    cluster.simulator.runFor(Duration.ofSeconds(60));

    List<TaskSummary> tasks = cluster.getJob().tasks();
    assertThat(tasks)
        .filteredOn(task -> task.state().equals("suspended"))
        .singleElement()
        .matches(task -> task.epoch() >= 2);
    cluster.simulator.runFor(Duration.ofSeconds(60));
    assertThat(cluster.getJob().tasks())
        .extracting(TaskSummary::epoch)
        .isEqualTo(tasks.stream().map(TaskSummary::epoch).toList());
    assertThat(cluster.getJob().stallCause()).contains("example/Missing");
  }

  @Test
  void suspendedTaskKeepsItsCauseAndRunsNoJobCodeOnItsNextOwners() {
    AtomicInteger callCount = new AtomicInteger();
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("lines")
                .map(
                    "parse",
                    Codecs.ofRecord(SumJob.Sum.class),
                    line -> {
                      if (callCount.incrementAndGet() == 1) {
                        throw new IllegalStateException("injected failure");
                      }
                      return new SumJob.Sum(line.toString(), 1);
                    })
                .writeTo("sums", Guarantee.unordered().exactlyOnce());
    AdminCluster failing = new AdminCluster(1, TaskSettings.DEFAULT, simulator -> job);
    failing.awaitResult(failing.deployJob(Map.of()));
    CompletableFuture<Void> sent = failing.sendLines("key\u001b");
    failing.simulator.runFor(Duration.ofSeconds(5));

    for (String nodeId : List.of("a", "b", "c")) {
      failing.restartNode(nodeId);
      failing.simulator.runFor(Duration.ofSeconds(30));
      assertThat(failing.getJob().stallCause()).contains("injected failure on record key\\u001b");
    }

    assertThat(callCount).hasValue(1);
    failing.awaitResult(failing.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.RESUME));
    failing.awaitResult(sent);
    failing.restartNode("a");
    assertThat(failing.flushAndReadTotals()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void resumeLoadsNoFurtherCopyOfTheJob(long seed) {
    Set<Object> loadedCopies = new HashSet<>();
    Job job =
        (pipeline, parameters) -> {
          Object copy = new Object();
          pipeline
              .readLines("lines")
              .map(
                  "parse",
                  Codecs.ofRecord(SumJob.Sum.class),
                  line -> {
                    loadedCopies.add(copy);
                    throw new ExceptionInInitializerError("Tariffs lacks its file");
                  })
              .writeTo("sums", Guarantee.unordered().exactlyOnce());
        };
    AdminCluster failing = new AdminCluster(seed, TaskSettings.DEFAULT, simulator -> job);
    failing.awaitResult(failing.deployJob(Map.of(), Optional.of(3)));
    CompletableFuture<Void> sent = failing.sendLines("key");

    for (int resumeCount = 0; resumeCount < 6; resumeCount++) {
      failing.simulator.runFor(Duration.ofSeconds(20));
      assertThatThrownBy(
              () ->
                  failing.awaitResult(
                      failing.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.RESUME)))
          .hasMessageContaining("Tariffs");
    }

    assertThat(sent).isNotDone();
    assertThat(loadedCopies).as("at most one copy for each node").hasSizeBetween(1, 3);
  }

  /** As in the JVM, a failed initializer is not repeated until the code is loaded again. */
  @Test
  @KnownIssue(
      title = "job resume does not repeat a failed class initializer",
      failurePattern = "Could not initialize class Tariffs")
  void resumeRepeatsAFailedClassInitializer() {
    AtomicBoolean isFileMissing = new AtomicBoolean(true);
    Job job =
        (pipeline, parameters) -> {
          AtomicBoolean hasInitializerFailed = new AtomicBoolean();
          pipeline
              .readLines("lines")
              .map(
                  "parse",
                  Codecs.ofRecord(SumJob.Sum.class),
                  line -> {
                    if (hasInitializerFailed.get()) {
                      throw new NoClassDefFoundError("Could not initialize class Tariffs");
                    }
                    if (isFileMissing.get()) {
                      hasInitializerFailed.set(true);
                      throw new ExceptionInInitializerError("Tariffs lacks its file");
                    }
                    return new SumJob.Sum(line.toString(), 1);
                  })
              .writeTo("sums", Guarantee.unordered().exactlyOnce());
        };
    AdminCluster failing = new AdminCluster(1, TaskSettings.DEFAULT, simulator -> job);
    failing.awaitResult(failing.deployJob(Map.of()));
    CompletableFuture<Void> sent = failing.sendLines("key");
    failing.simulator.runFor(Duration.ofSeconds(20));
    assertThat(failing.getJob().stallCause()).contains("Tariffs");

    isFileMissing.set(false);
    failing.awaitResult(failing.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.RESUME));
    failing.simulator.runFor(Duration.ofSeconds(20));

    assertThat(failing.getJob().stallCause()).isNull();
    assertThat(sent).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void majorityRestartsBesideAServerWithAnUnwritableJournal(String faultyId) {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.awaitResult(cluster.sendLines(LINES));

    cluster
        .getProcess(faultyId)
        .getDisk()
        .failWritesIf(path -> path.startsWith("journal/checkpoint/"));
    List.of("a", "b", "c").forEach(cluster::restartNode);

    cluster.simulator.await(cluster.sendLines(LINES), Duration.ofSeconds(30));
    assertThat(cluster.flushAndReadTotals().values()).hasSize(LINES.length).containsOnly(2L);
  }

  @Test
  void clientThatCannotReachANodeMovesOnlyTheTasksOfItsJob() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.awaitResult(cluster.admin.deployJob("other", AdminCluster.JAR, DeployOptions.DEFAULT));
    cluster.simulator.runFor(Duration.ofSeconds(10));
    List<Long> epochs = listEpochs("other");
    SimulatedProcess client = cluster.simulator.startClient(Permission.READ);
    cluster
        .simulator
        .getNetwork()
        .partition(List.of(client.getAddress()), List.of(cluster.getProcess("c").getAddress()));

    ClusterConnection connection =
        new ClusterConnection(
            client, new Messenger(client), List.of(cluster.getProcess("a").getAddress()));
    AsyncReader reader =
        new AsyncReader(connection, AdminCluster.JOB, "sums", ReaderOptions.TO_END);

    assertThat(cluster.simulator.await(reader.readNext(), Duration.ofSeconds(30))).isEmpty();
    cluster.simulator.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getJob().tasks()).extracting(TaskSummary::node).doesNotContain("c");
    assertThat(listEpochs("other")).isEqualTo(epochs);
  }

  @Test
  void nodeWithAFullDiskHasNoTasksUntilItPassesItsCheck() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    SimulatedDisk disk = cluster.getProcess("c").getDisk();
    disk.setCapacityBytes(disk.getUsedBytes());

    for (int seconds : new int[] {5, 120}) {
      cluster.simulator.runFor(Duration.ofSeconds(seconds));
      assertThat(cluster.getJob().tasks()).extracting(TaskSummary::node).containsOnly("a", "b");
    }
    disk.setCapacityBytes(1L << 40);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getJob().tasks()).extracting(TaskSummary::node).contains("c");
  }

  @Test
  void aDrainThatTimesOutNamesTheJobWhoseTasksRemain() {
    cluster.awaitResult(cluster.deployJob(Map.of()));

    assertThatThrownBy(
            () ->
                cluster.awaitResult(
                    cluster.admin.changeNode("c", ChangeNode.Action.DRAIN, Duration.ofMillis(1))))
        .hasMessageContaining("job " + AdminCluster.JOB + " still has tasks on c");
  }

  private List<Long> listEpochs(String jobName) {
    return cluster.getStatus().findJob(jobName).orElseThrow().tasks().stream()
        .map(TaskSummary::epoch)
        .toList();
  }
}
