package dev.gtflow.runtime.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.simulator.Simulator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Compares a store that has most keys on disk with plain collections. */
class KeySpillerTest {
  private static final long UNSET = Long.MAX_VALUE;

  /** The deadlines are those of the timer and of the idle timer. */
  private record Model(
      List<Long> deadlines, StringBuilder text, List<Long> list, Map<Long, Long> map) {
    Model() {
      this(
          new ArrayList<>(List.of(UNSET, UNSET)),
          new StringBuilder(),
          new ArrayList<>(),
          new TreeMap<>());
    }

    boolean isEmpty() {
      return toString().equals(new Model().toString());
    }
  }

  private static final class States {
    final KeyedStore store;
    final ValueState<String> text;
    final ListState<Long> list;
    final MapState<Long, Long> map;
    final TimerColumn timer;
    final IdleTimerColumn idleTimer;
    int formatLevel = FormatLevel.V3;

    States(long seed, long limitBytes) {
      SpillFile file = new SpillFile(new Simulator(0).createDisk(), "spill");
      store = new KeyedStore(new StateMemory(limitBytes), file, seed, 3000);
      text = store.createValueState("text", Codecs.STRING);
      list = store.createListState("list", Codecs.LONG);
      map = store.createMapState("map", Codecs.LONG, Codecs.LONG);
      timer = store.createTimers("timer");
      idleTimer = store.createIdleTimers("idle", 0, () -> 0);
      store.setFormatLevelSource(() -> formatLevel);
      store.open();
    }

    void selectKey(String key) {
      byte[] encoded = Codecs.STRING.encode(key);
      store.selectKey(encoded, 0, encoded.length);
    }

    Bytes writeSection() {
      return Bytes.concatenate(store.writeSection().parts());
    }
  }

  @Property(tries = 12)
  void timersScansSnapshotsAndRestoresMatchTheModel(@ForAll long seed) {
    Random random = new Random(seed);
    Map<String, Model> models = new TreeMap<>();
    List<Bytes> log = new ArrayList<>();
    for (int epoch = 0; epoch < 3; epoch++) {
      States states = new States(random.nextLong(), 1 + random.nextInt(40_000));
      log.forEach(states.store::restoreSection);
      states.store.finishReplay();
      if (epoch == 2 || random.nextBoolean()) {
        assertMatches(states, models);
      }
      runEpoch(states, models, log, random);
      assertThat(states.store.keySpiller.hasKeys()).isTrue();
      assertMatches(states, models);
    }
  }

  @Test
  void keysFarBeyondTheLimitStayOnDiskInARestoreAndAScan() {
    States states = new States(1, 400_000);
    States restored = new States(2, 200_000);
    int keyCount = 30_000;
    for (int index = 0; index < 2 * keyCount; index++) {
      states.selectKey("key-" + index % keyCount);
      states.idleTimer.set(index + 1L);
      if (index % 200 == 199) {
        restored.store.restoreSection(states.writeSection());
        assertThat(states.store.getNodeMemory().isExhausted()).isFalse();
        assertThat(restored.store.getNodeMemory().isExhausted()).isFalse();
      }
    }
    restored.store.finishReplay();

    List<Long> deadlines = new ArrayList<>();
    for (KeyScan scan = new KeyScan(restored.store); scan.trySelectNextKey(); ) {
      deadlines.add(restored.idleTimer.getTimeMillis());
    }
    assertThat(deadlines).hasSize(keyCount).allMatch(deadline -> deadline > keyCount);
    assertThat(Set.copyOf(deadlines)).hasSize(keyCount);
    assertThat(restored.store.getUsedBytes()).isLessThan(250_000);
  }

  @Test
  void aRestoreSpillsWithinOneLargeSection() {
    States source = new States(1, Long.MAX_VALUE);
    for (int index = 0; index < 20_000; index++) {
      source.selectKey("key-" + index);
      source.idleTimer.set(1);
    }
    States restored = new States(2, 200_000);

    restored.store.restoreSection(source.writeSection());

    assertThat(restored.store.getKeyCount()).isEqualTo(20_000);
    assertThat(restored.store.getTable().getSlotLimit()).isLessThan(4000);

    restored.store.prepareForCheckpoint(100_000);
    assertThat(restored.store.getUsedBytes()).isLessThan(100_000);
  }

  @Test
  void keysWithMapsAndListsOfSeveralBlocksSpill() {
    States states = new States(1, 200_000);
    for (int index = 0; index < 600; index++) {
      states.selectKey("key-" + index);
      for (long number = 0; number < 300; number++) {
        states.map.put(number % 40, number);
        states.list.add(Long.MAX_VALUE);
      }
      states.writeSection();
    }

    assertThat(states.store.getNodeMemory().isExhausted()).isFalse();
    assertThat(states.store.getMapSize("map")).isEqualTo(600 * 40);
  }

  @Test
  void rowsCountAsUncommittedChangesOnANodeWithMuchState() {
    States states = new States(1, 4 << 20);
    for (int index = 0; index < 50_000; index++) {
      states.selectKey("key-" + index);
      states.idleTimer.set(1);
    }
    assertThat(states.store.isCheckpointNeeded()).isTrue();

    states.store.writeSection().onDurable().run();

    assertThat(states.store.isCheckpointNeeded()).isFalse();
  }

  @Test
  void rowsAboveTheLimitSpillWhenTheUpgradeIsFinalized() {
    States states = new States(1, 200_000);
    states.formatLevel = FormatLevel.V2;
    for (int index = 0; index < 5000; index++) {
      states.selectKey("key-" + index);
      states.idleTimer.set(1);
    }
    states.writeSection();
    assertThat(states.store.getNodeMemory().isExhausted()).isTrue();

    states.formatLevel = FormatLevel.V3;

    assertThat(states.store.hasChanges()).isTrue();
    states.writeSection();
    assertThat(states.store.getNodeMemory().isExhausted()).isFalse();
  }

  private static void runEpoch(
      States states, Map<String, Model> models, List<Bytes> log, Random random) {
    int passStart = -1;
    KeyScan scan = new KeyScan(states.store);
    Set<String> unvisitedKeys = new HashSet<>(models.keySet());
    for (int checkpoint = 0; checkpoint < 30; checkpoint++) {
      for (int count = 0; count < 80; count++) {
        int index = random.nextInt(random.nextBoolean() ? 50 : 2000);
        String key = "k".repeat(index % 20) + index;
        states.selectKey(key);
        changeRandomly(states, models.computeIfAbsent(key, unused -> new Model()), random);
      }
      fireEarliestTimer(states, models, 0, states.timer);
      fireEarliestTimer(states, models, 1, states.idleTimer);
      for (int count = 0; count < 20 * checkpoint && scan.trySelectNextKey(); count++) {
        unvisitedKeys.remove(states.store.getCurrentKey().toString());
      }
      unvisitedKeys.removeIf(key -> requireNonNull(models.get(key)).isEmpty());
      if (passStart < 0 && random.nextInt(4) == 0) {
        passStart = log.size();
        states.store.beginSnapshot();
      }
      log.add(states.writeSection());
      if (passStart >= 0 && states.store.isSnapshotComplete()) {
        log.subList(0, passStart).clear();
        passStart = -1;
      }
    }
    assertThat(unvisitedKeys).isEmpty();
  }

  private static void changeRandomly(States states, Model model, Random random) {
    long number = 1L + random.nextInt(5000);
    switch (random.nextInt(7)) {
      case 0 -> {
        // Short texts are in the row, and long ones get their own block.
        String text = number + "x".repeat(random.nextInt(8) == 0 ? 300 : random.nextInt(20));
        states.text.set(text);
        model.text.replace(0, model.text.length(), text);
      }
      case 1 -> {
        for (int count = random.nextInt(40) == 0 ? 2500 : 1; count > 0; count--) {
          states.list.add(number + count);
          model.list.add(number + count);
        }
      }
      case 2 -> {
        for (int index = random.nextInt(40) == 0 ? 800 : 0; index >= 0; index--) {
          states.map.put(number % 4 + index, number);
          model.map.put(number % 4 + index, number);
        }
      }
      case 3 -> {
        states.timer.set(number);
        model.deadlines.set(0, number);
      }
      case 4 -> {
        states.idleTimer.set(number);
        model.deadlines.set(1, number);
      }
      case 5 -> {
        states.text.clear();
        model.text.setLength(0);
        states.map.remove(number % 4);
        model.map.remove(number % 4);
      }
      default -> {
        if (!model.list.isEmpty()) {
          assertThat(states.list.peekFirst()).isEqualTo(model.list.remove(0));
          states.list.removeFirst();
        }
      }
    }
  }

  private static void fireEarliestTimer(
      States states, Map<String, Model> models, int timerIndex, TimerQueue queue) {
    long deadline =
        models.values().stream()
            .mapToLong(model -> model.deadlines.get(timerIndex))
            .min()
            .orElse(UNSET);
    assertThat(queue.getNextDeadline()).isLessThanOrEqualTo(deadline);
    assertThat(queue.trySelectDueKey(deadline - 1)).isFalse();
    if (deadline != UNSET) {
      assertThat(queue.trySelectDueKey(UNSET - 1)).isTrue();
      Model model = requireNonNull(models.get(states.store.getCurrentKey().toString()));
      assertThat(model.deadlines.set(timerIndex, UNSET)).isEqualTo(deadline);
    }
  }

  private static void assertMatches(States states, Map<String, Model> models) {
    assertThat(states.store.getMapSize("map"))
        .isEqualTo(models.values().stream().mapToLong(model -> model.map.size()).sum());
    assertThat(states.store.getListSizes())
        .containsEntry(
            "list", models.values().stream().mapToLong(model -> model.list.size()).sum());
    models.forEach(
        (key, expected) -> {
          states.selectKey(key);
          Model actual = new Model();
          actual.deadlines.set(0, states.timer.isSet() ? states.timer.getTimeMillis() : UNSET);
          actual.deadlines.set(
              1, states.idleTimer.isSet() ? states.idleTimer.getTimeMillis() : UNSET);
          actual.text.append(Objects.requireNonNullElse(states.text.get(), ""));
          states.list.forEach(actual.list::add);
          states.map.forEach(actual.map::put);
          assertThat(actual).as(key).hasToString(expected.toString());
        });
  }
}
