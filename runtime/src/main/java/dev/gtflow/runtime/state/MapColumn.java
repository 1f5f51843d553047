package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.MapState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Map state. A key's cell is one {@link MapBucket} or a {@link BucketTable}. An update holds the
 * changed entries and, during a snapshot, a slice of the others.
 */
final class MapColumn<M, V> extends CellColumn<Object> implements MapState<M, V> {
  private static final byte[] VISITED_BUCKET = {};

  private final StateCodec<M> keyCodec;
  private final StateCodec<V> valueCodec;
  private final @Nullable MapEntryCache<V> cache;
  private final AtomicLong totalSize = new AtomicLong();
  private final ToIntFunction<Text> hasher;

  /** The buckets that each running {@code forEach} has yet to finish. */
  private final List<List<byte[]>> scans = new ArrayList<>();

  /** The tables that {@link #clear} has detached since the last section. They count as state. */
  private final Map<Integer, Deque<BucketTable>> clearedTablesBySlot = new HashMap<>();

  private long takenEntryCount;
  private long takenBytes;

  MapColumn(KeyedStore store, Codec<M> keyCodec, Codec<V> valueCodec) {
    super(store);
    this.keyCodec = new StateCodec<>(store, keyCodec);
    this.valueCodec = new StateCodec<>(store, valueCodec);
    hasher = store::hashBytes;
    cache = RowStateGenerator.createEntryCache(store, valueCodec);
  }

  long getTotalSize() {
    return totalSize.get();
  }

  @Override
  public boolean isEmpty() {
    return countEntries(findCurrentCell()) == 0;
  }

  @Override
  public @Nullable V get(M mapKey) {
    if (!cells.contains(store.currentSlot)) {
      return null;
    }
    Text key = keyCodec.encodeUnchecked(mapKey);
    V cached = cache == null ? null : cache.findValue(key);
    return cached != null ? cached : readFromBucket(key);
  }

  @Override
  public void put(M mapKey, V value) {
    Text key = keyCodec.encodeUnchecked(mapKey);
    Text encoded = valueCodec.encodeUnchecked(value);
    if (keyCodec.exceedsLimit(key) || valueCodec.exceedsLimit(encoded)) {
      checkOversizedEntry(key, encoded);
    }
    update(key, encoded);
  }

  @Override
  public void remove(M mapKey) {
    update(keyCodec.encodeUnchecked(mapKey), null);
  }

  @Override
  public void forEach(BiConsumer<? super M, ? super V> action) {
    visitEntries((key, value) -> action.accept(keyCodec.decode(key), valueCodec.decode(value)));
  }

  @Override
  public void clear() {
    if (findCurrentCell() instanceof BucketTable table) {
      detachTable(store.currentSlot, table);
    } else {
      visitEntries((key, value) -> update(copyText(key), null));
    }
  }

  @Override
  boolean takeClearFlag(int slot) {
    return !takeClearedTables(slot).isEmpty();
  }

  @Override
  boolean canSpillKey(int slot) {
    return !(cells.get(slot) instanceof BucketTable table) || table.canSpillWithKey();
  }

  @Override
  public void addToTotal(int slot, int sign) {
    totalSize.setOpaque(totalSize.getPlain() + sign * countEntries(cells.get(slot)));
  }

  @Override
  void spillCell(int slot) {
    if (cells.contains(slot)) {
      Object cell = takeCell(slot);
      if (cell instanceof BucketTable table) {
        table.spillBuckets();
      } else {
        cell = store.spiller.spillBucket((byte[]) cell);
      }
      setCell(slot, cell);
    }
  }

  @Override
  long prefetchCells(int[] slots, int slotCount) {
    return super.prefetchCells(slots, slotCount)
        + (cache == null ? 0 : cache.prefetchEntries(slots, slotCount));
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    Object cell = takeCell(slot);
    int countPosition = encoder.reserveCount();
    int count = 0;
    for (BucketTable cleared : takeClearedTables(slot)) {
      for (byte[] bucket : cleared.getBuckets()) {
        MapBucket.writeRemovals(store.spiller.readBucket(bucket), encoder);
        count += MapBucket.getEntryCount(bucket);
      }
    }
    if (cell instanceof BucketTable table) {
      if (isFull) {
        table.beginSnapshot();
      }
      count += table.writeEntries(encoder, store.getSnapshotSliceBytes());
      // An empty map is dropped below, and its slot may be free by the next section.
      if (!table.isSnapshotComplete() && table.getPresentCount() > 0) {
        store.continueSnapshotWith(() -> markChanged(slot));
      }
    } else {
      cell = store.spiller.loadBucket((byte[]) cell);
      count += MapBucket.writeEntries((byte[]) cell, isFull, encoder);
      cell = MapBucket.trim((byte[]) cell);
    }
    encoder.setCount(countPosition, count);
    setCell(slot, countEntries(cell) == 0 ? null : cell);
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
      putEntry(slot, Codecs.TEXT.read(decoder), readOptionalBytes(decoder), /* isChange= */ false);
      store.spiller.freeReleasedBlocks();
    }
    if (countEntries(cells.get(slot)) == 0) {
      discard(slot);
    }
  }

  @Override
  public void discard(int slot) {
    Object cell = cells.get(slot);
    if (cell != null) {
      listBuckets(cell).forEach(store.spiller::releaseBucket);
    }
    removeCell(slot);
  }

  private void removeCell(int slot) {
    invalidateCache(slot);
    takeCell(slot);
    setCell(slot, null);
  }

  /** Takes constant time and memory, also in a transaction. */
  private void detachTable(int slot, BucketTable table) {
    removeCell(slot);
    store.account.addBytes(table.getHeapBytes());
    Deque<BucketTable> clearedTables =
        clearedTablesBySlot.computeIfAbsent(slot, unused -> new ArrayDeque<>(1));
    clearedTables.push(table);
    store.countChangedBytes((int) Math.min(Integer.MAX_VALUE, table.getHeapBytes()));
    markChanged(slot);
    if (store.isInTransaction()) {
      store.addUndoAction(
          () -> {
            store.account.addBytes(-table.getHeapBytes());
            invalidateCache(slot);
            takeCell(slot);
            setCell(slot, clearedTables.pop());
          });
    }
  }

  private Collection<BucketTable> takeClearedTables(int slot) {
    Deque<BucketTable> tables =
        clearedTablesBySlot.isEmpty() ? null : clearedTablesBySlot.remove(slot);
    if (tables == null) {
      return List.of();
    }
    tables.forEach(table -> store.account.addBytes(-table.getHeapBytes()));
    tables.forEach(table -> table.getBuckets().forEach(store.spiller::releaseBucket));
    return tables;
  }

  private @Nullable V readFromBucket(Text key) {
    int hash = store.hashBytes(key);
    byte[] bucket = selectBucket(Objects.requireNonNull(findCurrentCell()), hash);
    int lastFound = MapBucket.getLastFound(bucket);
    int entry = MapBucket.findEntry(bucket, key, hash);
    V value =
        MapBucket.isPresent(bucket, entry)
            ? valueCodec.decode(MapBucket.getValue(bucket, entry))
            : null;
    if (cache != null) {
      if (value != null && entry == lastFound) {
        cache.recordRepeatedRead(key, value);
      } else {
        cache.recordOtherUse();
      }
    }
    return value;
  }

  private void invalidateCache(int slot) {
    if (cache != null) {
      cache.invalidateSlot(slot);
    }
  }

  private byte[] selectBucket(Object cell, int hash) {
    return store.spiller.readBucket(
        cell instanceof BucketTable table ? table.getBucket(hash) : (byte[]) cell);
  }

  private static List<byte[]> listBuckets(Object cell) {
    return cell instanceof BucketTable table ? table.getBuckets() : List.of((byte[]) cell);
  }

  private void visitEntries(BiConsumer<Text, Text> visitor) {
    Object cell = findCurrentCell();
    if (cell == null) {
      return;
    }
    List<byte[]> buckets = new ArrayList<>(listBuckets(cell));
    scans.add(buckets);
    try {
      for (int index = 0; index < buckets.size(); index++) {
        buckets.set(index, store.spiller.readBucket(buckets.get(index)));
        for (int entry = MapBucket.FIRST_ENTRY;
            entry < MapBucket.getEnd(buckets.get(index));
            entry = MapBucket.skipEntry(buckets.get(index), entry)) {
          byte[] bucket = buckets.get(index);
          if (MapBucket.isPresent(bucket, entry)) {
            visitor.accept(MapBucket.getKey(bucket, entry), MapBucket.getValue(bucket, entry));
          }
        }
        // A spilled map may not fit in the heap.
        buckets.set(index, VISITED_BUCKET);
      }
    } finally {
      // A change has removed this scan already, and the enclosing ones with it.
      if (!scans.isEmpty()) {
        scans.remove(scans.size() - 1);
      }
    }
  }

  /** Above the size limit, {@code key} must exist and {@code value} must not grow. */
  private void checkOversizedEntry(Text key, Text value) {
    Object cell = findCurrentCell();
    Text previous = cell == null ? null : findValue(cell, key);
    if (previous == null) {
      throw keyCodec.exceedsLimit(key) ? keyCodec.createSizeError() : valueCodec.createSizeError();
    }
    if (valueCodec.exceedsLimit(value) && value.getLength() > previous.getLength()) {
      throw valueCodec.createSizeError();
    }
  }

  private void update(Text key, @Nullable Text value) {
    if (!scans.isEmpty()) {
      // Entries are about to move, so the scans continue on copies.
      scans.forEach(buckets -> buckets.replaceAll(byte[]::clone));
      scans.clear();
    }
    int slot = store.currentSlot;
    Object cell = findCurrentCell();
    if (store.isInTransaction()) {
      Text savedKey = copyText(key);
      Text previous = cell == null ? null : findValue(cell, key);
      Text savedValue = previous == null ? null : copyText(previous);
      store.addUndoAction(() -> putEntry(slot, savedKey, savedValue, /* isChange= */ true));
    }
    long previousLoadedBytes = store.spiller.getLoadedBytes();
    putEntry(slot, key, value, /* isChange= */ true);
    // A loaded bucket stays in memory until the next checkpoint.
    store.countChangedBytes((int) (store.spiller.getLoadedBytes() - previousLoadedBytes));
    store.countChangedBytes(key.getLength() + (value == null ? 0 : value.getLength()));
    markChanged(slot);
  }

  private @Nullable Text findValue(Object cell, Text key) {
    int hash = store.hashBytes(key);
    byte[] bucket = selectBucket(cell, hash);
    int entry = MapBucket.findEntry(bucket, key, hash);
    return MapBucket.isPresent(bucket, entry) ? MapBucket.getValue(bucket, entry) : null;
  }

  private void putEntry(int slot, Text key, @Nullable Text value, boolean isChange) {
    invalidateCache(slot);
    Object cell = takeCell(slot);
    if (cell instanceof BucketTable table) {
      table.putEntry(key, store.hashBytes(key), value, isChange);
    } else {
      byte[] bucket =
          MapBucket.putEntry(
              store.spiller.loadBucket((byte[]) cell), key, store.hashBytes(key), value, isChange);
      cell =
          BucketTable.isOverloaded(MapBucket.getEntryCount(bucket), MapBucket.getEnd(bucket), 1)
              ? new BucketTable(bucket, hasher, store.spiller)
              : bucket;
    }
    setCell(slot, cell);
  }

  /** Returns a cell to be changed. {@link #setCell} must follow, to update the totals. */
  private Object takeCell(int slot) {
    Object cell = cells.get(slot);
    takenEntryCount = countEntries(cell);
    takenBytes = estimateBytes(cell);
    return cell == null ? MapBucket.create(0) : cell;
  }

  private void setCell(int slot, @Nullable Object cell) {
    totalSize.setOpaque(totalSize.getPlain() + countEntries(cell) - takenEntryCount);
    store.account.addBytes(estimateBytes(cell) - takenBytes);
    cells.set(slot, cell);
  }

  private static long countEntries(@Nullable Object cell) {
    if (cell instanceof BucketTable table) {
      return table.getPresentCount();
    }
    return cell == null ? 0 : MapBucket.getPresentCount((byte[]) cell);
  }

  private static long estimateBytes(@Nullable Object cell) {
    return cell instanceof BucketTable table
        ? table.getHeapBytes()
        : SlotArray.estimateBytes((byte[]) cell);
  }

  private static Text copyText(Text text) {
    return Text.wrap(text.toByteArray(), 0, text.getLength());
  }
}
