package dev.gtflow.api.internal.graph;

import java.util.List;
import java.util.stream.Stream;

/**
 * Which records of a channel arrive in source order: those that agree on all of {@code keys}. With
 * no keys the channel is unordered. More keys are a weaker promise: order by truck implies order by
 * (truck, customer).
 */
public record Ordering(List<String> keys) {
  public static final Ordering UNORDERED = new Ordering(List.of());

  public Ordering {
    keys = keys.stream().distinct().sorted().toList();
  }

  public static Ordering ofKeys(String... keys) {
    return new Ordering(List.of(keys));
  }

  public boolean isOrdered() {
    return !keys.isEmpty();
  }

  public boolean satisfies(Ordering required) {
    return !required.isOrdered() || (isOrdered() && required.keys.containsAll(keys));
  }

  /** Returns the order that remains after records are partitioned by {@code key}. */
  public Ordering partitionBy(String key) {
    return isOrdered() ? new Ordering(Stream.concat(keys.stream(), Stream.of(key)).toList()) : this;
  }

  @Override
  public String toString() {
    return isOrdered() ? "key-ordered(" + String.join(", ", keys) + ")" : "unordered";
  }
}
