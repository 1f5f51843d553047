package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.fault.FaultTarget;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.bench.workload.WorkloadOptions;
import dev.gtflow.cli.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The peak load with random faults. One node is only ever paused, so that a slow leak shows. */
@EnabledIfSystemProperty(named = SoakTest.MINUTES_PROPERTY, matches = "[0-9]+")
class SoakTest {
  static final String MINUTES_PROPERTY = "gtflow.soakMinutes";
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(30);
  private static final int MAX_FAULT_MILLIS = 10_000;

  @RegisterExtension final Scenario scenario = new Scenario();
  private final Random random = new Random(1);
  private final List<NodeFootprint> footprints = new ArrayList<>();
  private final List<StallWindow> kills = new ArrayList<>();
  private final SoftAssertions assertions = new SoftAssertions();

  @Test
  @Timeout(value = 1, unit = TimeUnit.DAYS)
  void keepsOutputExactAndResourcesLevel() throws Exception {
    Duration duration = Duration.ofMinutes(Long.getLong(MINUTES_PROPERTY));
    Path histogramDirectory = Files.createDirectories(Path.of("target", "soak"));
    scenario.load.workload = new WorkloadOptions();
    scenario.load.hasArchive = false;
    scenario.startCluster(3);
    scenario.startSteadyLoad(true);
    LocalNode survivor = scenario.cluster.getNodes().get(0);
    long pid = scenario.cluster.findProcess(survivor).orElseThrow().pid();

    for (int round = 1; round < duration.dividedBy(FAULT_INTERVAL); round++) {
      scenario.run.getClock().sleepUntil(round * FAULT_INTERVAL.toNanos());
      NodeFootprint footprint =
          NodeFootprint.measureNode(survivor, pid, histogramDirectory.resolve(round + ".txt"));
      footprints.add(footprint);
      StallWindow window = injectFault(survivor);
      scenario.assertProgress(window);
      System.out.println(footprint + " " + window.getStall());
    }
    scenario.run.getClock().sleepUntil(duration.toNanos());

    scenario.assertExactHistory();
    System.out.printf(
        "exact: %d events, %d records%n",
        scenario.run.getAcknowledgedEventCount(), scenario.run.getReadRecordCount());
    assertThat(scenario.run.getLatencies().listStalls())
        .allMatch(stall -> stall.resumeMillis() < Scenario.PROGRESS_LIMIT.toMillis());
    assertLevel("live heap, MiB", footprints, NodeFootprint::liveHeapMib);
    assertLevel("resident memory, MiB", footprints, NodeFootprint::residentMib);
    assertLevel("open files", footprints, NodeFootprint::openFileCount);
    assertLevel("threads", footprints, NodeFootprint::threadCount);
    assertLevel("checkpoint journal, MiB", footprints, NodeFootprint::checkpointMib);
    assertLevel("stall after a kill, ms", kills, window -> window.getStall().affectedMillis());
    assertions.assertAll();
  }

  private StallWindow injectFault(LocalNode survivor) throws Exception {
    assertThat(scenario.cluster.getNodes())
        .as("no node has exited by itself")
        .allMatch(node -> scenario.cluster.findProcess(node).isPresent());
    List<LocalNode> nodes = scenario.faults.selectNodes(FaultTarget.ANY, 1);
    boolean isPause = nodes.contains(survivor) || random.nextInt(4) == 0;
    StallWindow window =
        isPause ? scenario.faults.pauseNodes(nodes) : scenario.faults.killNodes(nodes);
    Thread.sleep(random.nextInt(1000, MAX_FAULT_MILLIS));
    if (isPause) {
      scenario.faults.resumeNodes(nodes);
    } else {
      kills.add(window);
      scenario.faults.startNodes(nodes);
    }
    return window;
  }

  /** Prints each quarter's median. The last may be 1.5 times the second; the first is warm-up. */
  private <T> void assertLevel(String name, List<T> samples, ToLongFunction<T> figure) {
    List<Long> medians =
        IntStream.range(0, 4)
            .mapToObj(
                quarter ->
                    samples.subList(
                        quarter * samples.size() / 4, (quarter + 1) * samples.size() / 4))
            .map(part -> part.stream().mapToLong(figure).sorted().toArray()[part.size() / 2])
            .toList();
    System.out.println("median by quarter of " + name + ": " + medians);
    assertions.assertThat(medians.get(3)).as(name).isBetween(1L, medians.get(1) * 3 / 2);
  }
}
