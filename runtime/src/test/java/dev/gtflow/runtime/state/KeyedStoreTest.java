package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.guard.JobLimitError;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Compares the store with plain collections, across snapshots, trimming and restores. */
class KeyedStoreTest {
  private enum Field {
    FIRST,
    SECOND
  }

  /** One key's expected state. */
  private record Model(long[] row, List<String> value, List<String> list, Map<Long, String> map) {
    Model() {
      this(new long[2], new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
    }

    Model copy() {
      return new Model(
          row.clone(), new ArrayList<>(value), new ArrayList<>(list), new TreeMap<>(map));
    }
  }

  private static final class States {
    final StateMemory memory;
    final SimulatedDisk disk = new Simulator(0).createDisk();
    final KeyedStore store;
    final RowState<Field> row;
    final ValueState<String> value;
    final ListState<String> list;
    final MapState<Long, String> map;
    int formatLevel = FormatLevel.V3;

    States(long seed) {
      this(seed, seed % 2 == 0 ? 1 : 200_000);
    }

    States(long seed, long limitBytes) {
      this(seed, new StateMemory(limitBytes));
    }

    States(long seed, StateMemory memory) {
      this.memory = memory;
      store = new KeyedStore(memory, new SpillFile(disk, "spill"), seed, 300);
      value = store.createValueState("value", Codecs.STRING);
      row = store.createRowState("row", Field.class);
      list = store.createListState("list", Codecs.STRING);
      map = store.createMapState("map", Codecs.LONG, Codecs.STRING);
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

  @Property(tries = 150)
  void aRestoreFromTheLastCompletePassMatchesTheModel(@ForAll long seed) {
    Random random = new Random(seed);
    int keyCount = random.nextBoolean() ? 3 : 60;
    Map<String, Model> models = new TreeMap<>();
    List<Bytes> log = new ArrayList<>();
    States states = new States(seed);
    int passStart = -1;
    int finalizeIndex = random.nextInt(-60, 120);
    for (int checkpoint = 0; checkpoint < 60; checkpoint++) {
      int formatLevel = checkpoint < finalizeIndex ? FormatLevel.V2 : FormatLevel.V3;
      states.formatLevel = formatLevel;
      for (int remaining = random.nextInt(10); remaining > 0; remaining--) {
        invokeRandomly(states, models, "k".repeat(random.nextInt(keyCount)), random);
      }
      if (passStart < 0 && random.nextInt(4) == 0) {
        passStart = log.size();
        states.store.beginSnapshot();
      }
      log.add(states.writeSection());
      if (passStart >= 0 && states.store.isSnapshotComplete()) {
        log.subList(0, passStart).clear();
        passStart = -1;
      }
      if (random.nextInt(15) == 0 || checkpoint == 59) {
        assertMatches(states, models);
        states = new States(random.nextLong());
        states.formatLevel = formatLevel;
        log.forEach(states.store::restoreSection);
        states.store.finishReplay();
        passStart = -1;
        assertMatches(states, models);
      }
    }
    assertClearingFreesEverything(states, models.keySet());
  }

  @Test
  void aListStaysInMemoryUntilAQuarterOfTheLimitIsUsed() {
    States states = new States(1);
    states.selectKey("key");

    IntStream.range(0, 250).forEach(index -> states.list.add("x".repeat(100)));

    assertThat(states.disk.getUsedBytes()).isZero();
  }

  @Test
  void aLongListStaysOnDiskAndIsSnapshottedInSlices() {
    States states = new States(1);
    states.selectKey("key");
    IntStream.range(0, 50_000).forEach(index -> states.list.add("x".repeat(100) + index));
    states.writeSection();
    assertThat(states.disk.getUsedBytes()).isGreaterThan(5_000_000);
    assertThat(states.store.getUsedBytes()).isLessThan(500_000);

    States restored = new States(3);
    states.store.beginSnapshot();
    while (!states.store.isSnapshotComplete()) {
      Bytes section = states.writeSection();
      assertThat(section.length()).isLessThan(5_000);
      restored.store.restoreSection(section);
    }
    assertThat(restored.store.getUsedBytes()).isLessThan(500_000);
    assertThat(restored.store.getListSizes()).containsEntry("list", 50_000L);
  }

  @Test
  void aLargeMapIsSnapshottedInSlicesWhileItChanges() {
    States states = new States(1);
    Model model = new Model();
    states.selectKey("key");
    for (long mapKey = 0; mapKey < 5000; mapKey++) {
      model.map().put(mapKey, "x".repeat(100));
    }
    model.map().forEach(states.map::put);
    states.writeSection();

    States restored = new States(3);
    Random random = new Random(0);
    states.store.beginSnapshot();
    while (!states.store.isSnapshotComplete()) {
      long removedKey = random.nextInt(6000);
      long changedKey = random.nextInt(6000);
      states.selectKey("key");
      states.map.remove(removedKey);
      model.map().remove(removedKey);
      states.map.put(changedKey, "changed");
      model.map().put(changedKey, "changed");
      Bytes section = states.writeSection();
      assertThat(section.length()).isLessThan(5_000);
      restored.store.restoreSection(section);
    }

    assertMatches(restored, Map.of("key", model));
  }

  @Property(tries = 100)
  void clearsOfALargeMapSurviveRollbacksSnapshotsAndRestores(@ForAll long seed) {
    Random random = new Random(seed);
    States states = new States(seed);
    Model model = new Model();
    List<Bytes> log = new ArrayList<>();
    int passStart = 0;
    for (int checkpoint = 0; checkpoint < 30; checkpoint++) {
      for (int invocation = random.nextInt(4); invocation > 0; invocation--) {
        Model changed = model.copy();
        states.selectKey("key");
        states.store.beginTransaction();
        changeMapRandomly(states, changed, random);
        if (random.nextInt(3) == 0) {
          states.store.rollBackTransaction();
        } else {
          states.store.commitTransaction();
          model = changed;
        }
      }
      if (states.store.isSnapshotComplete()) {
        log.subList(0, passStart).clear();
        passStart = log.size();
        states.store.beginSnapshot();
      }
      states.formatLevel = random.nextBoolean() ? FormatLevel.V2 : FormatLevel.V3;
      log.add(states.writeSection());
      States restored = new States(random.nextLong());
      log.forEach(restored.store::restoreSection);
      assertMatches(restored, Map.of("key", model));
      assertThat(states.store.getMapSize("map")).isEqualTo(model.map().size());
    }
    assertClearingFreesEverything(states, Set.of("key"));
  }

  @Test
  void clearingALargeMapTakesConstantMemoryAndOneSmallSection() {
    States states = new States(1);
    states.selectKey("key");
    LongStream.range(0, 100_000).forEach(mapKey -> states.map.put(mapKey, "x"));
    states.writeSection();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    states.selectKey("key");
    states.store.beginTransaction();
    states.map.clear();
    states.store.commitTransaction();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1 << 20);
    assertThat(states.writeSection().length()).isLessThan(100);
  }

  @Test
  void valuesAndMapsBeyondTheLimitStayOnDiskAlsoInARestore() {
    States states = new States(1);
    States restored = new States(3);
    Map<String, Model> models = new TreeMap<>();
    for (long index = 0; index < 3000; index++) {
      String key = "key-" + (index % 2 == 0 ? 0 : index % 400);
      String text = index + "x".repeat(1000);
      Model model = models.computeIfAbsent(key, unused -> new Model());
      states.selectKey(key);
      states.value.set(text);
      states.map.put(index, text);
      model.value().clear();
      model.value().add(text);
      model.map().put(index, text);
      restored.store.restoreSection(states.writeSection());
      assertThat(states.memory.isExhausted() || restored.memory.isExhausted()).isFalse();
    }
    assertMatches(states, models);
    assertMatches(restored, models);

    states.selectKey("key-0");
    Map<Long, String> scanned = new TreeMap<>();
    states.map.forEach(
        (mapKey, text) -> {
          scanned.put(mapKey, text);
          states.map.remove(2998 - mapKey);
          states.list.add(text);
        });
    assertThat(scanned).isEqualTo(models.get("key-0").map());
    assertClearingFreesEverything(states, models.keySet());
    assertThat(states.disk.getUsedBytes()).isZero();
  }

  @Test
  void valuesAndMapsSpillOnlyAfterTheUpgradeIsFinalized() {
    States states = new States(1);
    states.formatLevel = FormatLevel.V2;
    for (long index = 0; index < 200; index++) {
      states.selectKey("key-" + index);
      states.value.set("x".repeat(1000));
      states.map.put(index, "x".repeat(1000));
      states.writeSection();
    }
    assertThat(states.disk.getUsedBytes()).isZero();
    assertThat(states.memory.isExhausted()).isTrue();
    assertThat(states.store.hasChanges()).isFalse();

    states.formatLevel = FormatLevel.V3;

    assertThat(states.store.hasChanges()).isTrue();
    states.writeSection();
    assertThat(states.memory.isExhausted()).isFalse();
    assertThat(states.store.hasChanges()).isFalse();
  }

  @Test
  void shortListsOfManyKeysSpill() {
    States states = new States(1, 400_000);
    Map<String, Model> models = new TreeMap<>();
    for (int index = 0; index < 20 * 600; index++) {
      String key = "key-" + index % 600;
      String text = index + "x".repeat(170);
      states.selectKey(key);
      states.list.add(text);
      models.computeIfAbsent(key, unused -> new Model()).list().add(text);
      if (index % 20 == 0) {
        states.writeSection();
        assertThat(states.memory.isExhausted()).isFalse();
      }
    }
    assertMatches(states, models);
  }

  @Test
  void anIdleStoreSpillsForItsNeighbor() {
    States idle = new States(1, 1_000_000);
    SpillPolicy policy = idle.store.getSpillPolicy();
    policy.setRequestListener(policy::spillIfUnchanged);
    for (int index = 0; index < 250; index++) {
      idle.selectKey("key-" + index);
      idle.value.set("x".repeat(4000));
    }
    idle.writeSection();

    States active = new States(2, idle.memory);
    for (int index = 0; index < 1000; index++) {
      active.selectKey("key-" + index);
      active.list.add("x".repeat(3000));
      active.writeSection();
      assertThat(idle.memory.isExhausted()).isFalse();
    }
    assertThat(idle.store.getUsedBytes()).isLessThan(800_000);
  }

  @Test
  void restoringASpilledMapReusesItsDiskBlocks() {
    States states = new States(1);
    States restored = new States(2);
    for (int section = 0; section < 2; section++) {
      states.selectKey("key");
      LongStream.range(0, 5000).forEach(mapKey -> states.map.put(mapKey, "0123456789"));
      restored.store.restoreSection(states.writeSection());
    }

    assertThat(restored.disk.getUsedBytes()).isBetween(1L, 300_000L);
  }

  @Test
  void aValueTooLargeForACheckpointIsRefusedInEveryKindOfState() {
    States states = new States(1);
    states.selectKey("key");
    String text = "x".repeat((4 << 20) + 1);
    for (Runnable change :
        List.<Runnable>of(
            () -> states.value.set(text),
            () -> states.list.add(text),
            () -> states.map.put(1L, text))) {
      assertThatThrownBy(change::run)
          .isInstanceOf(JobLimitError.class)
          .hasMessageContaining("4194305 bytes exceeds the limit of 4194304");
    }
    assertMatches(states, Map.of("key", new Model()));
  }

  @Test
  void aRestoredValueAboveTheSizeLimitCanBeReplacedButCannotGrow() {
    States source = new States(1, Long.MAX_VALUE);
    String stored = "x".repeat(5 << 20);
    source.selectKey("key");
    source.value.set(stored);
    source.map.put(1L, stored);
    Bytes section = source.writeSection();
    // The first store spills the restored cells; the second keeps them in memory.
    for (States states : List.of(new States(3), new States(3, 16 << 20))) {
      states.store.restoreSection(section);
      states.store.finishReplay();
      states.selectKey("key");
      String replacement = "y".repeat(stored.length());

      states.value.set(replacement);
      states.map.put(1L, replacement);

      for (Runnable change :
          List.<Runnable>of(
              () -> states.value.set(stored + "z"),
              () -> states.map.put(1L, stored + "z"),
              () -> states.map.put(2L, stored))) {
        assertThatThrownBy(change::run).isInstanceOf(JobLimitError.class);
      }
      assertThat(states.value.get()).isEqualTo(replacement);
      assertThat(states.map.get(1L)).isEqualTo(replacement);
    }
  }

  @Test
  void aValueGrowsBeyondTheSizeLimitWhileItsCopiesFit() {
    States first = new States(1, 40 << 20);
    States second = new States(2, first.memory);
    first.selectKey("key");
    second.selectKey("key");
    String text = "x".repeat(6 << 20);

    first.value.set(text);
    first.value.set(text + "y");
    assertThatThrownBy(() -> second.value.set(text)).isInstanceOf(JobLimitError.class);
    first.store.close();
    second.value.set(text);

    assertThat(second.value.get()).isEqualTo(text);
  }

  @Test
  void anImportDividesTheKeysAmongPartitions() {
    States source = new States(1);
    for (int index = 0; index < 100; index++) {
      source.selectKey("key-" + index);
      source.row.set(Field.FIRST, 1);
      source.list.add("element");
    }
    Bytes section = source.writeSection();
    List<Integer> keyCounts = new ArrayList<>();
    for (int partition = 0; partition < 3; partition++) {
      KeyedStore target = new States(1).store;
      int owned = partition;
      target.importSection(section, hash -> Partitioner.selectPartition(hash, 3) == owned);
      keyCounts.add(target.getKeyCount());
      assertThat(target.getListSizes()).containsEntry("list", (long) target.getKeyCount());
    }
    assertThat(keyCounts).doesNotContain(0);
    assertThat(keyCounts.stream().mapToInt(count -> count).sum()).isEqualTo(100);
  }

  @Property(tries = 20)
  void anImportSkipsTheStatesOfOtherStages(@ForAll long seed) {
    Random random = new Random(seed);
    States source = new States(seed);
    KeyedStore target = new KeyedStore(source.memory, new SpillFile(source.disk, "target"), 0);
    target.createRowState("other", Field.class);
    target.open();
    for (StateSpec.Kind kind : StateSpec.Kind.values()) {
      String name = kind.name().toLowerCase(Locale.ROOT);
      target.skipImportedState(
          name, new StateSpec(name, kind, List.of(Codecs.ofEnum(Field.class).getSchema())));
    }
    Map<String, Model> models = new TreeMap<>();
    for (int checkpoint = 0; checkpoint < 20; checkpoint++) {
      invokeRandomly(source, models, "key-" + random.nextInt(3), random);
      target.importSection(source.writeSection(), hash -> true);
    }
    target.finishReplay();

    assertThat(target.getKeyCount()).isZero();
    assertThat(target.getUsedBytes()).isZero();
  }

  @Test
  void anImportSkipsAnotherPartitionsListThatSpansSnapshotSlices() {
    States source = new States(1);
    source.selectKey("key");
    IntStream.range(0, 100).forEach(index -> source.list.add("x".repeat(100)));
    source.writeSection();
    KeyedStore owner = new States(1).store;
    KeyedStore other = new States(1).store;
    source.store.beginSnapshot();
    while (!source.store.isSnapshotComplete()) {
      Bytes section = source.writeSection();
      owner.importSection(section, hash -> true);
      other.importSection(section, hash -> false);
    }
    assertThat(owner.getListSizes()).containsEntry("list", 100L);
    assertThat(other.getKeyCount()).isZero();
  }

  private static void invokeRandomly(
      States states, Map<String, Model> models, String key, Random random) {
    Model model = models.computeIfAbsent(key, unused -> new Model());
    boolean rollsBack = random.nextInt(5) == 0;
    states.selectKey(key);
    if (rollsBack) {
      model = model.copy();
      states.store.beginTransaction();
    }
    for (int remaining = random.nextInt(12); remaining > 0; remaining--) {
      changeRandomly(states, model, random);
    }
    if (rollsBack) {
      states.store.rollBackTransaction();
    }
  }

  private static void changeMapRandomly(States states, Model model, Random random) {
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      switch (random.nextInt(4)) {
        case 0 -> {
          states.map.clear();
          model.map().clear();
        }
        case 1 -> {
          model.map().keySet().forEach(states.map::remove);
          model.map().clear();
        }
        default ->
            random
                .longs(200, 0, 1000)
                .forEach(
                    mapKey -> {
                      states.map.put(mapKey, "value");
                      model.map().put(mapKey, "value");
                    });
      }
    }
  }

  private static void changeRandomly(States states, Model model, Random random) {
    String text =
        random.nextInt() + "x".repeat(random.nextInt(random.nextInt(20) == 0 ? 3000 : 300));
    long number = random.nextInt(4);
    int choice = random.nextInt(200);
    if (choice < 30) {
      int field = random.nextInt(2);
      states.row.set(Field.values()[field], number);
      model.row()[field] = number;
    } else if (choice < 50) {
      model.value().clear();
      states.value.clear();
      if (random.nextBoolean()) {
        states.value.set(text);
        model.value().add(text);
      }
    } else if (choice < 70) {
      states.map.put(number, text);
      model.map().put(number, text);
    } else if (choice < 90) {
      states.map.remove(number);
      model.map().remove(number);
    } else if (choice < 91) {
      states.list.clear();
      model.list().clear();
    } else if (choice < 130 && !model.list().isEmpty()) {
      assertThat(states.list.peekFirst()).isEqualTo(model.list().remove(0));
      states.list.removeFirst();
    } else {
      states.list.add(text);
      model.list().add(text);
    }
  }

  private static void assertMatches(States states, Map<String, Model> models) {
    models.forEach(
        (key, expected) -> {
          states.selectKey(key);
          Model actual = new Model();
          states.list.forEach(actual.list()::add);
          states.map.forEach(actual.map()::put);
          assertThat(expected.row())
              .containsExactly(states.row.get(Field.FIRST), states.row.get(Field.SECOND));
          assertThat(Stream.ofNullable(states.value.get()).toList()).isEqualTo(expected.value());
          assertThat(actual.list()).isEqualTo(expected.list());
          assertThat(actual.map()).isEqualTo(expected.map());
        });
  }

  private static void assertClearingFreesEverything(States states, Set<String> keys) {
    for (String key : keys) {
      states.selectKey(key);
      states.row.clear();
      states.value.clear();
      states.list.clear();
      states.map.clear();
    }
    states.writeSection();
    assertThat(states.store.getKeyCount()).isZero();
    assertThat(states.memory.getUsedBytes()).isZero();
  }
}
