package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.control.raft.RaftStatus;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.SimulatedNetwork;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two network partitions during the removal of one of an even number of servers. */
class EvenQuorumTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @ParameterizedTest
  @CsvSource({"4, 0", "4, 1", "4, 2", "6, 0"})
  void atMostOneHalfCommits(int serverCount, int removedIndex) {
    Simulator simulator = new Simulator(1);
    SimulatedNetwork network = simulator.getNetwork();
    Workload workload =
        new Workload(
            simulator,
            ClusterShape.createDefault(serverCount - 1, ControlSettings.DEFAULT_FAILURE_TIMEOUT));
    SimulatedCluster cluster = workload.getCluster();
    workload.awaitCommand();
    cluster.addServer();
    workload.runFor(Duration.ofSeconds(5));
    SimulatedNode oldLeader = cluster.findController().orElseThrow();
    List<SimulatedNode> servers = new ArrayList<>(cluster.getServers());
    servers.remove(oldLeader);
    SimulatedNode removed = servers.get(removedIndex);

    workload
        .getAdmin()
        .changeNode(removed.getId(), ChangeNode.Action.REMOVE, Duration.ofMinutes(10));
    assertThat(simulator.runUntil(() -> getStatus(oldLeader).isChangingVoters(), TIMEOUT)).isTrue();
    network.isolate(oldLeader.getAddress());
    assertThat(
            simulator.runUntil(
                () -> servers.stream().anyMatch(server -> getStatus(server).hasLeaderRole()),
                TIMEOUT))
        .isTrue();
    // The successor and the removed server are in the first half, and the old leader in the second.
    servers.sort(
        Comparator.comparing((SimulatedNode server) -> !getStatus(server).hasLeaderRole())
            .thenComparing(server -> server != removed));
    servers.add(oldLeader);
    List<Peer> addresses = servers.stream().map(SimulatedNode::getAddress).toList();
    network.heal();
    network.partition(
        addresses.subList(0, serverCount / 2), addresses.subList(serverCount / 2, serverCount));
    List<CompletableFuture<JobInfo>> commands =
        List.of(restartTasks(servers.get(0)), restartTasks(oldLeader));
    workload.runFor(Duration.ofSeconds(15));

    assertThat(commands).filteredOn(CompletableFuture::isDone).hasSizeLessThan(2);
    network.heal();
    workload.finishInput(Duration.ofSeconds(120));
    workload.verifyStoredOutput();
  }

  private static RaftStatus getStatus(SimulatedNode server) {
    return server.getNode().getControl().findRaftStatus().orElseThrow();
  }

  private static CompletableFuture<JobInfo> restartTasks(SimulatedNode server) {
    ControlPlane control = server.getNode().getControl();
    JobInfo job = control.getClusterView().getJobs().iterator().next();
    return control.getJobCatalog().updateJob(job, /* restartTasks= */ true);
  }
}
