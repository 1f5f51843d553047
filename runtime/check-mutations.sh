#!/usr/bin/env bash
# Shows that the simulation of the store of runs detects deliberate bugs. Each bug is applied to a
# temporary copy of the sources. Usage: check-mutations.sh [NAME_PATTERN [SEED_COUNT]]
set -euo pipefail

seed_count=${2:-2000}
source_directories=(runtime/src/main/java/dev/gtflow/runtime/run)
run_seeds() {
  mvn -B -q -Dquick -pl runtime -am test -Dtest=RunStoreSimulationTest -Dgtflow.seedCount="$seed_count"
}
source "$(dirname "$0")/../config/mutations.sh"

check_mutation manifest_precedes_its_run RunAppender \
  'appends.getLast().thenApply(unused -> destination)' 'CompletableFuture.completedFuture(destination)'
check_mutation manifest_covers_unstored_flush RunStore \
  'number -> number - 1' 'number -> number'
check_mutation trim_precedes_its_manifest RunStore \
  'logs.get(level).trim(manifest.trimIndexes()[level]);' 'logs.get(level).trim(computeTrimIndexes()[level]);'
check_mutation parent_is_trimmed_before_the_manifest RunStore \
  'return inheritedIndexes;' 'return maintenance.getInventory().listInheritedIndexes();'
check_mutation parent_keeps_only_the_last_run RunInventory \
  'firstIndex(), Math::min)' 'firstIndex(), Math::max)'
check_mutation orphans_are_kept RunMaintenance \
  'logs.forEach(LevelLog::openIfPresent);' ''
check_mutation inherited_range_is_widened RunStore \
  'openRun(stored)), part)' 'openRun(stored)), range)'
check_mutation swept_hashes_stay_visible RunReference \
  'new HashRange(removed.end(), range.end())' 'range'
check_mutation inherited_runs_are_kept CompactionPolicy \
  'isCopyDue || ' ''
check_mutation merge_drops_tombstones Compaction \
  '} else if (plan.keepsTombstones()) {' '} else if (false) {'
check_mutation merge_drops_older_range MergeCursor \
  'isCoveredByOthers || record.coversSuccessors()' 'record.coversSuccessors()'
check_mutation newest_flush_is_stored_first RunMaintenance \
  'unstored.get(unstored.size() - 1)' 'unstored.get(0)'
check_mutation pages_are_not_verified RunFetcher \
  'if (!spans.get(i).matchesChecksum(pages.get(i)))' 'if (false)'
check_mutation bounds_omit_range_tombstones SubkeyBounds \
  'isCovering = covers;' ''
check_mutation filter_hides_range_tombstones SubkeyBounds \
  'coversBounds |= covers;' ''
check_mutation cursor_keeps_old_runs EntryCursor \
  'version != reader.getVersion()' 'false'

exit $((undetected_count > 0))
