package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.CodecException;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Utf8;
import dev.gtflow.api.state.MapState;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.runtime.state.table.KeyTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Checks that the caches of map entries and strings never change what state returns. */
class StateCacheTest {
  private record Entry(String owner, String name, long number) {}

  private static final List<String> MAP_KEYS =
      List.of(
          "",
          "a",
          "nine bytes",
          "nine byteS",
          "a map key above 15 bytes",
          "a map key above 15 bytes too");

  private final KeyedStore store = KeyedStore.createInMemory(new StateMemory(1 << 30), 1);
  private final MapState<String, Entry> map =
      store.createMapState("map", Codecs.STRING, Codecs.ofRecord(Entry.class));
  private final MapState<byte[], Long> countsByBytes =
      store.createMapState("bytes", Codecs.BYTES, Codecs.LONG);
  private final MapState<Entry, Long> countsByEntry =
      store.createMapState("entries", Codecs.ofRecord(Entry.class), Codecs.LONG);
  private String currentKey = "";

  StateCacheTest() {
    store.open();
    store.setStringKeySource(() -> currentKey);
    store.getLog().finishReplay();
  }

  @Test
  void repeatedReadsSeeChangesRollbacksAndReusedSlots() {
    Random random = new Random(1);
    Map<List<String>, Entry> expected = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      selectKey("key" + random.nextInt(8));
      String mapKey = MAP_KEYS.get(random.nextBoolean() ? 0 : random.nextInt(MAP_KEYS.size()));
      Entry entry = new Entry(currentKey, "é".repeat(random.nextInt(7)) + step, step);
      switch (random.nextInt(6)) {
        case 0, 1 -> {
          map.put(mapKey, entry);
          expected.put(List.of(currentKey, mapKey), entry);
        }
        case 2 -> {
          map.clear();
          expected.keySet().removeIf(keys -> keys.get(0).equals(currentKey));
        }
        case 3 -> {
          store.beginTransaction();
          map.put(mapKey, entry);
          checkRepeatedReads(mapKey, entry);
          store.rollBackTransaction();
        }
        default -> {}
      }
      checkRepeatedReads(mapKey, expected.get(List.of(currentKey, mapKey)));
      if (random.nextInt(10) == 0) {
        store.getLog().writeSection();
      }
    }
  }

  @Test
  void aMapKeyThatChangesAfterAGetIsEncodedAgain() {
    selectKey("key");
    byte[] mapKey = {1};
    countsByBytes.put(mapKey, 1L);
    mapKey[0] = 2;
    countsByBytes.put(mapKey, 2L);

    assertThat(countsByBytes.get(new byte[] {1})).isEqualTo(1);
    assertThat(countsByBytes.get(new byte[] {2})).isEqualTo(2);
  }

  @Test
  void aMapKeyThatCannotBeEncodedLeavesTheLastOneIntact() {
    selectKey("key");
    Entry mapKey = new Entry("a", "b", 1);
    countsByEntry.put(mapKey, 1L);

    assertThatThrownBy(() -> countsByEntry.get(new Entry("other", "\uD800", 2)))
        .isInstanceOf(CodecException.class);
    assertThat(countsByEntry.get(mapKey)).isEqualTo(1);
  }

  @Test
  void aStringIsPackedLikeItsBytesUnlessItIsNotAscii() {
    for (int length = 0; length <= Long.BYTES; length++) {
      String ascii = "ab\0defg\177".substring(0, length);
      assertThat(Utf8.packAscii(ascii, 0))
          .isEqualTo(KeyTable.readFirstWord(Codecs.STRING.encode(ascii), 0, length));
      for (int index = 0; index < length; index++) {
        for (String character : List.of("\200", "š")) {
          String other = ascii.substring(0, index) + character + ascii.substring(index + 1);
          assertThat(Utf8.packAscii(other, 0)).isNegative();
        }
      }
    }
  }

  private void checkRepeatedReads(String mapKey, Entry expected) {
    for (int count = 0; count < (expected == null ? 1 : 12); count++) {
      assertThat(map.get(mapKey)).isEqualTo(expected);
    }
  }

  private void selectKey(String key) {
    currentKey = key;
    store.selectKey(Codecs.STRING.encode(key), 0, key.length());
  }
}
