package dev.gtflow.server.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the policy with its default limits against a model of a group with three initial ranges. */
class RangePolicyTest {
  private static final ScalingLimits LIMITS = ScalingLimits.DEFAULT;
  private static final int KEY_COUNT = 192;
  private static final long KEY_SPACING = HashRange.HASH_COUNT / KEY_COUNT;
  private static final int QUANTILE_COUNT = 32;

  private final RandomGenerator random = new SplittableRandom(1);
  private final NavigableMap<Long, Double> permilleByHash = new TreeMap<>();
  private final List<String> descriptions = new ArrayList<>();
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

  @Test
  void splitsAtTheMedianOfTheLoad() {
    for (int key = 0; key < 8; key++) {
      permilleByHash.put(getHash(key), 20.0);
    }
    cluster = createCluster(2, 50);
    runFor(Duration.ofMinutes(1));

    assertThat(descriptions).singleElement().asString().contains("median", "16%", "2 nodes");
    assertThat(listLoads()).containsExactly(80, 80, 0, 0);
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
  @ValueSource(longs = {0, 12_345_678})
  void isolatesAHotKeyAndMergesItWhenItIsCold(long hotHash) {
    setEvenLoad(45);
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

    cluster = new ClusterLoad(List.of(95, 95, 95, 5));
    runFor(Duration.ofSeconds(2));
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
  }

  private static ClusterLoad createCluster(int nodeCount, int cpuPercent) {
    return new ClusterLoad(Collections.nCopies(nodeCount, cpuPercent));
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
    return map.entries().stream().map(this::measureRange).map(RangeLoad::busyPermille).toList();
  }

  private RangeLoad measureRange(RangeMap.Entry entry) {
    HashRange range = entry.range();
    NavigableMap<Long, Double> keys =
        permilleByHash.subMap(range.start(), true, range.end(), false);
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
        epoch,
        (int) Math.min(1000, Math.round(total * (1 + noise * random.nextDouble(-1, 1)))),
        (long) ((double) totalBytes * (range.end() - range.start()) / HashRange.HASH_COUNT),
        quantiles);
  }

  private void runFor(Duration duration) {
    for (long endMillis = timeMillis + duration.toMillis(); timeMillis < endMillis; ) {
      timeMillis += LIMITS.sampleInterval().toMillis();
      List<RangeLoad> ranges = map.entries().stream().map(this::measureRange).toList();
      GroupLoad load = new GroupLoad(timeMillis, ranges, 3, 1, sealedRangeCount, cluster);
      history = history.addLoad(load, LIMITS);
      RangePolicy.Verdict verdict = RangePolicy.decideChanges(LIMITS, load, history);
      obstacles = verdict.obstacles();
      verdict.decisions().forEach(this::applyDecision);
    }
  }

  private void applyDecision(RangePolicy.Decision decision) {
    RangeStep.Begin step = decision.step();
    List<RangeMap.Entry> children = new ArrayList<>();
    step.childRanges()
        .forEach(range -> children.add(new RangeMap.Entry(nextPartition++, range, step.parents())));
    map = map.replaceEntries(step.parents().stream().map(map::getEntry).toList(), children);
    history = history.addDecision(decision, timeMillis);
    descriptions.add(decision.description());
  }
}
