package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.time.DayOfWeek;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Checks values in rows and packed collections against models, across rollbacks and restores. */
class StateLayoutTest {
  private record Inner(int number, String name, Optional<DayOfWeek> day) {}

  private record Value(
      long count,
      boolean flag,
      double ratio,
      Integer boxed,
      Text text,
      Optional<Inner> inner,
      Optional<Optional<Double>> nested) {}

  private static final Codec<Value> CODEC = Codecs.ofRecord(Value.class);
  private static final String KEY = "a key that is not stored inline";
  private static final List<String> STRINGS =
      List.of("", "\0", "8 bytes.", "é😀", "fifteen bytes..", "sixteen bytes...", KEY);

  private static final class States {
    final KeyedStore store;
    final ValueState<Value> value;
    final MapState<Integer, String> map;
    final ListState<String> list;

    States(long seed, Codec<Value> codec, List<Bytes> log) {
      store = KeyedStore.createInMemory(new StateMemory(1 << 30), seed);
      value = store.createValueState("value", codec);
      map = store.createMapState("map", Codecs.INT, Codecs.STRING);
      list = store.createListState("list", Codecs.STRING);
      store.open();
      store.setStringKeySource(() -> seed % 2 == 0 ? KEY : null);
      log.forEach(store.getLog()::restoreSection);
      store.getLog().finishReplay();
      selectKey();
    }

    void selectKey() {
      store.selectKey(Codecs.STRING.encode(KEY), 0, KEY.length());
    }

    Bytes writeSection() {
      Bytes section = Bytes.concatenate(store.getLog().writeSection().parts());
      selectKey();
      return section;
    }

    Map<Integer, String> copyMap() {
      Map<Integer, String> entries = new HashMap<>();
      map.forEach((key, text) -> assertThat(entries.put(key, text)).isNull());
      return entries;
    }
  }

  @Property(tries = 30)
  void valuesSurviveARestoreAlsoWithACustomCodec(@ForAll long seed) {
    Random random = new Random(seed);
    List<Bytes> log = new ArrayList<>();
    States states = new States(seed, CODEC, log);
    for (int step = 0; step < 20; step++) {
      Value expected = createValue(random);
      states.value.set(createValue(random));
      log.add(states.writeSection());
      states.value.set(expected);
      states.store.beginTransaction();
      states.value.set(createValue(random));
      states.store.rollBackTransaction();
      assertThat(states.value.get()).isEqualTo(expected);

      log.add(states.writeSection());
      states =
          new States(
              random.nextLong(),
              random.nextBoolean()
                  ? CODEC
                  : Codecs.ofConverted(CODEC, value -> value, value -> value),
              log);
      assertThat(states.value.get()).isEqualTo(expected);
    }
  }

  @Test
  void aValueThatCannotBeEncodedChangesNothing() {
    States states = new States(1, CODEC, List.of());
    Value valid = new Value(1, true, 0, 0, Text.of("a"), Optional.empty(), Optional.empty());
    states.value.set(valid);

    assertThatThrownBy(
            () ->
                states.value.set(
                    new Value(2, true, 0, null, valid.text(), valid.inner(), valid.nested())))
        .hasMessageContaining("cannot encode null in Value");
    assertThat(states.value.get()).isEqualTo(valid);
  }

  @Test
  void aReturnedTextDoesNotChangeWithItsState() {
    States states = new States(1, CODEC, List.of());
    List<Value> values = new ArrayList<>();
    for (String text : List.of("a", "b", "c".repeat(20), "d".repeat(20))) {
      states.value.set(new Value(1, true, 0, 0, Text.of(text), Optional.empty(), Optional.empty()));
      values.add(states.value.get());
    }
    assertThat(values)
        .extracting(value -> (char) value.text().getByte(0))
        .containsExactly('a', 'b', 'c', 'd');
  }

  @Property(tries = 30)
  void collectionsGrowAndShrinkDuringSnapshots(@ForAll long seed) {
    Random random = new Random(seed);
    Map<Integer, String> expectedMap = new HashMap<>();
    Deque<String> expectedList = new ArrayDeque<>();
    List<Bytes> log = new ArrayList<>();
    States states = new States(seed, CODEC, log);
    int passStart = 0;
    for (int checkpoint = 0; checkpoint < 80; checkpoint++) {
      int removalPercent = checkpoint % 40 < 15 ? 20 : 97;
      for (int count = random.nextInt(150); count > 0; count--) {
        int key = random.nextInt(400);
        assertThat(states.map.get(key)).isEqualTo(expectedMap.get(key));
        if (random.nextInt(100) >= removalPercent) {
          String text = "x".repeat(random.nextInt(random.nextInt(30) == 0 ? 600 : 10));
          states.map.put(key, text);
          expectedMap.put(key, text);
          states.list.add(text);
          expectedList.add(text);
        } else {
          states.map.remove(key);
          expectedMap.remove(key);
          if (expectedList.poll() != null) {
            states.list.removeFirst();
          }
        }
      }
      if (states.store.getLog().isSnapshotComplete()) {
        log.subList(0, passStart).clear();
        passStart = log.size();
        states.store.getLog().beginSnapshot();
      }
      log.add(states.writeSection());
      if (random.nextInt(8) == 0) {
        states = new States(random.nextLong(), CODEC, log);
        passStart = 0;
      }
      List<String> elements = new ArrayList<>();
      states.list.forEach(elements::add);
      assertThat(elements).isEqualTo(List.copyOf(expectedList));
      assertThat(states.copyMap()).isEqualTo(expectedMap);
      assertThat(states.store.getMapSize("map")).isEqualTo(expectedMap.size());
    }
  }

  @Test
  void aScanSurvivesAnActionThatReplacesValues() {
    States states = new States(1, CODEC, List.of());
    IntStream.range(0, 200).forEach(key -> states.map.put(key, "a"));

    states.map.forEach((key, text) -> states.map.put(key, text.repeat(100)));

    assertThat(states.copyMap().values()).hasSize(200).containsOnly("a".repeat(100));
  }

  @Test
  void aSmallMapEntryTakesLittleMoreThanItsBytes() {
    States states = new States(1, CODEC, List.of());
    IntStream.range(0, 10_000).forEach(key -> states.map.put(key, "sixteen bytes..."));
    assertThat(states.store.getUsedBytes()).isBetween(200_000L, 300_000L);
  }

  /** Version 0.1.0 counted 104 bytes and the encoded value, which has about 25. */
  @Test
  void aSmallRecordTakesNoMoreMemoryThanItsEncodedFormDid() {
    record Totals(String user, String product, long count, long cents) {}
    KeyedStore store = KeyedStore.createInMemory(new StateMemory(1 << 30), 1);
    ValueState<Totals> totals = store.createValueState("totals", Codecs.ofRecord(Totals.class));
    store.open();
    store.selectKey(new byte[9], 0, 9);
    totals.set(new Totals("user12345", "product12", 100, 100_000));
    // That version did not count the row's copy for the next checkpoint either.
    store.getLog().discardChanges();
    store.getWriter().forgetRows();

    assertThat(store.getUsedBytes()).isBetween(72L, 129L);
  }

  private static Value createValue(Random random) {
    Supplier<String> strings = () -> STRINGS.get(random.nextInt(STRINGS.size()));
    Inner inner =
        new Inner(
            random.nextInt(),
            strings.get(),
            Optional.of(DayOfWeek.of(random.nextInt(1, 8))).filter(day -> random.nextBoolean()));
    return new Value(
        random.nextLong(),
        random.nextBoolean(),
        random.nextGaussian(),
        random.nextInt(),
        Text.of(strings.get()),
        Optional.of(inner).filter(unused -> random.nextBoolean()),
        Optional.of(Optional.of(-0.0).filter(unused -> random.nextBoolean()))
            .filter(unused -> random.nextBoolean()));
  }
}
