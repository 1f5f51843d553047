package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A migration of so many keys that it shares their runs. */
class LargeMigrationTest {
  private static final int KEY_COUNT = 80_000;
  private static final AtomicLong CHECKED_COUNT = new AtomicLong();
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> OUTPUT = new Output<>("out", Codecs.STRING);

  private interface Before {
    record Account(int number) {}
  }

  private interface After {
    record Account(long number) {
      public Account {
        CHECKED_COUNT.incrementAndGet();
        if (number == KEY_COUNT - 1) {
          throw new IllegalArgumentException("the last account is invalid");
        }
      }
    }
  }

  private final Simulator simulator = new Simulator(1);
  private final DeployedJob job =
      new DeployedJob(
          simulator,
          LargeMigrationTest::defineJob,
          new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of()));
  private final AsyncProducer producer = job.openProducer("lines");

  @Test
  void isRefusedWithoutAPauseIfTheNewCodeRefusesOneValue() {
    sendNumbers(0, KEY_COUNT);
    CompletableFuture<Void> upgrade = startUpgrade();
    simulator.runUntil(() -> upgrade.isDone() || isPaused(), DeployedJob.TIMEOUT);
    assertThat(upgrade).isDone();
    assertRefused(upgrade);
  }

  @Test
  void decodesOnlyTheTailDuringThePause() {
    sendNumbers(0, KEY_COUNT - 1);
    CHECKED_COUNT.set(0);
    CompletableFuture<Void> upgrade = startUpgrade();
    assertThat(simulator.runUntil(this::isPaused, DeployedJob.TIMEOUT)).isTrue();
    assertThat(CHECKED_COUNT.getAndSet(0)).isGreaterThanOrEqualTo(KEY_COUNT - 1);
    simulator.await(upgrade, DeployedJob.TIMEOUT);
    assertThat(CHECKED_COUNT.get()).isLessThan(100);
  }

  @Test
  void isUndoneIfTheTailHasARefusedValue() {
    sendNumbers(-KEY_COUNT, 0);
    CHECKED_COUNT.set(0);
    CompletableFuture<Void> upgrade = startUpgrade();
    assertThat(simulator.runUntil(() -> CHECKED_COUNT.get() >= KEY_COUNT, DeployedJob.TIMEOUT))
        .isTrue();
    sendNumbers(KEY_COUNT - 1, KEY_COUNT);
    assertRefused(upgrade);
  }

  private CompletableFuture<Void> startUpgrade() {
    return job.startUpgrade(Map.of("after", "true"));
  }

  private boolean isPaused() {
    return job.getCluster().getNodes().stream()
        .flatMap(node -> node.getNode().getControl().getClusterView().getJobs().stream())
        .anyMatch(info -> info.state().isReconfiguring());
  }

  private void sendNumbers(int start, int end) {
    producer.append(
        IntStream.range(start, end).mapToObj(index -> Bytes.encodeUtf8("" + index)).toList());
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
  }

  private void assertRefused(CompletableFuture<Void> upgrade) {
    assertThatThrownBy(() -> simulator.await(upgrade, DeployedJob.TIMEOUT))
        .hasMessageContaining("the last account is invalid");
    sendNumbers(KEY_COUNT - 1, KEY_COUNT);
    assertThat(job.getSummary().state()).isEqualTo("running");
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    boolean isAfter = parameters.getBoolean("after", false);
    var byKey = Guarantee.orderedBy(KEY).exactlyOnce();
    pipeline
        .readLines("lines", KEY, ',', 0)
        .keyBy(KEY, Text::toString)
        .process(
            "store",
            byKey,
            context ->
                isAfter
                    ? createOperator(
                        context, Codecs.ofRecord(After.Account.class), After.Account::new)
                    : createOperator(
                        context, Codecs.ofRecord(Before.Account.class), Before.Account::new),
            OUTPUT)
        .get(OUTPUT)
        .writeTo("out", byKey);
  }

  private static <T> OneInputOperator<Text> createOperator(
      KeyedContext<String> context, Codec<T> codec, IntFunction<T> factory) {
    ValueState<T> account = context.getValueState("account", codec);
    return line -> {
      if (account.get() == null) {
        account.set(factory.apply(Integer.parseInt(line.toString())));
      }
    };
  }
}
