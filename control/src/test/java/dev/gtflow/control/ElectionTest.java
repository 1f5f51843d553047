package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who is a candidate after a leader's loss, and how soon the winner finds the other failures. */
class ElectionTest {
  private final TestCluster cluster = TestCluster.startCluster(1, 5, 0);
  private final TestNode leader = cluster.getLeader();

  @Test
  void firstCandidateWinsAlthoughTwoVotersNoticeTheLossAfterItsRequest() {
    TestCluster reference = TestCluster.startCluster(1, 5, 0);
    reference.getLeader().getProcess().kill();
    String firstCandidateId = reference.getLeader().id;
    List<TestNode> lateVoters =
        cluster.listFollowers().stream()
            .filter(node -> !node.id.equals(firstCandidateId))
            .limit(2)
            .toList();
    lateVoters.forEach(
        voter -> cluster.simulator.getNetwork().blockLink(leader.address, voter.address));

    leader.getProcess().kill();
    cluster.simulator.runFor(Duration.ofMillis(40));
    cluster.simulator.getNetwork().heal();
    lateVoters.forEach(
        voter -> voter.getControl().getFailureReporter().reportUnresponsive(leader.id));

    assertThat(cluster.getLeader().id).isEqualTo(firstCandidateId);
  }

  @Test
  void serverThatDisconnectedWithTheLeaderCostsLessThanOneTimeout() {
    var job = cluster.createJob("job", 5);
    TestNode follower = cluster.listFollowers().get(0);
    cluster.nodes.forEach(
        node -> node.getControl().getFailureReporter().reportUnresponsive(follower.id));
    cluster.simulator.runFor(Duration.ofSeconds(1));

    leader.getProcess().kill();
    follower.getProcess().kill();
    cluster.simulator.getNetwork().isolate(follower.address);

    assertThat(cluster.waitUntilOwned(job, cluster.listActiveNodes()))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void restartedLeaderDoesNotStandFirst() {
    leader.getProcess().kill();
    TestNode successor = cluster.getLeader();
    leader.startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(3));

    successor.getProcess().kill();

    assertThat(cluster.getLeader()).isNotSameAs(leader);
  }

  @Test
  void electionInLargeClusterNeedsNoNewConnection() {
    TestCluster large = TestCluster.startCluster(1, 64, 0);
    large.simulator.runFor(Duration.ofSeconds(7));
    large.simulator.getNetwork().setConnectCost(Duration.ZERO, Duration.ofHours(1));

    for (int count = 0; count < 8; count++) {
      large.getLeader().getProcess().kill();
      Duration election =
          large.waitUntil(
              "a leader",
              () ->
                  large.listActiveNodes().stream().anyMatch(node -> node.getControl().isLeader()));
      assertThat(election).isLessThan(Duration.ofSeconds(1));
      large.simulator.runFor(Duration.ofSeconds(3));
    }
  }

  @Test
  void voterThatLacksCommittedEntriesDoesNotStand() {
    TestCluster large = TestCluster.startCluster(1, 60, 0);
    TestNode voter = large.listFollowers().get(0);
    large
        .simulator
        .getNetwork()
        .partition(List.of(large.getLeader().address), List.of(voter.address));
    large.createJob("job", 1);
    large.simulator.runFor(Duration.ofSeconds(5));
    long frameCount = voter.getProcess().getFrameCount();

    // One campaign is 59 requests within the same instant.
    for (int step = 0; step < 100; step++) {
      large.simulator.runFor(Duration.ofMillis(100));
      assertThat(voter.getProcess().getFrameCount() - frameCount).isLessThan(59);
      frameCount = voter.getProcess().getFrameCount();
    }
  }
}
