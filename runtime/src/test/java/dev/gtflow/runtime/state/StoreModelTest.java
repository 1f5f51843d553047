package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.state.StoreModel.States;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares a store with {@link StoreModel} while it flushes, evicts and is restored. */
class StoreModelTest {

  /** One task's store and checkpoint log. */
  private static final class Task {
    final Random random;
    final StoreModel model;
    final RunSettings settings;
    final SimulatedRuns runs;
    final List<Bytes> log = new ArrayList<>();
    States states;
    int passStart = -1;
    int groupId;

    Task(long seed, int keyCount) {
      random = new Random(seed);
      model = new StoreModel(random, keyCount);
      runs = new SimulatedRuns(seed);
      settings = random.nextInt(4) == 0 ? RunSettings.DEFAULT : RunSettings.TINY;
      states = createStates();
      states.store.getLog().finishReplay();
    }

    States createStates() {
      long limitBytes = new long[] {1, 50_000, 500_000, 1 << 30}[random.nextInt(4)];
      return new States(runs.createStore(new StateMemory(limitBytes), settings, groupId));
    }

    void runCheckpoints(int count) {
      for (int checkpoint = 0; checkpoint < count; checkpoint++) {
        for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
          model.invokeRandomly(states);
          states.store.getLog().limitMemory();
        }
        writeCheckpoint(random.nextInt(5) == 0);
      }
    }

    void writeCheckpoint(boolean beginsPass) {
      if (passStart < 0 && (beginsPass || states.store.getLog().isSnapshotNeeded())) {
        passStart = log.size();
        states.store.getLog().beginSnapshot();
      }
      CheckpointSection section = states.store.getLog().writeSection();
      log.add(Bytes.wrap(Bytes.concatenate(section.parts()).toArray()));
      section.onDurable().run();
      if (passStart >= 0 && states.store.getLog().isSnapshotComplete()) {
        // A trim may be lost.
        log.subList(0, random.nextInt(3) == 0 ? 0 : passStart).clear();
        passStart = -1;
      }
      if (random.nextBoolean()) {
        runs.runFor(Duration.ofMillis(random.nextInt(50)));
      }
    }

    void finishPass() {
      while (passStart >= 0) {
        writeCheckpoint(/* beginsPass= */ false);
      }
    }

    void writeSnapshot() {
      finishPass();
      writeCheckpoint(/* beginsPass= */ true);
      finishPass();
    }

    void restore() {
      replaceStates();
      for (Bytes section : log) {
        states.store.getLog().restoreSection(section);
        runs.await(states.store.getLog().awaitCapacity());
      }
      runs.await(states.store.getLog().finishReplayInSteps());
    }

    /** Imports the log into a new task, as a repartitioning does. */
    void importState() {
      groupId++;
      replaceStates();
      for (Bytes section : log) {
        states.store.getLog().importSection(section, hash -> true);
        runs.await(states.store.getLog().awaitCapacity());
      }
      CompletableFuture<Void> imported = states.store.getLog().finishImport();
      runs.await(imported);
      states.store.getLog().finishReplay();
      log.clear();
      writeSnapshot();
    }

    void replaceStates() {
      StateMemory memory = states.store.getNodeMemory();
      states.store.close();
      assertThat(memory.getUsedBytes()).isZero();
      states = createStates();
      passStart = -1;
    }

    void assertMatches(double probability) {
      model.assertMatches(states, probability, states.store.getLog()::limitMemory);
    }

    /** The store may be used and evict keys between the steps. */
    void assertScanVisitsEveryKey() {
      List<String> expectedKeys = model.listKeys();
      List<String> keys = new ArrayList<>();
      boolean isUsed = random.nextBoolean();
      for (KeyScan scan = new KeyScan(states.store); scan.trySelectNextKey(); ) {
        byte[] key = states.store.copyCurrentKey();
        keys.add(Codecs.STRING.decode(key, 0, key.length));
        if (isUsed && random.nextInt(20) == 0) {
          assertMatches(0.05);
          writeCheckpoint(random.nextBoolean());
        }
      }
      assertThat(keys).containsAll(expectedKeys);
      if (!isUsed) {
        assertThat(keys).doesNotHaveDuplicates();
      }
    }

    void assertClearingFreesEverything() {
      model.clearAllKeys(states, states.store.getLog()::limitMemory);
      writeSnapshot();
      assertThat(states.store.getKeyCount()).as("the count's key").isLessThanOrEqualTo(1);
      assertThat(states.store.getTable().getKeyCount()).isLessThanOrEqualTo(1);
      assertThat(states.store.getTable().getSlotLimit()).isLessThan(128);
      restore();
      assertMatches(1);
    }
  }

  @Property(tries = 60)
  void everyKindOfStateMatchesTheModel(@ForAll long seed) {
    Task task = new Task(seed, new int[] {3, 60, 400}[Math.floorMod(seed, 3)]);
    for (int round = 0; round < 8; round++) {
      task.runCheckpoints(1 + task.random.nextInt(20));
      if (task.random.nextInt(5) == 0) {
        task.importState();
      } else {
        task.restore();
      }
      if (task.random.nextInt(3) == 0) {
        task.assertScanVisitsEveryKey();
      }
      task.assertMatches(task.random.nextDouble(0.3));
    }
    task.assertMatches(1);
    task.assertClearingFreesEverything();
  }

  /** The logs are trimmed ones of a store that spilled, with snapshots in slices of 300 bytes. */
  @Property(tries = 36)
  void aLogOfVersion3IsConverted(@ForAll long seed) throws IOException {
    Task task = new Task(seed, 60);
    long expectedChecksum = readLog(task.random, task.log);
    if (task.random.nextInt(4) == 0) {
      task.importState();
    } else {
      task.restore();
    }
    assertThat(task.model.readExpectedState(task.states)).isEqualTo(expectedChecksum);
    for (int round = 0; round < 4; round++) {
      task.runCheckpoints(task.random.nextInt(5));
      if (task.random.nextInt(5) == 0) {
        task.importState();
      } else {
        task.restore();
      }
      task.assertMatches(task.random.nextDouble());
    }
    task.assertClearingFreesEverything();
  }

  /** Adds the sections of a random log to {@code sections}, and returns its state's checksum. */
  private static long readLog(Random random, List<Bytes> sections) throws IOException {
    try (DataInputStream input =
        new DataInputStream(
            new GZIPInputStream(
                StoreModelTest.class.getResourceAsStream("/stored-formats/keyed-state-3.gz")))) {
      long checksum = 0;
      for (int remaining = 1 + random.nextInt(input.readInt()); remaining > 0; remaining--) {
        sections.clear();
        checksum = input.readLong();
        for (int count = input.readInt(); count > 0; count--) {
          sections.add(Bytes.wrap(input.readNBytes(input.readInt())));
        }
      }
      return checksum;
    }
  }
}
