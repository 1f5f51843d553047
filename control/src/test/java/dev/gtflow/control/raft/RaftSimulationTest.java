package dev.gtflow.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** {@code -Dgtflow.seedCount} and {@code -Dgtflow.firstSeed} select other seeds. */
class RaftSimulationTest {
  @Test
  void keepsInvariantsAndRecoversWithMinimalQuorum() {
    int firstSeed = Integer.getInteger("gtflow.firstSeed", 0);
    for (int seed = firstSeed;
        seed < firstSeed + Integer.getInteger("gtflow.seedCount", 90);
        seed++) {
      try {
        new RaftSimulation(seed).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  /** A long catch-up runs through a relay that also forwards the rejections of heartbeats. */
  @Test
  void continuesCatchUpAfterRejectedHeartbeat() {
    new RaftSimulation(620).run();
  }

  @Test
  void commitsWhenEveryQuorumSyncsMoreSlowlyThanTheElectionTimeout() {
    new RaftSimulation(1451).run();
  }

  @Test
  void replaysSeedExactly() {
    assertThat(new RaftSimulation(5).run()).isEqualTo(new RaftSimulation(5).run());
  }
}
