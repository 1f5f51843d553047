package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Output;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.server.Node;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node with many tasks must keep their buffers within its memory budget. */
class NodeMemoryTest {
  private static final long BUDGET_BYTES = 8 << 20;
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<byte[]> OUTPUT = new Output<>("output", Codecs.BYTES);
  private static final int RECORD_BYTES = 20_000;

  private final Simulator simulator = new Simulator(1);
  private long processedBytes;

  @Test
  void stalledSinkPartitionsPauseTheirInputWithinTheBudget() {
    DeployedJob job = deployJob(3, /* hasState= */ false);
    restartNodes(job);
    AsyncProducer producer = job.openProducer("lines");
    appendLines(producer, 100);
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
    simulator.runFor(Duration.ofSeconds(10));

    job.getCluster().getNodes().subList(1, 3).forEach(node -> node.getProcess().pause());
    processedBytes = 0;
    appendLines(producer, 3000);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(processedBytes).isBetween(1L, BUDGET_BYTES / 2);
    job.getCluster().getNodes().forEach(SimulatedNode::resumeProcess);
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
    assertThat(job.readSink("output", Codecs.BYTES)).hasSize(3100);
  }

  @Test
  void tasksReplayTheirLogsAFewAtATime() {
    // With six servers, no server holds a whole log entry.
    DeployedJob job = deployJob(6, /* hasState= */ true);
    AsyncProducer producer = job.openProducer("lines");
    appendLines(producer, 600);
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);

    simulator.getNetwork().setLatency(Duration.ofMillis(20), Duration.ofMillis(21));
    restartNodes(job);
    Node node = job.getCluster().getNodes().get(0).getNode();
    long maxReplayCount = 0;
    long restoredCount = 0;
    for (int step = 0; step < 2000; step++) {
      simulator.runFor(Duration.ofMillis(10));
      long previousCount = restoredCount;
      restoredCount =
          node.getTaskStatuses().stream()
              .filter(status -> status.task().groupId() == 0 && status.state() == TaskState.RUNNING)
              .count();
      maxReplayCount = Math.max(maxReplayCount, restoredCount - previousCount);
    }

    assertThat(restoredCount).isGreaterThanOrEqualTo(10);
    // A replay takes a round trip, so those that end within one step ran concurrently.
    assertThat(maxReplayCount).isBetween(1L, 2L);
  }

  private DeployedJob deployJob(int serverCount, boolean hasState) {
    var type = Guarantee.orderedBy(KEY).exactlyOnce();
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readLines("lines", KEY, ',', 0)
                .keyBy(KEY, line -> line.toString().split(",", 2)[0])
                .process(
                    "store",
                    type,
                    context -> {
                      var value = context.getValueState("value", Codecs.BYTES);
                      var emitter = context.getEmitter(OUTPUT);
                      return line -> {
                        processedBytes += line.getLength();
                        if (hasState) {
                          value.set(line.toByteArray());
                        } else {
                          emitter.emit(line.toByteArray());
                        }
                      };
                    },
                    OUTPUT)
                .get(OUTPUT)
                .writeTo("output", type);
    return new DeployedJob(
        simulator,
        ClusterShape.createDefault(serverCount, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
        job,
        new DeployOptions(Map.of(), Optional.of(10 * serverCount), Map.of(), true, Map.of()));
  }

  private static void restartNodes(DeployedJob job) {
    for (SimulatedNode node : job.getCluster().getNodes()) {
      node.setMemoryLimit(BUDGET_BYTES);
      node.restartProcess();
    }
  }

  private static void appendLines(AsyncProducer producer, int lineCount) {
    producer.append(
        IntStream.range(0, lineCount)
            .mapToObj(index -> Bytes.encodeUtf8(index + "," + "x".repeat(RECORD_BYTES)))
            .toList());
  }
}
