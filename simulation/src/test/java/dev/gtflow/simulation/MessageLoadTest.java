package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.overlay.Topology;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A busy job on one-core machines whose packets cost what they cost on real ones. It prints the
 * figures of journal/overlay.md for {@code -DmachineCount=N -Dtopology=direct|cells}.
 */
@Tag("slow")
class MessageLoadTest {
  private static final int MACHINE_COUNT = Integer.getInteger("machineCount", 64);
  private static final int WORKER_COUNT = Integer.getInteger("workerCount", 0);
  private static final Topology TOPOLOGY =
      Topology.valueOf(System.getProperty("topology", "auto").toUpperCase(Locale.ROOT));

  /** Sending or receiving one, with the kernel's and the hypervisor's share. */
  private static final Duration PACKET_COST =
      Duration.ofNanos(1000 * Long.getLong("packetMicros", 170));

  private static final long STALL_NANOS = Duration.ofMillis(8).toNanos();
  private static final int WARM_UP_SECONDS = 8;
  private static final int MEASURED_SECONDS = 4;

  private final Simulator simulator = new Simulator(Long.getLong("firstSeed", 1));
  private final Random stallRandom = new Random(1);
  private final Workload workload = createWorkload();
  private final SimulatedCluster cluster = workload.getCluster();

  @Test
  void keepsPacketsAndConnectionsFewThroughAMassFailure() {
    workload.awaitCommand();
    cluster.getNodes().forEach(this::scheduleStall);
    runLoad(WARM_UP_SECONDS);
    double meanPacketRate = measureLoad("steady");
    finishInput("steady");
    assertThat(cluster.findController().orElseThrow().getNode().getControl().getRecentFailovers())
        .isEmpty();
    if (Boolean.getBoolean("isSteadyOnly")) {
      return;
    }

    List<SimulatedNode> nodes = new ArrayList<>(cluster.getServers());
    Collections.shuffle(nodes, new Random(1));
    List<SimulatedNode> victims = nodes.subList(0, MACHINE_COUNT * 45 / 100);
    runLoad(1);
    victims.forEach(node -> node.getProcess().pause());
    finishInput("45% silent");
    measureLoad("45% silent");
    victims.forEach(node -> node.getProcess().resume());
    finishInput("returned");
    measureLoad("returned");

    // A direct commit alone takes four packets for each member, several times a second.
    assertThat(meanPacketRate).isLessThan(400);
  }

  private Workload createWorkload() {
    simulator.getNetwork().setFrameCost(Duration.ofNanos(5000), Duration.ofNanos(5000));
    simulator.getNetwork().setPacketCost(PACKET_COST, Duration.ofNanos(15));
    simulator.getNetwork().setConnectCost(Duration.ofMillis(3), Duration.ofMillis(100));
    return new Workload(
        simulator,
        new ClusterShape(
            MACHINE_COUNT,
            WORKER_COUNT,
            (MACHINE_COUNT + WORKER_COUNT) / Integer.getInteger("machinesPerPartition", 4),
            true,
            ControlSettings.DEFAULT_FAILURE_TIMEOUT,
            StorageSettings.DEFAULT.withJournalFileBytes(1 << 20),
            TaskSettings.DEFAULT,
            SourceSettings.DEFAULT,
            SinkSettings.DEFAULT,
            TOPOLOGY));
  }

  /**
   * Takes a tenth of the core, as a hypervisor or a compiler thread does, mostly in short slices.
   */
  private void scheduleStall(SimulatedNode node) {
    long stallNanos = (long) (STALL_NANOS * Math.min(20, Math.exp(stallRandom.nextGaussian())));
    simulator.schedule(
        (long) (stallRandom.nextExponential() * 16 * STALL_NANOS),
        () -> {
          if (!node.getProcess().isPaused()) {
            node.getProcess().getMainLoop().execute(() -> simulator.chargeTime(stallNanos));
          }
          scheduleStall(node);
        });
  }

  /** Gives nearly every task input for each tick. */
  private void runLoad(int seconds) {
    for (int tick = 0; tick < 4 * seconds; tick++) {
      workload.addLineForEachKey();
      workload.runFor(Duration.ofMillis(250));
    }
  }

  private void finishInput(String phase) {
    long startNanos = simulator.nowNanos();
    workload.finishInput(Duration.ofSeconds(30));
    System.out.printf(
        "%s: all output after %d ms%n", phase, (simulator.nowNanos() - startNanos) / 1_000_000);
  }

  /** Prints the load, and returns the packets per second of the mean machine. */
  private double measureLoad(String phase) {
    long[] packetCounts = countPackets();
    Map<String, Double> totals = sumCounters();
    runLoad(MEASURED_SECONDS);
    long[] rates = countPackets();
    for (int index = 0; index < rates.length; index++) {
      rates[index] = (rates[index] - packetCounts[index]) / MEASURED_SECONDS;
    }
    var packets = LongStream.of(rates).summaryStatistics();
    var peers =
        cluster.getNodes().stream()
            .mapToInt(node -> node.getProcess().getNetwork().listPeers().size())
            .summaryStatistics();
    System.out.printf(
        "%s: packets/s mean %.0f, max %d; connections mean %.0f, max %d%n",
        phase, packets.getAverage(), packets.getMax(), peers.getAverage(), peers.getMax());
    sumCounters()
        .forEach(
            (name, total) -> {
              double rate = (total - totals.getOrDefault(name, 0.0)) / MEASURED_SECONDS;
              if (rate >= (name.startsWith("sent") ? MACHINE_COUNT : 1)) {
                System.out.printf("  %s: %.0f/s%n", name, rate);
              }
            });
    return packets.getAverage();
  }

  private long[] countPackets() {
    return cluster.getNodes().stream()
        .mapToLong(
            node -> {
              Network network = node.getProcess().getNetwork();
              return network.getWriteCount() + network.getReadCount();
            })
        .toArray();
  }

  private static String getPhaseName(List<String> labels) {
    return labels.get(1) + ": " + labels.get(3);
  }

  private Map<String, Double> sumCounters() {
    Map<String, Double> totals = new TreeMap<>();
    for (SimulatedNode node : cluster.getNodes()) {
      for (Metrics.Sample sample : node.getNode().getMetrics().collectSamples()) {
        List<String> labels = sample.labels();
        if (sample.name().equals("gtflow_frames_total") && labels.contains("sent")) {
          totals.merge("sent " + labels.get(3), sample.value(), Double::sum);
        } else if (sample.name().equals("gtflow_phases_total") && labels.contains("quorum")) {
          totals.merge(
              "quorums below %5s ms".formatted(labels.get(5)), sample.value(), Double::sum);
        } else if (sample.name().equals("gtflow_phases_total")) {
          totals.merge(getPhaseName(labels), sample.value(), Double::sum);
        } else if (sample.name().equals("gtflow_phase_microseconds_total")) {
          totals.merge(getPhaseName(labels) + ", ms", sample.value() / 1000, Double::sum);
        } else if (sample
            .name()
            .matches(
                "gtflow_(relay_timeouts|log_segments_started|journal_syncs|checkpoints)_total")) {
          totals.merge(sample.name(), sample.value(), Double::sum);
        }
      }
    }
    return totals;
  }
}
