#!/usr/bin/env bash
# Shows that the storage simulation detects deliberate protocol bugs. Each bug is applied to a
# temporary copy of the sources. Usage: check-mutations.sh [NAME_PATTERN [SEED_COUNT]]
set -euo pipefail

seed_count=${2:-20000}
source_directories=(storage/src)
run_seeds() {
  mvn -B -q -Dquick -pl storage -am test -Dtest='StorageSimulationTest#keeps*' \
    -Dgtflow.seedCount="$seed_count"
}
source "$(dirname "$0")/../config/mutations.sh"

check_mutation read_does_not_seal ShardServer \
  'journal.writeMarks(segment.log(), request.marks(), reply);' \
  'journal.writeMarks(segment.log(), request.marks().epoch() > segment.epoch() ? LogMarks.NONE : request.marks(), reply);'
check_mutation volatile_seal Journal \
  'committer.awaitCommit(onDurable);' 'onDurable.run();'
check_mutation no_rewrite StripedLog \
  'result.tail().forEach(this::append);' 'durableIndex += result.tail().size();'
check_mutation publish_before_rewrite StripedLog \
  ' && current.getQuorumIndex() >= rewriteEndIndex' ''
check_mutation release_before_publish StripedLog \
  $'      return;\n    }\n    while (!isClosed' $'      if (!opened.isDone()) return;\n    }\n    while (!isClosed'
check_mutation publish_ignores_epoch_and_version FakeController \
  $'|| owner.epoch() != epoch\n        || getSegmentList(log).version() != expectedVersion' ''
check_mutation unknown_is_absent LogRecovery \
  'return hasWholeHistory && ' 'return '
check_mutation absent_quorum_too_small LogRecovery \
  'absentCount > segment.members().size() - segment.writeQuorum()' 'absentCount > 0'
check_mutation w_too_small SegmentWriter \
  '>= segment.writeQuorum()' '>= segment.writeQuorum() - 1'
check_mutation k_too_large StripeShape \
  'writeQuorum - tolerance, writeQuorum' 'writeQuorum - tolerance + 1, writeQuorum'
check_mutation delete_seal_with_segment Journal \
  'index.deleteMarks(isDeleted);' \
  'index.deleteMarks(log -> index.listSegmentIds().stream().noneMatch(id -> id.log().equals(log)));'
check_mutation delete_unpublished ShardRetention \
  'segment.id().compareTo(id) > 0' 'true'
check_mutation segment_id_is_reused OwnedSegments \
  'attemptCount++;' ''
check_mutation no_start_rule LogRecovery \
  'new Result(marks.trimIndex(),' 'new Result(publishedMarks.trimIndex(),'
check_mutation delete_before_trim_is_confirmed StripedLog \
  'trimIndex, confirmedMarks.trimIndex())' 'trimIndex, trimIndex)'
check_mutation wiped_counts_as_healthy MemberSelector \
  'return !currentMembers.contains(member);' 'return false;'
check_mutation journal_is_not_synced JournalWriter \
  'syncFile(file);' ''
check_mutation confirmation_quorum_too_small OwnershipConfirmer \
  '>= delay.segment().writeQuorum()' '>= 1'
check_mutation torn_batch_is_kept FileScanner \
  'if (!shard.header().matchesData(' 'if (false && !shard.header().matchesData('
check_mutation second_header_is_ignored FileScanner \
  'offset < fromOffset ? null' 'offset != chunkOffset + start ? null'
check_mutation tail_is_evicted Compactor \
  'header.index() < index.getMarks(header.segment().log()).durableIndex()' 'true'
check_mutation extent_is_not_synced ExtentFile \
  $'file.sync();\n      return file.getSize()' 'return file.getSize()'
check_mutation empty_member_counts_as_holder RepairPolicy \
  'Math.max(quorum - 1, remainingHolderCount)' 'quorum'
check_mutation copy_is_published_early SegmentCopy \
  'holders.countHolders(index) < target.writeQuorum()' 'false'
check_mutation member_deletes_its_shards ShardRetention \
  'findMemberIndex(segment).isEmpty()' 'true'

check_mutation placeholder_is_dropped_early ShardIndex \
  'removeEntriesBelow(state, marks.durableIndex());' 'removeEntriesBelow(state, Long.MAX_VALUE);'

# Random faults seldom wipe a sealed member while the superseded owner still appends to it, and
# witnesses also expose a dropped last batch.
run_seeds() {
  mvn -B -q -Dquick -pl storage -am test -Dtest=RangeReadTest,LogTest,JournalTest,RepairTest
}
check_mutation new_incarnation_accepts_appends ShardServer \
  'incarnation != Objects.requireNonNull(identity).incarnation()' 'false'
check_mutation corruption_is_a_torn_write Sectors \
  'sector.equals(ZEROS) ||' 'true ||'
check_mutation lost_shards_look_absent JournalScanner \
  'if (hasLostBatches)' 'if (false)'
check_mutation abandoned_segments_are_kept ShardRetention \
  ' || isDiscarded(id)' ''
check_mutation placeholder_ignores_seal ShardServer \
  'if (rejectStaleEpoch(append.segment(), append.marks())) {' 'if (false) {'

exit $((undetected_count > 0))
