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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A migration of so many keys that it shares their runs. */
class LargeMigrationTest {
  private static final int KEY_COUNT = 80_000;
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> OUTPUT = new Output<>("out", Codecs.STRING);

  private interface Before {
    record Account(int number) {}
  }

  private interface After {
    record Account(long number) {
      public Account {
        if (number == KEY_COUNT - 1) {
          throw new IllegalArgumentException("the last account is invalid");
        }
      }
    }
  }

  @Test
  void isUndoneIfTheNewCodeRefusesOneValue() {
    Simulator simulator = new Simulator(1);
    DeployedJob job =
        new DeployedJob(
            simulator,
            LargeMigrationTest::defineJob,
            new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of()));
    AsyncProducer producer = job.openProducer("lines");
    producer.append(
        IntStream.range(0, KEY_COUNT).mapToObj(index -> Bytes.encodeUtf8("" + index)).toList());
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);

    assertThatThrownBy(
            () -> simulator.await(job.startUpgrade(Map.of("after", "true")), DeployedJob.TIMEOUT))
        .hasMessageContaining("the last account is invalid");

    producer.append(List.of(Bytes.encodeUtf8("" + (KEY_COUNT - 1))));
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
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
