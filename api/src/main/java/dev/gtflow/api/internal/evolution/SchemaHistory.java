package dev.gtflow.api.internal.evolution;

import static dev.gtflow.api.internal.evolution.SchemaResolver.listMembers;

import dev.gtflow.api.codec.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The migrations of a sink's record, oldest first, which tell what a reader's class means. */
public record SchemaHistory(List<Step> steps) {
  public static final SchemaHistory EMPTY = new SchemaHistory(List.of());

  /** One migration. */
  public record Step(Schema from, Schema to, MigrationRules rules) {}

  /**
   * Returns {@code current} with the member names of the version that {@code reader} was written
   * for: the newest with its layout, or else the newest of those that have most of its names.
   */
  public Schema translateNames(Schema current, Schema reader) {
    Schema translated = current;
    Schema closest = current;
    if (hasSameMembers(current, reader)) {
      return current;
    }
    for (int index = steps.size() - 1; index >= 0; index--) {
      Step step = steps.get(index);
      translated =
          undoRenames(translated, step.from(), step.to(), new SchemaResolver(step.rules()));
      if (hasSameMembers(step.from(), reader)) {
        return translated;
      }
      if (countCommonNames(translated, reader) > countCommonNames(closest, reader)) {
        closest = translated;
      }
    }
    return closest;
  }

  /** Replaces the member names of {@code to} in {@code schema} by those of {@code from}. */
  private static Schema undoRenames(
      Schema schema, Schema from, Schema to, SchemaResolver resolver) {
    Schema oldType = unwrapOptional(from);
    Schema newType = unwrapOptional(to);
    List<Schema.Field> fields = new ArrayList<>(schema.fields());
    List<String> constants = new ArrayList<>(schema.constants());
    if (schema.kind() == Schema.Kind.OPTIONAL) {
      fields.replaceAll(
          field -> new Schema.Field(field.name(), undoRenames(field.schema(), from, to, resolver)));
    } else if (schema.kind() == oldType.kind() && schema.kind() == newType.kind()) {
      List<String> names = listMembers(schema);
      List<String> oldNames = listMembers(oldType);
      List<Integer> newIndexes = resolver.mapMembers(oldType, newType);
      for (int index = 0; index < names.size(); index++) {
        String name = names.get(index);
        int newIndex = listMembers(newType).indexOf(name);
        int oldIndex = findOldIndex(newIndexes, newIndex, oldNames.indexOf(name));
        if (oldIndex >= 0) {
          name = oldNames.get(oldIndex);
        } else if (oldNames.contains(name) && newIndexes.get(oldNames.indexOf(name)) >= 0) {
          // The old version used this name for another member.
          name += " (added)";
        }
        if (schema.kind() == Schema.Kind.ENUM) {
          constants.set(index, name);
        } else {
          Schema type = fields.get(index).schema();
          if (oldIndex >= 0) {
            type =
                undoRenames(
                    type,
                    oldType.fields().get(oldIndex).schema(),
                    newType.fields().get(newIndex).schema(),
                    resolver);
          }
          fields.set(index, new Schema.Field(name, type));
        }
      }
    }
    return new Schema(schema.kind(), schema.name(), fields, constants);
  }

  /** Of several merged members, only the one that has kept its name stands for the result. */
  private static int findOldIndex(List<Integer> newIndexes, int newIndex, int sameNameIndex) {
    if (newIndex < 0) {
      return -1;
    }
    if (sameNameIndex >= 0 && newIndexes.get(sameNameIndex) == newIndex) {
      return sameNameIndex;
    }
    return Collections.frequency(newIndexes, newIndex) == 1 ? newIndexes.indexOf(newIndex) : -1;
  }

  private static int countCommonNames(Schema first, Schema second) {
    Schema left = unwrapOptional(first);
    Schema right = unwrapOptional(second);
    int count = (int) left.constants().stream().filter(right.constants()::contains).count();
    for (Schema.Field field : left.fields()) {
      for (Schema.Field other : right.fields()) {
        if (field.name().equals(other.name())) {
          count += 1 + countCommonNames(field.schema(), other.schema());
        }
      }
    }
    return count;
  }

  private static Schema unwrapOptional(Schema schema) {
    return schema.kind() == Schema.Kind.OPTIONAL
        ? unwrapOptional(schema.fields().get(0).schema())
        : schema;
  }

  /** The layout omits the names of subtypes, which the count includes. */
  private static boolean hasSameMembers(Schema first, Schema second) {
    return SchemaResolver.describeLayout(first).equals(SchemaResolver.describeLayout(second))
        && countCommonNames(first, second) == countCommonNames(first, first);
  }
}
