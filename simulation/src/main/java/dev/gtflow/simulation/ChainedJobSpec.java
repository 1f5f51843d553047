package dev.gtflow.simulation;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.simulation.jobs.ChainedInput;
import dev.gtflow.simulation.jobs.ChainedJobs;
import dev.gtflow.simulator.Simulator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs one of the {@link ChainedJobs}. That of the workload is the consumer.
 *
 * @param hasRetention whether the upstream sinks delete each record as soon as they may, so that
 *     only the consumer's hold keeps it
 */
record ChainedJobSpec(boolean isUpstream, boolean hasRetention, boolean isJson) implements JobSpec {
  private static final int INPUT_COUNT = 3;

  @Override
  public String getJobName() {
    return isUpstream ? ChainedJobs.UPSTREAM : ChainedJobs.CONSUMER;
  }

  @Override
  public List<JobSpec> listJobs() {
    return List.of(new ChainedJobSpec(/* isUpstream= */ true, hasRetention, isJson), this);
  }

  @Override
  public ArtifactLoader createLoader(Simulator simulator, Runnable onRecord) {
    return (jar, parameters) -> Jobs.build(new ChainedJobs(onRecord), parameters);
  }

  @Override
  public JobHistory createHistory(Simulator simulator) {
    return new ChainedHistory();
  }

  @Override
  public List<ProducerInput> createInputs(
      Simulator simulator, ClusterShape shape, JobHistory history) {
    AtomicLong clockMillis = new AtomicLong();
    int keyCount = ChainedJobs.KEYS.size() / INPUT_COUNT;
    return IntStream.range(0, INPUT_COUNT)
        .mapToObj(
            index ->
                new ProducerInput(
                    ChainedJobs.SOURCE,
                    index == 0 ? HTTP_PRODUCER_ID : "p" + index,
                    new ChainedInput(
                        simulator.createRandom(),
                        ChainedJobs.KEYS.subList(index * keyCount, (index + 1) * keyCount),
                        clockMillis,
                        isJson),
                    history))
        .toList();
  }

  @Override
  public DeployOptions drawDeployOptions(ClusterShape shape, RandomGenerator random) {
    Map<String, Long> retentionMillis = new TreeMap<>();
    if (isUpstream && hasRetention) {
      ChainedJobs.SINKS.forEach(sink -> retentionMillis.put(sink, 1L));
    }
    return new DeployOptions(
        createParameters(),
        Optional.of(random.nextInt(1, 4)),
        drawStageCounts(random),
        random.nextInt(4) > 0,
        retentionMillis);
  }

  /** The removal of the added field counts as a loss of data. */
  @Override
  public UpgradeOptions drawUpgradeOptions(RandomGenerator random) {
    Map<String, String> parameters =
        Map.of(ChainedJobs.EXTENSION_PARAMETER, Boolean.toString(random.nextBoolean()));
    return new UpgradeOptions(parameters, Map.of(), false).withDataLoss();
  }

  /** The stages before an ordered upstream sink must have equal counts. */
  @Override
  public Map<String, Integer> drawStageCounts(RandomGenerator random) {
    return isUpstream
        ? random.nextBoolean() ? Map.of() : Map.of(ChainedJobs.UNORDERED, random.nextInt(1, 4))
        : GeneratedJobSpec.drawStageCounts(listStages(), random);
  }

  @Override
  public Set<String> getWaitCauses() {
    return Set.of("marks");
  }

  @Override
  public StateRewrite drawStateRewrite(RandomGenerator random) {
    return StateRewrite.drawStage(
        listStages(), ChainedJobs.KEYS.get(random.nextInt(ChainedJobs.KEYS.size())), random);
  }

  private Map<String, String> createParameters() {
    return Map.of(
        ChainedJobs.UPSTREAM_PARAMETER,
        Boolean.toString(isUpstream),
        ChainedJobs.JSON_PARAMETER,
        Boolean.toString(isJson));
  }

  private List<Stage> listStages() {
    return Jobs.build(new ChainedJobs(() -> {}), createParameters()).graph().stages();
  }
}
