package dev.gtflow.server.scaling;

import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Chooses the splits and merges of one task group, as a pure function of its measured loads. See
 * journal/automatic-partitions.md.
 */
public final class RangePolicy {
  private static final int MAX_RANGES_PER_NODE = 16;

  /** A key with this share of a busy range's load gets a range of its own. */
  private static final int HOT_KEY_PERCENT = 40;

  /** Without samples, one key could cause a split for each bit of its hash. */
  private static final long MIN_HALVED_WIDTH =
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
    if (history.getBusyMillis(range, load.timeMillis()) >= limits.splitDelay().toMillis()) {
      String reason = "it works " + range.busyPermille() / 10 + "% of the time";
      return splitByLoad(
          range,
          range.busyPermille() >= limits.maxSplitPermille()
              ? reason
              : reason
                  + ", more than an even share of "
                  + load.cluster().getNodeCount()
                  + " nodes");
    }
    // Keys, unlike their load, are spread evenly over the hashes.
    return range.storedBytes() > limits.maxRangeBytes()
        ? halveRange(range, "it stores " + (range.storedBytes() >> 20) + " MiB")
        : Optional.empty();
  }

  private Optional<Decision> splitByLoad(RangeLoad range, String reason) {
    HashRange hashes = range.entry().range();
    List<Long> quantiles = range.hashQuantiles();
    if (hashes.end() - hashes.start() == 1) {
      obstacles.add("partition " + range.getPartition() + " is busy with a single key");
      return Optional.empty();
    }
    if (quantiles.isEmpty()) {
      return halveRange(range, reason);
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
              hottest,
              hottest + 1));
    }
    // The median is above the first hash, which would otherwise be hot.
    return Optional.of(
        createSplit(
            range,
            "split partition " + range.getPartition() + " at the median of its load: " + reason,
            quantiles.get(quantiles.size() / 2)));
  }

  private Optional<Decision> halveRange(RangeLoad range, String reason) {
    HashRange hashes = range.entry().range();
    if (hashes.end() - hashes.start() < MIN_HALVED_WIDTH) {
      obstacles.add("partition " + range.getPartition() + " is too narrow to halve: " + reason);
      return Optional.empty();
    }
    return Optional.of(
        createSplit(
            range,
            "halved partition " + range.getPartition() + ": " + reason,
            (hashes.start() + hashes.end()) / 2));
  }

  private static Decision createSplit(RangeLoad range, String description, long... splitHashes) {
    HashRange hashes = range.entry().range();
    long[] bounds =
        LongStream.concat(LongStream.of(hashes.start(), hashes.end()), LongStream.of(splitHashes))
            .distinct()
            .sorted()
            .toArray();
    List<HashRange> children =
        IntStream.range(1, bounds.length)
            .mapToObj(index -> new HashRange(bounds[index - 1], bounds[index]))
            .toList();
    return new Decision(new RangeStep.Begin(List.of(range.getPartition()), children), description);
  }

  /** Keeps the initial boundaries, so that no range has keys of two readers of partitions. */
  private void addMerges() {
    long delayMillis = limits.mergeDelay().toMillis() * history.getDelayFactor(load.timeMillis());
    int index = 0;
    while (index + 1 < load.ranges().size() && rangeCount > load.minRangeCount()) {
      RangeLoad first = load.ranges().get(index);
      RangeLoad second = load.ranges().get(++index);
      long idleMillis = history.getIdleMillis(first, load.timeMillis());
      if (idleMillis < delayMillis
          || load.startsAtInitialBoundary(second.entry())
          || first.storedBytes() + second.storedBytes() > limits.getMaxMergedBytes()) {
        continue;
      }
      if (load.sealedRangeCount() >= MAX_SEALED_RANGE_COUNT) {
        obstacles.add(
            "no merges while %d replaced partitions keep their logs; a retention deletes them"
                .formatted(load.sealedRangeCount()));
        return;
      }
      decisions.add(createMerge(first, second, idleMillis));
      rangeCount--;
      index++;
    }
  }

  private static Decision createMerge(RangeLoad first, RangeLoad second, long idleMillis) {
    return new Decision(
        RangeStep.Begin.createMerge(first.entry(), second.entry()),
        "merged partitions %d and %d: they have been idle for %d s"
            .formatted(first.getPartition(), second.getPartition(), idleMillis / 1000));
  }
}
