package dev.gtflow.server.scaling;

import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.control.balance.LoadBalancer;
import dev.gtflow.control.balance.Surplus;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Chooses the splits and merges of one task group, as a pure function of its measured loads. See
 * journal/automatic-partitions.md.
 */
public final class RangePolicy {
  private static final int MAX_RANGES_PER_NODE = 16;

  /** A range with this load has a backlog, so its demand is unknown. */
  private static final int FULL_PERMILLE = 900;

  private static final int MAX_BUSY_CHILD_COUNT = 4;

  /**
   * A split of gigabytes slows its keys for minutes, so it comes too late for a backlog. Growing
   * state gets a second range for each node of four cores at this fraction of the size limit.
   */
  private static final int EARLY_SPLIT_DIVISOR = 64;

  /** A key with this share of a busy range's load gets a range of its own. */
  private static final int HOT_KEY_PERCENT = 40;

  /** Without samples, one key could cause a split for each bit of its hash. */
  private static final long MIN_UNSAMPLED_WIDTH =
      2 * HashRange.HASH_COUNT / PlanOptions.MAX_PARTITION_COUNT;

  /** Each has a log and an entry in the metadata. Without merges, the splits soon end too. */
  private static final int MAX_SEALED_RANGE_COUNT = 1000;

  /** A split or merge, with its reason as {@code status} shows it. */
  public record Decision(RangeStep.Begin step, String description) {}

  /**
   * The outcome of one measurement.
   *
   * @param decisions for disjoint ranges, the most urgent first
   * @param obstacles why ranges that call for a change stay as they are
   */
  public record Verdict(List<Decision> decisions, List<String> obstacles) {}

  private final ScalingLimits limits;
  private final GroupLoad load;
  private final LoadHistory history;
  private final List<Decision> decisions = new ArrayList<>();
  private final List<String> obstacles = new ArrayList<>();
  private int rangeCount;

  private RangePolicy(ScalingLimits limits, GroupLoad load, LoadHistory history) {
    this.limits = limits;
    this.load = load;
    this.history = history;
    rangeCount = load.ranges().size();
  }

  /** Decides on {@code load}, with which {@code history} must end. */
  public static Verdict decideChanges(ScalingLimits limits, GroupLoad load, LoadHistory history) {
    RangePolicy policy = new RangePolicy(limits, load, history);
    if (!load.cluster().isSaturated()) {
      policy.addSplits();
      policy.addMerges();
    }
    return new Verdict(
        List.copyOf(policy.decisions), policy.obstacles.stream().distinct().toList());
  }

  private void addSplits() {
    int maxRangeCount =
        Math.min(
            PlanOptions.MAX_PARTITION_COUNT, MAX_RANGES_PER_NODE * load.cluster().getNodeCount());
    List<RangeLoad> busiestFirst = new ArrayList<>(load.ranges());
    busiestFirst.sort(Comparator.comparingInt(RangeLoad::busyPermille).reversed());
    for (RangeLoad range : busiestFirst) {
      Optional<Decision> split = findSplit(range);
      if (split.isEmpty()) {
        continue;
      }
      int addedCount = split.get().step().childRanges().size() - 1;
      if (rangeCount + addedCount > maxRangeCount) {
        obstacles.add("the limit for these nodes is " + maxRangeCount + " partitions");
      } else {
        rangeCount += addedCount;
        decisions.add(split.get());
      }
    }
  }

  private Optional<Decision> findSplit(RangeLoad range) {
    String reason = "it works " + range.busyPermille() / 10 + "% of the time";
    long costMillis = LoadBalancer.computeColdCacheTime(range.storedBytes()).toMillis();
    // On a saturated node, more threads would only wait for the same cores.
    if (history.getBusyMillis(range, load.timeMillis())
            >= limits.splitDelay().toMillis() + costMillis
        && !range.isOwnerSaturated()
        && (costMillis < limits.splitDelay().toMillis() || hasSpareCores())) {
      return splitByLoad(range, Surplus.createEqual(countBusyChildren(range)), reason);
    }
    if (range.surplus().isPresent()
        && range.busyPermille() >= limits.minSplitPermille()
        && history.getSurplusMillis(range, load.timeMillis()) >= costMillis) {
      return splitByLoad(
          range,
          range.surplus().get(),
          "%s, and its node has more than its share of %d nodes' load"
              .formatted(reason, load.cluster().getNodeCount()));
    }
    // Keys, unlike their load, are spread evenly over the hashes.
    return range.storedBytes() > limits.maxRangeBytes() / getSizeDivisor(rangeCount)
        ? splitByWidth(range, List.of(0.5), "it stores " + (range.storedBytes() >> 20) + " MiB")
        : Optional.empty();
  }

  /** Large ranges also need cores for reads and collections, and each further one takes cache. */
  private boolean hasSpareCores() {
    return 2L * load.ranges().stream().mapToInt(RangeLoad::busyPermille).sum()
        < load.cluster().sumMillicores();
  }

  /** Returns by how much the size limits are lower while the group has {@code count} ranges. */
  private int getSizeDivisor(int count) {
    long earlyCount =
        Math.min(2L * load.cluster().getNodeCount(), load.cluster().sumMillicores() / 2000);
    return count < earlyCount ? EARLY_SPLIT_DIVISOR : 1;
  }

  /** Each round of splits takes a warm-up, so a full range gets its share of the cores at once. */
  private int countBusyChildren(RangeLoad range) {
    double coresPerRange = (double) load.cluster().sumMillicores() / 1000 / load.ranges().size();
    return range.busyPermille() < FULL_PERMILLE
        ? 2
        : (int) Math.max(2, Math.min(MAX_BUSY_CHILD_COUNT, Math.round(coresPerRange + 0.25)));
  }

  private Optional<Decision> splitByLoad(RangeLoad range, Surplus surplus, String reason) {
    HashRange hashes = range.entry().range();
    List<Long> quantiles = range.hashQuantiles();
    if (hashes.end() - hashes.start() == 1) {
      obstacles.add("partition " + range.getPartition() + " is busy with a single key");
      return Optional.empty();
    }
    List<Double> cuts = surplus.listCuts();
    if (quantiles.isEmpty()) {
      return splitByWidth(range, cuts, reason);
    }
    long hottest =
        Collections.max(
            quantiles, Comparator.comparingInt(hash -> Collections.frequency(quantiles, hash)));
    int hottestPercent = 100 * Collections.frequency(quantiles, hottest) / quantiles.size();
    if (hottestPercent >= HOT_KEY_PERCENT) {
      return Optional.of(
          createSplit(
              range,
              "isolated a key with %d%% of the load of partition %d: %s"
                  .formatted(hottestPercent, range.getPartition(), reason),
              LongStream.of(hottest, hottest + 1)));
    }
    // A cut at the first key would leave the first child without load.
    int minIndex = quantiles.lastIndexOf(quantiles.get(0)) + 1;
    int[] indexes =
        cuts.stream()
            .mapToInt(cut -> (int) Math.round(cut * quantiles.size()))
            .map(index -> Math.max(minIndex, Math.min(quantiles.size() - 1, index)))
            .distinct()
            .toArray();
    String positions =
        IntStream.of(indexes)
            .mapToObj(
                index ->
                    2 * index == quantiles.size()
                        ? "the median"
                        : 100 * index / quantiles.size() + "%")
            .collect(Collectors.joining(" and "));
    return Optional.of(
        createSplit(
            range,
            "split partition %d at %s of its load: %s"
                .formatted(range.getPartition(), positions, reason),
            IntStream.of(indexes).mapToLong(quantiles::get)));
  }

  private Optional<Decision> splitByWidth(RangeLoad range, List<Double> cuts, String reason) {
    HashRange hashes = range.entry().range();
    if (hashes.end() - hashes.start() < MIN_UNSAMPLED_WIDTH) {
      obstacles.add("partition " + range.getPartition() + " is too narrow to split: " + reason);
      return Optional.empty();
    }
    return Optional.of(
        createSplit(
            range,
            "split partition " + range.getPartition() + " by its hashes: " + reason,
            cuts.stream()
                .mapToLong(
                    cut ->
                        hashes.start() + (long) (cut * (double) (hashes.end() - hashes.start())))));
  }

  private static Decision createSplit(RangeLoad range, String description, LongStream splitHashes) {
    HashRange hashes = range.entry().range();
    long[] bounds =
        LongStream.concat(LongStream.of(hashes.start(), hashes.end()), splitHashes)
            .distinct()
            .sorted()
            .toArray();
    List<HashRange> children =
        IntStream.range(1, bounds.length)
            .mapToObj(index -> new HashRange(bounds[index - 1], bounds[index]))
            .toList();
    return new Decision(new RangeStep.Begin(List.of(range.getPartition()), children), description);
  }

  /** Light ranges may have been split to even the nodes, so they merge only if those stay even. */
  private void addMerges() {
    List<Integer> indexes = listMergeIndexes(history::getLightMillis);
    if (!indexes.isEmpty()
        && !(history.hasDemandFallen()
            && load.cluster().canPlaceEvenly(listMergedLoads(indexes)))) {
      indexes = listMergeIndexes(history::getIdleMillis);
    }
    if (!indexes.isEmpty() && load.sealedRangeCount() >= MAX_SEALED_RANGE_COUNT) {
      obstacles.add(
          "no merges while %d replaced partitions keep their logs; a retention deletes them"
              .formatted(load.sealedRangeCount()));
      return;
    }
    indexes.forEach(
        index ->
            decisions.add(createMerge(load.ranges().get(index), load.ranges().get(index + 1))));
  }

  /**
   * Returns the first range of each pair whose streak is long enough. It keeps the initial
   * boundaries, so that no range has keys of two readers of partitions.
   */
  private List<Integer> listMergeIndexes(ToLongBiFunction<RangeLoad, Long> streakMillis) {
    long delayMillis = limits.mergeDelay().toMillis() * history.getDelayFactor(load.timeMillis());
    List<Integer> indexes = new ArrayList<>();
    int index = 0;
    while (index + 1 < load.ranges().size() && rangeCount - indexes.size() > load.minRangeCount()) {
      RangeLoad first = load.ranges().get(index);
      RangeLoad second = load.ranges().get(index + 1);
      if (streakMillis.applyAsLong(first, load.timeMillis()) >= delayMillis
          && !load.startsAtInitialBoundary(second.entry())
          && first.storedBytes() + second.storedBytes()
              <= limits.getMaxMergedBytes() / getSizeDivisor(rangeCount - indexes.size() - 1)
          && first.surplus().isEmpty()
          && second.surplus().isEmpty()) {
        indexes.add(index++);
      }
      index++;
    }
    return indexes;
  }

  private List<Integer> listMergedLoads(List<Integer> mergeIndexes) {
    List<Integer> loads = new ArrayList<>();
    for (int index = 0; index < load.ranges().size(); index++) {
      int permille = load.ranges().get(index).busyPermille();
      loads.add(
          mergeIndexes.contains(index - 1) ? loads.remove(loads.size() - 1) + permille : permille);
    }
    return loads;
  }

  private Decision createMerge(RangeLoad first, RangeLoad second) {
    return new Decision(
        RangeStep.Begin.createMerge(first.entry(), second.entry()),
        "merged partitions %d and %d: together they work %d%% of the time, and have been light for %d s"
            .formatted(
                first.getPartition(),
                second.getPartition(),
                (first.busyPermille() + second.busyPermille()) / 10,
                history.getLightMillis(first, load.timeMillis()) / 1000));
  }
}
