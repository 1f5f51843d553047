package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Entries that belong to a task and not to a key. They are stored under {@link #KEY}, which every
 * task imports in a repartitioning, so a new task gets the union of its predecessors' entries.
 */
public final class SharedColumn extends UpdatedColumn {
  /** No valid UTF-8 text and no varint starts with these bytes. */
  static final Text KEY =
      Text.wrap(HexFormat.of().parseHex("ffffffffffffffffffffff7461736b"), 0, 15);

  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private final Map<Text, Long> entries = new LinkedHashMap<>();
  private final Set<Text> changedNames = new LinkedHashSet<>();

  private int ownSlot = -1;

  SharedColumn(KeyedStore store) {
    super(store);
  }

  public Map<Text, Long> copyEntries() {
    return new LinkedHashMap<>(entries);
  }

  /** Sets an entry, or removes it if {@code value} is null. This changes the selected key. */
  public void setEntry(Text name, @Nullable Long value) {
    if (!Objects.equals(entries.get(name), value)) {
      store.selectKey(KEY.getArray(), 0, KEY.getLength());
      applyEntry(store.currentSlot, name, value);
      if (changedNames.add(name)) {
        store.countChangedBytes(name.getLength());
      }
      markChanged(ownSlot);
    }
  }

  /** Drops an entry without logging that, since an import would apply it to other tasks' copies. */
  public void discardEntry(Text name) {
    if (entries.containsKey(name)) {
      applyEntry(ownSlot, name, null);
      store.cache.markDirty(ownSlot);
    }
  }

  @Override
  public boolean isEmpty(int slot) {
    return slot != ownSlot || entries.isEmpty();
  }

  @Override
  boolean pinsKey(int slot) {
    return !isEmpty(slot);
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    if (slot != ownSlot) {
      encoder.writeUnsigned(0);
      return;
    }
    if (isFull) {
      changedNames.addAll(entries.keySet());
    }
    encoder.writeUnsigned(changedNames.size());
    for (Text name : changedNames) {
      Codecs.TEXT.write(encoder, name);
      encoder.writeBoolean(entries.containsKey(name));
      encoder.writeLong(entries.getOrDefault(name, 0L));
    }
    changedNames.clear();
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
      byte[] name = Codecs.BYTES.read(decoder);
      boolean isPresent = decoder.readBoolean();
      long value = decoder.readLong();
      applyEntry(slot, Text.wrap(name, 0, name.length), isPresent ? value : null);
    }
  }

  @Override
  public void discard(int slot) {
    if (slot == ownSlot) {
      copyEntries().keySet().forEach(name -> applyEntry(slot, name, null));
    }
  }

  private void applyEntry(int slot, Text name, @Nullable Long value) {
    ownSlot = slot;
    int previousSize = entries.size();
    entries.compute(name, (unused, previous) -> value);
    store.addPinnedBytes(
        (entries.size() - previousSize) * (2L * name.getLength() + ENTRY_OVERHEAD_BYTES));
  }
}
