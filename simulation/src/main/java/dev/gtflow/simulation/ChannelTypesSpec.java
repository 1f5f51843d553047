package dev.gtflow.simulation;

import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.simulation.jobs.LineGenerator;
import dev.gtflow.simulator.Simulator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the {@link ChannelTypesJob}, with a few keys for each producer.
 *
 * @param isTimed whether timers have delays and one sink has a retention
 */
record ChannelTypesSpec(boolean isTimed) implements JobSpec {
  static final ChannelTypesSpec UNTIMED = new ChannelTypesSpec(/* isTimed= */ false);

  private static final int MIN_KEY_COUNT = 6;

  /** The fixtures of stored formats depend on the order of the random draws. */
  private record Lines(String producerId, int[] lineCountByKey, RandomGenerator random)
      implements LineGenerator {
    @Override
    public List<String> drawLines() {
      return random
          .ints(random.nextInt(random.nextInt(10) == 0 ? 40 : 5), 0, lineCountByKey.length)
          .mapToObj(this::drawLine)
          .toList();
    }

    @Override
    public List<String> drawProgressLines() {
      return IntStream.range(0, lineCountByKey.length).mapToObj(this::drawLine).toList();
    }

    /** Every line checks all of its key's state. */
    @Override
    public List<String> drawAuditLines() {
      return List.of();
    }

    @Override
    public String getForbiddenLine() {
      return "superseded,1,";
    }

    private String drawLine(int keyIndex) {
      int paddingLength = random.nextInt(50) == 0 ? random.nextInt(3000) : random.nextInt(20);
      return "%s-%d,%d,%s"
          .formatted(producerId, keyIndex, ++lineCountByKey[keyIndex], "x".repeat(paddingLength));
    }
  }

  static ProducerInput createInput(
      String producerId, int partitionCount, JobHistory history, RandomGenerator random) {
    return new ProducerInput(
        ChannelTypesJob.SOURCE,
        producerId,
        new Lines(producerId, new int[Math.max(MIN_KEY_COUNT, partitionCount)], random),
        history);
  }

  @Override
  public String getJobName() {
    return ChannelTypesJob.NAME;
  }

  @Override
  public ArtifactLoader createLoader(Simulator simulator, Runnable onRecord) {
    return ChannelTypesJob.createLoader(simulator, isTimed, onRecord);
  }

  @Override
  public JobHistory createHistory(Simulator simulator) {
    return new History(isTimed ? Optional.of(simulator::nowNanos) : Optional.empty());
  }

  @Override
  public List<ProducerInput> createInputs(
      Simulator simulator, ClusterShape shape, JobHistory history) {
    return Stream.of(HTTP_PRODUCER_ID, "p0", "p1")
        .map(id -> createInput(id, shape.partitionCount(), history, simulator.createRandom()))
        .toList();
  }

  @Override
  public DeployOptions drawDeployOptions(ClusterShape shape, RandomGenerator random) {
    Map<String, Integer> stageCounts =
        Map.of("number", random.nextInt(1, 4), "pass", 1, "scatter", random.nextInt(1, 3));
    return new DeployOptions(
        Map.of(),
        Optional.of(shape.partitionCount()),
        stageCounts,
        shape.isFusionEnabled(),
        isTimed
            ? Map.of(RetainedRead.SINK.getName(), RetainedRead.RETENTION.toMillis())
            : Map.of());
  }

  @Override
  public UpgradeOptions drawUpgradeOptions(RandomGenerator random) {
    return UpgradeOptions.DEFAULT;
  }

  @Override
  public Map<String, Integer> drawStageCounts(RandomGenerator random) {
    return Map.of("number", random.nextInt(1, 4), "scatter", random.nextInt(1, 3));
  }

  @Override
  public StateRewrite drawStateRewrite(RandomGenerator random) {
    List<String> stageNames = List.of("stamp", "deduplicate", "defer", "reorder");
    return new StateRewrite(
        stageNames.get(random.nextInt(stageNames.size())), "p0-" + random.nextInt(MIN_KEY_COUNT));
  }
}
