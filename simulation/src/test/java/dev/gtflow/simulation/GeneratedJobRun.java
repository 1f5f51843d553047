package dev.gtflow.simulation;

import static dev.gtflow.simulation.DeployedJob.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulation.jobs.GeneratedJob;
import dev.gtflow.simulation.jobs.Item;
import dev.gtflow.simulation.jobs.KeyModel;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a {@link GeneratedJob} through random commands and crashes, and checks every sink. */
final class GeneratedJobRun {
  private static final int COMMAND_COUNT = 8;
  private static final List<String> KEYS =
      List.of(
          "",
          "a",
          "b",
          "c",
          "\0",
          "é😀",
          "8 bytes.",
          "fifteen bytes..",
          "sixteen bytes...",
          "long".repeat(30));

  private record SinkKey(String sinkName, String key) {}

  private final Simulator simulator;
  private final RandomGenerator random;
  private final GeneratedJob job;
  private final DeployedJob deployment;
  private final Map<String, AsyncProducer> producersBySource = new TreeMap<>();
  private final List<Bytes> sentLines = new ArrayList<>();
  private final Map<String, List<Item>> inputByKey = new TreeMap<>();
  private final List<String> commandLog = new ArrayList<>();

  /** The lines that were sent before an upgrade added the sink, whose output it may lack. */
  private final Map<SinkKey, Integer> earlierLineCounts = new HashMap<>();

  GeneratedJobRun(long seed) {
    simulator = new Simulator(seed);
    random = simulator.createRandom();
    job = new GeneratedJob(random.nextLong(), () -> {}, new SimulatedService(simulator));
    ClusterShape shape = ClusterShape.drawShape(random, 3);
    Map<String, String> parameters = drawVariants();
    DeployOptions options =
        new DeployOptions(
            parameters,
            Optional.of(shape.partitionCount()),
            drawPartitionCounts(Jobs.build(job, parameters).graph()),
            random.nextInt(5) > 0,
            Map.of());
    commandLog.add(options.toString());
    deployment = new DeployedJob(simulator, shape, job, options);
  }

  /** With {@code combinesFeatures}, changes also migrate state and meet suspended tasks. */
  void runAndVerify(boolean combinesFeatures) {
    try {
      for (int index = 0; index < COMMAND_COUNT; index++) {
        sendInput(/* mayRestartProducer= */ true);
        if (combinesFeatures && random.nextInt(3) > 0) {
          runCombinedChange();
        } else {
          runRandomCommand();
        }
      }
      sendInput(/* mayRestartProducer= */ true);
      producersBySource.values().forEach(producer -> simulator.await(producer.flush(), TIMEOUT));
      // A flush does not wait for timers, and each step may have two in series.
      for (int index = 0; index < 2 * GeneratedJob.STEP_COUNT; index++) {
        simulator.runFor(Duration.ofMillis(400));
        deployment.flushChannels();
      }
      listSinks().forEach(this::verifySink);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          e + " after\n" + String.join("\n", commandLog) + deployment.getCluster().describeNodes(),
          e);
    }
  }

  /** Sends the same lines to every source, and returns while they are in flight. */
  private void sendInput(boolean mayRestartProducer) {
    for (String sinkName : listSinks()) {
      for (String key : KEYS) {
        earlierLineCounts.putIfAbsent(
            new SinkKey(sinkName, key), inputByKey.getOrDefault(key, List.of()).size());
      }
    }
    for (int batchCount = random.nextInt(1, 4); batchCount > 0; batchCount--) {
      List<Bytes> lines = new ArrayList<>();
      for (int lineCount = random.nextInt(1, 40); lineCount > 0; lineCount--) {
        String key = choose(KEYS);
        List<Item> items = inputByKey.computeIfAbsent(key, unused -> new ArrayList<>());
        Item item = new Item(key, items.size() + 1, random.nextInt(), /* isAudit= */ false);
        items.add(item);
        lines.add(Bytes.encodeUtf8(item.toString()));
      }
      sentLines.addAll(lines);
      GeneratedJob.SOURCES.forEach(
          source -> sendLines(source, lines, mayRestartProducer && random.nextInt(8) == 0));
    }
  }

  /** A restarted producer sends all lines again. */
  private void sendLines(String source, List<Bytes> lines, boolean isRestart) {
    AsyncProducer previous = isRestart ? null : producersBySource.get(source);
    AsyncProducer producer = previous == null ? deployment.openProducer(source) : previous;
    producersBySource.put(source, producer);
    assertThat(simulator.runUntil(producer::hasCapacity, TIMEOUT)).isTrue();
    producer.append(previous == null ? sentLines : lines);
    simulator.runFor(Duration.ofMillis(random.nextInt(200)));
  }

  private void runRandomCommand() {
    ExecutionPlan plan = deployment.getPlan();
    commandLog.add(
        plan.chains().stream()
            .map(chain -> chain.partitionCount() + " x " + chain.getStageNames())
            .toList()
            .toString());
    switch (random.nextInt(6)) {
      case 0 -> {
        awaitCommand("stop", deployment.startChange(ChangeJob.Action.STOP));
        if (random.nextBoolean()) {
          upgradeJob(plan.graph());
        }
        awaitCommand("resume", deployment.startChange(ChangeJob.Action.RESUME));
      }
      case 1, 2 -> upgradeJob(plan.graph());
      case 3 -> {
        job.setFailing(true);
        sendInput(/* mayRestartProducer= */ false);
        simulator.runFor(Duration.ofMillis(random.nextInt(2000)));
        job.setFailing(false);
        awaitCommand("resume after failures", deployment.startChange(ChangeJob.Action.RESUME));
      }
      default -> {
        Optional<Integer> count =
            Optional.of(random.nextInt(1, 4)).filter(unused -> random.nextBoolean());
        Map<String, Integer> stageCounts = drawPartitionCounts(plan.graph());
        awaitCommand(
            "repartition " + count + stageCounts, deployment.startRepartition(count, stageCounts));
      }
    }
  }

  private void runCombinedChange() {
    boolean isFailing = random.nextBoolean();
    job.setFailing(isFailing);
    sendInput(/* mayRestartProducer= */ false);
    awaitCommand(
        isFailing ? "while the job fails" : "while the job runs",
        DeployedJob.tolerateFailedDrain(startChange(), isFailing, commandLog));
    job.setFailing(false);
    if (isFailing) {
      awaitCommand("resume after failures", deployment.startChange(ChangeJob.Action.RESUME));
    }
  }

  private CompletableFuture<Void> startChange() {
    JobGraph graph = deployment.getPlan().graph();
    if (random.nextInt(3) == 0) {
      Optional<Integer> count = Optional.of(random.nextInt(1, 4));
      Map<String, Integer> stageCounts = drawPartitionCounts(graph);
      commandLog.add("repartition " + count + stageCounts);
      return deployment.startRepartition(count, stageCounts);
    }
    // Any rename makes an upgrade a migration.
    String stageName =
        choose(graph.stages().stream().filter(stage -> stage.kind() == StageKind.SINK).toList())
            .name();
    UpgradeOptions options =
        new UpgradeOptions(drawVariants(), Map.of(), false)
            .withMixedVersions()
            .withRules(random.nextBoolean() ? Map.of(stageName, stageName) : Map.of(), Map.of());
    commandLog.add(options.toString());
    return tolerateIncompatibility(deployment.startUpgrade(options));
  }

  private void upgradeJob(JobGraph graph) {
    Map<String, String> parameters = drawVariants();
    Stage stage = choose(graph.stages());
    if (stage.kind() != StageKind.SINK
        && stage.outputs().size() == 1
        && !stage.name().contains("added")) {
      parameters.put(DeadLetter.PARAMETER_PREFIX + stage.name(), "true");
    }
    awaitCommand(
        "upgrade " + parameters, tolerateIncompatibility(deployment.startUpgrade(parameters)));
  }

  private Map<String, String> drawVariants() {
    return GeneratedJob.drawParameters(List.of(GeneratedJob.Variant.values()), random);
  }

  private Map<String, Integer> drawPartitionCounts(JobGraph graph) {
    return GeneratedJobSpec.drawStageCounts(graph.stages(), random);
  }

  private CompletableFuture<Void> tolerateIncompatibility(CompletableFuture<Void> upgrade) {
    return upgrade.exceptionally(
        cause -> {
          RequestException failure = RequestException.from(cause);
          if (Stream.of("deploy the jar as a new job", "has already applied these renames")
              .noneMatch(String.valueOf(failure.getMessage())::contains)) {
            throw failure;
          }
          commandLog.add("refused: " + failure.getMessage());
          return null;
        });
  }

  private void awaitCommand(String description, CompletableFuture<Void> command) {
    commandLog.add(description);
    deployment.awaitWithPowerLoss(command, random, commandLog);
  }

  private List<String> listSinks() {
    return deployment.getPlan().graph().stages().stream()
        .filter(stage -> stage.kind() == StageKind.SINK)
        .map(Stage::name)
        .toList();
  }

  private void verifySink(String sinkName) {
    GeneratedJob.SinkModel sink = job.getSinkModels().get(sinkName);
    if (sink == null) {
      assertThat(deployment.readSink(sinkName, DeadLetter.OUTPUT.codec())).as(sinkName).isEmpty();
      return;
    }
    Map<String, List<Item>> outputByKey =
        deployment.readSink(sinkName, Item.OUTPUT.codec()).stream()
            .collect(Collectors.groupingBy(Item::key));
    assertThat(outputByKey.keySet()).as(sinkName).isSubsetOf(inputByKey.keySet());
    inputByKey.forEach(
        (key, input) -> {
          List<Item> output = outputByKey.getOrDefault(key, List.of());
          List<Item> actual = sink.isExactlyOnce() ? output : output.stream().distinct().toList();
          List<Item> expected = computeOutput(sink, input);
          int optionalCount = earlierLineCounts.getOrDefault(new SinkKey(sinkName, key), 0);
          expected =
              expected.subList(
                  Math.min(optionalCount, Math.max(0, expected.size() - actual.size())),
                  expected.size());
          if (sink.isOrdered()) {
            assertThat(actual).as(sinkName).isEqualTo(expected);
          } else {
            assertThat(actual).as(sinkName).containsExactlyInAnyOrderElementsOf(expected);
          }
        });
  }

  private List<Item> computeOutput(GeneratedJob.SinkModel sink, List<Item> input) {
    KeyModel model = job.createKeyModel();
    input.forEach(model::addInput);
    return sink.stepIndexes().stream()
        .flatMap(
            step ->
                IntStream.rangeClosed(1, input.size())
                    .mapToObj(sequence -> model.getOutput(step, sequence)))
        .toList();
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
