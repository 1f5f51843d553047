package dev.gtflow.simulation;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The disks of five servers become slow together. Three would have no members to choose from. */
class AllDisksSlowTest {
  private final Workload workload =
      new Workload(
          new Simulator(1), ClusterShape.createDefault(5, ControlSettings.DEFAULT_FAILURE_TIMEOUT));

  @Test
  void logsStopReplacingTheirMembers() {
    runWithSlowDisks(Duration.ofSeconds(120));
  }

  @Test
  @KnownIssue(
      title = "Syncs of seconds on all servers can stall output for over 30 s",
      failurePattern = "after 30 s")
  void outputResumesWithin30Seconds() {
    runWithSlowDisks(Duration.ofSeconds(30));
  }

  /** Requires new output of every key within {@code timeout}, three times. */
  private void runWithSlowDisks(Duration timeout) {
    workload.awaitCommand();
    workload.runFor(Duration.ofSeconds(3));
    workload.finishInput(timeout);
    workload
        .getCluster()
        .getServers()
        .forEach(server -> server.getDisk().setMaxSyncLatency(Duration.ofSeconds(3)));
    for (int count = 0; count < 3; count++) {
      workload.resumeInput();
      workload.finishInput(timeout);
    }
  }
}
