package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.CodecClasses;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.MapState;
import dev.gtflow.runtime.state.format.MapBucket;
import dev.gtflow.runtime.state.format.MapSubkeys;
import dev.gtflow.runtime.state.format.OptionalBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Map state. A key's cell is a {@link MapBucket}. A map that outgrows that moves to a {@link
 * CollectionColumn}, until it is empty. An update holds the changed entries, or all.
 */
final class MapColumn<M, V> extends ByteArrayColumn implements MapState<M, V>, ConvertibleColumn {
  private final StateCodec<M> keyCodec;
  private final StateCodec<V> valueCodec;
  private final @Nullable MapEntryCache<V> cache;
  private final CollectionColumn largeMaps;
  private final MapSubkeys subkeys;

  /** The bucket of each running {@code forEach}, which a change replaces by a copy. */
  private final List<byte[]> scannedBuckets = new ArrayList<>();

  /** The first of {@link #scannedBuckets} that is not a copy. */
  private int firstSharedScan;

  /** Whether a map key can be retained, and has the same bytes whenever it is passed. */
  private final boolean hasConstantKeys;

  /** A put usually follows a get of the same object, and then needs no encoding. */
  private Object lastMapKey = this;

  private Text lastEncodedKey = Text.of("");

  MapColumn(KeyedStore store, Codec<M> keyCodec, Codec<V> valueCodec, CollectionColumn largeMaps) {
    super(store);
    this.keyCodec = new StateCodec<>(store, keyCodec);
    this.valueCodec = new StateCodec<>(store, valueCodec);
    this.largeMaps = largeMaps;
    subkeys = new MapSubkeys(keyCodec.getSchema());
    hasConstantKeys = keyCodec.hasImmutableValues() && CodecClasses.isCacheable(keyCodec);
    largeMaps.filterSubkeys();
    cache = RowStateGenerator.createEntryCache(store, valueCodec);
  }

  /** Returns the entry count of all keys together. */
  long countEntries() {
    return getTotalSize() + largeMaps.getTotalSize();
  }

  CollectionColumn getLargeMaps() {
    return largeMaps;
  }

  @Override
  public boolean isEmpty() {
    return countEntries(findCurrentCell()) == 0 && !isLarge();
  }

  @Override
  public @Nullable V get(M mapKey) {
    if (isLarge()) {
      Text value = largeMaps.findValue(subkeys.createSubkey(encodeKey(mapKey)));
      return value == null ? null : valueCodec.decode(value);
    } else if (!cells.contains(store.currentSlot)) {
      return null;
    }
    Text key = encodeKey(mapKey);
    V cached = cache == null ? null : cache.findValue(key);
    return cached != null ? cached : readFromBucket(key);
  }

  @Override
  public void put(M mapKey, V value) {
    Text key = encodeKey(mapKey);
    Text encoded = valueCodec.encodeUnchecked(value);
    if (keyCodec.exceedsLimit(key) || valueCodec.exceedsLimit(encoded)) {
      checkOversizedEntry(key, encoded);
    }
    update(key, encoded);
  }

  @Override
  public void remove(M mapKey) {
    update(encodeKey(mapKey), null);
  }

  @Override
  public void forEach(BiConsumer<? super M, ? super V> action) {
    BiConsumer<Text, Text> visitor =
        (key, value) -> action.accept(keyCodec.decode(key), valueCodec.decode(value));
    if (isLarge()) {
      largeMaps.visitEntries((subkey, value) -> visitor.accept(subkeys.createKey(subkey), value));
    } else {
      visitBucket(visitor);
    }
  }

  @Override
  public void clear() {
    if (isLarge()) {
      largeMaps.clear();
    } else {
      clearBucket();
    }
  }

  /** Sets or removes an entry of the selected key, without counting that as a change. */
  void replayEntry(Text key, @Nullable Text value) {
    if (isLarge()) {
      putLargeEntry(key, value);
      return;
    }
    byte[] bucket = putEntry(store.currentSlot, key, value, /* isChange= */ false);
    if (tryCopyToLargeMap(bucket) || countEntries(bucket) == 0) {
      discard(store.currentSlot);
    }
  }

  @Override
  long prefetchCells(int[] slots, int slotCount) {
    return super.prefetchCells(slots, slotCount)
        + (cache == null ? 0 : cache.prefetchEntries(slots, slotCount));
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    byte[] bucket = cells.get(slot);
    int countPosition = encoder.reserveCount();
    encoder.setCount(
        countPosition, bucket == null ? 0 : MapBucket.writeEntries(bucket, isFull, encoder));
    setCell(slot, bucket == null || countEntries(bucket) == 0 ? null : MapBucket.trim(bucket));
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    readConvertedUpdate(slot, decoder, UnaryOperator.identity());
  }

  @Override
  public void readConvertedUpdate(int slot, Decoder decoder, UnaryOperator<Text> converter) {
    for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
      Text key = Codecs.TEXT.read(decoder);
      Text value = OptionalBytes.read(decoder);
      putEntry(slot, key, value == null ? null : converter.apply(value), /* isChange= */ false);
    }
    if (countEntries(cells.get(slot)) == 0) {
      discard(slot);
    }
  }

  @Override
  public void skipUpdate(int slot, Decoder decoder) {
    for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
      Codecs.TEXT.read(decoder);
      OptionalBytes.read(decoder);
    }
  }

  @Override
  public void addToTotal(int slot, int sign) {
    addToTotalSize(sign * countEntries(cells.get(slot)));
  }

  @Override
  public void discard(int slot) {
    if (cells.contains(slot)) {
      invalidateCache(slot);
      addToTotal(slot, -1);
      setCell(slot, null);
    }
  }

  /** Returns a view that is valid until the next call. */
  @SuppressWarnings("ReferenceEquality") // An equal key is merely encoded again.
  private Text encodeKey(M mapKey) {
    if (mapKey != lastMapKey) {
      // A codec that throws has overwritten the last key's bytes.
      lastMapKey = this;
      lastEncodedKey = keyCodec.encodeUnchecked(mapKey);
      lastMapKey = hasConstantKeys ? mapKey : this;
    }
    return lastEncodedKey;
  }

  private void putLargeEntry(Text key, @Nullable Text value) {
    largeMaps.putCountedEntry(subkeys.createSubkey(key), value);
  }

  private boolean isLarge() {
    return !largeMaps.isEmpty(store.currentSlot);
  }

  private @Nullable V readFromBucket(Text key) {
    byte[] bucket = Objects.requireNonNull(findCurrentCell());
    int lastFound = MapBucket.getLastFound(bucket);
    int entry = MapBucket.findEntry(bucket, key, store.hashBytes(key));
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

  private void visitBucket(BiConsumer<Text, Text> visitor) {
    byte[] cell = findCurrentCell();
    if (cell == null) {
      return;
    }
    int scan = scannedBuckets.size();
    scannedBuckets.add(cell);
    try {
      for (int entry = MapBucket.FIRST_ENTRY;
          entry < MapBucket.getEnd(scannedBuckets.get(scan));
          entry = MapBucket.skipEntry(scannedBuckets.get(scan), entry)) {
        byte[] bucket = scannedBuckets.get(scan);
        if (MapBucket.isPresent(bucket, entry)) {
          visitor.accept(MapBucket.getKey(bucket, entry), MapBucket.getValue(bucket, entry));
        }
      }
    } finally {
      scannedBuckets.remove(scan);
      firstSharedScan = Math.min(firstSharedScan, scan);
    }
  }

  private void clearBucket() {
    visitBucket((key, value) -> updateBucket(copyText(key), null));
  }

  /** Above the size limit, {@code key} must exist and {@code value} must not grow. */
  private void checkOversizedEntry(Text key, Text value) {
    Text previous = isLarge() ? largeMaps.findValue(subkeys.createSubkey(key)) : findInBucket(key);
    if (previous == null) {
      throw keyCodec.exceedsLimit(key) ? keyCodec.createSizeError() : valueCodec.createSizeError();
    }
    if (valueCodec.exceedsLimit(value) && value.getLength() > previous.getLength()) {
      throw valueCodec.createSizeError();
    }
  }

  private void update(Text key, @Nullable Text value) {
    if (isLarge()) {
      putLargeEntry(key, value);
    } else if (tryCopyToLargeMap(updateBucket(key, value))) {
      clearBucket();
    }
  }

  /** Returns whether the selected key's map has outgrown its bucket, which must then be emptied. */
  private boolean tryCopyToLargeMap(byte[] bucket) {
    boolean hasOutgrown = MapBucket.isOverloaded(bucket);
    if (hasOutgrown) {
      visitBucket(this::putLargeEntry);
    }
    return hasOutgrown;
  }

  private byte[] updateBucket(Text key, @Nullable Text value) {
    // Entries are about to move, so the scans continue on copies.
    for (; firstSharedScan < scannedBuckets.size(); firstSharedScan++) {
      scannedBuckets.set(firstSharedScan, scannedBuckets.get(firstSharedScan).clone());
    }
    int slot = store.currentSlot;
    if (store.isInTransaction()) {
      Text savedKey = copyText(key);
      Text previous = findInBucket(key);
      Text savedValue = previous == null ? null : copyText(previous);
      store.addUndoAction(() -> putEntry(slot, savedKey, savedValue, /* isChange= */ true));
    }
    store.countChangedBytes(key.getLength() + (value == null ? 0 : value.getLength()));
    markChanged(slot);
    return putEntry(slot, key, value, /* isChange= */ true);
  }

  private @Nullable Text findInBucket(Text key) {
    byte[] bucket = findCurrentCell();
    int entry =
        bucket == null
            ? MapBucket.NO_ENTRY
            : MapBucket.findEntry(bucket, key, store.hashBytes(key));
    return bucket != null && MapBucket.isPresent(bucket, entry)
        ? MapBucket.getValue(bucket, entry)
        : null;
  }

  private byte[] putEntry(int slot, Text key, @Nullable Text value, boolean isChange) {
    invalidateCache(slot);
    byte[] previous = cells.get(slot);
    if (previous != null
        && value != null
        && isChange
        && MapBucket.tryReplaceLastFound(previous, key, value)) {
      return previous;
    }
    long previousCount = countEntries(previous);
    byte[] bucket =
        MapBucket.putEntry(
            previous == null ? MapBucket.create() : previous,
            key,
            store.hashBytes(key),
            value,
            isChange);
    addToTotalSize(countEntries(bucket) - previousCount);
    setCell(slot, bucket);
    return bucket;
  }

  private static long countEntries(byte @Nullable [] bucket) {
    return bucket == null ? 0 : MapBucket.getPresentCount(bucket);
  }

  /** {@link Text#copy} would return a view that spans a whole reused buffer unchanged. */
  private static Text copyText(Text text) {
    return Text.wrap(text.toByteArray(), 0, text.getLength());
  }
}
