package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Applies random operations to every kind of state and to plain collections, and compares them. */
final class StoreModel {
  private static final long NO_DEADLINE = Long.MAX_VALUE;
  private static final int MAX_POSITION = 300;

  private enum Field {
    COUNT
  }

  /** A map key whose first field becomes its position. */
  record EventId(long timeMillis, long hash) {}

  /** The handles of one store. */
  static final class States {
    final KeyedStore store;
    final RowState<Field> row;
    final ValueState<String> value;
    final ListState<String> list;
    final MapState<String, String> map;
    final MapState<EventId, String> eventMap;
    final OrderedMapState<String, String> orderedMap;
    final TimerColumn timer;
    final IdleTimerColumn idleTimer;
    final CountColumn count;

    States(KeyedStore store) {
      this.store = store;
      row = store.createRowState("row", Field.class);
      value = store.createValueState("value", Codecs.STRING);
      list = store.createListState("list", Codecs.STRING);
      map = store.createMapState("map", Codecs.STRING, Codecs.STRING);
      eventMap = store.createMapState("events", Codecs.ofRecord(EventId.class), Codecs.STRING);
      orderedMap = store.createOrderedMapState("ordered", Codecs.STRING, Codecs.STRING);
      timer = store.createTimers("timer");
      idleTimer = store.createIdleTimers("idle", 1, () -> 0);
      count = store.createCount("count");
      store.open();
    }

    void selectKey(String key) {
      byte[] encoded = Codecs.STRING.encode(key);
      store.selectKey(encoded, 0, encoded.length);
    }
  }

  /** One key's expected state. */
  private static final class Expected {
    long rowCount;
    @Nullable String value;
    long deadline = NO_DEADLINE;
    long idleDeadline = NO_DEADLINE;
    final ArrayDeque<String> list = new ArrayDeque<>();
    final Map<String, String> map = new HashMap<>();

    /** In the order of insertion. */
    final Map<EventId, String> eventMap = new LinkedHashMap<>();

    final TreeMap<Long, Map<String, String>> orderedMap = new TreeMap<>();

    Expected copy() {
      Expected copy = new Expected();
      copy.rowCount = rowCount;
      copy.value = value;
      copy.deadline = deadline;
      copy.idleDeadline = idleDeadline;
      copy.list.addAll(list);
      copy.map.putAll(map);
      copy.eventMap.putAll(eventMap);
      orderedMap.forEach((position, ids) -> copy.orderedMap.put(position, new HashMap<>(ids)));
      return copy;
    }
  }

  private final Random random;
  private final int keyCount;
  private final Map<String, Expected> expectedByKey = new TreeMap<>();
  private long expectedCount;

  /** Only then are the sizes of maps exact. A conversion reads nothing either. */
  private boolean readsBeforePuts;

  StoreModel(Random random, int keyCount) {
    this.random = random;
    this.keyCount = keyCount;
    readsBeforePuts = random.nextBoolean();
  }

  /** Runs one invocation, which may be rolled back, or fires some timers. */
  void invokeRandomly(States states) {
    if (random.nextInt(12) == 0) {
      fireTimers(states, random.nextInt(1000));
      return;
    }
    int keyNumber = random.nextInt(1 + random.nextInt(keyCount));
    String key = createKey(keyNumber);
    Expected expected = expectedByKey.computeIfAbsent(key, unused -> new Expected());
    if (random.nextInt(3) == 0) {
      states.store.getPrefetcher().prefetchRows(0);
    }
    states.selectKey(key);
    int outcome = random.nextInt(4);
    if (outcome < 2) {
      states.store.beginTransaction();
    }
    Expected changed = outcome == 0 ? expected.copy() : expected;
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      changeRandomly(states, changed);
    }
    if (random.nextInt(40) == 0) {
      states.count.add(1);
      expectedCount += outcome == 0 ? 0 : 1;
    }
    if (outcome == 0) {
      states.store.rollBackTransaction();
    } else if (outcome == 1) {
      states.store.commitTransaction();
    }
  }

  /** Compares the totals, and each key with the given probability. */
  void assertMatches(States states, double probability, Runnable afterKey) {
    assertThat(states.count.getTotal()).isEqualTo(expectedCount);
    long entryCount = expectedByKey.values().stream().mapToLong(each -> each.map.size()).sum();
    assertThat(states.store.getMapSize("map"))
        .isBetween(entryCount, readsBeforePuts || entryCount == 0 ? entryCount : Long.MAX_VALUE);
    assertThat(states.store.getListSizes())
        .containsEntry(
            "list", expectedByKey.values().stream().mapToLong(each -> each.list.size()).sum());
    expectedByKey.forEach(
        (key, expected) -> {
          if (random.nextDouble() < probability) {
            states.selectKey(key);
            assertKeyMatches(states, expected);
            afterKey.run();
          }
        });
  }

  /** Takes the expected state from a store, and returns a checksum of it. */
  long readExpectedState(States states) {
    readsBeforePuts = false;
    CRC32 checksum = new CRC32();
    for (int keyNumber = 0; keyNumber < keyCount; keyNumber++) {
      Expected expected = new Expected();
      expectedByKey.put(createKey(keyNumber), expected);
      states.selectKey(createKey(keyNumber));
      expected.rowCount = states.row.get(Field.COUNT);
      expected.value = states.value.get();
      expected.deadline = states.timer.isSet() ? states.timer.getTimeMillis() : NO_DEADLINE;
      expected.idleDeadline =
          states.idleTimer.isSet() ? states.idleTimer.getTimeMillis() : NO_DEADLINE;
      states.list.forEach(expected.list::add);
      states.map.forEach(expected.map::put);
      states.orderedMap.forEachInRange(
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          entry ->
              expected
                  .orderedMap
                  .computeIfAbsent(entry.position(), unused -> new HashMap<>())
                  .put(entry.id(), entry.value()));
      List<Object> parts =
          Arrays.asList(
              expected.rowCount,
              expected.value,
              expected.deadline,
              expected.idleDeadline,
              expected.list,
              new TreeMap<>(expected.map),
              expected.orderedMap.hashCode());
      checksum.update(Codecs.STRING.encode(parts.toString()));
    }
    expectedCount = states.count.getTotal();
    return checksum.getValue() + expectedCount;
  }

  /** Returns the keys that have state, apart from the task's count. */
  List<String> listKeys() {
    return expectedByKey.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().rowCount != 0
                    || entry.getValue().value != null
                    || !entry.getValue().list.isEmpty()
                    || !entry.getValue().map.isEmpty()
                    || !entry.getValue().eventMap.isEmpty()
                    || !entry.getValue().orderedMap.isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  void clearAllKeys(States states, Runnable afterKey) {
    expectedByKey.forEach(
        (key, expected) -> {
          states.selectKey(key);
          clearKey(states, expected);
          afterKey.run();
        });
  }

  private void fireTimers(States states, long timeMillis) {
    for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
      long earliest =
          expectedByKey.values().stream()
              .mapToLong(each -> each.deadline)
              .min()
              .orElse(NO_DEADLINE);
      assertThat(states.timer.getNextDeadline()).isEqualTo(earliest);
      assertThat(states.timer.trySelectDueKey(timeMillis)).isEqualTo(earliest <= timeMillis);
      if (earliest <= timeMillis) {
        assertThat(getSelected(states).deadline).isEqualTo(earliest);
        getSelected(states).deadline = NO_DEADLINE;
      }
      long earliestIdle =
          expectedByKey.values().stream()
              .mapToLong(each -> each.idleDeadline)
              .min()
              .orElse(NO_DEADLINE);
      assertThat(states.idleTimer.getNextDeadline()).isLessThanOrEqualTo(earliestIdle);
      assertThat(states.idleTimer.trySelectDueKey(timeMillis))
          .isEqualTo(earliestIdle <= timeMillis);
      if (earliestIdle <= timeMillis) {
        assertThat(getSelected(states).idleDeadline).isEqualTo(earliestIdle);
        getSelected(states).idleDeadline = NO_DEADLINE;
      }
    }
  }

  private Expected getSelected(States states) {
    byte[] key = states.store.copyCurrentKey();
    return Objects.requireNonNull(expectedByKey.get(Codecs.STRING.decode(key, 0, key.length)));
  }

  private void changeRandomly(States states, Expected expected) {
    switch (random.nextInt(14)) {
      case 0 -> {
        expected.rowCount = random.nextInt(3);
        states.row.set(Field.COUNT, expected.rowCount);
      }
      case 1 -> {
        expected.value = createText();
        states.value.set(expected.value);
      }
      case 2 -> {
        expected.deadline = 1 + random.nextInt(1000);
        states.timer.set(expected.deadline);
      }
      case 3 -> {
        expected.idleDeadline = 1 + random.nextInt(1000);
        states.idleTimer.set(expected.idleDeadline);
      }
      case 4, 5 -> changeList(states.list, expected.list);
      case 6, 7 -> changeMap(states.map, expected.map);
      case 8, 9 -> changeOrderedMap(states.orderedMap, expected.orderedMap);
      case 10 -> slideWindow(states.orderedMap, expected.orderedMap);
      case 11, 12 -> slideEventMap(states.eventMap, expected.eventMap);
      default -> {
        if (random.nextInt(4) == 0) {
          clearKey(states, expected);
        } else {
          assertKeyMatches(states, expected);
        }
      }
    }
  }

  private void changeList(ListState<String> list, ArrayDeque<String> expected) {
    boolean isAppend = random.nextInt(5) < 3;
    for (int remaining = drawOperationCount(); remaining > 0; remaining--) {
      assertThat(list.peekFirst()).isEqualTo(expected.peekFirst());
      if (isAppend) {
        expected.add(createText());
        list.add(expected.getLast());
      } else if (expected.pollFirst() != null) {
        list.removeFirst();
      }
    }
  }

  private void changeMap(MapState<String, String> map, Map<String, String> expected) {
    boolean isPut = random.nextInt(5) < 3;
    for (int remaining = drawOperationCount(); remaining > 0; remaining--) {
      int number = random.nextInt(80);
      String id = "\0".repeat(number % 11) + (number < 11 ? "" : number);
      if (readsBeforePuts || random.nextBoolean()) {
        assertThat(map.get(id)).isEqualTo(expected.get(id));
      }
      if (isPut) {
        String text = createText();
        expected.put(id, text);
        map.put(id, text);
      } else {
        expected.remove(id);
        map.remove(id);
      }
    }
  }

  private void changeOrderedMap(
      OrderedMapState<String, String> map, TreeMap<Long, Map<String, String>> expected) {
    int kind = random.nextInt(8);
    for (int remaining = kind < 6 ? drawOperationCount() : 1; remaining > 0; remaining--) {
      long position = drawPosition();
      String id = "i".repeat(random.nextInt(3));
      if (kind < 4) {
        String text = createText();
        expected.computeIfAbsent(position, unused -> new HashMap<>()).put(id, text);
        map.put(position, id, text);
      } else if (kind == 4) {
        expected.getOrDefault(position, new HashMap<>()).remove(id);
        expected.values().removeIf(Map::isEmpty);
        map.remove(position, id);
      } else if (kind == 5) {
        assertThat(map.get(position, id))
            .isEqualTo(expected.getOrDefault(position, Map.of()).get(id));
        OrderedMapState.Entry<String, String> first = map.findFirst(position);
        assertThat(first == null ? null : first.position())
            .isEqualTo(expected.ceilingKey(position));
      } else if (kind == 6) {
        expected.headMap(position).clear();
        map.removeBefore(position);
      } else {
        long other = drawPosition();
        expected.keySet().removeIf(each -> each >= position && each <= other);
        map.removeRange(position, other);
      }
    }
  }

  /** Appends and expires entries, and changes and reads a few within the window. */
  private void slideWindow(
      OrderedMapState<String, String> map, TreeMap<Long, Map<String, String>> expected) {
    if (expected.remove(Long.MAX_VALUE) != null) {
      map.removeRange(Long.MAX_VALUE, Long.MAX_VALUE);
    }
    long end = expected.isEmpty() ? -300 : Math.max(-300, expected.lastKey());
    int windowLength = 1 + random.nextInt(random.nextBoolean() ? 20 : 3000);
    for (int remaining = drawOperationCount(); remaining > 0; remaining--) {
      end += random.nextInt(8);
      long position = random.nextInt(10) == 0 ? end - random.nextInt(100) : end;
      String id = "i".repeat(random.nextInt(3));
      assertThat(map.get(position, id))
          .isEqualTo(expected.getOrDefault(position, Map.of()).get(id));
      if (random.nextInt(100) == 0) {
        expected.getOrDefault(position, new HashMap<>()).remove(id);
        expected.values().removeIf(Map::isEmpty);
        map.remove(position, id);
      } else {
        String text = random.nextInt(4) == 0 ? createText() : "v" + random.nextInt(10);
        expected.computeIfAbsent(position, unused -> new HashMap<>()).put(id, text);
        map.put(position, id, text);
      }
      expected.headMap(end - windowLength).clear();
      map.removeBefore(end - windowLength);
    }
  }

  /** Puts mostly ascending keys, and removes them mostly in the order of their insertion. */
  private void slideEventMap(MapState<EventId, String> map, Map<EventId, String> expected) {
    long end = expected.keySet().stream().mapToLong(EventId::timeMillis).max().orElse(-300);
    int maxSize = random.nextInt(random.nextInt(4) == 0 ? 60 : 400);
    for (int remaining = drawOperationCount(); remaining > 0; remaining--) {
      end += random.nextInt(12);
      EventId id = drawEventId(random.nextInt(30) == 0 ? end - random.nextInt(1000) : end);
      if (random.nextInt(8) > 0) {
        String text = random.nextInt(20) == 0 ? createText() : "v" + random.nextInt(20);
        expected.put(id, text);
        map.put(id, text);
      }
      EventId other = drawEventId(end - random.nextInt(2000));
      if (random.nextInt(10) == 0) {
        assertThat(map.get(other)).isEqualTo(expected.get(other));
      } else if (random.nextInt(50) == 0) {
        expected.remove(other);
        map.remove(other);
      }
      for (int count = 0; count < 2 && expected.size() > maxSize; count++) {
        EventId oldest = expected.keySet().iterator().next();
        expected.remove(oldest);
        map.remove(oldest);
        if (random.nextInt(20) == 0) {
          assertThat(map.get(oldest)).isNull();
        }
      }
    }
  }

  private EventId drawEventId(long timeMillis) {
    return new EventId(timeMillis, random.nextInt(-1, 2) * Long.MAX_VALUE);
  }

  private void assertKeyMatches(States states, Expected expected) {
    assertThat(states.row.get(Field.COUNT)).isEqualTo(expected.rowCount);
    assertThat(states.value.get()).isEqualTo(expected.value);
    assertThat(states.timer.isSet() ? states.timer.getTimeMillis() : NO_DEADLINE)
        .isEqualTo(expected.deadline);
    assertThat(states.idleTimer.isSet() ? states.idleTimer.getTimeMillis() : NO_DEADLINE)
        .isEqualTo(expected.idleDeadline);
    List<String> elements = new ArrayList<>();
    states.list.forEach(elements::add);
    assertThat(elements).isEqualTo(List.copyOf(expected.list));
    assertThat(states.list.size()).isEqualTo(expected.list.size());
    Map<String, String> entries = new HashMap<>();
    states.map.forEach((id, text) -> assertThat(entries.put(id, text)).isNull());
    assertThat(entries).isEqualTo(expected.map);
    assertThat(states.map.isEmpty()).isEqualTo(expected.map.isEmpty());
    Map<EventId, String> events = new HashMap<>();
    states.eventMap.forEach((id, text) -> assertThat(events.put(id, text)).isNull());
    assertThat(events).isEqualTo(expected.eventMap);
    assertThat(states.eventMap.isEmpty()).isEqualTo(expected.eventMap.isEmpty());
    boolean isWhole = random.nextBoolean();
    long first = isWhole ? Long.MIN_VALUE : drawPosition();
    long last = isWhole ? Long.MAX_VALUE : Math.max(first, drawPosition());
    TreeMap<Long, Map<String, String>> visited = new TreeMap<>();
    states.orderedMap.forEachInRange(
        first,
        last,
        entry -> {
          assertThat(visited.higherKey(entry.position())).isNull();
          Map<String, String> ids =
              visited.computeIfAbsent(entry.position(), unused -> new HashMap<>());
          assertThat(ids.put(entry.id(), entry.value())).isNull();
        });
    assertThat((Object) visited).isEqualTo(expected.orderedMap.subMap(first, true, last, true));
    if (isWhole) {
      assertThat(states.orderedMap.isEmpty()).isEqualTo(expected.orderedMap.isEmpty());
    }
  }

  private static void clearKey(States states, Expected expected) {
    List.of(states.row, states.value, states.list, states.map, states.eventMap, states.orderedMap)
        .forEach(state -> state.clear());
    states.timer.cancel();
    states.idleTimer.cancel();
    expected.rowCount = 0;
    expected.value = null;
    expected.deadline = NO_DEADLINE;
    expected.idleDeadline = NO_DEADLINE;
    expected.list.clear();
    expected.map.clear();
    expected.eventMap.clear();
    expected.orderedMap.clear();
  }

  private static String createKey(int keyNumber) {
    return "k".repeat(keyNumber % 20) + keyNumber;
  }

  private int drawOperationCount() {
    return 1 + random.nextInt(random.nextInt(4) == 0 ? 150 : 4);
  }

  private long drawPosition() {
    int position = random.nextInt(-MAX_POSITION, MAX_POSITION);
    return Math.abs(position) < MAX_POSITION - 3
        ? position / 4
        : position < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  private String createText() {
    return "x".repeat(random.nextInt(random.nextInt(30) == 0 ? 700 : 30)) + random.nextInt(1000);
  }
}
