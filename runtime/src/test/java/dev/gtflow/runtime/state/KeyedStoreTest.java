package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.guard.JobLimitError;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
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

/** The store's limits, imports and cache; {@link StoreModelTest} has its operations. */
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
    final KeyedStore store;
    final RowState<Field> row;
    final ValueState<String> value;
    final ListState<String> list;
    final MapState<Long, String> map;

    States(long seed) {
      this(seed, seed % 2 == 0 ? 1 : 200_000);
    }

    States(long seed, long limitBytes) {
      this(seed, new StateMemory(limitBytes));
    }

    States(long seed, StateMemory memory) {
      this.memory = memory;
      store = KeyedStore.createInMemory(memory, seed);
      value = store.createValueState("value", Codecs.STRING);
      row = store.createRowState("row", Field.class);
      list = store.createListState("list", Codecs.STRING);
      map = store.createMapState("map", Codecs.LONG, Codecs.STRING);

      store.open();
    }

    void selectKey(String key) {
      byte[] encoded = Codecs.STRING.encode(key);
      store.selectKey(encoded, 0, encoded.length);
    }

    Bytes flush() {
      store.getLog().beginSnapshot();
      return writeSection();
    }

    /** Excludes the runs, which only a store without a log keeps in memory. */
    long getCachedBytes() {
      return store.getUsedBytes() - store.getLog().getMeter().getStatistics().heapBytes();
    }

    long getLookupCount() {
      return store.getLog().getRuns().getStatistics().lookupCount();
    }

    Bytes writeSection() {
      return Bytes.concatenate(store.getLog().writeSection().parts());
    }
  }

  @Property(tries = 100)
  void clearsOfALargeMapSurviveRollbacksSnapshotsAndRestores(
      @ForAll long seed, @ForAll boolean getsBeforePuts) {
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
        changeMapRandomly(states, changed, random, getsBeforePuts);
        if (random.nextInt(3) == 0) {
          states.store.rollBackTransaction();
        } else {
          states.store.commitTransaction();
          model = changed;
        }
      }
      if (states.store.getLog().isSnapshotComplete()) {
        log.subList(0, passStart).clear();
        passStart = log.size();
        states.store.getLog().beginSnapshot();
      }

      log.add(states.writeSection());
      States restored = new States(random.nextLong());
      log.forEach(restored.store.getLog()::restoreSection);
      restored.store.getLog().finishReplay();
      assertMatches(restored, Map.of("key", model));
      long size = model.map().size();
      assertThat(states.store.getMapSize("map"))
          .isBetween(size, getsBeforePuts ? size : Long.MAX_VALUE);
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
  void aRestoreAppliesItsTailWithoutALookupForEachKey() {
    States states = new States(1, 1 << 20);
    setValues(states, 0, 20_000);
    List<Bytes> log = new ArrayList<>(List.of(states.flush()));
    for (int index = 0; index < 500; index++) {
      states.selectKey("key-" + index);
      states.row.set(Field.FIRST, 7);
    }
    log.add(states.writeSection());

    States restored = new States(2, 1 << 20);
    log.forEach(restored.store.getLog()::restoreSection);
    restored.store.getLog().finishReplay();

    assertThat(restored.getLookupCount()).as("the shared key").isOne();
    assertThat(restored.store.getKeyCount()).isEqualTo(20_000);
    restored.selectKey("key-499");
    assertThat(restored.value.get()).isEqualTo("value-499");
    assertThat(restored.row.get(Field.FIRST)).isEqualTo(7);
  }

  @Test
  void aTailAboveTheStateLimitIsFlushedAsFewRuns() {
    States states = new States(1, 1 << 30);
    List<Bytes> log = new ArrayList<>();
    for (int index = 0; index < 4000; index++) {
      states.selectKey("key-" + index);
      states.value.set("x".repeat(1000));
      if (index % 100 == 99) {
        log.add(Bytes.wrap(states.writeSection().toArray()));
      }
    }
    KeyedStore restored =
        new SimulatedRuns(1).createStore(new StateMemory(2 << 20), RunSettings.DEFAULT, 0);
    restored.createValueState("value", Codecs.STRING);
    restored.createRowState("row", Field.class);
    restored.createListState("list", Codecs.STRING);
    restored.createMapState("map", Codecs.LONG, Codecs.STRING);
    restored.open();

    log.forEach(restored.getLog()::restoreSection);
    restored.getLog().finishReplay();

    assertThat(restored.getKeyCount()).isEqualTo(4000);
    assertThat(restored.getLog().getMeter().getStatistics().runCount()).isBetween(2, 100);
  }

  @Test
  void aStoreOnAFullNodeKeepsNoPages() {
    SimulatedRuns runs = new SimulatedRuns(1);
    StateMemory memory = new StateMemory(1 << 20);
    KeyedStore store = runs.createStore(memory, RunSettings.DEFAULT.withInlineBytes(0), 0);
    ValueState<String> value = store.createValueState("value", Codecs.STRING);
    store.open();
    Runnable selectKeys =
        () ->
            IntStream.range(0, 200)
                .forEach(
                    index -> {
                      store.selectKey(new byte[] {(byte) index}, 0, 1);
                      value.set("x".repeat(1000));
                    });
    memory.addBytes(1 << 20);
    for (int round = 0; round < 2; round++) {
      selectKeys.run();
      store.getLog().beginSnapshot();
      store.getLog().writeSection();
      runs.runFor(Duration.ofSeconds(1));
      store.getLog().writeSection();
    }

    assertThat(store.getLog().getMeter().getStatistics().readPageCount()).isPositive();
    assertThat(store.getUsedBytes()).isLessThan(10_000);
  }

  @Test
  void aLargeMapReadsNothingForPutsAndIsDeletedWithItsLastEntry() {
    States states = new States(1, 1);
    for (int round = 0; round < 3; round++) {
      states.selectKey("key");
      long lookupCount = states.getLookupCount();
      LongStream.range(0, 2000).forEach(mapKey -> states.map.put(mapKey, "x"));
      assertThat(states.getLookupCount()).isEqualTo(lookupCount);
      states.flush();
    }
    states.selectKey("key");
    LongStream.range(0, 2000).forEach(states.map::remove);

    assertThat(states.map.isEmpty()).isTrue();
    states.flush();
    assertThat(states.store.getKeyCount()).isZero();
  }

  @Test
  void smallStateIsLoadedAtOnceAndThenCostsNoLookup() {
    States states = new States(1, 1 << 30);
    setValues(states, 0, 200);
    States restored = new States(2, 1 << 30);
    restored.store.getLog().restoreSection(states.flush());
    restored.store.getLog().finishReplay();
    long lookupCount = restored.getLookupCount();

    assertThat(restored.store.getLog().hasChanges()).isFalse();
    setValues(restored, 0, 400);
    assertThat(restored.getLookupCount()).isEqualTo(lookupCount);
  }

  @Test
  void recentlyUsedKeysSurviveEviction() {
    States states = new States(1, 4 << 20);
    setValues(states, 0, 40_000);
    states.flush();
    long missCount = 0;
    for (int round = 0; round < 300; round++) {
      long startCount = states.store.cache.getMeter().getMissCount();
      for (int index = 0; index < 100; index++) {
        states.selectKey("key-" + index);
      }
      missCount += states.store.cache.getMeter().getMissCount() - startCount;
      for (int index = 0; index < 130; index++) {
        states.selectKey("key-" + (100 + 130 * round + index));
      }
      states.writeSection();
    }
    assertThat(states.store.cache.getEvictionCount()).isGreaterThan(20_000);
    assertThat(missCount).isLessThanOrEqualTo(100);
  }

  @Test
  void theLargestStoreEvictsKeysForItsNeighbor() {
    States idle = new States(1, 3 << 20);
    setValues(idle, 0, 20_000);
    idle.flush();
    long startBytes = idle.getCachedBytes();
    States active = new States(2, idle.memory);
    for (int index = 0; index < 6000; index += 100) {
      setValues(active, index, index + 100);
      active.writeSection();
      idle.store.getLog().limitMemory();
      assertThat(idle.memory.isExhausted()).isFalse();
    }
    assertThat(idle.getCachedBytes()).isLessThan(startBytes);
    assertThat(active.store.cache.getEvictionCount()).isZero();
  }

  @Test
  void deletingMostKeysRequestsAFlushThatShrinksTheTable() {
    States states = new States(1, 1 << 30);
    setValues(states, 0, 10_000);
    states.flush();
    for (int index = 0; index < 9900; index++) {
      states.selectKey("key-" + index);
      states.value.clear();
    }
    states.writeSection();
    assertThat(states.store.getLog().isSnapshotNeeded()).isTrue();

    states.flush();

    assertThat(states.store.getTable().getSlotLimit()).isLessThan(200);
    states.selectKey("key-9999");
    assertThat(states.value.get()).isEqualTo("value-9999");
  }

  @Test
  void anOrderedMapReadsNothingForAppendsAndExpiry() {
    KeyedStore store = KeyedStore.createInMemory(new StateMemory(1), 1);
    OrderedMapState<Long, Boolean> ids =
        store.createOrderedMapState("ids", Codecs.LONG, Codecs.BOOLEAN);
    store.open();
    for (long time = 0; time < 5000; time++) {
      store.selectKey(new byte[1], 0, 1);
      long lookupCount = store.getLog().getRuns().getStatistics().lookupCount();
      assertThat(ids.get(time, -time)).isNull();
      ids.put(time, -time, true);
      ids.removeBefore(time - 1000);
      assertThat(store.getLog().getRuns().getStatistics().lookupCount()).isEqualTo(lookupCount);
      if (time % 500 == 499) {
        store.account.reportBytes();
        store.getLog().beginSnapshot();
        store.getLog().writeSection();
      }
    }
    assertThat(store.getTable().getKeyCount()).isZero();
    store.selectKey(new byte[1], 0, 1);
    assertThat(ids.get(3999, -3999L)).isTrue();
    assertThat(ids.get(3998, -3998L)).isNull();
  }

  @Test
  void rowsCountAsUncommittedChangesOnANodeWithMuchState() {
    States states = new States(1, 1 << 20);
    setValues(states, 0, 30_000);
    states.store.getLog().writeSection().onDurable().run();
    assertThat(states.store.hasManyChanges()).isFalse();
    IntStream.range(0, 30_000).forEach(index -> states.selectKey("key-" + index));
    assertThat(states.store.hasManyChanges()).isTrue();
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
    // The first store evicts the restored key; the second keeps it in memory.
    for (States states : List.of(new States(3), new States(3, 16 << 20))) {
      states.store.getLog().restoreSection(section);
      states.store.getLog().finishReplay();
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
      target.getLog().importSection(section, hash -> Partitioner.selectPartition(hash, 3) == owned);
      target.getLog().finishImport().join();
      keyCounts.add((int) target.getKeyCount());
      assertThat(target.getListSizes()).containsEntry("list", (long) target.getKeyCount());
    }
    assertThat(keyCounts).doesNotContain(0);
    assertThat(keyCounts.stream().mapToInt(count -> count).sum()).isEqualTo(100);
  }

  @Property(tries = 20)
  void anImportSkipsTheStatesOfOtherStages(@ForAll long seed) {
    Random random = new Random(seed);
    States source = new States(seed);
    KeyedStore target = KeyedStore.createInMemory(source.memory, 0);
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
      target.getLog().importSection(source.writeSection(), hash -> true);
    }
    target.getLog().finishImport().join();
    target.getLog().finishReplay();

    assertThat(target.getKeyCount()).isZero();
    assertThat(target.getUsedBytes()).isZero();
  }

  private static void setValues(States states, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      states.selectKey("key-" + index);
      states.value.set("value-" + index);
    }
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

  private static void changeMapRandomly(
      States states, Model model, Random random, boolean getsBeforePuts) {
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
                      if (getsBeforePuts) {
                        assertThat(states.map.get(mapKey)).isEqualTo(model.map().get(mapKey));
                      }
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
    states.flush();
    assertThat(states.store.getKeyCount()).isZero();
    assertThat(states.getCachedBytes()).isZero();
  }
}
