package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WideStripeTest {
  /** The smallest cluster whose minority leaves fewer than 16 of 64 shards. */
  private static final int MACHINE_COUNT = Integer.getInteger("machineCount", 99);

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void survivesTheDestructionOfAMinorityWithinOneStripe() {
    Simulator simulator = new Simulator(1);
    DeployedJob job =
        new DeployedJob(
            simulator,
            ClusterShape.createDefault(MACHINE_COUNT, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
            (pipeline, parameters) ->
                pipeline.readLines("in").writeTo("out", Guarantee.unordered().exactlyOnce()),
            new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of()));
    AsyncProducer producer = job.openProducer("in");
    producer.append(List.of(Bytes.encodeUtf8("first")));
    simulator.await(producer.flush(), TIMEOUT);
    SimulatedCluster cluster = job.getCluster();
    int groupId = job.getPlan().chains().get(0).groupId();
    List<String> victimIds =
        cluster
            .findController()
            .orElseThrow()
            .getNode()
            .getControl()
            .getLogCatalog()
            .getSegmentLists()
            .entrySet()
            .stream()
            .filter(log -> log.getKey().task().groupId() == groupId)
            .flatMap(log -> log.getValue().segments().stream())
            .flatMap(segment -> segment.members().stream())
            .map(Member::nodeId)
            .distinct()
            .limit((MACHINE_COUNT - 1) / 2)
            .toList();
    assertThat(victimIds).hasSize((MACHINE_COUNT - 1) / 2);

    cluster.destroyMachines(
        cluster.getServers().stream()
            .filter(server -> victimIds.contains(server.getId()))
            .toList());
    producer.append(List.of(Bytes.encodeUtf8("second")));

    simulator.await(producer.flush(), TIMEOUT);
    assertThat(job.readSink("out", Codecs.STRING)).containsExactly("first", "second");
  }
}
