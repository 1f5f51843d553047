package dev.gtflow.runtime.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.host.MemoryLogStore;
import dev.gtflow.runtime.run.ModelTask.Checkpoint;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.manifest.Manifest;
import dev.gtflow.runtime.run.manifest.RunLocation.Logged;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.Log;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One seeded run: stores with tiny pages take random flushes and reads, while their owners crash or
 * are superseded, their ranges split and merge, and reads are slow or corrupt. Every read must
 * equal the model, and at the end the deleted state must have left the logs.
 */
final class RunStoreSimulation {
  private final Simulator simulator;
  private final SplittableRandom random;
  private final MemoryLogStore logs = new MemoryLogStore();
  private final RandomFlush flushes;
  private final RunSettings settings;
  private final double readFaultRate;
  private final Map<Bytes, Checkpoint> checkpointsByEntry = new HashMap<>();

  /** The present owners, in the order of their ranges. */
  private final List<ModelTask> tasks = new ArrayList<>();

  /** Superseded owners, which still write and merge. */
  private final List<ModelTask> formerTasks = new ArrayList<>();

  private final Map<LogId, Log> retiredLogs = new LinkedHashMap<>();
  private long lastEpoch;
  private int nextPartition;

  private RunStoreSimulation(long seed) {
    simulator = new Simulator(seed);
    random = simulator.createRandom();
    flushes = new RandomFlush(random);
    settings =
        new RunSettings(
            1 << random.nextInt(10),
            256 << random.nextInt(5),
            random.nextInt(4) == 0 ? 0 : 1 << random.nextInt(15),
            512 << random.nextInt(7),
            random.nextInt(2, 5),
            1 << random.nextInt(16));
    logs.setAppendResponseNanos(100_000L << random.nextInt(9));
    readFaultRate = random.nextBoolean() ? 0 : random.nextDouble(0.2);
  }

  static void runSeed(long seed) {
    try {
      RunStoreSimulation simulation = new RunStoreSimulation(seed);
      simulation.runOperations();
      simulation.verifyDeletion();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + " failed: " + e.getMessage(), e);
    }
  }

  private void runOperations() {
    tasks.add(startChild(HashRange.FULL, List.of()));
    int takeoverWeight = random.nextInt(6);
    int repartitionWeight = random.nextInt(4);
    long maxStepNanos = 1_000_000L << random.nextInt(9);
    for (int stepCount = random.nextInt(20, 250); stepCount > 0; stepCount--) {
      int index = random.nextInt(tasks.size());
      int choice = random.nextInt(100);
      if (choice < takeoverWeight) {
        takeOver(index);
      } else if (choice < takeoverWeight + repartitionWeight) {
        repartition(index);
      } else if (choice < 25 && !formerTasks.isEmpty()) {
        writeRandomly(formerTasks.get(random.nextInt(formerTasks.size())));
      } else if (choice < 75) {
        writeRandomly(tasks.get(index));
      } else {
        readRandomly(tasks.get(index));
      }
      simulator.runFor(Duration.ofNanos(random.nextLong(maxStepNanos) >> random.nextInt(6)));
      trimRetiredLogs();
      tasks.forEach(this::checkDurableRuns);
    }
    tasks.forEach(task -> task.checkScan(HashRange.FULL, () -> {}));
  }

  private void writeRandomly(ModelTask task) {
    switch (random.nextInt(8)) {
      case 0 -> task.advanceExpiry(task.getExpiryTime() + random.nextInt(20));
      case 1, 2, 3 -> task.writeCheckpoint();
      default -> task.addRandomFlush();
    }
  }

  private void readRandomly(ModelTask task) {
    int[] remainingChangeCount = {3};
    Runnable betweenEntries =
        () -> {
          if (random.nextInt(20) == 0 && remainingChangeCount[0]-- > 0) {
            task.addRandomFlush();
            task.writeCheckpoint();
            simulator.runFor(Duration.ofMillis(random.nextInt(300)));
          }
        };
    long start = random.nextLong(HashRange.HASH_COUNT);
    switch (random.nextInt(7)) {
      case 0 ->
          task.checkScan(
              new HashRange(start, random.nextLong(start, HashRange.HASH_COUNT) + 1),
              betweenEntries);
      case 1, 2, 3 -> task.checkLookups();
      default -> task.checkKeyCursor(betweenEntries);
    }
  }

  private StoreOwner replaceOwner(ModelTask previous) {
    if (random.nextBoolean()) {
      previous.owner.process.kill();
    } else {
      previous.owner.supersede();
      formerTasks.add(previous);
    }
    return createOwner(previous.owner.context.task());
  }

  private void trimRetiredLogs() {
    retiredLogs.forEach(
        (id, log) ->
            log.trim(
                tasks.stream()
                    .map(task -> task.store.getInheritedIndexes().getOrDefault(id, Long.MAX_VALUE))
                    .reduce(log.getDurableIndex(), Math::min)));
  }

  private void takeOver(int index) {
    ModelTask previous = tasks.get(index);
    StoreOwner owner = replaceOwner(previous);
    Log checkpointLog = openCheckpointLog(owner);
    Checkpoint last = getLastCheckpoint(previous);
    tasks.set(
        index,
        createTask(owner, RunStore.restore(owner.context, last.manifest()), last, checkpointLog));
  }

  /** Replaces one task or two neighbors by one or two others. */
  private void repartition(int index) {
    List<ModelTask> parents =
        tasks.subList(index, Math.min(tasks.size(), index + random.nextInt(1, 3)));
    long expiryTime = parents.stream().mapToLong(ModelTask::getExpiryTime).max().orElseThrow();
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (ModelTask parent : parents) {
      parent.advanceExpiry(expiryTime);
      simulator.await(parent.writeCheckpoint(), StoreOwner.TIMEOUT);
      StoreOwner retired = replaceOwner(parent);
      openCheckpointLog(retired);
      checkpoints.add(getLastCheckpoint(parent));
      for (int level = 0; level < Logged.LEVEL_COUNT; level++) {
        LogId id = Logged.createLogId(retired.context.task(), level);
        retiredLogs.put(id, simulator.await(retired.openLog(id), StoreOwner.TIMEOUT));
      }
    }
    long start = parents.get(0).store.getRange().start();
    long end = parents.get(parents.size() - 1).store.getRange().end();
    long middle = (start + end) / 2;
    parents.clear();
    List<HashRange> ranges =
        random.nextBoolean() && middle > start
            ? List.of(new HashRange(start, middle), new HashRange(middle, end))
            : List.of(new HashRange(start, end));
    tasks.addAll(index, ranges.stream().map(range -> startChild(range, checkpoints)).toList());
  }

  private ModelTask startChild(HashRange range, List<Checkpoint> parents) {
    StoreOwner owner = createOwner(new TaskId(1, 0, nextPartition++));
    StoreModel model = new StoreModel();
    parents.forEach(parent -> model.entries.putAll(parent.model().entries));
    model.entries.keySet().removeIf(cell -> !range.containsHash(cell.key().hash()));
    ModelTask task =
        createTask(
            owner,
            RunStore.create(owner.context, range),
            new Checkpoint(
                Bytes.EMPTY,
                model,
                parents.isEmpty() ? Long.MIN_VALUE : parents.get(0).expiryTime()),
            openCheckpointLog(owner));
    for (Checkpoint parent : parents) {
      task.store.inheritRuns(parent.manifest(), range);
      simulator.runFor(Duration.ofNanos(random.nextLong(20_000_000)));
    }
    task.advanceExpiry(Math.max(0, task.getExpiryTime()));
    simulator.await(task.writeCheckpoint(), StoreOwner.TIMEOUT);
    return task;
  }

  private StoreOwner createOwner(TaskId task) {
    return new StoreOwner(
        simulator,
        logs,
        task,
        ++lastEpoch,
        settings,
        readFaultRate,
        (1L << random.nextInt(24)) - 1);
  }

  private Log openCheckpointLog(StoreOwner owner) {
    return simulator.await(
        owner.openLog(new LogId(owner.context.task(), LogId.Kind.CHECKPOINT)), StoreOwner.TIMEOUT);
  }

  private ModelTask createTask(
      StoreOwner owner, RunStore store, Checkpoint start, Log checkpointLog) {
    return new ModelTask(owner, store, start, checkpointLog, checkpointsByEntry, flushes, random);
  }

  private Checkpoint getLastCheckpoint(ModelTask task) {
    LogId id = new LogId(task.owner.context.task(), LogId.Kind.CHECKPOINT);
    return Objects.requireNonNull(
        checkpointsByEntry.get(logs.getEntries(id).lastEntry().getValue()));
  }

  private void checkDurableRuns(ModelTask task) {
    for (Manifest.Reference reference :
        Manifest.decode(getLastCheckpoint(task).manifest()).references()) {
      if (reference.location() instanceof Logged location) {
        long lastIndex =
            location.firstIndex() + (reference.run().byteCount() - 1) / location.entryBytes();
        NavigableMap<Long, Bytes> entries = logs.getEntries(location.createLogId(1));
        if (!entries.containsKey(location.firstIndex()) || !entries.containsKey(lastIndex)) {
          throw new AssertionError(
              "the durable manifest names " + location + ", which is not stored");
        }
      }
    }
  }

  /** Covers the orphans of failed owners too, and the runs that were inherited. */
  private void verifyDeletion() {
    formerTasks.forEach(task -> task.owner.process.kill());
    settleTasks(task -> task.store.getInheritedIndexes().isEmpty() && !task.store.isBacklogged());
    tasks.forEach(task -> task.checkScan(HashRange.FULL, () -> {}));
    tasks.forEach(ModelTask::deleteAllKeys);
    settleTasks(
        task ->
            task.store.isEmpty()
                && IntStream.range(0, Logged.LEVEL_COUNT)
                    .allMatch(
                        level ->
                            logs.getEntries(Logged.createLogId(task.owner.context.task(), level))
                                .isEmpty()));
  }

  /** Writes the new manifests until {@code isSettled} holds, for at most ten minutes. */
  private void settleTasks(Predicate<ModelTask> isSettled) {
    long deadlineNanos = simulator.nowNanos() + Duration.ofMinutes(10).toNanos();
    while (!tasks.stream().allMatch(isSettled)) {
      assertThat(simulator.nowNanos())
          .as(
              () ->
                  "stalled: "
                      + tasks.stream()
                          .filter(isSettled.negate())
                          .map(task -> task.store.getStatistics())
                          .toList())
          .isLessThan(deadlineNanos);
      tasks.stream()
          .filter(task -> task.store.hasNewManifest())
          .forEach(ModelTask::writeCheckpoint);
      simulator.runFor(Duration.ofSeconds(10));
    }
  }
}
