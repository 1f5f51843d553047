package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.TaskLoad;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResidentStateTest {
  private static AdminCluster deployLargeState(long limitGibibytes) {
    AdminCluster cluster = new AdminCluster(1);
    for (String nodeId : List.of("a", "b", "c")) {
      cluster.restartNode(nodeId, new NodeProfile("", 1, limitGibibytes << 30));
      cluster.simulator.runFor(Duration.ofSeconds(10));
      ControlPlane control = cluster.getNode(nodeId).getControl();
      control.setHealthSources(
          () -> CompletableFuture.completedFuture(true),
          () ->
              control.getClusterView().getLocalAssignments().stream()
                  .filter(owner -> owner.task().groupId() <= 1)
                  .map(owner -> new TaskLoad(owner.task(), owner.epoch(), 0, 0, 0, 0, 1500L << 20))
                  .toList());
    }
    cluster.awaitResult(cluster.deployJob(Map.of()));
    return cluster;
  }

  @Test
  void refusesATaskWhoseResidentStateFitsOnNoNode() {
    AdminCluster cluster = deployLargeState(2);
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(
            () ->
                cluster.awaitResult(
                    cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(1), Map.of())))
        .hasMessageContaining("does not fit on any node");
  }

  @Test
  void aFailureIsNotToleratedIfTheOthersCannotHoldTheResidentState() {
    AdminCluster cluster = deployLargeState(3);
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getStatus().tolerance().present()).isZero();
    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.contains("could not hold"));
  }
}
