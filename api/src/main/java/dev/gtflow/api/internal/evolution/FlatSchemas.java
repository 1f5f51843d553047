package dev.gtflow.api.internal.evolution;

import dev.gtflow.api.codec.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Two schemas without their nested records, in which a field that has moved has one name. A record
 * is encoded as its fields in order, so each has the encoding of its original.
 */
record FlatSchemas(Schema from, Schema to) {
  private record Leaf(List<String> path, List<Integer> indexes, Schema schema) {
    /** Returns whether one of the two may be the other, renamed at its index. */
    boolean hasSameIndex(Leaf other) {
      int last = path.size() - 1;
      return indexes.equals(other.indexes)
          || (path.subList(0, last).equals(other.path.subList(0, other.path.size() - 1))
              && indexes.get(last).equals(other.indexes.get(last)));
    }

    boolean hasSamePath(Leaf other) {
      return path.equals(other.path);
    }

    /** Returns whether a record has replaced one of the two, and contains the other. */
    boolean isWrappedOrUnwrapped(Leaf other) {
      int depth = Math.min(path.size(), other.path.size());
      return schema.kind() == other.schema.kind()
          && path.subList(0, depth).equals(other.path.subList(0, depth));
    }

    boolean hasSameName(Leaf other) {
      return path.get(path.size() - 1).equals(other.path.get(other.path.size() - 1));
    }
  }

  /** Returns empty unless a field has moved into or out of a nested record. */
  static Optional<FlatSchemas> matchMovedFields(Schema from, Schema to, MigrationRules rules) {
    List<Leaf> oldLeaves = listLeaves(List.of(""), List.of(0), from, rules);
    List<Leaf> newLeaves = listLeaves(List.of(""), List.of(0), to, MigrationRules.NONE);
    List<Leaf> unmatched = new ArrayList<>(oldLeaves);
    Map<Leaf, Leaf> oldLeavesByNew = new HashMap<>();
    for (BiPredicate<Leaf, Leaf> criterion :
        List.<BiPredicate<Leaf, Leaf>>of(
            Leaf::hasSamePath,
            (old, leaf) -> old.isWrappedOrUnwrapped(leaf) && old.hasSameName(leaf),
            Leaf::isWrappedOrUnwrapped,
            Leaf::hasSameName)) {
      for (Leaf leaf : newLeaves) {
        if (!oldLeavesByNew.containsKey(leaf)) {
          unmatched.stream()
              .filter(old -> criterion.test(old, leaf))
              .findFirst()
              .ifPresent(
                  old -> {
                    oldLeavesByNew.put(leaf, old);
                    unmatched.remove(old);
                  });
        }
      }
    }
    // A field that also looks renamed at its index is not taken for a namesake in another record.
    boolean isAmbiguous =
        newLeaves.stream()
            .filter(leaf -> !oldLeavesByNew.containsKey(leaf))
            .anyMatch(
                added ->
                    oldLeavesByNew.entrySet().stream()
                        .anyMatch(
                            pair ->
                                !pair.getKey().hasSamePath(pair.getValue())
                                    && added.hasSameIndex(pair.getValue())));
    return isAmbiguous
            || oldLeavesByNew.entrySet().stream()
                .allMatch(pair -> pair.getKey().hasSamePath(pair.getValue()))
        ? Optional.empty()
        : Optional.of(
            new FlatSchemas(
                createRecord(oldLeaves, Map.of()), createRecord(newLeaves, oldLeavesByNew)));
  }

  private static List<Leaf> listLeaves(
      List<String> path, List<Integer> indexes, Schema schema, MigrationRules rules) {
    if (schema.kind() != Schema.Kind.RECORD) {
      return List.of(new Leaf(path, indexes, schema));
    }
    List<Leaf> leaves = new ArrayList<>();
    for (Schema.Field field : schema.fields()) {
      String name = rules.renames().getOrDefault(schema.name() + "." + field.name(), field.name());
      leaves.addAll(
          listLeaves(
              Stream.concat(path.stream(), Stream.of(name)).toList(),
              Stream.concat(indexes.stream(), Stream.of(schema.fields().indexOf(field))).toList(),
              field.schema(),
              rules));
    }
    return leaves;
  }

  private static Schema createRecord(List<Leaf> leaves, Map<Leaf, Leaf> oldLeavesByNew) {
    return new Schema(
        Schema.Kind.RECORD,
        "",
        leaves.stream()
            .map(
                leaf ->
                    new Schema.Field(
                        String.join(".", oldLeavesByNew.getOrDefault(leaf, leaf).path),
                        leaf.schema))
            .toList(),
        List.of());
  }
}
