package dev.gtflow.server.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Output;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.Simulator;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint is encoded in memory, so its size must not depend on how fast state changes. */
class CheckpointSizeTest {
  private static final int HEAP_BYTES = 32 << 20;
  private static final int KEY_COUNT = 300;

  @ParameterizedTest
  @ValueSource(strings = {"value", "map"})
  void aBurstOfStateChangesIsCommittedInSmallCheckpoints(String stateKind) {
    AdminCluster cluster =
        new AdminCluster(
            1,
            TaskSettings.DEFAULT.limitToHeap(HEAP_BYTES),
            simulator -> createJob(simulator, stateKind));
    cluster.awaitResult(cluster.deployJob(Map.of()));
    String[] keys = IntStream.range(0, KEY_COUNT).mapToObj(i -> "k" + i).toArray(String[]::new);

    var sent = cluster.sendLines(keys);
    while (!sent.isDone()) {
      long previousBytes = sumCheckpointBytes(cluster);
      assertThat(
              cluster.simulator.runUntil(
                  () -> sent.isDone() || sumCheckpointBytes(cluster) > previousBytes,
                  AdminCluster.TIMEOUT))
          .isTrue();
      assertThat(sumCheckpointBytes(cluster) - previousBytes).isLessThan(HEAP_BYTES / 10);
    }

    assertThat(cluster.flushAndReadTotals()).containsOnlyKeys(keys);
  }

  private static long sumCheckpointBytes(AdminCluster cluster) {
    return cluster.sumMetric("gtflow_checkpoint_bytes_total");
  }

  private static Job createJob(Simulator simulator, String stateKind) {
    Key<String> key = Key.ofString("key");
    var type = Guarantee.orderedBy(key).exactlyOnce();
    Output<SumJob.Sum> output = Output.of("sums", SumJob.Sum.class);
    byte[] state = new byte[50_000];
    return (pipeline, parameters) ->
        pipeline
            .readLines("lines", key, ',', 0)
            .keyBy(key, Object::toString)
            .process(
                "store",
                type,
                context -> {
                  var value = context.getValueState("value", Codecs.BYTES);
                  var map = context.getMapState("map", Codecs.LONG, Codecs.BYTES);
                  var emitter = context.getEmitter(output);
                  return line -> {
                    simulator.chargeTime(MILLISECONDS.toNanos(1));
                    if (stateKind.equals("value")) {
                      value.set(state);
                    } else {
                      map.put(0L, state);
                    }
                    emitter.emit(new SumJob.Sum(context.getKey(), 1));
                  };
                },
                output)
            .get(output)
            .writeTo("sums", type);
  }
}
