package dev.gtflow.connectors.postgresql;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names of a top-level field across migrations.
 *
 * @param names the field's name in each schema, the current one first
 * @param otherNames the names of all other fields in earlier schemas
 */
record FieldNames(List<String> names, Set<String> otherNames) {
  static FieldNames traceField(String currentName, SchemaHistory history) {
    List<String> names = new ArrayList<>(List.of(currentName));
    Set<String> otherNames = new HashSet<>();
    String name = currentName;
    for (int index = history.steps().size() - 1; index >= 0; index--) {
      SchemaHistory.Step step = history.steps().get(index);
      name = name == null ? null : collectFormerNames(step).get(name);
      for (Schema.Field field : step.from().fields()) {
        if (field.name().equals(name)) {
          names.add(field.name());
        } else {
          otherNames.add(field.name());
        }
      }
    }
    return new FieldNames(names, otherNames);
  }

  /**
   * Returns the number of the last migration since which fields have exchanged their names or a new
   * field has the former name of another, or 0. Such fields match a table's columns whether or not
   * those were renamed too.
   */
  static int findLastExchange(List<Schema.Field> fields, SchemaHistory history) {
    Set<String> currentNames = fields.stream().map(Schema.Field::name).collect(Collectors.toSet());
    List<List<String>> traces =
        currentNames.stream().map(name -> traceField(name, history).names()).toList();
    for (int age = 1; age <= history.steps().size(); age++) {
      Map<String, String> newNames = new HashMap<>();
      for (List<String> names : traces) {
        if (age < names.size() && !containsName(Set.of(names.get(0)), names.get(age))) {
          newNames.put(names.get(age), names.get(0));
        }
      }
      if (newNames.entrySet().stream()
          .anyMatch(
              rename ->
                  containsName(currentNames, rename.getKey())
                      && (containsName(newNames.keySet(), rename.getValue())
                          || !containsName(Set.copyOf(newNames.values()), rename.getKey())))) {
        return history.steps().size() - age + 1;
      }
    }
    return 0;
  }

  private static boolean containsName(Set<String> names, String name) {
    return !TableMapping.findColumns(names, name).isEmpty();
  }

  /** Maps each field's name after {@code step} to its name before it. */
  private static Map<String, String> collectFormerNames(SchemaHistory.Step step) {
    Map<String, String> formerNames = new HashMap<>();
    for (Schema.Field field : step.from().fields()) {
      // A rule may use the old or the new name of the class.
      Stream.of(step.from(), step.to())
          .map(type -> step.rules().renames().get(type.name() + "." + field.name()))
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresentOrElse(
              newName -> formerNames.put(newName, field.name()),
              () -> formerNames.putIfAbsent(field.name(), field.name()));
    }
    return formerNames;
  }
}
