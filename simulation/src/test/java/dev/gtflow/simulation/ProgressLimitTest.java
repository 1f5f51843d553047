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
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Configurations in which records wait although a majority of the machines is healthy. */
class ProgressLimitTest {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final TaskSettings TASKS = TaskSettings.DEFAULT.limitToHeap(8 << 20);
  private static final int VALUE_BYTES = 10_000;
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> OUTPUT = new Output<>("out", Codecs.STRING);
  private static final String FAILING_KEY = "failing";

  private final Simulator simulator = new Simulator(1);
  private final Set<String> processedKeys = new HashSet<>();

  @Test
  void progressResumesWhenTheStateExceedsTheRemainingNodes() {
    DeployedJob job = deployJob(3);
    List<SimulatedNode> servers = job.getCluster().getServers();
    NodeProfile profile = new NodeProfile("", StripeGroups.MAX_TOLERANCE, TASKS.stateMemoryBytes());
    servers.forEach(server -> server.setPlacement(server.getMachine(), profile));
    restartServers(job);
    // Each of the three nodes uses 70% of its limit.
    List<String> keys =
        CopyJobDriver.createLines("key-", (int) (2.1 * TASKS.stateMemoryBytes() / VALUE_BYTES));
    AsyncProducer producer = job.openProducer("in");
    sendLines(producer, keys);
    job.flushChannels();
    simulator.runFor(Duration.ofSeconds(10));

    servers.get(0).getProcess().kill();

    assertKeysProcessed(producer, keys);
  }

  @Test
  @KnownIssue(
      title = "A suspended task stalls other keys once its senders' buffers fill",
      failurePattern = "output of the other partitions")
  void suspendedTaskDelaysOnlyItsOwnKeys() {
    DeployedJob job = deployJob(3);
    AsyncProducer producer = job.openProducer("in");
    int lineCount = (int) (8 * TASKS.retainedOutputBytes() / VALUE_BYTES);
    appendLines(producer, Collections.nCopies(lineCount, FAILING_KEY + " ".repeat(VALUE_BYTES)));
    simulator.runFor(Duration.ofSeconds(5));

    appendLines(producer, CopyJobDriver.createLines("key-", 30));
    simulator.runFor(PROGRESS_TIMEOUT);

    assertThat(job.readSink("out", Codecs.STRING))
        .as("output of the other partitions")
        .isNotEmpty();
  }

  private DeployedJob deployJob(int serverCount) {
    return new DeployedJob(
        simulator,
        new ClusterShape(
            serverCount,
            /* workerCount= */ 0,
            /* partitionCount= */ 1,
            /* isFusionEnabled= */ true,
            ControlSettings.DEFAULT_FAILURE_TIMEOUT,
            StorageSettings.DEFAULT.withJournalFileBytes(4 << 20),
            TASKS,
            SourceSettings.DEFAULT,
            SinkSettings.DEFAULT),
        this::defineJob,
        new DeployOptions(Map.of(), Optional.of(1), Map.of("store", 3), true, Map.of()));
  }

  private void restartServers(DeployedJob job) {
    job.getCluster().getServers().forEach(SimulatedNode::restartProcess);
    simulator.await(job.getCluster().waitUntilServersConnected(), DeployedJob.TIMEOUT);
  }

  private void sendLines(AsyncProducer producer, List<String> lines) {
    appendLines(producer, lines);
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
  }

  private static void appendLines(AsyncProducer producer, List<String> lines) {
    producer.append(lines.stream().map(Bytes::encodeUtf8).toList());
  }

  private void assertKeysProcessed(AsyncProducer producer, List<String> keys) {
    processedKeys.clear();
    appendLines(producer, keys);
    simulator.runUntil(() -> processedKeys.size() == keys.size(), PROGRESS_TIMEOUT);
    assertThat(processedKeys.size()).as("keys processed within 30 s").isEqualTo(keys.size());
  }

  private void defineJob(Pipeline pipeline, JobParameters unused) {
    var type = Guarantee.unordered().exactlyOnce();
    pipeline
        .readLines("in")
        .keyBy(KEY, line -> line.toString().strip())
        .process(
            "store",
            type,
            context -> {
              var value = context.getValueState("value", Codecs.BYTES);
              var emitter = context.getEmitter(OUTPUT);
              return line -> {
                String key = line.toString().strip();
                if (key.equals(FAILING_KEY)) {
                  throw new IllegalStateException("cannot process key " + key);
                }
                processedKeys.add(key);
                value.set(new byte[VALUE_BYTES]);
                emitter.emit(key);
              };
            },
            OUTPUT)
        .get(OUTPUT)
        .writeTo("out", type);
  }
}
