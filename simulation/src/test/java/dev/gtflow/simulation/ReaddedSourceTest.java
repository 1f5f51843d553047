package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.server.relay.RelayClient;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReaddedSourceTest {
  private final Simulator simulator = new Simulator(1);
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          (pipeline, parameters) -> {
            String name = parameters.getString("source", "in");
            pipeline.readLines(name).writeTo(name + "-out", Guarantee.unordered().exactlyOnce());
          },
          new DeployOptions(Map.of(), Optional.of(2), Map.of(), true, Map.of()));

  @Test
  void readdedSourceOfAStoppedJobForgetsItsHttpPositions() {
    for (int round = 0; round < 3; round++) {
      waitFor(postLines("gateway", 0, "a\nb"));
      waitFor(job.startChange(ChangeJob.Action.STOP));
      waitFor(job.startChange(ChangeJob.Action.RESUME));
      waitFor(postLines("gateway", 0, "a\nb"));
      job.flushChannels();

      assertThat(job.readSink("in-out", Codecs.STRING)).containsExactlyInAnyOrder("a", "b");
      assertThat(job.getSummary().warnings()).isEmpty();

      stopJobAndReaddSource();
      waitFor(job.startChange(ChangeJob.Action.RESUME));
    }
  }

  @Test
  void migrationsLeaveOneTaskForAllEarlierGenerations() {
    for (int count = 0; count < 34; count++) {
      waitFor(job.startUpgradeWithDataLoss(Map.of("source", count % 2 == 0 ? "other" : "in")));
    }

    simulator.runFor(Duration.ofSeconds(20));

    assertThat(job.getSummary().systemTasks())
        .extracting(task -> task.stages().get(0))
        .containsOnlyOnce("(sealed logs)")
        .doesNotContain("(retired)");
  }

  @Test
  void clientsThatMissTheRemovalFail() {
    waitFor(job.startRepartition(Optional.of(3), Map.of()));
    SimulatedProcess client = job.getCluster().startClient(Permission.ADMIN);
    ClusterConnection connection = job.getCluster().connect(client);
    AsyncReader reader =
        new AsyncReader(connection, "job", "in-out", new ReaderOptions(true, Optional.empty()));
    AsyncProducer producer = new AsyncProducer(connection, "job", "in", ProducerOptions.DEFAULT);
    waitFor(CompletableFuture.allOf(reader.whenOpen(), producer.whenOpen()));

    client.pause();
    waitFor(job.startUpgradeWithDataLoss(Map.of("source", "other")));
    waitFor(job.startUpgradeWithDataLoss(Map.of("source", "in")));
    client.resume();

    assertThatThrownBy(() -> waitFor(reader.readNext())).hasMessageContaining("added again");
    assertThatThrownBy(() -> waitFor(producer.whenClosed())).hasMessageContaining("added again");
  }

  @Test
  void sourceReaddedByThePreviousReleaseRefusesOnlyRepeatsOfEarlierRecords() {
    readdSourceAtLevel2();

    for (int round = 0; round < 3; round++) {
      assertThatThrownBy(() -> waitFor(postLines("gateway", 0, "a\nb")))
          .hasMessageContainingAll("added again", "new producer id", "replay=true");
      assertThatThrownBy(() -> waitFor(postLines("gateway", 1, "b\nc")))
          .hasMessageContaining("added again");
      waitFor(postLines("gateway", 2, "c"));
      waitFor(postLines("gateway-2", 0, "a\nb"));
      waitFor(job.startChange(ChangeJob.Action.STOP));
      waitFor(job.startChange(ChangeJob.Action.RESUME));
    }
    job.flushChannels();

    assertThat(job.readSink("in-out", Codecs.STRING)).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  @KnownIssue(
      title = "A source that revision 72fef351 added again can skip HTTP input",
      failurePattern = "next sequence")
  void sourceReaddedByThePreviousReleaseForgetsItsHttpPositions() {
    readdSourceAtLevel2();

    assertThat(simulator.await(postLines("gateway", 0, ""), DeployedJob.TIMEOUT))
        .as("next sequence")
        .isZero();
  }

  @Test
  void statusNamesTheRemedyForASourceReaddedByThePreviousRelease() {
    readdSourceAtLevel2();
    assertThat(job.getSummary().warnings())
        .singleElement()
        .asString()
        .contains("source \"in\"", "new producer id");

    waitFor(postLines("gateway-2", 0, "a\nb"));
    job.flushChannels();
    assertThat(job.readSink("in-out", Codecs.STRING)).containsExactlyInAnyOrder("a", "b");

    stopJobAndReaddSource();
    assertThat(job.getSummary().warnings()).isEmpty();
  }

  private void stopJobAndReaddSource() {
    waitFor(job.startChange(ChangeJob.Action.STOP));
    waitFor(job.startUpgradeWithDataLoss(Map.of("source", "other")));
    waitFor(job.startUpgradeWithDataLoss(Map.of("source", "in")));
  }

  /** Leaves the definition as the previous release stored it. */
  private void readdSourceAtLevel2() {
    waitFor(postLines("gateway", 0, "a\nb"));
    stopJobAndReaddSource();
    var node = job.getCluster().findController().orElseThrow().getNode();
    ControlPlane control = node.getControl();
    JobInfo stopped = control.getClusterView().findJob("job").orElseThrow();
    Bytes definition =
        JobDefinitions.encodeDefinition(JobDefinitions.decodeDefinition(stopped), FormatLevel.V2);
    JobInfo replacement = stopped.withContent(stopped.state(), stopped.groups(), definition);
    waitFor(
        CompletableFuture.supplyAsync(
                () -> control.getJobCatalog().updateJob(replacement, /* restartTasks= */ true),
                node.getConnection().getLoop())
            .thenCompose(update -> update));
    waitFor(job.startChange(ChangeJob.Action.RESUME));
  }

  private void waitFor(CompletableFuture<?> operation) {
    simulator.await(operation, DeployedJob.TIMEOUT);
  }

  private CompletableFuture<Long> postLines(String producerId, long sequence, String text) {
    WireWriter body = new WireWriter();
    text.lines().forEach(body::writeString);
    return job.getCluster()
        .getNodes()
        .get(0)
        .getNode()
        .getConnection()
        .watchRoutes("job")
        .whenResolved()
        .thenCompose(
            routes ->
                RelayClient.submitRecords(
                    routes,
                    routes.getSource("in"),
                    producerId,
                    new NumberedRecords(sequence, (int) text.lines().count(), body.toBytes()),
                    /* isReplay= */ false));
  }
}
