package dev.gtflow.simulation;

import dev.gtflow.protocol.overlay.Topology;
import dev.gtflow.simulation.jobs.KeyDistribution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What a seed draws before its cluster starts.
 *
 * @param keys those of each producer of a generated job
 * @param maxReadDelay the greatest latency of a disk read
 */
record RunPlan(
    JobKind jobKind,
    KeyDistribution keys,
    ClusterShape shape,
    Duration maxReadDelay,
    List<Fault> faults) {
  /** Clusters of these sizes use relays only if they are told to. */
  private static final List<Topology> TOPOLOGIES =
      List.of(
          Topology.AUTO,
          Topology.AUTO,
          Topology.AUTO,
          Topology.CELLS,
          Topology.CELLS,
          Topology.CELLS);

  private static final List<Long> SMALL_STATE_LIMITS =
      List.of(384L << 10, 512L << 10, 1L << 20, 1L << 30);

  /** Each task with megabytes of runs keeps their top indexes and 128 KiB of pages in memory. */
  private static final List<Long> LARGE_STATE_LIMITS =
      List.of(1536L << 10, 2L << 20, 4L << 20, 1L << 30);

  /** Above the 9 machines of the other runs, so that a stripe has many data shards. */
  static final int MIN_WIDE_MACHINE_COUNT = 13;

  private static final int MAX_WIDE_MACHINE_COUNT = 24;

  /**
   * The choices that a batch of seeds is limited to.
   *
   * @param faults each run enables one of them for sure, unless the list is empty
   */
  record Filter(List<JobKind> jobKinds, List<Fault> faults) {
    static final Filter NONE = new Filter(List.of(JobKind.values()), List.of());
  }

  static RunPlan drawPlan(RandomGenerator random, Filter filter) {
    List<Fault> faults = drawFaults(random, filter.faults());
    JobKind jobKind = choose(random, filter.jobKinds());
    if (jobKind != JobKind.CHANNEL_TYPES) {
      // Its check of cursors reads the ledger of that job.
      faults.replaceAll(fault -> fault == Fault.CLUSTER_RESTORE ? Fault.BACKUP : fault);
      // These copy or convert state, so every run with a reference model has one of them.
      faults.add(
          choose(
              random,
              List.of(Fault.CODE_CHANGE, Fault.REPARTITION, Fault.RANGE_CHANGES, Fault.BACKUP)));
    }
    if (faults.contains(Fault.CONTINUOUS_RANGE_CHANGES)) {
      faults.addAll(List.of(Fault.BACKUP, Fault.CODE_CHANGE));
    }
    if (faults.contains(Fault.CLUSTER_RESTORE)) {
      // Older copies of all servers rightly have older tokens.
      faults.removeIf(Fault.SCOPED_TOKENS::equals);
    }
    ClusterShape shape =
        ClusterShape.drawShape(random, drawMachineCount(random, faults))
            .withTopology(TOPOLOGIES.get(random.nextInt(TOPOLOGIES.size())));
    if (random.nextBoolean()) {
      shape = shape.withStorage(shape.storage().withIndexedShardCount(random.nextInt(4)));
    }
    KeyDistribution keys =
        new KeyDistribution(
            jobKind == JobKind.CHANNEL_TYPES ? 0 : choose(random, List.of(5, 5, 90, 1500)));
    if (jobKind != JobKind.CHANNEL_TYPES) {
      long stateMemoryBytes =
          choose(random, keys.getRateFactor() > 1 ? LARGE_STATE_LIMITS : SMALL_STATE_LIMITS);
      shape = shape.withCapacity(keys.getRateFactor(), stateMemoryBytes);
    }
    Duration maxReadDelay = Duration.ofNanos(choose(random, List.of(0, 0, 200_000, 2_000_000)));
    return new RunPlan(jobKind, keys, shape, maxReadDelay, faults);
  }

  JobSpec createJobSpec(RandomGenerator random) {
    return switch (jobKind) {
      case CHANNEL_TYPES -> new ChannelTypesSpec(isTimed(faults));
      case GENERATED -> new GeneratedJobSpec(random.nextLong(), keys);
      case EVENT_TIME -> new EventTimeJobSpec(random.nextLong(), keys);
      case CHAINED ->
          new ChainedJobSpec(
              /* isUpstream= */ false, hasRetention(), /* isJson= */ random.nextBoolean());
    };
  }

  /** Returns whether a sink deletes records during the run. */
  boolean hasRetention() {
    // A consumer's backup needs the records after it, which its hold does not keep.
    return jobKind == JobKind.CHAINED
        ? !faults.contains(Fault.BACKUP)
        : jobKind == JobKind.CHANNEL_TYPES && isTimed(faults);
  }

  private static int drawMachineCount(RandomGenerator random, List<Fault> faults) {
    if (faults.contains(Fault.RESIZE)) {
      return random.nextInt(1, 7);
    }
    // Hundreds of range changes take minutes of CPU time in a wide cluster.
    return random.nextInt(25) == 0 && !faults.contains(Fault.CONTINUOUS_RANGE_CHANGES)
        ? random.nextInt(MIN_WIDE_MACHINE_COUNT, MAX_WIDE_MACHINE_COUNT + 1)
        : choose(random, List.of(3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7, 9));
  }

  private static List<Fault> drawFaults(RandomGenerator random, List<Fault> requiredFaults) {
    List<Fault> faults = new ArrayList<>();
    for (int index = random.nextInt(2, 10); index > 0; index--) {
      boolean isRequired = index % 3 == 1 && !requiredFaults.isEmpty();
      faults.add(choose(random, isRequired ? requiredFaults : List.of(Fault.values())));
    }
    if (!requiredFaults.contains(Fault.CONTINUOUS_RANGE_CHANGES) && random.nextInt(3) > 0) {
      // Such a run costs as much as several others.
      faults.replaceAll(
          fault -> fault == Fault.CONTINUOUS_RANGE_CHANGES ? Fault.RANGE_CHANGES : fault);
    }
    if (isTimed(faults)) {
      // Steps may reach a majority of the clocks, which rightly changes the cluster's time.
      faults.removeIf(Fault.CLOCK_STEP::equals);
    }
    return faults;
  }

  private static boolean isTimed(List<Fault> faults) {
    return faults.contains(Fault.WRONG_CLOCK) || faults.contains(Fault.RETENTION);
  }

  private static <T> T choose(RandomGenerator random, List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
