package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.library.StateExpiry;
import dev.gtflow.api.operator.Output;
import dev.gtflow.runtime.spec.TaskSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A burst of keys exceeds the state limit of 1 MiB before any of them expires. */
class StateLimitTest {
  private final AdminCluster cluster =
      new AdminCluster(
          1, TaskSettings.DEFAULT.limitToHeap(5 << 19), simulator -> StateLimitTest::defineJob);

  @Test
  void largeValuesSpillAndTheTaskContinues() {
    assertBurstIsProcessed(2000, 4000);
  }

  @Test
  void manySmallKeysExpireAndTheTaskContinues() {
    assertBurstIsProcessed(100_000, 1);
  }

  private void assertBurstIsProcessed(int keyCount, int valueBytes) {
    cluster.awaitResult(cluster.deployJob(Map.of("valueBytes", Integer.toString(valueBytes))));

    CompletableFuture<Void> sent =
        cluster.sendLines(
            IntStream.range(0, keyCount).mapToObj(index -> "k" + index).toArray(String[]::new));

    boolean isSent = cluster.simulator.runUntil(sent::isDone, Duration.ofSeconds(150));
    assertThat(isSent).as("stall cause: %s", cluster.getJob().stallCause()).isTrue();
    assertThat(cluster.flushAndReadTotals()).hasSize(keyCount);
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    Key<String> key = Key.ofString("key");
    var type = Guarantee.orderedBy(key).exactlyOnce();
    Output<SumJob.Sum> output = Output.of("sums", SumJob.Sum.class);
    byte[] content = new byte[(int) parameters.getLong("valueBytes", 0)];
    pipeline
        .readLines("lines", key, ',', 0)
        .keyBy(key, Object::toString)
        .process(
            "store",
            type,
            new StateExpiry(Duration.ofSeconds(15))
                .<String, Text>wrapOneInput(
                    context -> {
                      var value = context.getValueState("value", Codecs.BYTES);
                      var emitter = context.getEmitter(output);
                      return line -> {
                        value.set(content);
                        emitter.emit(new SumJob.Sum(context.getKey(), 1));
                      };
                    }),
            output)
        .get(output)
        .writeTo("sums", type);
  }
}
