package dev.gtflow.control.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.Network;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * 1,000 voters with the costs of one-core machines: 375 us for a frame, and 10 ms at each end and
 * up to 3 s for a TLS connection. {@code -DfirstSeed} selects another seed.
 */
class RelayedRaftTest {
  private static final int VOTER_COUNT = 1000;

  private final Simulator simulator = new Simulator(Integer.getInteger("firstSeed", 0));

  private RaftCluster startCluster(int serverCount, int bootstrapCount) {
    simulator.getNetwork().setFrameCost(Duration.ofNanos(225_000), Duration.ofNanos(150_000));
    simulator.getNetwork().setConnectCost(Duration.ofMillis(10), Duration.ofSeconds(3));
    RaftCluster cluster =
        new RaftCluster(simulator, RaftCluster.DEFAULT_SETTINGS, serverCount, bootstrapCount);
    RandomGenerator random = simulator.createRandom();
    cluster.servers.forEach(
        server -> simulator.schedule(random.nextLong(SECONDS.toNanos(10)), server::ensureRunning));
    return cluster;
  }

  @Test
  void replacesLeaderOverOpenConnections() {
    RaftCluster cluster = startCluster(VOTER_COUNT, VOTER_COUNT);
    Duration bootstrap =
        cluster.waitUntil(
            "the bootstrap",
            () ->
                cluster.servers.stream()
                    .allMatch(server -> server.isStarted() && server.getCommitIndex() > 0));
    simulator.runFor(Duration.ofSeconds(10));
    long maxConnectionCount =
        cluster.servers.stream()
            .mapToLong(server -> countConnections(cluster, server))
            .max()
            .orElseThrow();
    SimulatedProcess leader = cluster.awaitLeader().getProcess();
    long previousFrameCount = leader.getFrameCount();
    simulator.runFor(Duration.ofSeconds(1));
    long frameCount = leader.getFrameCount() - previousFrameCount;

    leader.kill();
    Duration afterKill = cluster.commitBatch();
    simulator.runFor(Duration.ofSeconds(1));
    cluster.awaitLeader().getProcess().pause();
    cluster.shuffleServers().stream()
        .filter(SimulatedVoter::isActive)
        .limit(VOTER_COUNT * 45 / 100 - 2)
        .forEach(server -> server.getProcess().pause());
    Duration afterSilence = cluster.commitBatch();

    System.out.printf(
        "bootstrap %s, at most %d connections, %d leader frames a second, killed leader %s, 45%% silent %s%n",
        bootstrap, maxConnectionCount, frameCount, afterKill, afterSilence);
    assertThat(maxConnectionCount).isLessThan(200);
    assertThat(frameCount).isLessThan(200);
    assertThat(afterKill).isLessThan(Duration.ofSeconds(1));
    assertThat(afterSilence).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void addsHundredsOfVotersInFewEntries() {
    RaftCluster cluster = startCluster(300, 3);
    simulator.runFor(Duration.ofSeconds(10));

    cluster.changeVoters(cluster.servers);

    assertThat(cluster.awaitLeader().getCommitIndex()).isLessThan(300);
  }

  @Test
  void commitsWithContiguousBareMajority() {
    RaftCluster cluster = startCluster(129, 129);
    cluster.commitBatch();
    simulator.runFor(Duration.ofSeconds(15));

    cluster.servers.subList(15, 79).forEach(server -> server.getProcess().losePower());

    assertThat(cluster.commitBatch()).isLessThan(Duration.ofSeconds(10));
  }

  private static long countConnections(RaftCluster cluster, SimulatedVoter server) {
    Network network = server.getProcess().getNetwork();
    return RaftCluster.listAddresses(cluster.servers).stream()
        .filter(peer -> network.getLastReceiveNanos(peer) != Network.NEVER)
        .count();
  }
}
