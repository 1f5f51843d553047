package dev.gtflow.simulation;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.runtime.checkpoint.CheckpointLimits;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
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
    boolean hasHotStandbys) {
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
        SinkSettings.DEFAULT,
        /* hasHotStandbys= */ false);
  }

  /** Returns the first, smallest choice of every size, without fusion. */
  static ClusterShape createSmallest(int machineCount) {
    return drawShape(() -> 0, machineCount);
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return drawShape(random, choose(random, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7, 9));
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
            new CheckpointLimits(choose(random, 512, 2 << 20), choose(random, 256, 4096, 1 << 20)),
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
        random.nextInt(4) == 3 ? SinkSettings.DEFAULT : new SinkSettings(1024, 16 << 10, 2048),
        random.nextInt(4) == 3);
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
        hasHotStandbys);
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
        hasHotStandbys);
  }

  DeployOptions createDeployOptions(RandomGenerator random) {
    return createDeployOptions(random, Map.of());
  }

  DeployOptions createDeployOptions(RandomGenerator random, Map<String, Long> retentionMillis) {
    Map<String, Integer> stageCounts =
        Map.of("number", random.nextInt(1, 4), "pass", 1, "scatter", random.nextInt(1, 3));
    return new DeployOptions(
        Map.of(), Optional.of(partitionCount), stageCounts, isFusionEnabled, retentionMillis);
  }

  private static int choose(RandomGenerator random, int... options) {
    return options[random.nextInt(options.length)];
  }
}
