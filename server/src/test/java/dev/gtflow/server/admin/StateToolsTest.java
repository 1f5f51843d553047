package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.library.StateExpiry;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.spec.TaskSettings;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state tools on a stage that stores one fixed value under one fixed key. */
class StateToolsTest {
  record Account(String region, int number) {}

  record Rates(BigDecimal rate, BigDecimal fee, double offset, float ratio) {}

  private static final Rates RATES =
      new Rates(new BigDecimal("2E+1"), new BigDecimal("1.50"), -0.0, -0.0f);
  private static final Output<Rates> OUTPUT = Output.of("rates", Rates.class);

  private final AtomicInteger buildCount = new AtomicInteger();
  private boolean expiresState;

  @Test
  void settingThePrintedStateChangesNoNumber() {
    AdminCluster cluster = deployJob(Codecs.STRING, "a");

    setState(cluster, "a", getState(cluster, "a"));

    sendLine(cluster);
    assertThat(cluster.readSink("out", Rates.class)).containsExactly(RATES);
  }

  @Test
  void findsASetKeyInAnyOrder() {
    AdminCluster cluster = deployJob(Codecs.ofSet(Codecs.STRING), Set.of("apple", "pear"));

    assertThat(getState(cluster, "[\"pear\",\"apple\"]")).contains("1.50");
  }

  @Test
  void acceptsThePrintedFormOfInvalidUtf8InAMemberName() {
    AdminCluster cluster = deployJob(Codecs.STRING, "a");
    String labels = "\"labels\":{\"a\\uDCE8\":\"\\\\uDCE8 \\uD83D\\uDCC0\"}";

    setState(cluster, "a", getState(cluster, "a").replace("\"labels\":null", labels));

    assertThat(getState(cluster, "a").replace("📀", "\\uD83D\\uDCC0")).contains(labels);
  }

  @Test
  void acceptsALongMapKey() {
    AdminCluster cluster = deployJob(Codecs.STRING, "a");
    String labels = "\"labels\":{\"" + "k".repeat(60_000) + "\":\"value\"}";

    setState(cluster, "a", getState(cluster, "a").replace("\"labels\":null", labels));

    assertThat(getState(cluster, "a")).contains(labels);
  }

  @Test
  void findsTheKeyOfACustomTextCodec() {
    Codec<String> codec =
        new Codec<>() {
          @Override
          public Schema getSchema() {
            return Codecs.STRING.getSchema();
          }

          @Override
          public void write(Encoder encoder, String value) {
            Codecs.STRING.write(encoder, value);
          }

          @Override
          public String read(Decoder decoder) {
            return Codecs.STRING.read(decoder);
          }
        };

    assertThat(getState(deployJob(codec, "a"), "a")).contains("1.50");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesADefaultTimerWithoutACallback(boolean expiresState) {
    this.expiresState = expiresState;
    AdminCluster cluster = deployJob(Codecs.STRING, "a");

    assertThatThrownBy(() -> setState(cluster, "a", "{\"timers\":{\"(default)\":1}}"))
        .hasMessageContaining("has no onTimer");
    assertThat(getState(cluster, "a")).contains("1.50");
  }

  @Test
  void deletesATimerThatTheStoredGraphLacks() {
    AdminCluster cluster = deployJob(Codecs.STRING, "a");
    assertThat(getState(cluster, "a")).containsPattern("\"idle-timer\":\\d+");

    setState(cluster, "a", "{}");

    assertThat(getState(cluster, "a")).contains("\"idle-timer\":null");
  }

  @Test
  void removesAStageWithATimerThatTheStoredGraphLacks() {
    AdminCluster cluster = deployJob(Codecs.STRING, "a");

    cluster.awaitResult(
        cluster.admin.upgradeJob(
            AdminCluster.JOB,
            new UpgradeOptions(Map.of("stage", "other"), Map.of(), false).withDataLoss()));

    sendLine(cluster);
    sendLine(cluster);
    assertThat(cluster.readSink("out", Rates.class)).containsExactly(RATES);
  }

  @Test
  void queriesACompositeKeyAndNamesAMalformedOne() {
    AdminCluster cluster = deployJob(Codecs.ofRecord(Account.class), new Account("north", 7));

    assertThat(getState(cluster, "{\"region\":\"north\",\"number\":7}")).contains("\"rate\"");
    assertThat(getState(cluster, "{\"region\":\"north\",\"number\":8}")).doesNotContain("\"rate\"");
    assertThatThrownBy(() -> getState(cluster, "{\"region\":"))
        .hasMessageContaining("key \"{\"region\":\": ");
  }

  @Test
  void serverWithoutAMajorityDoesNotDenyAJob() {
    AdminCluster cluster = deployJob(Codecs.STRING, "a");
    cluster.getProcess("b").kill();
    cluster.getProcess("c").kill();
    cluster.restartNode("a");
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(
            () ->
                cluster.awaitResult(
                    AdminCluster.readState(
                        cluster.getNode("a").createStateService().getDirectory(), "store", "a")))
        .matches(failure -> RequestException.from(failure).isTransient());
    assertThatThrownBy(() -> cluster.awaitResult(cluster.admin.listJobs()))
        .hasMessageContaining("the jobs are unknown");
  }

  private <K> AdminCluster deployJob(Codec<K> keyCodec, K keyValue) {
    Key<K> key = new Key<>("key", keyCodec);
    var type = Guarantee.orderedBy(key).exactlyOnce();
    Job job =
        (pipeline, parameters) -> {
          // The first build gives the stored graph, as an earlier release would have.
          boolean hasTimer = buildCount.getAndIncrement() > 0;
          Function<KeyedContext<K>, OneInputOperator<Text>> factory =
              context -> createOperator(context, hasTimer);
          pipeline
              .readLines("lines")
              .keyBy(key, line -> keyValue)
              .commitArrivalOrder("order")
              .process(
                  parameters.getString("stage", "store"),
                  type,
                  expiresState
                      ? new StateExpiry(Duration.ofDays(1)).wrapOneInput(factory)
                      : factory,
                  OUTPUT)
              .get(OUTPUT)
              .writeTo("out", type);
        };
    AdminCluster cluster = new AdminCluster(1, TaskSettings.DEFAULT, unused -> job);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    sendLine(cluster);
    return cluster;
  }

  /** Emits the previous value, if there is one. */
  private static OneInputOperator<Text> createOperator(KeyedContext<?> context, boolean hasTimer) {
    ValueState<Rates> state = context.getValueState("rates", OUTPUT.codec());
    context.getValueState("labels", Codecs.ofMap(Codecs.STRING, Codecs.STRING));
    Optional<IdleTimer> timer =
        hasTimer
            ? Optional.of(context.getIdleTimer("idle-timer", Duration.ofDays(1), state::clear))
            : Optional.empty();
    Emitter<Rates> emitter = context.getEmitter(OUTPUT);
    return line -> {
      Optional.ofNullable(state.get()).ifPresent(emitter::emit);
      state.set(RATES);
      timer.ifPresent(IdleTimer::restart);
    };
  }

  private static void sendLine(AdminCluster cluster) {
    cluster.awaitResult(cluster.sendLines("line"));
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
  }

  private static String getState(AdminCluster cluster, String key) {
    return cluster.awaitResult(cluster.readState("store", key)).toJson();
  }

  private static void setState(AdminCluster cluster, String key, String json) {
    cluster.awaitResult(
        cluster.admin.replaceState(new ReplaceState(AdminCluster.JOB, "store", key, json)));
  }
}
