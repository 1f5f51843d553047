package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.MapState;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Map state. An update holds the changed entries and, during a snapshot, a slice of the others. */
final class MapColumn<M, V> extends CellColumn<MapColumn.Cell> implements MapState<M, V> {
  private static final int CELL_BYTES = 112;
  private static final int ENTRY_BYTES = 88;
  private static final int SINGLE_ENTRY_BYTES = 24;

  /** One key's map. */
  sealed interface Cell {}

  /**
   * A map that has had only one map key, in two objects instead of eleven.
   *
   * @param bytes the map key, followed by its value
   * @param isPresent false for a removal that no checkpoint holds yet
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record SingleEntry(byte[] bytes, int keyLength, boolean isPresent) implements Cell {
    static SingleEntry create(Text key, byte @Nullable [] value) {
      byte[] bytes = new byte[key.getLength() + (value == null ? 0 : value.length)];
      System.arraycopy(key.getArray(), key.getOffset(), bytes, 0, key.getLength());
      if (value != null) {
        System.arraycopy(value, 0, bytes, key.getLength(), value.length);
      }
      return new SingleEntry(bytes, key.getLength(), value != null);
    }

    Text getKey() {
      return Text.wrap(bytes, 0, keyLength);
    }

    byte @Nullable [] copyValue() {
      return isPresent ? Arrays.copyOfRange(bytes, keyLength, bytes.length) : null;
    }
  }

  /** Text is comparable, so colliding map keys cost a logarithm, not a scan. */
  static final class EntryMap implements Cell {
    final Map<Text, byte[]> entries = new LinkedHashMap<>(2);
    @Nullable Set<Text> changedKeys;

    /** The keys that the current snapshot still lacks. Keys added since are logged as changes. */
    @Nullable Iterator<Text> snapshotKeys;
  }

  private final Codec<M> keyCodec;
  private final Codec<V> valueCodec;
  private final AtomicLong totalSize = new AtomicLong();

  MapColumn(KeyedStore store, Codec<M> keyCodec, Codec<V> valueCodec) {
    super(store);
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
  }

  long getTotalSize() {
    return totalSize.get();
  }

  @Override
  public boolean isEmpty() {
    return !hasEntries(findCurrentCell());
  }

  @Override
  public @Nullable V get(M mapKey) {
    Cell cell = findCurrentCell();
    byte[] encoded = cell == null ? null : findValue(cell, store.encode(keyCodec, mapKey));
    return encoded == null ? null : valueCodec.decode(encoded, 0, encoded.length);
  }

  @Override
  public void put(M mapKey, V value) {
    update(encodeKey(mapKey), store.encode(valueCodec, value).toByteArray());
  }

  @Override
  public void remove(M mapKey) {
    update(encodeKey(mapKey), null);
  }

  @Override
  public void forEach(BiConsumer<? super M, ? super V> action) {
    getEntries(store.currentSlot)
        .forEach(
            (key, value) ->
                action.accept(
                    keyCodec.decode(key.getArray(), key.getOffset(), key.getLength()),
                    valueCodec.decode(value, 0, value.length)));
  }

  @Override
  public void clear() {
    List.copyOf(getEntries(store.currentSlot).keySet()).forEach(key -> update(key, null));
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    if (cells.get(slot) instanceof SingleEntry entry) {
      encoder.writeUnsigned(1);
      Codecs.TEXT.write(encoder, entry.getKey());
      writeOptionalBytes(encoder, entry.copyValue());
      releaseIfEmpty(slot);
      return;
    }
    EntryMap cell = getOrCreateMap(slot);
    Set<Text> keys = cell.changedKeys == null ? new LinkedHashSet<>() : cell.changedKeys;
    cell.changedKeys = null;
    if (isFull) {
      cell.snapshotKeys = List.copyOf(cell.entries.keySet()).iterator();
    }
    addSnapshotSlice(slot, cell, keys);
    encoder.writeUnsigned(keys.size());
    for (Text key : keys) {
      Codecs.TEXT.write(encoder, key);
      writeOptionalBytes(encoder, cell.entries.get(key));
    }
    releaseIfEmpty(slot);
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
      setValue(slot, Codecs.TEXT.read(decoder).copy(), readOptionalBytes(decoder));
    }
    releaseIfEmpty(slot);
  }

  @Override
  public void discard(int slot) {
    List.copyOf(getEntries(slot).keySet()).forEach(key -> setValue(slot, key, null));
    releaseIfEmpty(slot);
  }

  private void addSnapshotSlice(int slot, EntryMap cell, Set<Text> keys) {
    Iterator<Text> missingKeys = cell.snapshotKeys;
    if (missingKeys == null) {
      return;
    }
    // A slice at least as large as the changes bounds the log's growth during a pass.
    int minKeyCount = 2 * keys.size();
    long remainingBytes = store.getSnapshotSliceBytes();
    while (missingKeys.hasNext() && (remainingBytes > 0 || keys.size() < minKeyCount)) {
      Text key = missingKeys.next();
      byte[] value = cell.entries.get(key);
      if (value != null && keys.add(key)) {
        remainingBytes -= key.getLength() + value.length;
      }
    }
    if (missingKeys.hasNext()) {
      store.continueSnapshotWith(() -> markChanged(slot));
    } else {
      cell.snapshotKeys = null;
    }
  }

  private Text encodeKey(M mapKey) {
    byte[] encoded = store.encode(keyCodec, mapKey).toByteArray();
    return Text.wrap(encoded, 0, encoded.length);
  }

  private Map<Text, byte[]> getEntries(int slot) {
    Cell cell = cells.get(slot);
    if (cell instanceof SingleEntry entry) {
      byte[] value = entry.copyValue();
      return value == null ? Map.of() : Map.of(entry.getKey(), value);
    }
    return cell instanceof EntryMap map ? map.entries : Map.of();
  }

  private static boolean hasEntries(@Nullable Cell cell) {
    return cell instanceof SingleEntry entry
        ? entry.isPresent()
        : cell instanceof EntryMap map && !map.entries.isEmpty();
  }

  private static byte @Nullable [] findValue(@Nullable Cell cell, Text key) {
    if (cell instanceof SingleEntry entry) {
      return entry.getKey().equals(key) ? entry.copyValue() : null;
    }
    return cell instanceof EntryMap map ? map.entries.get(key) : null;
  }

  private void update(Text key, byte @Nullable [] value) {
    int slot = store.currentSlot;
    if (store.isInTransaction()) {
      byte[] previous = findValue(cells.get(slot), key);
      store.addUndoAction(() -> setValue(slot, key, previous));
    }
    setValue(slot, key, value);
    if (cells.get(slot) instanceof EntryMap map) {
      if (map.changedKeys == null) {
        map.changedKeys = new LinkedHashSet<>(2);
      }
      map.changedKeys.add(key);
    }
    markChanged(slot);
  }

  private void setValue(int slot, Text key, byte @Nullable [] value) {
    Cell cell = cells.get(slot);
    totalSize.setOpaque(
        totalSize.getPlain() + (value == null ? 0 : 1) - (findValue(cell, key) == null ? 0 : 1));
    if (cell == null || (cell instanceof SingleEntry entry && entry.getKey().equals(key))) {
      setCell(slot, SingleEntry.create(key, value));
    } else {
      Map<Text, byte[]> entries = getOrCreateMap(slot).entries;
      byte[] previous = value == null ? entries.remove(key) : entries.put(key, value);
      store.account.addBytes(estimateBytes(key, value) - estimateBytes(key, previous));
    }
  }

  private EntryMap getOrCreateMap(int slot) {
    Cell cell = cells.get(slot);
    if (cell instanceof EntryMap map) {
      return map;
    }
    EntryMap map = new EntryMap();
    setCell(slot, map);
    if (cell instanceof SingleEntry entry) {
      Text key = entry.getKey().copy();
      setValue(slot, key, entry.copyValue());
      map.changedKeys = hasChanges(slot) ? new LinkedHashSet<>(List.of(key)) : null;
    }
    return map;
  }

  private void releaseIfEmpty(int slot) {
    if (!hasEntries(cells.get(slot))) {
      setCell(slot, null);
    }
  }

  private void setCell(int slot, @Nullable Cell cell) {
    store.account.addBytes(estimateCellBytes(cell) - estimateCellBytes(cells.get(slot)));
    cells.set(slot, cell);
  }

  /** Excludes the entries of an {@link EntryMap}. */
  private static long estimateCellBytes(@Nullable Cell cell) {
    if (cell instanceof SingleEntry entry) {
      return SINGLE_ENTRY_BYTES + SlotArray.estimateBytes(entry.bytes());
    }
    return cell == null ? 0 : CELL_BYTES;
  }

  private static long estimateBytes(Text key, byte @Nullable [] value) {
    return value == null ? 0 : SlotArray.estimateBytes(value) + ENTRY_BYTES + key.getLength();
  }
}
