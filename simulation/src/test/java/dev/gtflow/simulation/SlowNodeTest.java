package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowNodeTest {
  private final Simulator simulator = new Simulator(1);
  private final Workload workload =
      new Workload(
          simulator, ClusterShape.createDefault(5, ControlSettings.DEFAULT_FAILURE_TIMEOUT));

  @ParameterizedTest
  @ValueSource(strings = {"network", "CPU"})
  void tasksAndTheControllerLeaveASlowServer(String resource) {
    workload.awaitCommand();
    workload.runFor(Duration.ofSeconds(15));
    SimulatedNode slow = workload.getCluster().findController().orElseThrow();
    if (resource.equals("network")) {
      simulator
          .getNetwork()
          .slowDownInterface(slow.getAddress(), Long.MAX_VALUE, Duration.ofMillis(150));
    }
    for (int cycle = 0; cycle < 60; cycle++) {
      if (resource.equals("CPU")) {
        slow.getProcess().pause();
      }
      workload.runFor(Duration.ofMillis(480));
      slow.getProcess().resume();
      workload.runFor(Duration.ofMillis(20));
      if (cycle >= 12) {
        assertThat(slow.getNode().getTaskStatuses()).as("cycle %d", cycle).isEmpty();
      }
    }

    assertThat(workload.getCluster().findController()).isPresent().get().isNotSameAs(slow);
    var status = workload.getAdmin().getStatus();
    workload.awaitOperation("status", status);
    assertThat(status.join().warnings())
        .anyMatch(
            warning -> warning.startsWith(slow.getId() + ": slow") && warning.contains(resource));
    workload.finishInput(Duration.ofSeconds(5));
    assertThat(workload.verifyStoredOutput()).isPositive();
  }
}
