package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.Since;
import java.util.List;

/**
 * An upgrade that converts the state into new tasks. Sink records stay as they were written.
 *
 * @param firstGroupId the chains from this id on are those after the migration
 * @param removedEndpoints the sources and sinks whose data it deletes
 * @param readdedSources those of them that a later upgrade has added again as sources
 */
public record Migration(
    int firstGroupId,
    MigrationRules rules,
    List<String> removedEndpoints,
    @Since(3) List<String> readdedSources) {
  public Migration(int firstGroupId, MigrationRules rules, List<String> removedEndpoints) {
    this(firstGroupId, rules, removedEndpoints, List.of());
  }

  Migration recordAddedSources(List<String> addedNames) {
    return new Migration(
        firstGroupId,
        rules,
        removedEndpoints,
        removedEndpoints.stream()
            .filter(name -> readdedSources.contains(name) || addedNames.contains(name))
            .toList());
  }
}
