package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.MapState;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.state.BackgroundCheck.Phase;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackgroundCheckTest {
  private static final long OPERATION_ID = 7;
  private static final long ENTRY_COUNT = 30_000;
  private static final String INVALID = "invalid";

  private final SimulatedTask<MapState<Long, String>> task =
      new SimulatedTask<>(1 << 20, RunSettings.TINY, BackgroundCheckTest::createMap);
  private final BackgroundCheck check = task.store.getLog().getCheck();
  private final Set<Long> checkedIndexes = new HashSet<>();

  /** One key's map takes several steps, and the other keys' maps lie in their heads. */
  @BeforeEach
  void storeEntries() {
    for (long index = 0; index < ENTRY_COUNT; index++) {
      task.selectKey(index < 100 ? "key" + index : "large");
      task.states.put(index, "valid");
    }
    task.flush();
  }

  @Test
  void marksTheManifestOnceEveryEntryIsChecked() {
    startCheck();
    runUntil(Phase.COMPLETE);

    assertThat(checkedIndexes).hasSize((int) ENTRY_COUNT);
    assertThat(getLoggedOperationId()).isEqualTo(OPERATION_ID);
  }

  @Test
  void ignoresAStoredValueThatWasReplacedBeforeItsStart() {
    putEntry(INVALID);
    task.flush();
    putEntry("valid");

    startCheck();

    runUntil(Phase.COMPLETE);
  }

  @Test
  void withholdsTheManifestOfALaterFlushUntilThatIsChecked() {
    startCheck();
    runUntil(Phase.COMPLETE);
    putEntry(INVALID);
    task.beginPass();
    task.runFor(Duration.ofSeconds(5));
    assertThat(task.store.getLog().isSnapshotComplete()).isFalse();

    runUntil(Phase.REFUSED);

    assertThat(task.store.getLog().isSnapshotComplete()).isTrue();
    assertThat(getLoggedOperationId()).isEqualTo(BackgroundCheck.NO_OPERATION);
  }

  @Test
  void stopsMarkingManifestsWhenItsUpgradeHasLeft() {
    startCheck();
    runUntil(Phase.COMPLETE);
    task.runFor(Duration.ofSeconds(30));

    putEntry(INVALID);
    task.flush();

    assertThat(getLoggedOperationId()).isEqualTo(BackgroundCheck.NO_OPERATION);
  }

  private static MapState<Long, String> createMap(KeyedStore store) {
    return store.createMapState("map", Codecs.LONG, Codecs.STRING);
  }

  private void startCheck() {
    KeyedStore store = KeyedStore.createInMemory(new StateMemory(Long.MAX_VALUE), 0);
    MapState<Long, String> map = createMap(store);
    store.open();
    check.startCheck(
        OPERATION_ID,
        () -> List.of(new ValueCheck.Target(store, () -> map.forEach(this::checkEntry))));
  }

  private void checkEntry(long index, String value) {
    checkedIndexes.add(index);
    if (value.equals(INVALID)) {
      throw new IllegalArgumentException("entry " + index + " is invalid");
    }
  }

  private void putEntry(String value) {
    task.selectKey("large");
    task.states.put(ENTRY_COUNT / 2, value);
  }

  private void runUntil(Phase phase) {
    for (int step = 0; step < 100 && check.pollStatus(OPERATION_ID).phase() != phase; step++) {
      check.runStep();
      task.runFor(Duration.ofSeconds(1));
    }
    assertThat(check.pollStatus(OPERATION_ID).phase()).isEqualTo(phase);
  }

  private long getLoggedOperationId() {
    return task.getLastRoot().checkedOperationId();
  }
}
