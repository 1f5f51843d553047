package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Output;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LargeRestoreTest {
  private static final int KEY_COUNT = 1100;
  private static final int VALUE_BYTES = 10_000;

  /** A thousandth of the measured rate, as the state is a thousandth of 11 GB. */
  private static final long RESTORE_BYTES_PER_SECOND = 200_000;

  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> OUTPUT = new Output<>("out", Codecs.STRING);

  private final Simulator simulator = new Simulator(1);

  /** With five servers, half of each entry is read over the network, which counts the bytes. */
  @Test
  void inputContinuesAfterARestartBeforeAllStateIsRead() {
    DeployedJob job =
        new DeployedJob(
            simulator,
            ClusterShape.createDefault(5, ControlSettings.DEFAULT_FAILURE_TIMEOUT)
                .withStorage(StorageSettings.DEFAULT.withJournalFileBytes(4 << 20)),
            LargeRestoreTest::defineJob,
            new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of()));
    AsyncProducer producer = job.openProducer("in");
    sendLines(producer, CopyJobDriver.createLines("key-", KEY_COUNT));
    simulator.runFor(Duration.ofSeconds(5));
    long startBytes = simulator.getNetwork().getByteCount();

    job.getCluster().getServers().forEach(SimulatedNode::restartProcess);
    sendLines(producer, List.of("new"));

    assertThat(2 * (simulator.getNetwork().getByteCount() - startBytes))
        .as("bytes read before the first acknowledgment")
        .isLessThan(30 * RESTORE_BYTES_PER_SECOND);
  }

  private void sendLines(AsyncProducer producer, List<String> lines) {
    producer.append(lines.stream().map(Bytes::encodeUtf8).toList());
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
  }

  private static void defineJob(Pipeline pipeline, JobParameters unused) {
    var type = Guarantee.unordered().exactlyOnce();
    pipeline
        .readLines("in")
        .keyBy(KEY, Object::toString)
        .process(
            "store",
            type,
            context -> {
              var state = context.getValueState("value", Codecs.BYTES);
              return line -> {
                byte[] value = new byte[VALUE_BYTES];
                new Random(line.toString().hashCode()).nextBytes(value);
                state.set(value);
              };
            },
            OUTPUT)
        .get(OUTPUT)
        .writeTo("out", type);
  }
}
