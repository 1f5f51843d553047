package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.MapState;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Map state. An update holds the changed entries and, during a snapshot, a slice of the others. */
final class MapColumn<M, V> extends CellColumn<MapColumn.Cell> implements MapState<M, V> {
  private static final int CELL_BYTES = 112;
  private static final int ENTRY_BYTES = 88;

  /** Text is comparable, so colliding map keys cost a logarithm, not a scan. */
  static final class Cell {
    final Map<Text, byte[]> entries = new LinkedHashMap<>(2);
    @Nullable Set<Text> changedKeys;

    /** The keys that the current snapshot still lacks. Keys added since are logged as changes. */
    @Nullable Iterator<Text> snapshotKeys;
  }

  private final Codec<M> keyCodec;
  private final Codec<V> valueCodec;

  MapColumn(KeyedStore store, Codec<M> keyCodec, Codec<V> valueCodec) {
    super(store);
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
  }

  @Override
  public boolean isEmpty() {
    return getEntries(store.currentSlot).isEmpty();
  }

  @Override
  public @Nullable V get(M mapKey) {
    byte[] encoded =
        isEmpty() ? null : getEntries(store.currentSlot).get(store.encode(keyCodec, mapKey));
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
    Cell cell = getOrCreateCell(slot);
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
    releaseIfEmpty(slot, cell);
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    Cell cell = getOrCreateCell(slot);
    for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
      replace(cell, Codecs.TEXT.read(decoder).copy(), readOptionalBytes(decoder));
    }
    releaseIfEmpty(slot, cell);
  }

  @Override
  public void discard(int slot) {
    Cell cell = cells.get(slot);
    if (cell != null) {
      List.copyOf(cell.entries.keySet()).forEach(key -> replace(cell, key, null));
      releaseIfEmpty(slot, cell);
    }
  }

  private void addSnapshotSlice(int slot, Cell cell, Set<Text> keys) {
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
    return cell == null ? Map.of() : cell.entries;
  }

  private void update(Text key, byte @Nullable [] value) {
    Cell cell = getOrCreateCell(store.currentSlot);
    byte[] previous = replace(cell, key, value);
    if (store.isInTransaction()) {
      store.addUndoAction(() -> replace(cell, key, previous));
    }
    if (cell.changedKeys == null) {
      cell.changedKeys = new LinkedHashSet<>(2);
    }
    cell.changedKeys.add(key);
    markChanged(store.currentSlot);
  }

  private byte @Nullable [] replace(Cell cell, Text key, byte @Nullable [] value) {
    byte[] previous = value == null ? cell.entries.remove(key) : cell.entries.put(key, value);
    store.account.addBytes(estimateBytes(key, value) - estimateBytes(key, previous));
    return previous;
  }

  private static long estimateBytes(Text key, byte @Nullable [] value) {
    return value == null ? 0 : SlotArray.estimateBytes(value) + ENTRY_BYTES + key.getLength();
  }

  private Cell getOrCreateCell(int slot) {
    Cell cell = cells.get(slot);
    if (cell == null) {
      cell = new Cell();
      cells.set(slot, cell);
      store.account.addBytes(CELL_BYTES);
    }
    return cell;
  }

  private void releaseIfEmpty(int slot, Cell cell) {
    if (cell.entries.isEmpty()) {
      cells.set(slot, null);
      store.account.addBytes(-CELL_BYTES);
    }
  }
}
