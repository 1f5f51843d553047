package dev.gtflow.control;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ScaleTest {
  private static final Duration SEND_COST = Duration.ofNanos(225_000);
  private static final Duration RECEIVE_COST = Duration.ofNanos(150_000);

  @Test
  void runsOneTaskOnEachOf400NodesWithTwoIdleFramesPerSecond() {
    TestCluster cluster = TestCluster.startCluster(1, 5, 395);
    JobInfo job = cluster.createJob("job", 300, 100);
    assertThat(cluster.listTaskCounts()).containsOnly(1);

    cluster.simulator.runFor(Duration.ofSeconds(5));
    long framesBefore = cluster.simulator.getNetwork().getFrameCount();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.simulator.getNetwork().getFrameCount() - framesBefore).isLessThan(8200);

    List<TestNode> victims = cluster.nodes.subList(300, 400);
    victims.forEach(node -> node.getProcess().kill());
    assertThat(cluster.waitUntilOwned(job, cluster.listActiveNodes()))
        .isLessThan(Duration.ofMillis(300));
    assertThat(cluster.listTaskCounts()).containsOnly(1, 2);
    List<Long> epochs = cluster.listEpochs(job);
    victims.forEach(TestNode::startProcess);
    cluster.simulator.runFor(Duration.ofSeconds(7));
    assertThat(cluster.listEpochs(job)).as("epochs during the replay").isEqualTo(epochs);
    cluster.simulator.runFor(Duration.ofSeconds(8));
    assertThat(cluster.listTaskCounts()).containsOnly(1);
  }

  @Test
  void exitedServersAddNoFramesAtTheLeader() {
    TestCluster cluster = TestCluster.startCluster(1, 201, 0);
    SimulatedProcess leader = cluster.getLeader().getProcess();
    cluster.listFollowers().subList(0, 90).forEach(node -> node.getProcess().kill());
    cluster.simulator.runFor(Duration.ofSeconds(5));

    long framesBefore = leader.getFrameCount();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    // 20 heartbeats, each answered by the relays of at most 13 rows.
    assertThat(leader.getFrameCount() - framesBefore).isBetween(20L * 13, 20L * 2 * 13);
  }

  /** {@code -DvoterCount=1000} runs the full size, which needs a heap of 2 GiB. */
  @Test
  void largeGroupSurvivesLossOfLeaderAnd45Percent() {
    int voterCount = Integer.getInteger("voterCount", 300);
    TestCluster cluster = new TestCluster(Integer.getInteger("firstSeed", 0), voterCount, 0);
    cluster.simulator.getNetwork().setFrameCost(SEND_COST, RECEIVE_COST);
    cluster
        .simulator
        .getNetwork()
        .setConnectCost(Duration.ofMillis(3), Duration.ofMillis(3L * voterCount));
    RandomGenerator random = cluster.simulator.createRandom();
    cluster.nodes.forEach(
        node ->
            cluster.simulator.schedule(random.nextLong(SECONDS.toNanos(10)), node::startProcess));
    cluster.simulator.runFor(Duration.ofSeconds(10));
    Duration startup = cluster.waitUntilConnected().plusSeconds(10);
    long startupFrameCount = cluster.simulator.getNetwork().getFrameCount();
    JobInfo job = cluster.createJob("job", 750, 250);

    cluster.simulator.runFor(Duration.ofSeconds(5));
    SimulatedProcess leader = cluster.getLeader().getProcess();
    long framesBefore = leader.getFrameCount();
    cluster.simulator.runFor(Duration.ofSeconds(9));
    Duration busyPerSecond =
        SEND_COST
            .plus(RECEIVE_COST)
            .multipliedBy(leader.getFrameCount() - framesBefore)
            .dividedBy(2 * 9);

    leader.kill();
    Duration leaderFailover = cluster.waitUntilOwned(job, cluster.listActiveNodes());
    cluster.getLeader().getProcess().losePower();
    List<TestNode> survivors = new ArrayList<>(cluster.listActiveNodes());
    while (survivors.size() > voterCount * 55 / 100) {
      survivors.remove(random.nextInt(survivors.size())).getProcess().losePower();
    }
    Duration massFailover = cluster.waitUntilOwned(job, survivors);

    System.out.printf(
        "%d voters: ready %s after %d frames, leader busy %s per second, leader failover %s, 45%% failover %s%n",
        voterCount, startup, startupFrameCount, busyPerSecond, leaderFailover, massFailover);
    assertThat(busyPerSecond).isLessThan(Duration.ofMillis(500));
    assertThat(leaderFailover).isLessThan(Duration.ofSeconds(10));
    assertThat(massFailover).isLessThan(Duration.ofSeconds(22));
    assertThat(cluster.getLeader().getView().getNodes())
        .filteredOn(NodeInfo::isRunning)
        .hasSameSizeAs(survivors);
  }
}
