package dev.gtflow.server.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.balance.LoadBalancer;
import dev.gtflow.control.balance.LoadEstimates;
import dev.gtflow.control.balance.LoadedNode;
import dev.gtflow.control.balance.Surplus;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the policy and the load balancer against a model of a group with three initial ranges. */
class RangePolicyTest {
  private static final ScalingLimits LIMITS = ScalingLimits.DEFAULT;
  private static final int KEY_COUNT = 192;
  private static final long KEY_SPACING = HashRange.HASH_COUNT / KEY_COUNT;
  private static final int QUANTILE_COUNT = 32;

  private final RandomGenerator random = new SplittableRandom(1);
  private final NavigableMap<Long, Double> permilleByHash = new TreeMap<>();
  private final List<String> descriptions = new ArrayList<>();
  private final LoadBalancer balancer = new LoadBalancer();
  private final LoadEstimates estimates = new LoadEstimates();
  private final Map<Integer, Integer> nodeIndexByPartition =
      new HashMap<>(Map.of(0, 0, 1, 1, 2, 2));
  private final Map<Integer, Integer> moveCountByPartition = new HashMap<>();
  private RangeMap map = RangeMap.createEqual(3);
  private ClusterLoad cluster = createCluster(3, 50);
  private LoadHistory history = LoadHistory.EMPTY;
  private List<String> obstacles = List.of();
  private long timeMillis;
  private long totalBytes;
  private long epoch;
  private int nextPartition = 3;
  private int sealedRangeCount;
  private double noise;
  private boolean hasSamples = true;

  @ParameterizedTest
  @CsvSource({"20, 16%, 80", "40, 32%, 160"})
  void splitsAtTheMedianOfTheLoad(double keyPermille, String load, int childPermille) {
    for (int key = 0; key < 8; key++) {
      permilleByHash.put(getHash(key), keyPermille);
    }
    cluster = createCluster(2, 50);
    runFor(Duration.ofMinutes(1));

    assertThat(descriptions).singleElement().asString().contains("median", load, "2 nodes");
    assertThat(listLoads()).containsExactly(childPermille, childPermille, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 9, 12})
  void spreadsTheLoadOverAnyNumberOfNodesWithin30Seconds(int nodeCount) {
    setEvenLoad(1200);
    runFor(Duration.ofMinutes(1));

    cluster = createCluster(nodeCount, 25);
    runFor(Duration.ofSeconds(30));
    assertThat(Collections.max(listNodeLoads())).isLessThanOrEqualTo(1200 * 6 / 5 / nodeCount);

    runFor(Duration.ofMinutes(1));
    int actionCount = countActions();
    runFor(Duration.ofHours(6));
    assertThat(countActions()).isEqualTo(actionCount);
    assertThat(map.entries()).hasSizeLessThanOrEqualTo(2 * nodeCount);
  }

  @Test
  void mergesLightRangesWhenTheAddedNodesHaveLeft() {
    setEvenLoad(450);
    cluster = createCluster(6, 25);
    runFor(Duration.ofHours(1));
    assertThat(listNodeLoads()).containsOnly(75);

    cluster = createCluster(3, 25);
    runFor(Duration.ofHours(1));

    assertThat(listNodeLoads()).containsExactly(150, 150, 150);
    assertThat(descriptions).hasSize(6);
  }

  @Test
  void splitsAFullRangeForAllCoresAtOnce() {
    cluster = new ClusterLoad(Collections.nCopies(3, new ClusterLoad.Node(4000, 30)));
    setEvenLoad(6000);

    runFor(Duration.ofSeconds(14));

    assertThat(listLoads()).hasSize(12).containsOnly(500);
  }

  @Test
  void rangesThatWaitForTheCoresOfOneNodeMoveInsteadOfSplitting() {
    cluster =
        new ClusterLoad(List.of(new ClusterLoad.Node(1000, 100), new ClusterLoad.Node(9000, 20)));
    nodeIndexByPartition.replaceAll((partition, index) -> 0);
    setEvenLoad(2100);

    runFor(Duration.ofSeconds(16));

    assertThat(descriptions).isEmpty();
    assertThat(listNodeLoads().get(0)).isLessThan(2100);
  }

  @Test
  void ignoresShortBurstsAndTheCatchUpAfterAFailover() {
    for (int count = 0; count < 20; count++) {
      setEvenLoad(2700);
      runFor(Duration.ofSeconds(4));
      setEvenLoad(900);
      runFor(Duration.ofSeconds(20));
      epoch++;
      setEvenLoad(2700);
      runFor(Duration.ofSeconds(12));
      setEvenLoad(900);
      runFor(Duration.ofSeconds(20));
    }
    assertThat(descriptions).isEmpty();
  }

  @Test
  void usesAddedNodesAndKeepsTheRangesWhenTheyLeave() {
    setEvenLoad(1200);
    runFor(Duration.ofMinutes(10));
    assertThat(descriptions).isEmpty();

    cluster = createCluster(6, 25);
    runFor(Duration.ofSeconds(8));
    assertThat(listLoads()).hasSize(6).containsOnly(200);

    cluster = createCluster(3, 50);
    runFor(Duration.ofHours(1));
    assertThat(descriptions).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"0, 45", "0, 90", "12345678, 45", "12345678, 90"})
  void isolatesAHotKeyAndMergesItWhenItIsCold(long hotHash, int otherPermille) {
    setEvenLoad(otherPermille);
    permilleByHash.put(hotHash, 900.0);
    runFor(Duration.ofHours(1));
    assertThat(descriptions).singleElement().asString().contains("isolated");
    assertThat(listRanges()).contains(new HashRange(hotHash, hotHash + 1));
    assertThat(obstacles).singleElement().asString().contains("single key");

    permilleByHash.remove(hotHash);
    runFor(Duration.ofMinutes(11));
    assertThat(map.entries()).hasSize(3);
  }

  @Test
  void limitsTheSplitsForAHotKeyWithoutSamples() {
    hasSamples = false;
    permilleByHash.put(12_345_678L, 900.0);
    runFor(Duration.ofMinutes(4));
    assertThat(descriptions).hasSize(10);
    assertThat(obstacles).singleElement().asString().contains("too narrow");
  }

  @Test
  void actsOnlyWhileSomeNodeIsNotSaturated() {
    setEvenLoad(3000);
    cluster = createCluster(3, 95);
    runFor(Duration.ofMinutes(10));
    assertThat(descriptions).isEmpty();
    assertThat(cluster.computeNeededNodeCount()).isEqualTo(4.75);

    cluster =
        new ClusterLoad(
            Stream.of(95, 95, 95, 5).map(percent -> new ClusterLoad.Node(1000, percent)).toList());
    // The next sample starts the 4 s for which the new node must keep its headroom.
    runFor(Duration.ofSeconds(4));
    assertThat(descriptions).isEmpty();
    runFor(Duration.ofSeconds(2));
    assertThat(listNodeLoads()).containsExactly(750, 750, 750, 750);
    assertThat(map.entries()).hasSize(6);
  }

  @Test
  void mergesBackToTheInitialRangesAndNoFurther() {
    List<HashRange> initialRanges = listRanges();
    setEvenLoad(6000);
    runFor(Duration.ofMinutes(2));
    assertThat(listLoads()).hasSize(12).containsOnly(500);

    setEvenLoad(0);
    runFor(Duration.ofMinutes(4));
    assertThat(map.entries()).hasSize(12);
    runFor(Duration.ofHours(1));
    assertThat(listRanges()).isEqualTo(initialRanges);
  }

  @Test
  void splitsLargeRangesAndDoesNotMergeThemWhileIdle() {
    totalBytes = 9 * LIMITS.maxRangeBytes();
    runFor(Duration.ofHours(1));
    assertThat(map.entries()).hasSize(12);
    assertThat(descriptions).hasSize(9).allMatch(text -> text.contains("it stores"));
  }

  @Test
  void splitsGrowingStateEarlyAndLargeRangesOnlyForALastingLoad() {
    totalBytes = 4L << 30;
    cluster = new ClusterLoad(Collections.nCopies(3, new ClusterLoad.Node(4000, 50)));
    runFor(Duration.ofHours(1));
    assertThat(descriptions).hasSize(3).allMatch(text -> text.contains("it stores"));

    setEvenLoad(4200);
    runFor(Duration.ofSeconds(50));
    assertThat(map.entries()).hasSize(6);
    runFor(Duration.ofMinutes(3));
    assertThat(map.entries()).hasSize(12);

    setEvenLoad(100_000);
    runFor(Duration.ofMinutes(10));
    assertThat(map.entries()).as("the threads already use half of the cores").hasSize(12);
  }

  @Test
  void stopsAtTheLimitsOfRangesAndOfSealedRanges() {
    setEvenLoad(100_000);
    runFor(Duration.ofMinutes(10));
    assertThat(map.entries()).hasSize(48);
    assertThat(obstacles).singleElement().asString().contains("48 partitions");

    sealedRangeCount = 1000;
    setEvenLoad(0);
    runFor(Duration.ofMinutes(10));
    assertThat(map.entries()).hasSize(48);
    assertThat(obstacles).singleElement().asString().contains("retention");
  }

  /** The loads lie around each threshold. */
  @ParameterizedTest
  @ValueSource(ints = {75, 150, 300, 600, 1200, 1800, 3600})
  void settlesUnderASteadyLoadWithNoise(int totalPermille) {
    cluster = createCluster(6, 50);
    noise = 0.3;
    setEvenLoad(totalPermille);
    runFor(Duration.ofHours(6));
    assertThat(descriptions).hasSizeLessThan(10).noneMatch(text -> text.startsWith("merged"));
    assertThat(countMoves()).isLessThan(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 15, 60})
  void stopsFollowingAPeriodicLoad(int idleMinutes) {
    while (timeMillis < Duration.ofHours(12).toMillis()) {
      setEvenLoad(2400);
      runFor(Duration.ofMinutes(1));
      setEvenLoad(0);
      runFor(Duration.ofMinutes(idleMinutes));
    }
    // The first three splits, and at most two rounds of merges that are undone.
    assertThat(descriptions).hasSizeBetween(3, 15);
  }

  @Test
  void settlesUnderAMovingHotSet() {
    int firstHourCount = 0;
    for (int round = 1; round <= 240; round++) {
      double totalPermille = round % 4 < 2 ? 600 : 2400;
      setEvenLoad(0.7 * totalPermille);
      for (int count = 0; count < 6; count++) {
        permilleByHash.merge(getHash(random.nextInt(KEY_COUNT)), 0.05 * totalPermille, Double::sum);
      }
      runFor(Duration.ofSeconds(30));
      firstHourCount = round == 120 ? descriptions.size() : firstHourCount;
    }
    assertThat(firstHourCount).isBetween(3, 12);
    assertThat(descriptions).hasSizeLessThanOrEqualTo(firstHourCount + 2);
    assertThat(countMoves()).isLessThan(10);
  }

  private static ClusterLoad createCluster(int nodeCount, int cpuPercent) {
    return new ClusterLoad(Collections.nCopies(nodeCount, new ClusterLoad.Node(1000, cpuPercent)));
  }

  private static long getHash(int key) {
    return key * KEY_SPACING + KEY_SPACING / 2;
  }

  private void setEvenLoad(double totalPermille) {
    for (int key = 0; key < KEY_COUNT; key++) {
      permilleByHash.put(getHash(key), totalPermille / KEY_COUNT);
    }
  }

  private List<HashRange> listRanges() {
    return map.entries().stream().map(RangeMap.Entry::range).toList();
  }

  private List<Integer> listLoads() {
    return map.entries().stream().map(this::measurePermille).toList();
  }

  private List<Integer> listNodeLoads() {
    return IntStream.range(0, cluster.getNodeCount())
        .mapToObj(
            index ->
                map.entries().stream()
                    .filter(entry -> getNodeIndex(entry) == index)
                    .mapToInt(this::measurePermille)
                    .sum())
        .toList();
  }

  private int countMoves() {
    return moveCountByPartition.values().stream().mapToInt(count -> count).sum();
  }

  private int countActions() {
    return descriptions.size() + countMoves();
  }

  private int getNodeIndex(RangeMap.Entry entry) {
    return nodeIndexByPartition.getOrDefault(entry.partition(), Integer.MAX_VALUE);
  }

  private long getEpoch(RangeMap.Entry entry) {
    return epoch + moveCountByPartition.getOrDefault(entry.partition(), 0);
  }

  private static TaskId getTask(RangeMap.Entry entry) {
    return new TaskId(1, 0, entry.partition());
  }

  private NavigableMap<Long, Double> getKeys(RangeMap.Entry entry) {
    return permilleByHash.subMap(entry.range().start(), true, entry.range().end(), false);
  }

  private int measurePermille(RangeMap.Entry entry) {
    double total = getKeys(entry).values().stream().mapToDouble(Double::doubleValue).sum();
    return (int) Math.min(1000, Math.round(total * (1 + noise * random.nextDouble(-1, 1))));
  }

  private RangeLoad measureRange(
      RangeMap.Entry entry, int permille, Map<TaskId, Surplus> surpluses) {
    HashRange range = entry.range();
    NavigableMap<Long, Double> keys = getKeys(entry);
    double total = keys.values().stream().mapToDouble(Double::doubleValue).sum();
    List<Long> quantiles = new ArrayList<>();
    double sum = 0;
    for (long hash : keys.keySet()) {
      sum += keys.getOrDefault(hash, 0.0);
      while (hasSamples && (quantiles.size() + 0.01) * total < sum * QUANTILE_COUNT) {
        quantiles.add(hash);
      }
    }
    return new RangeLoad(
        entry,
        getEpoch(entry),
        permille,
        (long) ((double) totalBytes * (range.end() - range.start()) / HashRange.HASH_COUNT),
        quantiles,
        cluster.nodes().get(getNodeIndex(entry)).isSaturated(),
        Optional.ofNullable(surpluses.get(getTask(entry))));
  }

  private void runFor(Duration duration) {
    for (long endMillis = timeMillis + duration.toMillis(); timeMillis < endMillis; ) {
      timeMillis += LIMITS.sampleInterval().toMillis();
      placeUnownedTasks();
      List<Integer> permilles = listLoads();
      Map<TaskId, Surplus> surpluses = balanceLoads(permilles);
      List<RangeLoad> ranges =
          IntStream.range(0, permilles.size())
              .mapToObj(
                  index -> measureRange(map.entries().get(index), permilles.get(index), surpluses))
              .toList();
      GroupLoad load = new GroupLoad(timeMillis, ranges, 3, 1, sealedRangeCount, cluster);
      history = history.addLoad(load, LIMITS);
      RangePolicy.Verdict verdict = RangePolicy.decideChanges(LIMITS, load, history);
      obstacles = verdict.obstacles();
      verdict.decisions().forEach(this::applyDecision);
    }
  }

  /** Stands in for the controller, which gives the heaviest task the least utilized node. */
  private void placeUnownedTasks() {
    for (RangeMap.Entry entry :
        map.entries().stream()
            .sorted(Comparator.comparingInt(each -> -estimates.getPermille(getTask(each))))
            .toList()) {
      if (getNodeIndex(entry) >= cluster.getNodeCount()) {
        nodeIndexByPartition.put(
            entry.partition(),
            IntStream.range(0, cluster.getNodeCount())
                .boxed()
                .min(Comparator.comparingDouble(index -> estimateUtilization(index, entry)))
                .orElseThrow());
      }
    }
  }

  private double estimateUtilization(int nodeIndex, RangeMap.Entry added) {
    return map.entries().stream()
            .filter(entry -> getNodeIndex(entry) == nodeIndex || entry.equals(added))
            .mapToDouble(entry -> estimates.getPermille(getTask(entry)))
            .sum()
        / cluster.nodes().get(nodeIndex).millicores();
  }

  private Map<TaskId, Surplus> balanceLoads(List<Integer> permilles) {
    long nowNanos = Duration.ofMillis(timeMillis).toNanos();
    List<LoadedNode> nodes = new ArrayList<>();
    cluster
        .nodes()
        .forEach(
            node ->
                nodes.add(
                    new LoadedNode(
                        String.valueOf(nodes.size()), node.millicores(), node.cpuPercent(), true)));
    for (int index = 0; index < permilles.size(); index++) {
      RangeMap.Entry entry = map.entries().get(index);
      TaskId task = getTask(entry);
      estimates.addReport(task, getEpoch(entry), permilles.get(index), nowNanos);
      nodes
          .get(getNodeIndex(entry))
          .addTask(task, estimates.getPermille(task), estimates.isWarmingUp(task, getEpoch(entry)));
    }
    LoadBalancer.Plan plan = balancer.planStep(nodes, (task, nodeId) -> true, 1, false, nowNanos);
    plan.moves()
        .forEach(
            (task, nodeId) -> {
              nodeIndexByPartition.put(task.partition(), Integer.valueOf(nodeId));
              moveCountByPartition.merge(task.partition(), 1, Integer::sum);
            });
    return plan.surpluses();
  }

  private void applyDecision(RangePolicy.Decision decision) {
    RangeStep.Begin step = decision.step();
    List<RangeMap.Entry> children = new ArrayList<>();
    step.childRanges()
        .forEach(range -> children.add(new RangeMap.Entry(nextPartition++, range, step.parents())));
    List<RangeMap.Entry> parents = step.parents().stream().map(map::getEntry).toList();
    estimates.addChildren(1, 0, parents, children);
    map = map.replaceEntries(parents, children);
    placeUnownedTasks();
    history = history.addDecision(decision, timeMillis);
    descriptions.add(decision.description());
  }
}
