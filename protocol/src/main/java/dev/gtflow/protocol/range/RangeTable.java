package dev.gtflow.protocol.range;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A value for every routing hash, stored as maximal ranges of equal values. Mutable.
 *
 * @param <V> an immutable type
 */
public final class RangeTable<V> {
  /** The hashes of {@code range} have {@code value}. */
  public record Piece<V>(HashRange range, V value) {}

  private final NavigableMap<Long, V> valuesByStart = new TreeMap<>();

  public RangeTable(V initialValue) {
    valuesByStart.put(0L, initialValue);
  }

  /** Replaces the value of each hash in {@code range} by the result of {@code function}. */
  public void updateValues(HashRange range, UnaryOperator<V> function) {
    addBoundary(range.start());
    addBoundary(range.end());
    Map.Entry<Long, V> before = valuesByStart.lowerEntry(range.start());
    V previous = before == null ? null : before.getValue();
    Iterator<Map.Entry<Long, V>> entries =
        valuesByStart.subMap(range.start(), true, range.end(), true).entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Long, V> entry = entries.next();
      V value = entry.getKey() < range.end() ? function.apply(entry.getValue()) : entry.getValue();
      if (value.equals(previous)) {
        entries.remove();
      } else {
        entry.setValue(value);
      }
      previous = value;
    }
  }

  /** Returns the pieces that make up {@code range}, in hash order. */
  public List<Piece<V>> listPieces(HashRange range) {
    List<Piece<V>> pieces = new ArrayList<>();
    long start = range.start();
    V value = findValue(start);
    for (Map.Entry<Long, V> next :
        valuesByStart.subMap(start, false, range.end(), false).entrySet()) {
      pieces.add(new Piece<>(new HashRange(start, next.getKey()), value));
      start = next.getKey();
      value = next.getValue();
    }
    pieces.add(new Piece<>(new HashRange(start, range.end()), value));
    return pieces;
  }

  /** Returns whether {@code condition} holds for the value of any hash in {@code range}. */
  public boolean hasValue(HashRange range, Predicate<V> condition) {
    return condition.test(findValue(range.start()))
        || valuesByStart.subMap(range.start(), false, range.end(), false).values().stream()
            .anyMatch(condition);
  }

  public V getValue(int routingHash) {
    return findValue(Integer.toUnsignedLong(routingHash));
  }

  private V findValue(long hash) {
    return requireNonNull(valuesByStart.floorEntry(hash)).getValue();
  }

  private void addBoundary(long hash) {
    if (hash < HashRange.HASH_COUNT) {
      valuesByStart.put(hash, findValue(hash));
    }
  }
}
