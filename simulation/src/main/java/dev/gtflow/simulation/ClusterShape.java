package dev.gtflow.simulation;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.overlay.Topology;
import dev.gtflow.runtime.checkpoint.CheckpointLimits;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The cluster and the deployment of one run. Sizes are drawn tiny as often as normal, so that a few
 * hundred records reach snapshots, trimming, credits and backpressure.
 */
record ClusterShape(
    int machineCount,
    int workerCount,
    int partitionCount,
    boolean isFusionEnabled,
    Duration failureTimeout,
    StorageSettings storage,
    TaskSettings tasks,
    SourceSettings source,
    SinkSettings sink,
    Topology topology) {
  /** With the smallest pages, the top indexes alone would exceed the limit of a large state. */
  private static final RunSettings SMALL_RUNS =
      new RunSettings(256, 4 << 10, 8 << 10, 64 << 10, 3, 128 << 10);

  /** Creates a shape with the default topology. */
  ClusterShape(
      int machineCount,
      int workerCount,
      int partitionCount,
      boolean isFusionEnabled,
      Duration failureTimeout,
      StorageSettings storage,
      TaskSettings tasks,
      SourceSettings source,
      SinkSettings sink) {
    this(
        machineCount,
        workerCount,
        partitionCount,
        isFusionEnabled,
        failureTimeout,
        storage,
        tasks,
        source,
        sink,
        Topology.AUTO);
  }

  /** Returns the default settings, with one partition for each machine up to five. */
  static ClusterShape createDefault(int machineCount, Duration failureTimeout) {
    return new ClusterShape(
        machineCount,
        0,
        Math.min(machineCount, 5),
        true,
        failureTimeout,
        StorageSettings.DEFAULT.withJournalFileBytes(128 << 10),
        TaskSettings.DEFAULT,
        SourceSettings.DEFAULT,
        SinkSettings.DEFAULT);
  }

  /** Returns the first, smallest choice of every size, without fusion. */
  static ClusterShape createSmallest(int machineCount) {
    return drawShape(() -> 0, machineCount);
  }

  static ClusterShape drawShape(RandomGenerator random, int machineCount) {
    TaskSettings tasks =
        new TaskSettings(
            Duration.ofMillis(choose(random, 50, 200)),
            Duration.ofMillis(20),
            choose(random, 2 << 10, 16 << 10, 64 << 20),
            choose(random, 4 << 10, 8 << 20),
            choose(random, 256, 2 << 20),
            choose(random, 200, 1 << 20),
            new CheckpointLimits(
                choose(random, 512, 2 << 20),
                choose(random, 256, 4096, 1 << 20),
                random.nextInt(4) == 3 ? RunSettings.DEFAULT : RunSettings.TINY),
            TaskSettings.DEFAULT.stateMemoryBytes());
    StorageSettings storage =
        StorageSettings.DEFAULT
            .withJournalFileBytes(choose(random, 16 << 10, 128 << 10))
            .withRepairDelay(Duration.ofSeconds(choose(random, 1, 15)));
    if (storage.journalFileBytes() < 128 << 10) {
      storage = storage.withIndexedShardCount(4);
    }
    // Four workers on a machine send through its server.
    int maxWorkerCount = machineCount == 3 ? 12 : 3;
    return new ClusterShape(
        machineCount,
        choose(random, 0, 0, 1, maxWorkerCount),
        choose(random, 1, 2, 2, 3),
        random.nextBoolean(),
        ControlSettings.DEFAULT_FAILURE_TIMEOUT,
        storage,
        tasks,
        random.nextBoolean() ? SourceSettings.DEFAULT : new SourceSettings(8 << 10, 100),
        random.nextInt(4) == 3 ? SinkSettings.DEFAULT : new SinkSettings(1024, 16 << 10, 2048));
  }

  ClusterShape withStorage(StorageSettings newStorage) {
    return new ClusterShape(
        machineCount,
        workerCount,
        partitionCount,
        isFusionEnabled,
        failureTimeout,
        newStorage,
        tasks,
        source,
        sink,
        topology);
  }

  ClusterShape withMachineCount(int newMachineCount) {
    return new ClusterShape(
        newMachineCount,
        workerCount,
        partitionCount,
        isFusionEnabled,
        failureTimeout,
        storage,
        tasks,
        source,
        sink,
        topology);
  }

  ClusterShape withTopology(Topology newTopology) {
    return new ClusterShape(
        machineCount,
        workerCount,
        partitionCount,
        isFusionEnabled,
        failureTimeout,
        storage,
        tasks,
        source,
        sink,
        newTopology);
  }

  /** Returns this shape with buffers for {@code rateFactor} times the usual input. */
  ClusterShape withCapacity(int rateFactor, long stateMemoryBytes) {
    // A generated job has more channels, which divide the buffers, and ends with a burst of input.
    int factor = rateFactor * rateFactor;
    CheckpointLimits limits = tasks.checkpointLimits();
    RunSettings runs =
        rateFactor > 1 && limits.runs().equals(RunSettings.TINY) ? SMALL_RUNS : limits.runs();
    TaskSettings newTasks =
        new TaskSettings(
            tasks.sourceCheckpointInterval(),
            tasks.downstreamCheckpointInterval(),
            Math.max(tasks.retainedOutputBytes(), factor * (2L << 10)),
            Math.max(tasks.creditBudgetBytes(), factor * (4L << 10)),
            Math.max(tasks.reservedCreditBytes(), factor * 256),
            tasks.wakeUpBytes(),
            new CheckpointLimits(limits.maxEntryBytes(), limits.minDeltaBytes(), runs),
            stateMemoryBytes);
    return new ClusterShape(
        machineCount,
        workerCount,
        partitionCount,
        isFusionEnabled,
        failureTimeout,
        storage,
        newTasks,
        source,
        sink,
        topology);
  }

  private static int choose(RandomGenerator random, int... options) {
    return options[random.nextInt(options.length)];
  }
}
