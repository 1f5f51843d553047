package dev.gtflow.api.internal.plan;

import dev.gtflow.api.internal.evolution.MigrationRules;
import java.util.List;

/**
 * An upgrade that converts the state into new tasks. Sink records stay as they were written.
 *
 * @param firstGroupId the chains from this id on are those after the migration
 * @param removedEndpoints the sources and sinks whose data it deletes
 */
public record Migration(int firstGroupId, MigrationRules rules, List<String> removedEndpoints) {}
