package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.runtime.collection.EntryScan;
import dev.gtflow.runtime.collection.Subkeys;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ordered map state. An entry's subkey is its position, followed by its encoded id. */
final class OrderedMap<M, V> implements OrderedMapState<M, V> {
  private static final int RETAINED_SUBKEY_BYTES = 256;

  private final CollectionColumn column;
  private final StateCodec<M> idCodec;
  private final StateCodec<V> valueCodec;

  /**
   * Such an id is stored without its leading zero bytes, instead of as a varint. Hashes then have
   * one length of eight bytes, so merges copy their records in spans.
   */
  private final boolean hasIntegerIds;

  private final Decoder idDecoder = new Decoder();
  private final byte[] subkeyBuffer = new byte[RETAINED_SUBKEY_BYTES];

  OrderedMap(CollectionColumn column, Codec<M> idCodec, Codec<V> valueCodec) {
    this.column = column;
    this.idCodec = new StateCodec<>(column.store, idCodec);
    Schema.Kind idKind = idCodec.getSchema().kind();
    hasIntegerIds = idKind == Schema.Kind.LONG || idKind == Schema.Kind.INT;
    this.valueCodec = new StateCodec<>(column.store, valueCodec);
  }

  @Override
  public boolean isEmpty() {
    return column.findFirstEntry() == null;
  }

  @Override
  public @Nullable V get(long position, M id) {
    Text value = column.findValue(createSubkey(position, idCodec.encodeUnchecked(id)));
    return value == null ? null : valueCodec.decode(value);
  }

  @Override
  public void put(long position, M id, V value) {
    column.appendEntry(createSubkey(position, idCodec.encode(id)), valueCodec.encode(value));
  }

  @Override
  public void remove(long position, M id) {
    if (!column.isEmpty(column.store.currentSlot)) {
      column.putEntry(createSubkey(position, idCodec.encodeUnchecked(id)), null);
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
    Text id = entry.subkey().slice(Long.BYTES, entry.subkey().getLength());
    if (hasIntegerIds) {
      long number = 0;
      for (int index = 0; index < id.getLength(); index++) {
        number = number << Byte.SIZE | Byte.toUnsignedInt(id.getArray()[id.getOffset() + index]);
      }
      Encoder encoder = new Encoder();
      encoder.writeUnsigned(number);
      id = Text.wrap(encoder.getArray(), 0, encoder.getLength());
    }
    return new Entry<>(entry.getPosition(), idCodec.decode(id), valueCodec.decode(entry.value()));
  }

  /** Returns a view that is valid until the next call. */
  private Text createSubkey(long position, Text id) {
    if (hasIntegerIds) {
      long number = idDecoder.reset(id.getArray(), id.getOffset(), id.getLength()).readUnsigned();
      int zeroCount = Long.numberOfLeadingZeros(number) / Byte.SIZE;
      Subkeys.setPosition(subkeyBuffer, 0, position);
      Words.setWord(subkeyBuffer, Long.BYTES, Long.reverseBytes(number << (Byte.SIZE * zeroCount)));
      return Text.wrap(subkeyBuffer, 0, 2 * Long.BYTES - zeroCount);
    }
    int length = Long.BYTES + id.getLength();
    byte[] subkey = length <= subkeyBuffer.length ? subkeyBuffer : new byte[length];
    Subkeys.setPosition(subkey, 0, position);
    System.arraycopy(id.getArray(), id.getOffset(), subkey, Long.BYTES, id.getLength());
    return Text.wrap(subkey, 0, length);
  }
}
