package dev.gtflow.runtime.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.StoreModel.Cell;
import dev.gtflow.runtime.run.StoreModel.Key;
import dev.gtflow.runtime.run.StoreModel.Value;
import dev.gtflow.runtime.run.format.RunWriter;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.run.read.Lookup;
import dev.gtflow.storage.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A store under one owner, and the model that each of its reads must equal. */
final class ModelTask {
  /** A manifest in the checkpoint log, and what a restore from it must find. */
  record Checkpoint(Bytes manifest, StoreModel model, long expiryTime) {}

  final StoreOwner owner;
  final RunStore store;

  private final Log checkpointLog;
  private final Map<Bytes, Checkpoint> checkpointsByEntry;
  private final SplittableRandom random;
  private final RandomFlush flushes;
  private final NavigableMap<Long, StoreModel> modelsByFlush = new TreeMap<>();
  private long expiryTime;

  /** {@code checkpointsByEntry} receives each checkpoint, under the entry that stands for it. */
  ModelTask(
      StoreOwner owner,
      RunStore store,
      Checkpoint start,
      Log checkpointLog,
      Map<Bytes, Checkpoint> checkpointsByEntry,
      RandomFlush flushes,
      SplittableRandom random) {
    this.owner = owner;
    this.store = store;
    this.checkpointLog = checkpointLog;
    this.checkpointsByEntry = checkpointsByEntry;
    this.flushes = flushes;
    this.random = random;
    modelsByFlush.put(0L, start.model());
    expiryTime = start.expiryTime();
    store.start();
  }

  long getExpiryTime() {
    return expiryTime;
  }

  void addRandomFlush() {
    if (!store.isBacklogged()) {
      RunWriter writer = store.startFlush();
      writer.getFilteredColumns().set(0, random.nextInt(8));
      StoreModel model = getModel().copy();
      flushes.writeFlush(writer, model, store.getRange(), expiryTime);
      modelsByFlush.put(store.addFlush(writer), model);
    }
  }

  void deleteAllKeys() {
    RunWriter writer = store.startFlush();
    for (Key key : flushes.listKeys(store.getRange())) {
      writer.startKey(key.hash(), key.bytes());
      writer.deleteKey();
    }
    modelsByFlush.put(store.addFlush(writer), new StoreModel());
  }

  void advanceExpiry(long time) {
    expiryTime = time;
    RandomFlush.COLUMNS.forEach(column -> store.advanceExpiry(column, time));
  }

  /** The future completes once the manifest is durable. */
  CompletableFuture<Checkpoint> writeCheckpoint() {
    ManifestSnapshot manifest = store.takeManifest();
    Checkpoint checkpoint =
        new Checkpoint(
            manifest.bytes(),
            Objects.requireNonNull(modelsByFlush.floorEntry(manifest.flushNumber())).getValue(),
            expiryTime);
    Bytes entry = Bytes.encodeUtf8(Integer.toString(checkpointsByEntry.size()));
    checkpointsByEntry.put(entry, checkpoint);
    return checkpointLog
        .append(entry)
        .thenApplyAsync(
            unused -> {
              store.confirmManifest(manifest);
              return checkpoint;
            },
            owner.context.loop());
  }

  void checkLookups() {
    List<Cell> stored = List.copyOf(getModel().entries.keySet());
    List<Cell> cells = new ArrayList<>();
    for (int i = random.nextInt(1 << random.nextInt(9)); i >= 0; i--) {
      cells.add(
          stored.isEmpty() || random.nextBoolean()
              ? flushes.drawCell(drawKey())
              : stored.get(random.nextInt(stored.size())));
    }
    List<Lookup> lookups =
        cells.stream()
            .map(
                cell ->
                    new Lookup(cell.key().hash(), cell.key().bytes(), cell.column(), cell.subkey()))
            .toList();
    store.lookUp(lookups);
    for (int i = 0; i < cells.size(); i++) {
      Lookup lookup = lookups.get(i);
      Value actual =
          lookup.isFound()
              ? new Value(lookup.getSchema(), lookup.getExpiry(), lookup.getValue())
              : null;
      assertThat(Optional.ofNullable(actual))
          .as("look-up of %s", cells.get(i))
          .isEqualTo(
              Optional.ofNullable(getModel().entries.get(cells.get(i))).filter(this::isLive));
    }
  }

  /** {@code betweenEntries} may add flushes, and let merges end. */
  void checkKeyCursor(Runnable betweenEntries) {
    Key key = drawKey();
    if (random.nextInt(3) == 0) {
      checkCursor(
          store.openKeyCursor(key.hash(), key.bytes()),
          new Cell(key, 0, Bytes.EMPTY),
          cell -> cell.key().equals(key),
          betweenEntries);
      return;
    }
    Cell from = flushes.drawCell(key);
    Bytes to = random.nextBoolean() ? null : flushes.drawCell(key).subkey();
    Cell end =
        to == null
            ? new Cell(key, from.column() + 1, Bytes.EMPTY)
            : new Cell(key, from.column(), to);
    checkCursor(
        store.openCursor(key.hash(), key.bytes(), from.column(), from.subkey(), to),
        from,
        cell -> cell.compareTo(end) < 0,
        betweenEntries);
  }

  void checkScan(HashRange range, Runnable betweenEntries) {
    checkCursor(
        store.openScan(range),
        new Cell(new Key((int) range.start(), Bytes.EMPTY), 0, Bytes.EMPTY),
        cell -> range.containsHash(cell.key().hash()),
        betweenEntries);
  }

  private void checkCursor(
      EntryCursor cursor, Cell start, Predicate<Cell> isInRange, Runnable betweenEntries) {
    Cell previous = null;
    while (true) {
      Map.Entry<Cell, Value> expected =
          previous == null
              ? getModel().entries.ceilingEntry(start)
              : getModel().entries.higherEntry(previous);
      while (expected != null && !isLive(expected.getValue())) {
        expected = getModel().entries.higherEntry(expected.getKey());
      }
      Optional<Map.Entry<Cell, Value>> actual =
          cursor.next() ? Optional.of(getEntry(cursor)) : Optional.empty();
      if (!actual.equals(
          Optional.ofNullable(expected).filter(entry -> isInRange.test(entry.getKey())))) {
        throw new AssertionError(
            "after %s, expected %s but got %s".formatted(previous, expected, actual));
      }
      if (actual.isEmpty()) {
        return;
      }
      previous = actual.get().getKey();
      if (random.nextInt(50) == 0) {
        cursor.skipKey();
        previous = new Cell(previous.key(), Integer.MAX_VALUE, Bytes.EMPTY);
      }
      betweenEntries.run();
    }
  }

  private static Map.Entry<Cell, Value> getEntry(EntryCursor cursor) {
    return Map.entry(
        new Cell(
            new Key(cursor.getHash(), cursor.getKey()),
            cursor.getColumn(),
            Bytes.wrap(cursor.getSubkey().toArray())),
        new Value(cursor.getSchema(), cursor.getExpiry(), cursor.getValue()));
  }

  private Key drawKey() {
    List<Key> keys = flushes.listKeys(store.getRange());
    return keys.isEmpty() || random.nextInt(10) == 0
        ? new Key((int) store.getRange().start(), Bytes.encodeUtf8("absent"))
        : keys.get(random.nextInt(keys.size()));
  }

  private boolean isLive(Value value) {
    return value.expiry() > expiryTime;
  }

  private StoreModel getModel() {
    return modelsByFlush.lastEntry().getValue();
  }
}
