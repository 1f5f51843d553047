package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A {@link TestNode} accepts every handshake, like a relay that has not heard of a later run. */
class SupersededVoterTest {
  @Test
  void repliesOfASupersededProcessDoNotCountTowardsAQuorum() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    TestNode leader = cluster.getLeader();
    List<TestNode> followers = cluster.listFollowers();
    SimulatedProcess superseded = followers.get(0).getProcess();
    superseded.pause();
    followers.get(0).startClone();
    cluster.waitUntilConnected();

    followers.forEach(follower -> follower.getProcess().kill());
    superseded.rebindAddress();
    superseded.resume();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(leader.getControl().findLeaderId()).isEmpty();
    assertThat(leader.countStaleEpochs()).isPositive();
  }
}
