package dev.gtflow.simulation;

import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeChange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Splits and merges behind suspended tasks and failing code, which the random run does not have.
 */
class RangeChangeTest {
  private static final Key<String> KEY = Key.ofString("key");
  private static final Key<String> ACCOUNT = Key.ofString("account");
  private static final Output<String> LINES = new Output<>("lines", Codecs.STRING);
  private static final int KEY_COUNT = 40;

  private final Simulator simulator = new Simulator(1);
  private final List<String> sentLines = new ArrayList<>();

  /** The number of further operators that can be created. */
  private int remainingOperatorCount = Integer.MAX_VALUE;

  private final DeployedJob job =
      new DeployedJob(
          simulator,
          this::defineJob,
          new DeployOptions(Map.of(), Optional.of(2), Map.of(), true, Map.of()));
  private final AsyncProducer producer = job.openProducer("in");

  @Test
  void hundredsOfChangesLeaveNoTaskBehind() {
    int taskCount = 0;
    for (int round = 0; round < 50; round++) {
      sendLines("ok");
      splitAndMerge("check");
      sendLines("ok");
      splitAndMerge("count");
      if (round == 0) {
        awaitCleanup();
        taskCount = job.getJob().listTasks().size();
      }
    }

    awaitCleanup();

    assertThat(job.getJob().listTasks()).hasSize(taskCount);
    assertExactOutput();
  }

  @Test
  void suspendedSenderKeepsOnlyTheParentsThatItRoutedTo() {
    sendLines("ok");
    sendLine(0, "check");
    awaitSuspension();

    for (int round = 0; round < 10; round++) {
      splitAndMerge("count");
    }
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(getLayout("count").changes())
        .flatMap(RangeChange::parents)
        .extracting(RangeMap.Entry::partition)
        .containsExactly(0);
    simulator.await(job.startUpgrade(Map.of("fails", "false")), TIMEOUT);
    sendLines("ok");
    awaitCleanup();
    assertExactOutput();
  }

  @Test
  void upgradeRepairsTheReceiverThatAParentWaitsFor() {
    sendLine(0, "count");
    awaitSuspension();
    for (int round = 0; round < 3; round++) {
      sendLines("ok");
      simulator.runFor(Duration.ofSeconds(1));
      splitAndMerge("check");
    }
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(getLayout("check").changes()).isNotEmpty();

    simulator.await(
        job.startUpgrade(
            new UpgradeOptions(Map.of("fails", "false"), Map.of(), false).withMixedVersions()),
        TIMEOUT);

    awaitCleanup();
    assertExactOutput();
  }

  @Test
  void splitOfASuspendedTaskFreesItsOtherKeys() {
    sendLine(0, "count");
    awaitSuspension();
    sendLines("ok");
    simulator.runFor(Duration.ofSeconds(2));
    int storedCount = job.readSink("out", Codecs.STRING).size();

    simulator.await(
        job.startRepartition(Optional.empty(), Map.of("count", 8))
            .handle((result, failure) -> true),
        TIMEOUT);
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(getLayout("count").map().entries()).hasSize(8);
    assertThat(job.readSink("out", Codecs.STRING)).hasSizeGreaterThan(storedCount);
    simulator.await(
        job.startUpgrade(
            new UpgradeOptions(Map.of("fails", "false"), Map.of(), false).withMixedVersions()),
        TIMEOUT);
    awaitCleanup();
    assertExactOutput();
  }

  @Test
  void childThatCannotStartLeavesItsParentRunning() {
    sendLines("ok");
    RangeMap map = getLayout("count").map();
    remainingOperatorCount = 1;

    assertThatThrownBy(() -> simulator.await(startSplit("count"), TIMEOUT))
        .hasMessageContaining("did not start");

    assertThat(getLayout("count").map()).isEqualTo(map);
    sendLines("ok");
    awaitCleanup();
    assertExactOutput();
  }

  @Test
  void childThatHasProcessedInputRestoresFromItsOwnLog() {
    sendLines("ok");
    CompletableFuture<Void> split = startSplit("check");
    assertThat(simulator.runUntil(() -> getLayout("check").map().version() > 0, TIMEOUT)).isTrue();
    List<SimulatedNode> nodes = job.getCluster().getNodes();
    // The logs work, but the controller cannot record that the children have started.
    nodes.forEach(node -> node.getDisk().failWritesIf(path -> path.contains("raft")));
    sendLines("ok");
    simulator.await(producer.flush(), TIMEOUT);
    assertThat(nodes)
        .allMatch(node -> node.getView().findJob("job").orElseThrow().isChangingRanges());

    nodes.forEach(node -> node.getProcess().losePower());
    nodes.forEach(node -> node.getDisk().failWritesIf(path -> false));
    nodes.forEach(SimulatedNode::ensureRunning);

    simulator.await(split, TIMEOUT);
    sendLines("ok");
    assertExactOutput();
  }

  @Test
  void abortedRepartitioningReturnsToTheOldRanges() {
    sendLines("ok");
    CompletableFuture<Void> repartitioning = job.startRepartition(Optional.of(21), Map.of());
    assertThat(simulator.runUntil(() -> getLayout("check").map().version() > 0, TIMEOUT)).isTrue();

    simulator.await(job.startChange(ChangeJob.Action.ABORT), TIMEOUT);

    assertThatThrownBy(() -> simulator.await(repartitioning, TIMEOUT))
        .hasMessageContaining("continues with its old partitions: the change was aborted");
    assertThat(getLayout("check").map().entries())
        .extracting(RangeMap.Entry::range)
        .containsExactly(HashRange.createEqual(0, 2), HashRange.createEqual(1, 2));
    sendLines("ok");
    assertExactOutput();
  }

  @Test
  void repartitioningRestartsNoOtherTask() {
    sendLines("ok");
    List<TaskSummary> senders = listTasks("check");

    simulator.await(job.startRepartition(Optional.empty(), Map.of("count", 5)), TIMEOUT);

    assertThat(listTasks("count")).hasSize(5);
    assertThat(listTasks("check"))
        .extracting(TaskSummary::name, TaskSummary::epoch)
        .isEqualTo(senders.stream().map(task -> tuple(task.name(), task.epoch())).toList());
    assertExactOutput();
  }

  private List<TaskSummary> listTasks(String stageName) {
    return job.getSummary().tasks().stream()
        .filter(task -> task.stages().contains(stageName))
        .toList();
  }

  private RangeLayout getLayout(String stageName) {
    return job.getJob().getGroup(job.getPlan().getChainOf(stageName).groupId()).getLayout();
  }

  private CompletableFuture<Void> startSplit(String stageName) {
    RangeMap.Entry first = getLayout(stageName).map().entries().get(0);
    return job.startRangeChange(
        stageName, RangeStep.Begin.createSplit(first, first.range().end() / 2));
  }

  private void splitAndMerge(String stageName) {
    simulator.await(startSplit(stageName), TIMEOUT);
    List<RangeMap.Entry> entries = getLayout(stageName).map().entries();
    simulator.await(
        job.startRangeChange(
            stageName, RangeStep.Begin.createMerge(entries.get(0), entries.get(1))),
        TIMEOUT);
  }

  private void awaitCleanup() {
    assertThat(
            simulator.runUntil(
                () ->
                    getLayout("check").changes().isEmpty()
                        && getLayout("count").changes().isEmpty(),
                TIMEOUT))
        .isTrue();
  }

  private void awaitSuspension() {
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(job.getSummary().tasks()).anyMatch(task -> task.state().equals("suspended"));
  }

  private void sendLines(String failingStage) {
    IntStream.range(0, KEY_COUNT).forEach(key -> sendLine(key, failingStage));
  }

  private void sendLine(int key, String failingStage) {
    String line = "k%d,%s,%d".formatted(key, failingStage, sentLines.size());
    sentLines.add(line);
    producer.append(List.of(Bytes.encodeUtf8(line)));
  }

  /** Each line has its position in its key from both stages, which shows their state and order. */
  private void assertExactOutput() {
    simulator.await(producer.flush(), TIMEOUT);
    job.flushChannels();
    Map<String, List<String>> expected = new TreeMap<>();
    for (String line : sentLines) {
      List<String> lines = expected.computeIfAbsent(getKey(line), key -> new ArrayList<>());
      lines.add("%s,%d,%2$d".formatted(line, lines.size() + 1));
    }
    assertThat(
            job.readSink("out", Codecs.STRING).stream()
                .collect(Collectors.groupingBy(RangeChangeTest::getKey)))
        .isEqualTo(expected);
  }

  private static String getKey(String line) {
    return line.substring(0, line.indexOf(','));
  }

  private void defineJob(Pipeline pipeline, JobParameters parameters) {
    boolean fails = parameters.getBoolean("fails", true);
    var byAccount = Guarantee.orderedBy(ACCOUNT).exactlyOnce();
    pipeline
        .readLines("in", KEY, ',', 0)
        .map("decode", Codecs.STRING, Object::toString)
        .keyBy(KEY, RangeChangeTest::getKey)
        .process(
            "check",
            Guarantee.orderedBy(KEY).exactlyOnce(),
            context -> createCounter(context, fails ? ",check," : "none"),
            LINES)
        .get(LINES)
        .keyBy(ACCOUNT, line -> "account-" + getKey(line))
        .commitArrivalOrder("arrival")
        .process(
            "count",
            byAccount,
            context -> createCounter(context, fails ? ",count," : "none"),
            LINES)
        .get(LINES)
        .writeTo("out", byAccount);
  }

  private OneInputOperator<String> createCounter(KeyedContext<String> context, String failingText) {
    if (remainingOperatorCount-- <= 0) {
      throw new IllegalStateException("remainingOperatorCount is 0");
    }
    ValueState<Long> count = context.getValueState("count", Codecs.LONG);
    Emitter<String> output = context.getEmitter(LINES);
    return line -> {
      if (line.contains(failingText)) {
        throw new IllegalStateException("line " + line + " is set to fail");
      }
      count.set(count.getOrDefault(0L) + 1);
      output.emit(line + "," + count.get());
    };
  }
}
