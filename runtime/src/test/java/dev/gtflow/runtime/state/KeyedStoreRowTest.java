package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.state.RowState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.lang.Character.UnicodeScript;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Checks row deltas across slot reuse, trimming, restores, layout changes and imports. */
class KeyedStoreRowTest {
  /** Over 128 constants, so a delta has several masks. */
  private static final UnicodeScript[] FIELDS = UnicodeScript.values();

  private static final class Rows {
    final KeyedStore store;
    final RowState<UnicodeScript> row;

    Rows(long seed, boolean hasAddedState) {
      store = KeyedStore.createInMemory(new StateMemory(seed % 2 == 0 ? 20_000 : 1 << 30), seed);
      if (hasAddedState) {
        store.createRowState("added", DayOfWeek.class);
      }
      row = store.createRowState("row", UnicodeScript.class);
      store.open();
    }

    void selectKey(String key) {
      byte[] encoded = Codecs.STRING.encode(key);
      KeyPrefetcher prefetcher = store.getPrefetcher();
      prefetcher.setKey(0, encoded, 0, encoded.length);
      prefetcher.prefetchRows(1);
      if (!prefetcher.trySelectKey(0)) {
        store.selectKey(encoded, 0, encoded.length);
      }
    }

    void assertMatches(Map<String, long[]> model) {
      assertThat(store.getKeyCount()).isEqualTo(model.size());
      model.forEach(
          (key, expected) -> {
            selectKey(key);
            assertThat(Arrays.stream(FIELDS).mapToLong(row::get).toArray()).isEqualTo(expected);
          });
    }
  }

  @Property(tries = 100)
  void trimmedLogsOfTwoStoresImportIntoAnyPartition(@ForAll long seed) {
    Random random = new Random(seed);
    Map<String, long[]> model = new TreeMap<>();
    int partition = random.nextInt(3);
    Rows target = new Rows(random.nextLong(), true);
    for (String keyPrefix : List.of("a", "a key that is not stored inline ")) {
      List<Bytes> sections = new ArrayList<>();
      model.putAll(writeRandomLog(keyPrefix, random, sections));
      sections.forEach(
          section ->
              target
                  .store
                  .getLog()
                  .importSection(
                      section, hash -> Partitioner.selectPartition(hash, 3) == partition));
      target.store.getLog().finishImport().join();
    }
    target.store.getLog().finishReplay();

    model
        .keySet()
        .removeIf(
            key ->
                Partitioner.computePartition(Codecs.STRING.encode(key), 0, key.length(), 3)
                    != partition);
    target.assertMatches(model);
  }

  @Test
  void aRestoredSlotIsReusedWithoutItsEarlierRow() {
    List<Bytes> log = new ArrayList<>();
    Rows rows = restoreRows(1, log);
    log.add(setFirstField(rows, "removed", 7));
    rows = restoreRows(2, log);
    log.add(setFirstField(rows, "removed", 0));
    log.add(setFirstField(rows, "second", 1));
    rows = restoreRows(3, log);
    log.add(setFirstField(rows, "third", 7));

    rows = restoreRows(4, log);

    assertThat(rows.store.getKeyCount()).isEqualTo(2);
    rows.selectKey("third");
    assertThat(rows.row.get(FIELDS[0])).isEqualTo(7);
  }

  @Test
  void aSmallIncrementOfALargeFieldTakesAFewBytes() {
    Rows rows = new Rows(1, false);
    int sectionBytes = 0;
    for (long amount : new long[] {Long.MAX_VALUE / 2, 1}) {
      for (int index = 0; index < 1000; index++) {
        rows.selectKey("key-" + index);
        rows.row.add(FIELDS[0], amount);
      }
      sectionBytes = Bytes.concatenate(rows.store.getLog().writeSection().parts()).length();
    }

    assertThat(sectionBytes).isBetween(1000, 5100);
  }

  private static Rows restoreRows(long seed, List<Bytes> log) {
    Rows rows = new Rows(seed, false);
    log.forEach(rows.store.getLog()::restoreSection);
    rows.store.getLog().finishReplay();
    return rows;
  }

  private static Bytes setFirstField(Rows rows, String key, long value) {
    rows.selectKey(key);
    rows.row.set(FIELDS[0], value);
    return Bytes.concatenate(rows.store.getLog().writeSection().parts());
  }

  /** Appends one store's trimmed log to {@code sections}, and returns its expected rows. */
  private static Map<String, long[]> writeRandomLog(
      String keyPrefix, Random random, List<Bytes> sections) {
    Map<String, long[]> model = new TreeMap<>();
    List<Bytes> log = new ArrayList<>();
    Rows rows = new Rows(random.nextLong(), false);
    int passStart = -1;
    for (int checkpoint = 0; checkpoint < 60; checkpoint++) {
      for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
        changeRandomly(rows, model, keyPrefix + random.nextInt(40), random);
      }
      if (passStart < 0 && random.nextInt(4) == 0) {
        passStart = log.size();
        rows.store.getLog().beginSnapshot();
      }
      log.add(Bytes.concatenate(rows.store.getLog().writeSection().parts()));
      if (passStart >= 0 && rows.store.getLog().isSnapshotComplete()) {
        log.subList(0, passStart).clear();
        passStart = -1;
      }
      if (random.nextInt(15) == 0) {
        rows = new Rows(random.nextLong(), checkpoint > 30);
        log.forEach(rows.store.getLog()::restoreSection);
        rows.store.getLog().finishReplay();
        passStart = -1;
        rows.assertMatches(model);
      }
    }
    sections.addAll(log);
    return model;
  }

  private static void changeRandomly(
      Rows rows, Map<String, long[]> model, String key, Random random) {
    rows.selectKey(key);
    if (random.nextInt(3) == 0) {
      rows.row.clear();
      model.remove(key);
    } else {
      int field = random.nextInt(FIELDS.length);
      long value = (random.nextLong() >> random.nextInt(Long.SIZE)) | 1;
      rows.row.set(FIELDS[field], value);
      model.computeIfAbsent(key, unused -> new long[FIELDS.length])[field] = value;
    }
  }
}
