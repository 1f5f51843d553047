package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ServerRemovalTest {
  private final Workload workload =
      new Workload(
          new Simulator(1), ClusterShape.createDefault(5, ControlSettings.DEFAULT_FAILURE_TIMEOUT));
  private final SimulatedCluster cluster = workload.getCluster();
  private final List<SimulatedNode> servers = List.copyOf(cluster.getServers());

  @Test
  void aRemovalThatLeavesNoMajorityIsRefusedAndSucceedsAfterTheRestarts() {
    workload.awaitCommand();
    CompletableFuture<Void> killed = new CompletableFuture<>();
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    CompletableFuture<Void> removal =
        ServerRemoval.removeServer(
            cluster,
            servers.get(0),
            () -> {
              requests.add(0, killed.thenCompose(unused -> requestRemoval()));
              return requests.get(0);
            });
    servers.subList(3, 5).forEach(server -> server.getProcess().kill());
    workload.runFor(Duration.ofSeconds(5));
    killed.complete(null);
    workload.runFor(Duration.ofSeconds(5));
    assertThat(requests).singleElement().matches(CompletableFuture::isCompletedExceptionally);
    assertThat(removal).isNotDone();

    servers.forEach(SimulatedNode::ensureRunning);
    workload.awaitOperation("the removal", removal);

    assertThat(requests).hasSize(2);
    assertThat(servers.get(1).getNode().getControl().getClusterView().getServers()).hasSize(4);
  }

  @Test
  void aRefusalIsAFailureIfAMajorityKeptRunning() {
    CompletableFuture<Void> answer = new CompletableFuture<>();
    CompletableFuture<Void> removal =
        ServerRemoval.removeServer(cluster, servers.get(0), () -> answer);
    servers.subList(0, 2).forEach(server -> server.getProcess().kill());

    answer.completeExceptionally(new RequestException(NodeCatalog.NODE_CONFLICT, "no majority"));

    assertThat(removal).isCompletedExceptionally();
  }

  @Test
  void aRefusalIsRightIfOnlyTheLeavingServerGivesItsSideAMajority() {
    CompletableFuture<Void> answer = new CompletableFuture<>();
    Iterator<CompletableFuture<Void>> answers =
        List.of(answer, new CompletableFuture<Void>()).iterator();
    CompletableFuture<Void> removal =
        ServerRemoval.removeServer(cluster, servers.get(0), answers::next);
    cluster.recordPartition(servers.subList(0, 3));

    answer.completeExceptionally(new RequestException(NodeCatalog.NODE_CONFLICT, "no majority"));

    assertThat(removal).isNotDone();
  }

  private CompletableFuture<Void> requestRemoval() {
    return workload
        .getAdmin()
        .changeNode(servers.get(0).getId(), ChangeNode.Action.REMOVE, Duration.ofMinutes(1));
  }
}
