package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.operator.VersionTable;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.runtime.collection.EntryScan;
import dev.gtflow.runtime.state.format.ReservedKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiPredicate;

/**
 * Stores each table key as a replicated key, which every successor of the task imports, so that the
 * cache and the runs treat a table like other state. A key's versions are an ordered map, with the
 * latest first and the hash of their encoding as the id.
 */
final class ReplicatedTable<V> implements VersionTable<V> {
  private final KeyedStore store;
  private final CollectionColumn column;
  private final Codec<V> codec;
  private final OrderedMapState<Long, V> versions;

  ReplicatedTable(CollectionColumn column, Codec<V> codec) {
    this.column = column;
    this.codec = codec;
    store = column.store;
    versions = new OrderedMap<>(column, Codecs.LONG, codec);
  }

  /** Its adder accepts a version again, since each predecessor of a task has a copy. */
  @SuppressWarnings("unchecked") // Every part of an entry comes from its codec.
  StateAccessor createAccessor() {
    StateAccessor entries = StateAccessor.ofOrderedMap(versions, Codecs.LONG, codec);
    return new StateAccessor(
        entries.codecs(),
        entries.scanner(),
        entry -> versions.put((Long) entry.get(0), (Long) entry.get(1), (V) entry.get(2)),
        entries.clearer());
  }

  @Override
  public void addVersion(byte[] tableKey, long timeMillis, V version) {
    long id = UUID.nameUUIDFromBytes(codec.encode(version)).getMostSignificantBits();
    store.selectKey(ReservedKeys.createReplicatedKey(tableKey));
    versions.put(~timeMillis, id, version);
  }

  @Override
  public List<V> findVersions(byte[] tableKey, long timeMillis) {
    int activeSlot = store.currentSlot;
    store.cache.getMeter().countAccesses(1);
    store.selectKey(ReservedKeys.createReplicatedKey(tableKey));
    List<Text> encoded = new ArrayList<>(1);
    EntryScan scan = column.createScan(~timeMillis, Long.MAX_VALUE);
    EntryScan.Entry first = scan.readNext();
    for (EntryScan.Entry entry = first;
        first != null && entry != null && entry.getPosition() == first.getPosition();
        entry = scan.readNext()) {
      encoded.add(entry.value());
    }
    // The codec may throw, and the invocation's rollback needs its key.
    store.trySelectForReading(activeSlot);
    List<V> decoded = new ArrayList<>(encoded.size());
    for (Text version : encoded) {
      decoded.add(codec.decode(version.getArray(), version.getOffset(), version.getLength()));
    }
    return decoded;
  }

  @Override
  public List<V> removeVersions(BiPredicate<byte[], V> isRemoved) {
    List<V> removed = new ArrayList<>();
    for (KeyScan scan = KeyScan.ofReplicatedKeys(store); scan.trySelectNextKey(); ) {
      if (column.isEmpty(store.currentSlot)) {
        continue;
      }
      Text key = store.getCurrentKey().copy();
      byte[] tableKey = ReservedKeys.removePrefix(key);
      List<OrderedMapState.Entry<Long, V>> matches = new ArrayList<>();
      versions.forEachInRange(
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          entry -> {
            if (isRemoved.test(tableKey, entry.value())) {
              matches.add(entry);
            }
          });
      for (OrderedMapState.Entry<Long, V> entry : matches) {
        store.selectKey(key);
        versions.remove(entry.position(), entry.id());
        removed.add(entry.value());
      }
    }
    return removed;
  }
}
