package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.runtime.collection.EntryScan;
import dev.gtflow.runtime.state.format.SubkeyCodec;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ordered map state. An entry's subkey is its position, followed by its encoded id. */
final class OrderedMap<M, V> implements OrderedMapState<M, V> {

  private final CollectionColumn column;
  private final StateCodec<M> idCodec;
  private final StateCodec<V> valueCodec;

  private final SubkeyCodec subkeys;

  /** A put then skips the id's varint, whose encoding and decoding are slow for a hash. */
  private final boolean hasLongIds;

  OrderedMap(CollectionColumn column, Codec<M> idCodec, Codec<V> valueCodec) {
    this.column = column;
    hasLongIds = Codecs.LONG.equals((Codec<?>) idCodec);
    this.idCodec = new StateCodec<>(column.store, idCodec);
    subkeys = new SubkeyCodec(List.of(idCodec.getSchema().kind()));
    this.valueCodec = new StateCodec<>(column.store, valueCodec);
  }

  @Override
  public boolean isEmpty() {
    return column.findFirstEntry() == null;
  }

  @Override
  public @Nullable V get(long position, M id) {
    Text value = column.findValue(subkeys.createSubkey(position, idCodec.encodeUnchecked(id)));
    return value == null ? null : valueCodec.decode(value);
  }

  @Override
  public void put(long position, M id, V value) {
    column.appendEntry(
        hasLongIds
            ? subkeys.createSubkey(position, (Long) id)
            : subkeys.createSubkey(position, idCodec.encode(id)),
        valueCodec.encode(value));
  }

  @Override
  public void remove(long position, M id) {
    if (!column.isEmpty(column.store.currentSlot)) {
      column.putEntry(subkeys.createSubkey(position, idCodec.encodeUnchecked(id)), null);
      // Only a read can tell whether this was the last entry, without which the key is deleted.
      column.findFirstEntry();
    }
  }

  @Override
  public void removeRange(long firstPosition, long lastPosition) {
    column.removeRange(firstPosition, lastPosition);
  }

  @Override
  public void clear() {
    column.clear();
  }

  @Override
  public @Nullable Entry<M, V> findFirst(long firstPosition) {
    EntryScan.Entry first =
        firstPosition == Long.MIN_VALUE
            ? column.findFirstEntry()
            : column.createScan(firstPosition, Long.MAX_VALUE).readNext();
    return first == null ? null : decodeEntry(first);
  }

  @Override
  public void forEachInRange(
      long firstPosition, long lastPosition, Consumer<? super Entry<M, V>> action) {
    EntryScan scan = column.createScan(firstPosition, lastPosition);
    for (EntryScan.Entry entry = scan.readNext(); entry != null; entry = scan.readNext()) {
      action.accept(decodeEntry(entry));
    }
  }

  private Entry<M, V> decodeEntry(EntryScan.Entry entry) {
    Text id = subkeys.appendId(entry.subkey(), new Encoder());
    return new Entry<>(entry.getPosition(), idCodec.decode(id), valueCodec.decode(entry.value()));
  }
}
