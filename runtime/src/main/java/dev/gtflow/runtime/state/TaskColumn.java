package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.state.format.ReservedKeys;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The encoded entries of a {@link TaskMap}, under {@link ReservedKeys#TASK_STATE}. */
final class TaskColumn extends CellColumn {
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private final Map<Text, Long> entries = new LinkedHashMap<>();
  private final Set<Text> changedKeys = new LinkedHashSet<>();

  /** The slot of the reserved key. It is valid only while there are entries or changes. */
  private int ownSlot = -1;

  TaskColumn(KeyedStore store) {
    super(store);
  }

  Map<Text, Long> getEntries() {
    return entries;
  }

  /** Sets an entry, or removes it if {@code value} is null. This changes the selected key. */
  void setEntry(Text key, @Nullable Long value) {
    if (!Objects.equals(entries.get(key), value)) {
      store.selectKey(ReservedKeys.TASK_STATE);
      applyEntry(store.currentSlot, key, value);
      if (changedKeys.add(key)) {
        store.countChangedBytes(key.getLength());
      }
      markChanged(ownSlot);
    }
  }

  /** Drops an entry without logging that. The next flush omits it. */
  void discardEntry(Text key) {
    if (entries.containsKey(key)) {
      applyEntry(ownSlot, key, null);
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
      changedKeys.addAll(entries.keySet());
    }
    encoder.writeUnsigned(changedKeys.size());
    for (Text key : changedKeys) {
      Codecs.TEXT.write(encoder, key);
      encoder.writeBoolean(entries.containsKey(key));
      encoder.writeLong(entries.getOrDefault(key, 0L));
    }
    changedKeys.clear();
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
      byte[] key = Codecs.BYTES.read(decoder);
      boolean isPresent = decoder.readBoolean();
      long value = decoder.readLong();
      applyEntry(slot, Text.wrap(key, 0, key.length), isPresent ? value : null);
    }
  }

  @Override
  public void discard(int slot) {
    if (slot == ownSlot) {
      List.copyOf(entries.keySet()).forEach(key -> applyEntry(slot, key, null));
    }
  }

  private void applyEntry(int slot, Text key, @Nullable Long value) {
    ownSlot = slot;
    int previousSize = entries.size();
    entries.compute(key, (unused, previous) -> value);
    store.addPinnedBytes(
        (entries.size() - previousSize) * (2L * key.getLength() + ENTRY_OVERHEAD_BYTES));
  }
}
