package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Output;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each server of a cluster that is not finalized is at its state limit. */
class BlockedDrainTest {
  private static final TaskSettings TASKS = TaskSettings.DEFAULT.limitToHeap(16 << 20);

  private final Simulator simulator = new Simulator(1);

  @ParameterizedTest
  @CsvSource({"true, job job still has tasks on server-1", "false, above the limit"})
  void theTimeoutNamesItsCause(boolean isLimitAnnounced, String message) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulator,
            new ClusterShape(
                /* machineCount= */ 3,
                /* workerCount= */ 0,
                /* partitionCount= */ 3,
                /* isFusionEnabled= */ true,
                ControlSettings.DEFAULT_FAILURE_TIMEOUT,
                StorageSettings.DEFAULT.withJournalFileBytes(4 << 20),
                TASKS,
                SourceSettings.DEFAULT,
                SinkSettings.DEFAULT,
                /* hasHotStandbys= */ false),
            (jar, parameters) -> Jobs.build(BlockedDrainTest::defineJob, parameters));
    for (SimulatedNode server : cluster.getServers()) {
      if (isLimitAnnounced) {
        server.setPlacement(
            server.getMachine(),
            new NodeProfile("", StripeGroups.MAX_TOLERANCE, TASKS.stateMemoryBytes()));
      }
      server.setFormatLevel(FormatLevel.V2);
      server.restartProcess();
    }
    new DeployedJob(
            simulator,
            cluster,
            new DeployOptions(Map.of(), Optional.of(3), Map.of(), true, Map.of()))
        .openProducer("in")
        .append(IntStream.range(0, 6000).mapToObj(index -> Bytes.encodeUtf8("k" + index)).toList());
    simulator.runFor(Duration.ofSeconds(20));

    // The second command finds the tasks already reassigned.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(
              () ->
                  simulator.await(
                      cluster
                          .startAdminClient()
                          .changeNode("server-1", ChangeNode.Action.DRAIN, Duration.ofSeconds(20)),
                      DeployedJob.TIMEOUT))
          .hasMessageContaining(message);
    }
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    Key<String> key = Key.ofString("key");
    var type = Guarantee.orderedBy(key).exactlyOnce();
    Output<String> output = new Output<>("unused", Codecs.STRING);
    pipeline
        .readLines("in", key, ',', 0)
        .keyBy(key, Object::toString)
        .process(
            "store",
            type,
            context -> {
              var value = context.getValueState("value", Codecs.BYTES);
              return line -> value.set(new byte[4000]);
            },
            output)
        .get(output)
        .writeTo("out", type);
  }
}
