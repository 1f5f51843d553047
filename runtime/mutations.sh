# Deliberate bugs that the simulation of the store of runs must detect. Sourced by .ci/check-mutations.
source_directories=(runtime/src/main/java/dev/gtflow/runtime/run)

use_seeded_test runtime RunStoreSimulationTest 2000
add_mutation manifest_precedes_its_run RunAppender \
  'appends.getLast().thenApply(unused -> destination)' 'CompletableFuture.completedFuture(destination)'
add_mutation manifest_covers_unstored_flush RunStore \
  'number -> number - 1' 'number -> number'
add_mutation trim_precedes_its_manifest RunStore \
  'logs.get(level).trim(manifest.trimIndexes()[level]);' 'logs.get(level).trim(computeTrimIndexes()[level]);'
add_mutation parent_is_trimmed_before_the_manifest RunStore \
  'return inheritedIndexes;' 'return maintenance.getInventory().listInheritedIndexes();'
add_mutation parent_keeps_only_the_last_run RunInventory \
  'firstIndex(), Math::min)' 'firstIndex(), Math::max)'
add_mutation orphans_are_kept RunMaintenance \
  'logs.forEach(LevelLog::openIfPresent);' ''
add_mutation inherited_range_is_widened RunStore \
  'openRun(stored)), part)' 'openRun(stored)), range)'
add_mutation swept_hashes_stay_visible RunReference \
  'new HashRange(removed.end(), range.end())' 'range'
add_mutation inherited_runs_are_kept CompactionPolicy \
  'isCopyDue || ' ''
add_mutation merge_drops_tombstones Compaction \
  '} else if (plan.keepsTombstones()) {' '} else if (false) {'
add_mutation merge_drops_older_range MergeCursor \
  'isCoveredByOthers || record.coversSuccessors()' 'record.coversSuccessors()'
add_mutation newest_flush_is_stored_first RunMaintenance \
  'unstored.get(unstored.size() - 1)' 'unstored.get(0)'
add_mutation pages_are_not_verified RunFetcher \
  'if (!spans.get(i).matchesChecksum(pages.get(i)))' 'if (false)'
add_mutation bounds_omit_range_tombstones SubkeyBounds \
  'isCovering = covers;' ''
add_mutation filter_hides_range_tombstones SubkeyBounds \
  'coversBounds |= covers;' ''
add_mutation cursor_keeps_old_runs EntryCursor \
  'version != reader.getVersion()' 'false'
