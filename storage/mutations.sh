# Deliberate bugs that the storage simulation must detect. Sourced by .ci/check-mutations.
source_directories=(storage/src)

use_seeded_test storage 'StorageSimulationTest#keeps.*' 20000
add_mutation read_does_not_seal ShardServer \
  'journal.writeMarks(segment.log(), request.marks(), reply);' \
  'journal.writeMarks(segment.log(), request.marks().epoch() > segment.epoch() ? LogMarks.NONE : request.marks(), reply);'
add_mutation volatile_seal Journal \
  'committer.awaitCommit(onDurable);' 'onDurable.run();'
add_mutation no_rewrite StripedLog \
  'result.tail().forEach(this::append);' 'durableIndex += result.tail().size();'
add_mutation publish_before_rewrite StripedLog \
  ' && current.getQuorumIndex() >= rewriteEndIndex' ''
add_mutation release_before_publish StripedLog \
  $'      return;\n    }\n    while (!isClosed' $'      if (!opened.isDone()) return;\n    }\n    while (!isClosed'
add_mutation publish_ignores_epoch_and_version FakeController \
  $'|| owner.epoch() != epoch\n        || getSegmentList(log).version() != expectedVersion' ''
add_mutation unknown_is_absent LogRecovery \
  'return hasWholeHistory && ' 'return '
add_mutation absent_quorum_too_small LogRecovery \
  'absentCount > segment.members().size() - segment.writeQuorum()' 'absentCount > 0'
add_mutation w_too_small SegmentWriter \
  '>= segment.writeQuorum()' '>= segment.writeQuorum() - 1'
add_mutation k_too_large StripeShape \
  'writeQuorum - tolerance, writeQuorum' 'writeQuorum - tolerance + 1, writeQuorum'
add_mutation delete_seal_with_segment Journal \
  'index.deleteMarks(isDeleted);' \
  'index.deleteMarks(log -> index.listSegmentIds().stream().noneMatch(id -> id.log().equals(log)));'
add_mutation delete_unpublished ShardRetention \
  'segment.id().compareTo(id) > 0' 'true'
add_mutation segment_id_is_reused OwnedSegments \
  'attemptCount++;' ''
add_mutation no_start_rule LogRecovery \
  'new Result(marks.trimIndex(),' 'new Result(publishedMarks.trimIndex(),'
add_mutation delete_before_trim_is_confirmed StripedLog \
  'trimIndex, confirmedMarks.trimIndex())' 'trimIndex, trimIndex)'
add_mutation wiped_counts_as_healthy MemberSelector \
  'return !currentMembers.contains(member);' 'return false;'
add_mutation journal_is_not_synced JournalWriter \
  'syncFile(file);' ''
add_mutation confirmation_quorum_too_small OwnershipConfirmer \
  '>= delay.segment().writeQuorum()' '>= 1'
add_mutation torn_batch_is_kept FileScanner \
  'if (!shard.header().matchesData(' 'if (false && !shard.header().matchesData('
add_mutation second_header_is_ignored FileScanner \
  'offset < fromOffset ? null' 'offset != chunkOffset + start ? null'
add_mutation tail_is_evicted Compactor \
  'header.index() < index.getMarks(header.segment().log()).durableIndex()' 'true'
add_mutation extent_is_not_synced ExtentFile \
  $'file.sync();\n      return file.getSize()' 'return file.getSize()'
add_mutation empty_member_counts_as_holder RepairPolicy \
  'Math.max(quorum - 1, remainingHolderCount)' 'quorum'
add_mutation copy_is_published_early SegmentCopy \
  'holders.countHolders(index) < target.writeQuorum()' 'false'
add_mutation member_deletes_its_shards ShardRetention \
  'findMemberIndex(segment).isEmpty()' 'true'

add_mutation placeholder_is_dropped_early ShardIndex \
  'removeEntriesBelow(state, marks.durableIndex());' 'removeEntriesBelow(state, Long.MAX_VALUE);'

# Random faults seldom wipe a sealed member while the superseded owner still appends to it, and
# witnesses also expose a dropped last batch.
use_tests storage RangeReadTest LogTest JournalTest RepairTest
add_mutation new_incarnation_accepts_appends ShardServer \
  'incarnation != Objects.requireNonNull(identity).incarnation()' 'false'
add_mutation corruption_is_a_torn_write Sectors \
  'sector.equals(ZEROS) ||' 'true ||'
add_mutation lost_shards_look_absent JournalScanner \
  'if (hasLostBatches)' 'if (false)'
add_mutation abandoned_segments_are_kept ShardRetention \
  ' || isDiscarded(id)' ''
add_mutation placeholder_ignores_seal ShardServer \
  'if (rejectStaleEpoch(append.segment(), append.marks())) {' 'if (false) {'
