package dev.gtflow.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftScenarioTest {
  private static RaftCluster startCluster(long seed, int serverCount, int bootstrapCount) {
    RaftCluster cluster =
        new RaftCluster(
            new Simulator(seed), RaftCluster.DEFAULT_SETTINGS, serverCount, bootstrapCount);
    cluster.servers.forEach(SimulatedVoter::ensureRunning);
    cluster.commitBatch();
    return cluster;
  }

  private static List<SimulatedVoter> listFollowers(RaftCluster cluster) {
    SimulatedVoter leader = cluster.awaitLeader();
    return cluster.shuffleServers().stream().filter(server -> server != leader).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 6})
  void halfOfTheVotersCommitsNothing(int voterCount) {
    RaftCluster cluster = startCluster(1, voterCount, voterCount);
    listFollowers(cluster)
        .subList(0, voterCount / 2)
        .forEach(server -> server.getProcess().pause());

    CompletableFuture<Void> commit = cluster.proposeBatch(cluster.awaitLeader());
    cluster.simulator.runFor(Duration.ofSeconds(4));

    assertThat(commit).isCompletedExceptionally();
    assertThat(cluster.listLeaders()).isEmpty();
  }

  @Test
  void leaderRemovesItselfAndTransfersLeadership() {
    RaftCluster cluster = startCluster(1, 3, 3);
    List<SimulatedVoter> followers = listFollowers(cluster);

    cluster.changeVoters(followers);
    cluster.simulator.runFor(Duration.ofMillis(600));

    assertThat(cluster.listLeaders()).singleElement().isIn(followers);
  }

  @Test
  void unreachableLearnersDoNotRaiseTheQuorum() {
    RaftCluster cluster = startCluster(1, 3, 1);
    listFollowers(cluster).forEach(server -> server.getProcess().pause());
    Leader leader = cluster.awaitLeader().findLeaderRole().orElseThrow();

    leader.setTargetVoters(RaftCluster.listVoters(cluster.servers));
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(cluster.commitBatch()).isLessThan(Duration.ofMillis(100));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void commitSurvivesRestartWithUndetectedOldCopyOfOneDisk(int seed) {
    RaftCluster cluster = startCluster(seed, 3, 3);
    SimulatedVoter leader = cluster.awaitLeader();
    listFollowers(cluster).get(0).getProcess().kill();
    SimulatedDisk oldCopy = leader.disk.copy();
    cluster.commitBatch();
    RaftEntry committed = leader.getStore().getLog().getEntry(leader.getCommitIndex());

    cluster.servers.forEach(server -> server.getProcess().kill());
    cluster.simulator.runFor(Duration.ofSeconds(1));
    leader.disk = oldCopy;
    cluster.servers.forEach(SimulatedVoter::ensureRunning);
    cluster.commitBatch();

    assertThat(cluster.awaitLeader().getStore().getLog().getEntry(committed.index()))
        .isEqualTo(committed);
  }
}
