package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.graph.StateSpec.Kind;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.state.InPlaceMigration.Mapping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrates every kind of state twice, with keys of all three versions in the runs. */
class InPlaceMigrationTest {
  private static final int KEY_COUNT = 300;
  private static final MigrationRules RULES =
      new MigrationRules(Map.of(), Map.of("Third.unit", "km"));

  private record First(String key, int number) {}

  private record Second(long number, Optional<String> note, String key) {}

  private record Third(String unit, String key, long number) {}

  private enum FirstFields {
    UNUSED,
    NUMBER
  }

  private enum LaterFields {
    NUMBER,
    ADDED,
    UNUSED
  }

  /** One version of the job: its stage's name, its record and its row. */
  private record Version<T, F extends Enum<F>>(
      String stage, Codec<T> codec, BiFunction<String, Integer, T> factory, F numberField) {
    States<T, F> createStates(KeyedStore store) {
      return new States<>(
          this,
          store.createValueState(stage + "/value", codec),
          store.createListState(stage + "/list", codec),
          store.createMapState(stage + "/map", Codecs.LONG, codec),
          store.createOrderedMapState(stage + "/ordered", Codecs.LONG, codec),
          store.createRowState(stage + "/row", numberField.getDeclaringClass()),
          store.createTimers(stage + "/timer"),
          store.createListState(stage + "/removed", codec));
    }

    List<StateSpec> listSpecs() {
      Schema value = codec.getSchema();
      Schema number = Codecs.LONG.getSchema();
      Schema fields = Codecs.ofEnum(numberField.getDeclaringClass()).getSchema();
      return List.of(
          new StateSpec(stage + "/value", Kind.VALUE, List.of(value)),
          new StateSpec(stage + "/list", Kind.LIST, List.of(value)),
          new StateSpec(stage + "/map", Kind.MAP, List.of(number, value)),
          new StateSpec(stage + "/ordered", Kind.ORDERED_MAP, List.of(number, number, value)),
          new StateSpec(stage + "/row", Kind.ROW, List.of(fields)),
          new StateSpec(stage + "/timer", Kind.TIMER, List.of()),
          new StateSpec(stage + "/removed", Kind.LIST, List.of(value)));
    }
  }

  /** Each migration removes {@code removed}, and adds an empty state of that name. */
  private record States<T, F extends Enum<F>>(
      Version<T, F> version,
      ValueState<T> value,
      ListState<T> list,
      MapState<Long, T> map,
      OrderedMapState<Long, T> ordered,
      RowState<F> row,
      TimerColumn timer,
      ListState<T> removed) {
    void addEntries(String key, int count) {
      for (int remaining = count; remaining > 0; remaining--) {
        int number = (int) list.size();
        T record = version.factory.apply(key, number);
        value.set(record);
        list.add(record);
        map.put((long) number, record);
        ordered.put(number, 1L, record);
        row.set(version.numberField, number + 1L);
        timer.set(number);
        removed.add(record);
      }
    }

    void assertEntries(String key, int count) {
      List<T> expected =
          IntStream.range(0, count).mapToObj(number -> version.factory.apply(key, number)).toList();
      assertThat(value.get()).isEqualTo(expected.get(count - 1));
      assertThat(list.peekFirst()).isEqualTo(expected.get(0));
      List<T> actual = new ArrayList<>();
      list.forEach(actual::add);
      assertThat(actual).isEqualTo(expected);
      assertThat(IntStream.range(0, count).mapToObj(number -> map.get((long) number)).toList())
          .isEqualTo(expected);
      actual.clear();
      ordered.forEachInRange(0, count, entry -> actual.add(entry.value()));
      assertThat(actual).isEqualTo(expected);
      assertThat(row.get(version.numberField)).isEqualTo(count);
      assertThat(timer.getTimeMillis()).isEqualTo(count - 1);
      assertThat(removed.isEmpty()).isTrue();
    }
  }

  private static final Version<First, FirstFields> FIRST =
      new Version<>("a", Codecs.ofRecord(First.class), First::new, FirstFields.NUMBER);
  private static final Version<Second, LaterFields> SECOND =
      new Version<>(
          "b",
          Codecs.ofRecord(Second.class),
          (key, number) -> new Second(number, Optional.empty(), key),
          LaterFields.NUMBER);
  private static final Version<Third, LaterFields> THIRD =
      new Version<>(
          "b",
          Codecs.ofRecord(Third.class),
          (key, number) -> new Third("km", key, number),
          LaterFields.NUMBER);

  private final Map<String, Integer> countsByKey = new HashMap<>();

  @Test
  void entriesOfEveryVersionAreConvertedWhenTheyAreRead() {
    var first = new SimulatedTask<>(200_000, RunSettings.TINY, FIRST::createStates);
    addEntries(first, 1);
    addTail(first);
    var second = migrateTask(first, SECOND);
    addEntries(second, 3);
    addTail(second);
    var third = migrateTask(second, THIRD);

    assertAllKeys(third);
    third.runFor(Duration.ofSeconds(60));
    assertThat(third.store.getLog().getInheritedIndexes()).isEmpty();
    third.restore(200_000);
    assertAllKeys(third);

    var copy = third.createSuccessor(THIRD::createStates);
    copy.importSections(third);
    copy.runs.await(copy.store.getLog().finishImport());
    copy.store.getLog().finishReplay();
    assertAllKeys(copy);
    int timerCount = 0;
    while (copy.states.timer.trySelectDueKey(Long.MAX_VALUE - 1)) {
      timerCount++;
    }
    assertThat(timerCount).isEqualTo(KEY_COUNT);
  }

  @Test
  void timersAreSharedButTaskLocalKeysAreNot() {
    var first = new SimulatedTask<>(200_000, RunSettings.TINY, FIRST::createStates);
    addEntries(first, 1);
    first.store.getInternalColumns().selectTaskLocalKey(new byte[1]);
    first.states.addEntries("local", 1);
    first.states.timer.cancel();
    first.flush();

    var second = migrateTask(first, SECOND);

    second.store.getInternalColumns().selectTaskLocalKey(new byte[1]);
    assertThat(second.states.value.get()).isNull();
    int timerCount = 0;
    while (second.states.timer.trySelectDueKey(Long.MAX_VALUE - 1)) {
      timerCount++;
    }
    assertThat(timerCount).isEqualTo(KEY_COUNT);
  }

  /** A split at the median of a sample cuts at the hash of a key. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyAtTheFirstHashKeepsItsState(boolean keepsRange) {
    long firstHash =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> Codecs.STRING.encode(createKey(index)))
            .mapToLong(
                key -> Integer.toUnsignedLong(Partitioner.computeRoutingHash(key, 0, key.length)))
            .min()
            .orElseThrow();
    HashRange range = new HashRange(firstHash, HashRange.FULL.end());
    var first = new SimulatedTask<>(range, 200_000, RunSettings.TINY, FIRST::createStates);
    addEntries(first, 1);

    assertAllKeys(migrateTask(first, SECOND, keepsRange ? range : HashRange.FULL));
  }

  @Test
  void aKeyAtTheFirstHashIsShared() {
    String key = "ksujgvms";
    byte[] encoded = Codecs.STRING.encode(key);
    assertThat(Partitioner.computeRoutingHash(encoded, 0, encoded.length)).isZero();
    var first = new SimulatedTask<>(200_000, RunSettings.TINY, FIRST::createStates);
    addToKey(first, key, 300);
    addEntries(first, 1);

    assertAllKeys(migrateTask(first, SECOND));
  }

  @Test
  void aMapWhoseKeysChangeIsCopied() {
    var first = new SimulatedTask<>(200_000, RunSettings.TINY, FIRST::createStates);
    addEntries(first, 1);
    var source = first.createSuccessor(FIRST::createStates);
    source.importSections(first);
    source.store.getLog().finishReplay();
    List<Schema> from = List.of(FIRST.codec.getSchema(), Codecs.LONG.getSchema());
    List<Schema> to = List.of(SECOND.codec.getSchema(), Codecs.LONG.getSchema());
    KeyedStore target = first.createSuccessor(SECOND::createStates).store;
    for (List<Schema> schemas : List.of(from, to)) {
      Mapping mapping =
          new Mapping(
              new StateSpec("map", Kind.MAP, from),
              Optional.of(new StateSpec("map", Kind.MAP, schemas)));
      assertThat(new InPlaceMigration(source.store, target, RULES, List.of(mapping)).isApplicable())
          .isEqualTo(schemas.equals(from));
    }
  }

  private static <T, F extends Enum<F>, U, G extends Enum<G>>
      SimulatedTask<States<U, G>> migrateTask(SimulatedTask<States<T, F>> old, Version<U, G> next) {
    var target = migrateTask(old, next, HashRange.FULL);
    assertThat(target.store.getLog().getMeter().getStatistics().flushedBytes())
        .as("not even the timers are copied")
        .isLessThan(KEY_COUNT);
    return target;
  }

  private static <T, F extends Enum<F>, U, G extends Enum<G>>
      SimulatedTask<States<U, G>> migrateTask(
          SimulatedTask<States<T, F>> old, Version<U, G> next, HashRange range) {
    old.store.close();
    var source = old.createSuccessor(range, old.states.version::createStates);
    var target = old.createSuccessor(range, next::createStates);
    source.importSections(old);
    source.store.getLog().finishReplay();
    List<StateSpec> from = old.states.version.listSpecs();
    List<Mapping> mappings =
        IntStream.range(0, from.size())
            .mapToObj(
                index ->
                    new Mapping(
                        from.get(index),
                        Optional.of(next.listSpecs().get(index))
                            .filter(spec -> !spec.name().endsWith("removed"))))
            .toList();
    InPlaceMigration migration = new InPlaceMigration(source.store, target.store, RULES, mappings);
    assertThat(migration.isApplicable()).isTrue();
    target.runs.await(migration.tryShareRuns().orElseThrow());
    source.store.close();
    target.store.getLog().finishReplay();
    target.flush();
    var statistics = target.store.getLog().getMeter().getStatistics();
    assertThat(statistics.flushedBytes()).isLessThan(statistics.runBytes() / 10);
    return target;
  }

  /** Every twentieth key gets large collections. The long keys are not repeated in their rows. */
  private <T, F extends Enum<F>> void addEntries(SimulatedTask<States<T, F>> task, int keyStep) {
    for (int index = 0; index < KEY_COUNT; index += keyStep) {
      addToKey(task, createKey(index), index % 20 == 0 ? 300 : 1);
      task.runFor(Duration.ofMillis(100));
    }
    task.flush();
  }

  private <T, F extends Enum<F>> void addTail(SimulatedTask<States<T, F>> task) {
    addToKey(task, "key0", 1);
    addToKey(task, "key2", 1);
    task.writeCheckpoint();
  }

  private <T, F extends Enum<F>> void addToKey(
      SimulatedTask<States<T, F>> task, String key, int count) {
    task.store.setStringKeySource(() -> key);
    task.selectKey(key);
    task.states.addEntries(key, count);
    task.store.setStringKeySource(() -> null);
    countsByKey.merge(key, count, Integer::sum);
  }

  private <T, F extends Enum<F>> void assertAllKeys(SimulatedTask<States<T, F>> task) {
    assertThat(task.store.getListSizes())
        .containsEntry("b/list", countsByKey.values().stream().mapToLong(count -> count).sum());
    countsByKey.forEach(
        (key, count) -> {
          task.selectKey(key);
          task.states.assertEntries(key, count);
        });
  }

  private static String createKey(int index) {
    return "key" + index + "-".repeat(index % 2 * 20);
  }
}
