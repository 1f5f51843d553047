package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.operator.AsyncOptions;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.Bottleneck;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.StageSeries;
import dev.gtflow.protocol.admin.StageTotals;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.Node;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plants one kind of bottleneck at a time, and reads what the status and the metrics name. */
class BottleneckTest {
  private record Reading(String gateway, String key, long millis) {}

  private static final Key<String> KEY = Key.ofString("key");
  private static final Key<String> OTHER_KEY = Key.ofString("other");
  private static final Codec<Reading> READINGS = Codecs.ofRecord(Reading.class);
  private static final Output<String> OUTPUT = new Output<>("output", Codecs.STRING);
  private static final Duration DETECTION_TIME = Duration.ofSeconds(12);
  private static final ClusterShape SHAPE =
      ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT);

  private final Simulator simulator = new Simulator(1);
  private long recordCostNanos;

  @Test
  void jobThatKeepsUpHasRatesButNoBottleneck() {
    DeployedJob job = deployJob(SHAPE, 3, this::defineFusedStages);
    sendRepeatedly(job, 100, index -> "k" + index);
    simulator.runFor(Duration.ofSeconds(30));

    JobSummary summary = job.getSummary();
    assertThat(summary.bottleneck()).isNull();
    assertThat(getTotals(summary, "in").recordsPerSecond()).isCloseTo(1000, withinPercentage(10));
    assertThat(getTotals(summary, "out").recordsPerSecond()).isCloseTo(1000, withinPercentage(10));
    assertThat(summary.tasks()).allMatch(task -> task.time().idle() > 800);
  }

  @Test
  void namesTheSlowStageOfAFusedChainAndItsHotKey() {
    recordCostNanos = MILLISECONDS.toNanos(3);
    DeployedJob job = deployJob(SHAPE, 3, this::defineFusedStages);
    sendRepeatedly(job, 50, index -> index % 10 == 0 ? "k" + index : "hot");
    simulator.runFor(DETECTION_TIME);

    assertThat(assertBottleneck(job, "slow", "compute").description())
        .contains("1 of 3 tasks", "key \"hot\"");
  }

  @Test
  void blamesTheReceiverInsteadOfItsBackpressuredSender() {
    recordCostNanos = MILLISECONDS.toNanos(5);
    DeployedJob job =
        deployJob(
            ClusterShape.createSmallest(3),
            2,
            pipeline ->
                readKeys(pipeline)
                    .unordered()
                    .keyBy(OTHER_KEY, key -> key + "x")
                    .process(
                        "shuffle",
                        unordered().exactlyOnce(),
                        context -> context.getEmitter(OUTPUT)::emit,
                        OUTPUT)
                    .get(OUTPUT)
                    .filter("slow", key -> chargeRecord())
                    .writeTo("out", unordered().exactlyOnce()));
    sendRepeatedly(job, 200, index -> "k" + index);
    simulator.runFor(DETECTION_TIME);

    assertBottleneck(job, "slow", "compute");
    assertThat(job.getSummary().tasks().get(0).time().backpressure()).isGreaterThan(500);
  }

  @Test
  void recordsThatWaitInsideAnEventTimeStageCountAsLag() {
    recordCostNanos = MILLISECONDS.toNanos(2);
    DeployedJob job = deployJob(SHAPE, 1, this::defineEventTimeStage);
    AsyncProducer producer = job.openProducer("in");
    producer.append(createLines(0, 20_000, BottleneckTest::createReading));
    producer.append(createLines(0, 1, index -> "{'gateway':'north','completeBefore':'infinity'}"));
    simulator.runFor(DETECTION_TIME);

    JobSummary summary = job.getSummary();
    assertThat(summary.tasks()).allMatch(task -> task.queuedInputBytes() == 0);
    assertThat(assertBottleneck(job, "slow", "compute").lagMillis()).isBetween(10_000L, 13_000L);
    assertThat(getTotals(summary, "slow").lagMillis()).isBetween(10_000L, 13_000L);
    assertThat(getTotals(summary, "out").recordsPerSecond()).isCloseTo(500, withinPercentage(20));

    simulator.runFor(Duration.ofSeconds(40));
    assertThat(job.getSummary().bottleneck()).isNull();
    assertThat(getTotals(job.getSummary(), "slow").lagMillis()).isZero();
  }

  @Test
  void namesTheProducerWhoseMissingMarksHoldEvents() {
    DeployedJob job = deployJob(SHAPE, 1, this::defineEventTimeStage);
    sendRepeatedly(job, 10, BottleneckTest::createReading);
    simulator.runFor(Duration.ofSeconds(25));

    assertThat(assertBottleneck(job, "slow", "marks").description()).contains("\"north\"");
  }

  @Test
  void waitForAServiceIsACall() {
    AsyncOptions options = AsyncOptions.of(4, Duration.ofSeconds(5));
    DeployedJob job =
        deployJob(
            SHAPE,
            1,
            pipeline ->
                readKeys(pipeline)
                    .keyBy(KEY, key -> key)
                    .mapAsync("fast", Codecs.STRING, options, (key, id) -> callService(key, 1))
                    .keyBy(KEY, key -> key)
                    .mapAsync("slow", Codecs.STRING, options, (key, id) -> callService(key, 100))
                    .writeTo("out", unordered().exactlyOnce()));
    sendRepeatedly(job, 50, index -> "k" + index);
    simulator.runFor(DETECTION_TIME);

    assertThat(assertBottleneck(job, "slow", "call").lagMillis()).isGreaterThan(5_000);
  }

  @Test
  void waitForStateThatExceedsTheMemoryIsNotJobCode() {
    DeployedJob job = deployJob(SHAPE.withCapacity(1, 1 << 20), 1, this::defineLargeState);
    AsyncProducer producer = job.openProducer("in");
    producer.append(createLines(0, 10_000, index -> "k" + index));
    simulator.await(producer.flush(), DeployedJob.TIMEOUT);
    job.getCluster()
        .getNodes()
        .forEach(node -> node.getDisk().setExtraReadDelay(Duration.ofMillis(100)));
    sendRepeatedly(producer, 0, 400, index -> "k" + index * 7919 % 10_000);
    simulator.runFor(DETECTION_TIME);

    assertBottleneck(job, "store", "state");
    assertThat(getTotals(job.getSummary(), "store").stateBytes()).isGreaterThan(2 << 20);
    assertThat(String.valueOf(job.getSummary().stallCause())).doesNotContain("user code");
  }

  @Test
  void pausesOfTheCollectorAreNotComputing() {
    recordCostNanos = MILLISECONDS.toNanos(3);
    DeployedJob job = deployJob(SHAPE, 1, this::defineFusedStages);
    sendRepeatedly(job, 50, index -> "k" + index);
    for (int step = 0; step < 120; step++) {
      job.getCluster()
          .getNodes()
          .forEach(node -> node.getProcess().addCollectorPause(Duration.ofMillis(60)));
      simulator.runFor(Duration.ofMillis(100));
    }

    assertBottleneck(job, "slow", "collector");
  }

  @Test
  void slowDisksAreAWaitForCommits() {
    DeployedJob job = deployJob(SHAPE, 3, this::defineFusedStages);
    job.getCluster()
        .getNodes()
        .forEach(node -> node.getDisk().setMaxSyncLatency(Duration.ofMillis(1500)));
    sendRepeatedly(job, 10, index -> "k" + index);

    simulator.runFor(DETECTION_TIME);

    assertThat(requireNonNull(job.getSummary().bottleneck()).cause()).isEqualTo("commit");
  }

  @Test
  void historyAndFailoverOutliveANode() {
    DeployedJob job = deployJob(SHAPE, 3, this::defineFusedStages);
    sendRepeatedly(job, 30, index -> "k" + index);
    simulator.runFor(Duration.ofMinutes(1));
    List<SimulatedNode> nodes = job.getCluster().getNodes();
    assertThat(fetchPoints(nodes.get(1)))
        .hasSizeBetween(11, 13)
        .last()
        .satisfies(point -> assertComplete(point, 3));

    nodes.get(0).setHeld(true);
    nodes.get(0).getProcess().kill();
    simulator.runFor(Duration.ofSeconds(30));

    List<StageSeries.Point> points = fetchPoints(nodes.get(1));
    assertThat(points.get(5).totals().taskCount()).isEqualTo(2);
    assertComplete(points.get(points.size() - 1), 3);
    ClusterStatus status = fetchStatus(nodes.get(1));
    assertThat(status.missingServerCount()).isZero();
    assertThat(status.failovers().get(0).tasks())
        .singleElement()
        .matches(
            task -> task.state().equals("running") && !task.node().equals(nodes.get(0).getId()));

    nodes.get(2).setHeld(true);
    nodes.get(2).getProcess().kill();
    assertThat(fetchStatus(nodes.get(1)).missingServerCount()).isOne();
  }

  @Test
  void historyAddsUpSeveralGroupsOfNodes() {
    DeployedJob job = deployJob(SHAPE.withMachineCount(33), 33, this::defineFusedStages);
    sendRepeatedly(job, 30, index -> "k" + index);
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(fetchPoints(job.getCluster().getNodes().get(0)))
        .last()
        .satisfies(point -> assertComplete(point, 33));
  }

  private static void assertComplete(StageSeries.Point point, int taskCount) {
    assertThat(point.totals().taskCount()).isEqualTo(point.partitionCount()).isEqualTo(taskCount);
    assertThat(point.totals().recordsPerSecond()).isCloseTo(300, withinPercentage(15));
  }

  private List<StageSeries.Point> fetchPoints(SimulatedNode node) {
    return callNode(node, Node::getStageSeries).stream()
        .filter(stage -> stage.stage().equals("slow"))
        .findFirst()
        .orElseThrow()
        .points();
  }

  private ClusterStatus fetchStatus(SimulatedNode node) {
    return callNode(node, Node::getClusterStatus);
  }

  private <T> T callNode(SimulatedNode node, Function<Node, CompletableFuture<T>> call) {
    return simulator.await(
        CompletableFuture.completedFuture(node.getNode())
            .thenComposeAsync(call, node.getProcess().getMainLoop()),
        DeployedJob.TIMEOUT);
  }

  private Bottleneck assertBottleneck(DeployedJob job, String stage, String cause) {
    JobSummary summary = job.getSummary();
    assertThat(summary.bottleneck())
        .as("%s", summary.tasks())
        .extracting(Bottleneck::stage, Bottleneck::cause)
        .containsExactly(stage, cause);
    assertThat(
            job.getCluster().getNodes().stream()
                .flatMap(node -> node.getNode().getMetrics().collectSamples().stream())
                .filter(sample -> sample.name().equals("gtflow_task_bottleneck")))
        .anySatisfy(sample -> assertThat(sample.labels()).endsWith("stage", stage, "cause", cause));
    return requireNonNull(summary.bottleneck());
  }

  private static StageTotals getTotals(JobSummary summary, String stageName) {
    return summary.stages().stream()
        .filter(stage -> stage.name().equals(stageName))
        .findFirst()
        .orElseThrow()
        .totals();
  }

  private DeployedJob deployJob(
      ClusterShape shape, int partitionCount, Consumer<Pipeline> definer) {
    return new DeployedJob(
        simulator,
        shape,
        (pipeline, parameters) -> definer.accept(pipeline),
        new DeployOptions(Map.of(), Optional.of(partitionCount), Map.of(), true, Map.of()));
  }

  private void defineFusedStages(Pipeline pipeline) {
    readKeys(pipeline)
        .keyBy(KEY, key -> key)
        .process(
            "pass",
            orderedBy(KEY).exactlyOnce(),
            context -> context.getEmitter(OUTPUT)::emit,
            OUTPUT)
        .get(OUTPUT)
        .filter("slow", key -> chargeRecord())
        .filter("last", key -> true)
        .writeTo("out", unordered().exactlyOnce());
  }

  private void defineEventTimeStage(Pipeline pipeline) {
    pipeline
        .readEvents(
            "in",
            RecordFormat.ofJson(Reading.class),
            "gateway",
            Completeness.of(reading -> Instant.ofEpochMilli(reading.millis), List.of("north")))
        .keyBy(KEY, Reading::key)
        .process(
            "slow",
            READINGS,
            (context, output) ->
                reading -> {
                  chargeRecord();
                  output.emit(reading);
                })
        .writeTo("out", unordered().exactlyOnce());
  }

  private void defineLargeState(Pipeline pipeline) {
    RandomGenerator random = simulator.createRandom();
    readKeys(pipeline)
        .keyBy(KEY, key -> key)
        .process(
            "store",
            orderedBy(KEY).exactlyOnce(),
            context -> {
              ValueState<byte[]> value = context.getValueState("value", Codecs.BYTES);
              return key -> {
                if (value.getOrDefault(new byte[0]).length == 0) {
                  byte[] bytes = new byte[500];
                  random.nextBytes(bytes);
                  value.set(bytes);
                }
              };
            },
            OUTPUT)
        .get(OUTPUT)
        .writeTo("out", unordered().exactlyOnce());
  }

  private static Flow<String, KeyOrdered, ExactlyOnce> readKeys(Pipeline pipeline) {
    return pipeline.readLines("in", KEY, ',', 0).map("parse", Codecs.STRING, Object::toString);
  }

  private boolean chargeRecord() {
    simulator.chargeTime(recordCostNanos);
    return true;
  }

  private CompletableFuture<String> callService(String key, long delayMillis) {
    CompletableFuture<String> result = new CompletableFuture<>();
    simulator.schedule(MILLISECONDS.toNanos(delayMillis), () -> result.complete(key));
    return result;
  }

  private void sendRepeatedly(DeployedJob job, int count, IntFunction<String> lineFactory) {
    sendRepeatedly(job.openProducer("in"), 0, count, lineFactory);
  }

  /** Sends {@code count} lines every 100 ms, while the producer has capacity. */
  private void sendRepeatedly(
      AsyncProducer producer, int firstIndex, int count, IntFunction<String> lineFactory) {
    if (producer.hasCapacity()) {
      producer.append(createLines(firstIndex, count, lineFactory));
    }
    simulator.schedule(
        MILLISECONDS.toNanos(100),
        () -> sendRepeatedly(producer, firstIndex + count, count, lineFactory));
  }

  private static String createReading(int index) {
    return "{'gateway':'north','key':'k%d','millis':%d}".formatted(index % 100, index);
  }

  private static List<Bytes> createLines(int firstIndex, int count, IntFunction<String> factory) {
    return IntStream.range(firstIndex, firstIndex + count)
        .mapToObj(index -> Bytes.encodeUtf8(factory.apply(index).replace('\'', '"')))
        .toList();
  }
}
