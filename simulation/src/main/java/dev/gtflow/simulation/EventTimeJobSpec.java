package dev.gtflow.simulation;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.simulation.jobs.CallService;
import dev.gtflow.simulation.jobs.EventTimeInput;
import dev.gtflow.simulation.jobs.EventTimeJob;
import dev.gtflow.simulation.jobs.KeyDistribution;
import dev.gtflow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Runs an {@link EventTimeJob}, whose upgrades migrate its state, waiting records and sinks. */
final class EventTimeJobSpec implements JobSpec {
  static final String JOB_NAME = "event-time";

  private final long seed;
  private final int tableDivisor;
  private final boolean hasBinarySource;
  private final EventTimeJob model;
  private final List<Stage> stages;
  private final EventTimeInput input;

  EventTimeJobSpec(long seed, KeyDistribution devices) {
    this.seed = seed;
    hasBinarySource = seed % 2 == 0;
    tableDivisor = 4 * devices.getRateFactor() + 1;
    model = new EventTimeJob(seed, tableDivisor, CallService.IMMEDIATE);
    stages = Jobs.build(model, model.createParameters()).graph().stages();
    input = new EventTimeInput(new SplittableRandom(seed).split(), devices);
  }

  @Override
  public String getJobName() {
    return JOB_NAME;
  }

  @Override
  public ArtifactLoader createLoader(Simulator simulator, Runnable onRecord) {
    CallService service = new SimulatedService(simulator);
    return (jar, parameters) ->
        Jobs.build(new EventTimeJob(seed, tableDivisor, service), parameters);
  }

  @Override
  public JobHistory createHistory(Simulator simulator) {
    return new EventTimeHistory(model, input);
  }

  @Override
  public List<ProducerInput> createInputs(
      Simulator simulator, ClusterShape shape, JobHistory history) {
    List<String> all = EventTimeJob.GATEWAYS;
    List<ProducerInput> inputs = new ArrayList<>();
    for (String source : EventTimeJob.SOURCES) {
      for (List<String> gateways : List.of(all.subList(0, 1), all.subList(1, all.size()))) {
        String producerId = inputs.isEmpty() ? HTTP_PRODUCER_ID : "p" + inputs.size();
        inputs.add(
            new ProducerInput(
                source,
                producerId,
                input.createGenerator(
                    source, gateways, hasBinarySource && source.equals("derived")),
                history));
      }
    }
    return inputs;
  }

  @Override
  public DeployOptions drawDeployOptions(ClusterShape shape, RandomGenerator random) {
    Map<String, String> parameters = new TreeMap<>(model.createParameters());
    parameters.put(EventTimeJob.BINARY_PARAMETER, Boolean.toString(hasBinarySource));
    return new DeployOptions(
        parameters,
        Optional.of(shape.partitionCount()),
        drawStageCounts(random),
        shape.isFusionEnabled(),
        Map.of());
  }

  /** The removal of the added field counts as a loss of data. */
  @Override
  public UpgradeOptions drawUpgradeOptions(RandomGenerator random) {
    Map<String, String> parameters =
        Map.of(EventTimeJob.EXTENSION_PARAMETER, Boolean.toString(random.nextBoolean()));
    return new UpgradeOptions(parameters, Map.of(), false).withDataLoss();
  }

  @Override
  public Map<String, Integer> drawStageCounts(RandomGenerator random) {
    return GeneratedJobSpec.drawStageCounts(stages, random);
  }

  @Override
  public Set<String> getWaitCauses() {
    return Set.of("marks", "call");
  }

  @Override
  public StateRewrite drawStateRewrite(RandomGenerator random) {
    return StateRewrite.drawStage(stages, input.drawDevice(random), random);
  }

  @Override
  public String toString() {
    return "the event-time job " + model.describeSteps();
  }
}
