package dev.gtflow.simulation;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The controller's machine fails while most servers wait for a core between short time slices. */
class SaturatedCoresTest {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration TIME_SLICE = Duration.ofMillis(20);

  private final Simulator simulator = new Simulator(1);

  @ParameterizedTest
  @CsvSource({"3, 3", "5, 3", "5, 5"})
  void outputResumesWithin30Seconds(int serverCount, int starvedCount) {
    runFailover(serverCount, starvedCount, Duration.ofMillis(400));
  }

  @Test
  @KnownIssue(title = "Saturated cores prolong a failover", failurePattern = "after 30 s")
  void outputResumesWithin30SecondsWithPausesOfASecond() {
    runFailover(5, 5, Duration.ofSeconds(1));
  }

  private void runFailover(int serverCount, int starvedCount, Duration meanPause) {
    Workload workload =
        new Workload(
            simulator,
            ClusterShape.createDefault(serverCount, ControlSettings.DEFAULT_FAILURE_TIMEOUT));
    workload.awaitCommand();
    workload.runFor(Duration.ofSeconds(3));
    workload.finishInput(Duration.ofSeconds(10));
    workload.runFor(Duration.ofSeconds(12));
    List<SimulatedNode> servers = workload.getCluster().getServers();
    for (SimulatedNode server : servers.subList(0, starvedCount)) {
      server.getProcess().setCpuPercent(100);
      pauseRepeatedly(server.getProcess(), simulator.createRandom(), meanPause);
    }
    workload.runFor(Duration.ofSeconds(10));

    workload.getCluster().findController().orElse(servers.get(0)).getProcess().losePower();
    workload.resumeInput();

    workload.finishInput(PROGRESS_TIMEOUT);
  }

  private void pauseRepeatedly(
      SimulatedProcess process, RandomGenerator random, Duration meanPause) {
    process.pause();
    simulator.schedule(
        (long) (random.nextExponential() * (double) meanPause.toNanos()),
        () -> {
          process.resume();
          simulator.schedule(
              TIME_SLICE.toNanos(), () -> pauseRepeatedly(process, random, meanPause));
        });
  }
}
