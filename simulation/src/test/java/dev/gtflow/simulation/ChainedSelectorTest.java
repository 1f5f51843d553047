package dev.gtflow.simulation;

import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.Output;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades a consumer whose tasks are at different offsets of records without stored hashes. */
class ChainedSelectorTest {
  private static final String UP = "up";
  private static final String DOWN = "down";
  private static final String SINK = "out";
  private static final Bytes JAR = Bytes.encodeUtf8("jar");
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> COPIES = new Output<>("copies", Codecs.STRING);
  private static final List<String> LINES =
      IntStream.range(0, 300).mapToObj(index -> "k" + index).toList();

  private final Simulator simulator = new Simulator(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulator,
          ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
          (jar, parameters) -> Jobs.build(this::defineJob, parameters));
  private final AdminClient admin = cluster.startAdminClient();
  private Duration recordCost = Duration.ofMillis(300);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnotherSelectorUntilTheTasksHavePassedTheSameRecords(boolean replacesTasks) {
    startBacklog(/* hasKeyField= */ false);
    await(admin.repartitionJob(DOWN, Optional.of(2), Map.of()));
    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    UpgradeOptions options =
        createUpgrade(Map.of("prefix", "new-", "isCountLong", String.valueOf(replacesTasks)))
            .withRegrouping();

    assertThatThrownBy(() -> await(admin.upgradeJob(DOWN, options)))
        .hasMessageContaining("another key selector would lose or repeat some")
        .hasMessageContaining("Stop job \"up\", flush this job");

    await(admin.changeJob(UP, ChangeJob.Action.STOP));
    assertEachLineIsCopiedOnce();
    await(admin.upgradeJob(DOWN, options));
    assertEachLineIsCopiedOnce();
  }

  @Test
  void acceptsAnUnchangedSelectorWithConsent() {
    startBacklog(/* hasKeyField= */ false);
    UpgradeOptions options = createUpgrade(Map.of("isCountLong", "true")).withUnchangedKeys();

    assertThatThrownBy(() -> await(admin.upgradeJob(DOWN, options.withDataLoss())))
        .hasMessageContaining("--allow-mixed-versions --allow-data-loss");
    await(admin.upgradeJob(DOWN, options.withDataLoss().withMixedVersions()));

    assertEachLineIsCopiedOnce();
  }

  @Test
  void linesWithAKeyFieldNeedNoAlignment() {
    startBacklog(/* hasKeyField= */ true);

    await(admin.upgradeJob(DOWN, createUpgrade(Map.of("isCountLong", "true")).withUnchangedKeys()));

    assertEachLineIsCopiedOnce();
  }

  /** The sink has one partition, so it fits any key selector. */
  private void startBacklog(boolean hasKeyField) {
    await(cluster.waitUntilServersConnected());
    deployJob(UP, Map.of("hasKeyField", String.valueOf(hasKeyField)), 1);
    AsyncProducer producer = new AsyncProducer(connect(), UP, "in", ProducerOptions.DEFAULT);
    await(producer.whenOpen());
    RecordBuffer buffer = new RecordBuffer();
    for (String line : LINES) {
      buffer.addRecord(RangeTestJob.hashKey(line), line.getBytes(UTF_8), 0, line.length());
    }
    producer.append(buffer);
    await(producer.flush());
    deployJob(DOWN, Map.of("isConsumer", "true"), 3);
    simulator.runFor(Duration.ofSeconds(3));
  }

  private void defineJob(Pipeline pipeline, JobParameters parameters) {
    boolean hasKeyField = parameters.getBoolean("hasKeyField", false);
    boolean isCountLong = parameters.getBoolean("isCountLong", false);
    String prefix = parameters.getString("prefix", "");
    var byKey = Guarantee.orderedBy(KEY).exactlyOnce();
    if (!parameters.getBoolean("isConsumer", false)) {
      (hasKeyField
              ? pipeline.readLines("in", KEY, ',', 0)
              : pipeline.readRecords("in", Codecs.STRING, KEY))
          .writeTo(SINK, byKey);
      return;
    }
    pipeline
        .readSink(UP, SINK, Codecs.STRING, KEY, line -> prefix + line)
        .process(
            "copy",
            byKey,
            context -> {
              // Another schema needs a migration, and so new tasks.
              Codec<?> codec = isCountLong ? Codecs.LONG : Codecs.INT;
              context.getValueState("count", codec);
              Emitter<String> output = context.getEmitter(COPIES);
              return line -> {
                simulator.chargeTime(recordCost.toNanos());
                output.emit(line);
              };
            },
            COPIES)
        .get(COPIES)
        .writeTo(SINK, Guarantee.unordered().exactlyOnce());
  }

  private void deployJob(String name, Map<String, String> parameters, int partitionCount) {
    await(
        admin.deployJob(
            name,
            JAR,
            new DeployOptions(parameters, Optional.of(partitionCount), Map.of(), true, Map.of())));
  }

  private static UpgradeOptions createUpgrade(Map<String, String> parameters) {
    return new UpgradeOptions(parameters, Map.of(), false);
  }

  private void assertEachLineIsCopiedOnce() {
    recordCost = Duration.ZERO;
    await(admin.flushJob(DOWN, TIMEOUT));
    AsyncReader reader = new AsyncReader(connect(), DOWN, SINK, ReaderOptions.TO_END);
    assertThat(
            Stream.generate(() -> await(reader.readNext()))
                .takeWhile(Optional::isPresent)
                .flatMap(batch -> batch.orElseThrow().decode(Codecs.STRING).stream()))
        .containsExactlyInAnyOrderElementsOf(LINES);
  }

  private ClusterConnection connect() {
    return cluster.connect(cluster.startClient(Permission.ADMIN));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulator.await(future, TIMEOUT);
  }
}
