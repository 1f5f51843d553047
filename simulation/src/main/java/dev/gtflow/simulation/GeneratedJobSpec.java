package dev.gtflow.simulation;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.simulation.jobs.CallService;
import dev.gtflow.simulation.jobs.GeneratedInput;
import dev.gtflow.simulation.jobs.GeneratedJob;
import dev.gtflow.simulation.jobs.GeneratedJob.Variant;
import dev.gtflow.simulation.jobs.KeyDistribution;
import dev.gtflow.simulation.jobs.LineGenerator;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Runs a {@link GeneratedJob}, whose upgrades add stages and migrate its state. */
final class GeneratedJobSpec implements JobSpec {
  static final String JOB_NAME = "generated";

  /** The readers follow a fixed set of sinks, so no variant adds one. */
  private static final List<Variant> VARIANTS =
      List.of(Variant.FILTER, Variant.DEFERRER, Variant.EXPIRY);

  /** The documented wait for HTTP requests inside a failed node. */
  private static final Duration HTTP_REQUEST_WAIT = Duration.ofSeconds(20);

  /** After an interruption, a short idle timeout lasts 2 s, and then waits 1 s for producers. */
  private static final Duration DELAY_PER_WINDOW = Duration.ofSeconds(3);

  private final long seed;
  private final GeneratedJob model;
  private final List<Stage> stages;
  private final GeneratedInput input;

  GeneratedJobSpec(long seed, KeyDistribution keys) {
    this.seed = seed;
    model = new GeneratedJob(seed, () -> {}, CallService.IMMEDIATE);
    stages = Jobs.build(model, Map.of()).graph().stages();
    input = new GeneratedInput(model, keys);
  }

  /** Gives up to three of {@code stages} one partition count, since they may be fused. */
  static Map<String, Integer> drawStageCounts(List<Stage> stages, RandomGenerator random) {
    Map<String, Integer> counts = new TreeMap<>();
    int partitionCount = random.nextInt(1, 4);
    for (int count = random.nextInt(4); count > 0; count--) {
      counts.put(stages.get(random.nextInt(stages.size())).name(), partitionCount);
    }
    return counts;
  }

  @Override
  public String getJobName() {
    return JOB_NAME;
  }

  @Override
  public ArtifactLoader createLoader(Simulator simulator, Runnable onRecord) {
    CallService service = new SimulatedService(simulator);
    return (jar, parameters) -> Jobs.build(new GeneratedJob(seed, onRecord, service), parameters);
  }

  @Override
  public JobHistory createHistory(Simulator simulator) {
    return new GeneratedJobHistory(model, input);
  }

  @Override
  public List<ProducerInput> createInputs(
      Simulator simulator, ClusterShape shape, JobHistory history) {
    List<ProducerInput> inputs = new ArrayList<>();
    for (String keyPrefix : List.of("", "k")) {
      List<LineGenerator> generators = input.createGenerators(keyPrefix, simulator.createRandom());
      for (int index = 0; index < generators.size(); index++) {
        String producerId = inputs.isEmpty() ? HTTP_PRODUCER_ID : "p" + inputs.size();
        inputs.add(
            new ProducerInput(
                GeneratedJob.SOURCES.get(index), producerId, generators.get(index), history));
      }
    }
    return inputs;
  }

  @Override
  public DeployOptions drawDeployOptions(ClusterShape shape, RandomGenerator random) {
    return new DeployOptions(
        GeneratedJob.drawParameters(VARIANTS, random),
        Optional.of(shape.partitionCount()),
        drawStageCounts(random),
        shape.isFusionEnabled(),
        Map.of());
  }

  @Override
  public UpgradeOptions drawUpgradeOptions(RandomGenerator random) {
    return new UpgradeOptions(GeneratedJob.drawParameters(VARIANTS, random), Map.of(), false);
  }

  @Override
  public Map<String, Integer> drawStageCounts(RandomGenerator random) {
    return drawStageCounts(stages, random);
  }

  @Override
  public Set<String> getWaitCauses() {
    return Set.of("call");
  }

  @Override
  public StateRewrite drawStateRewrite(RandomGenerator random) {
    return StateRewrite.drawStage(stages, input.drawKey("k", random), random);
  }

  @Override
  public Duration getIdleTimerDelay() {
    return model.getWindowDepth() == 0
        ? Duration.ZERO
        : HTTP_REQUEST_WAIT.plus(DELAY_PER_WINDOW.multipliedBy(model.getWindowDepth()));
  }

  @Override
  public String toString() {
    return "the generated job " + stages.stream().map(Stage::name).toList();
  }
}
