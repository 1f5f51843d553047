package dev.gtflow.runtime.run;

import dev.gtflow.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The expected content of a store: a sorted map, with the same operations. */
final class StoreModel {
  static final Comparator<Bytes> BYTES_ORDER =
      (left, right) ->
          Arrays.compareUnsigned(
              left.array(), left.offset(), left.end(), right.array(), right.offset(), right.end());

  /** A key, in the order of runs. */
  record Key(int hash, Bytes bytes) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      int order = Integer.compareUnsigned(hash, other.hash);
      return order != 0 ? order : BYTES_ORDER.compare(bytes, other.bytes);
    }
  }

  /** The location of an entry. */
  record Cell(Key key, int column, Bytes subkey) implements Comparable<Cell> {
    private static final Comparator<Cell> ORDER =
        Comparator.comparing(Cell::key)
            .thenComparingInt(Cell::column)
            .thenComparing(Cell::subkey, BYTES_ORDER);

    @Override
    public int compareTo(Cell other) {
      return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
      HexFormat hex = HexFormat.of();
      return "%08x/%s/%d/%s"
          .formatted(
              key.hash,
              hex.formatHex(key.bytes.toArray()),
              column,
              hex.formatHex(subkey.toArray()));
    }
  }

  /** The content of an entry. */
  record Value(int schema, long expiry, Bytes bytes) {}

  final NavigableMap<Cell, Value> entries = new TreeMap<>();

  StoreModel copy() {
    StoreModel copy = new StoreModel();
    copy.entries.putAll(entries);
    return copy;
  }
}
