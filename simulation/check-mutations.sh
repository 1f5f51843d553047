#!/usr/bin/env bash
# Shows that the cluster simulation detects deliberate bugs in checkpoints, channels, producers,
# sinks, identity, state and operator chains.
# Usage: check-mutations.sh [NAME_PATTERN [SEED_COUNT [THREAD_COUNT]]]
set -euo pipefail

seed_count=${2:-2000}
thread_count=${3:-$(nproc)}
source_directories=(kafka-port/src/main api/src/main client/src/main runtime/src/main server/src/main protocol/src/main storage/src/main)
options=(--jobs CHANNEL_TYPES)
# Compiles only the mutated class. A seed counts only if it passes without that class.
run_seeds() {
  local classes_directory=$PWD/mutated-classes failure seed
  rm -rf "$classes_directory"
  "${JAVA_HOME:+$JAVA_HOME/bin/}javac" -d "$classes_directory" -cp 'simulation/target/dependency/*' "$1" 2>&1 |
    sed 's/^/ERROR /' || return
  for ((first_seed = 0, count = thread_count; first_seed < seed_count; first_seed += count, count *= 2)); do
    while read -r failure; do
      seed=${failure//[!0-9:]/}
      if simulation/simulate "${options[@]}" "${seed%%:*}" 1 >/dev/null; then
        echo "$failure"
        return
      fi
    done < <(CLASSPATH=$classes_directory simulation/simulate "${options[@]}" "$first_seed" "$count" "$thread_count" | grep '^seed ')
  done
}
source "$(dirname "$0")/../config/mutations.sh"
$is_dry_run || mvn -B -q -Dquick -Dmaven.test.skip -pl simulation -am package >build.log

check_mutation multicast_repeats_first_suffix Messenger \
  'messages.get(index), level' 'first, level'
check_mutation multicast_counts_as_confirmation SegmentWriter \
  'entry.sentMask.or(mask);' 'entry.sentMask.or(mask); entry.confirmedMask.or(mask); entry.confirmedMask.clear(0);'
check_mutation early_tick_is_lost TaskMailbox \
  'private void handleEarlyTimer() {' 'private void handleEarlyTimer() { isTickRequested = false;'
check_mutation release_before_durable OutboundChannel \
  'return new CheckpointSection(' 'release.run(); return new CheckpointSection('
check_mutation channel_acknowledges_before_durable InboundChannel \
  'return new CheckpointSection(' 'prepareCommit().run(); return new CheckpointSection('
check_mutation forwarder_acknowledges_early ForwardingCommitter \
  'lastCommit = lastCommit.thenRun(' 'CompletableFuture.completedFuture(null).thenRun('
check_mutation channel_does_not_deduplicate LinkReceiver \
  'int newBytes =' 'if (duplicateBytes > 0) shared.consumer().submit(partition, records.slice(0, duplicateBytes), count -> {}); int newBytes ='
check_mutation channel_skips_gaps LinkReceiver \
  'if (frame.sequence() > received) {' 'received = Math.max(received, frame.sequence()); if (false) {'
check_mutation sender_discards_on_receipt LinkSender \
  'buffer.discardBelow(ack.committed());' 'buffer.discardBelow(ack.received());'
check_mutation receiver_epoch_is_ignored LinkSender \
  'newLocation.epoch() <= location.epoch()' 'newLocation.address().equals(location.address())'
check_mutation snapshot_omits_retained_output LinkOutput \
  'snapshotEnd = checkpointedEnd;' 'snapshotEnd = 0;'
check_mutation snapshot_omits_positions InboundChannel \
  'changedLinks.addAll(links.values());' ''
check_mutation trim_before_snapshot_is_durable Checkpointer \
  'durabilityActions.add(() -> log.trim(trimIndex));' 'log.trim(trimIndex);'
check_mutation source_acknowledges_before_durable ProducerTable \
  'return new CheckpointSection(' 'markDurable(written, writtenPositions); if (true) return new CheckpointSection(SectionFormat.encode(Section.class, new Section(rows, uptimeMinutes, buckets, positions.toBytes(), inheritedEpoch), featureLevel.getAsInt()), () -> {}); return new CheckpointSection('
check_mutation source_checkpoints_queued_input ProducerTable \
  'IngestItems.writePosition(positions, entry.processed);' 'IngestItems.writePosition(positions, entry.received);'
check_mutation source_does_not_deduplicate SourceReceiver \
  'return Optional.of(Code.PROGRESS);' 'if (!batch.records().isEmpty()) queue.submit(batch.records(), (slice, count, isLast) -> {}); return Optional.of(Code.PROGRESS);'
check_mutation snapshot_omits_producers ProducerTable \
  'streamEntries().forEach(entry -> snapshotIds.add(entry.id));' ''
check_mutation source_accepts_gap SourceReceiver \
  'batch.start().sequence() > received.sequence()' 'false'
check_mutation import_drops_subranges ProducerImport \
  'new InheritedPositions(subranges,' 'new InheritedPositions(List.of(),'
check_mutation import_keeps_highest_position ProducerImport \
  '.min(Comparator' '.max(Comparator'
check_mutation producer_resends_stored_records StoredRanges \
  'records.getSequence(index) < sequences[pieceIndex]' 'false'
check_mutation relay_ignores_lost_records OpenRequests \
  'if (!lost.isEmpty())' 'if (false)'
check_mutation relay_resends_stored_records OpenRequests \
  'Math.max(start.value(), storedEnd)' 'start.value()'
check_mutation kafka_accepts_gap KafkaStream \
  'number == endNumber ? Outcome.STORED : Outcome.GAP' 'Outcome.STORED'
check_mutation kafka_sequence_does_not_wrap KafkaBatch \
  '((sequence - base) << 1) >> 1' 'sequence - base'
check_mutation kafka_epoch_does_not_fence KafkaRelay \
  'batch.epoch() < stream.epoch()' 'false'
check_mutation kafka_continues_unknown_stream_anywhere KafkaRelay \
  'batch.sequence() != 0 && !batch.isOldest()' 'false'
check_mutation kafka_streams_are_not_logged KafkaStreamTable \
  'return !changedKeys.isEmpty();' 'return false;'
check_mutation kafka_gap_is_final_at_once RelayLane \
  '} else if (batch.isOldest()) {' '} else if (true) {'
check_mutation relay_forwards_before_durable RelayOutbox \
  'Runnable finishEmptyRequests =' 'forwardBatches.run(); Runnable finishEmptyRequests ='
check_mutation relay_answers_before_durable RelayAdmission \
  'Cancellable wait =' 'action.run(); Cancellable wait ='
check_mutation sink_exposes_before_durable SinkPartition \
  'return new CheckpointSection(' 'commitRecords(endOffset, rolledOffset); if (true) return new CheckpointSection(FORMAT.encode(section)); return new CheckpointSection('
check_mutation sink_trusts_unwritten_block SinkPartition \
  'long rolledOffset = writer.getDurableOffset();' 'long rolledOffset = sealedOffset;'
check_mutation snapshot_omits_sink_tail SinkPartition \
  'isSnapshotDue ? rolledOffset :' ''
check_mutation cursor_history_is_ignored SinkReadService \
  'historyId.orElse(expectedId) != expectedId' 'false'
check_mutation rollback_is_ignored DiskClaim \
  'long seenStartCount =' 'if (true) return Optional.empty(); long seenStartCount ='
check_mutation foreign_cluster_is_accepted ProcessIdentity \
  'boolean isForeign =' 'boolean isForeign = false &&'

check_mutation group_accepts_superseded_commit ReaderGroup \
  'if (index < 0) {' 'if (index < 0) { if (true) continue;'
check_mutation group_commits_before_the_caller AsyncGroupReader \
  'isIdle ? readers.listPositionsBefore(List.of()) : List.of()' 'readers.listPositionsBefore(List.of())'
check_mutation group_joins_unequal_cursors RangeCursors \
  '&& !isEqual' '&& false'
check_mutation group_commit_is_not_stored GroupTable \
  'changedIds.add(before.id());' ''
check_mutation group_member_keeps_dead_leases ReaderGroup \
  'contact.silentMillis >= member.timeoutMillis' 'false'

options=(--jobs CHANNEL_TYPES --faults REPARTITION)
check_mutation merge_keeps_highest_producer_position ProducerImport \
  '.min(Comparator' '.max(Comparator'
check_mutation merge_omits_producer_subranges ProducerImport \
  'InheritedPositions(subranges,' 'InheritedPositions(List.of(),'

options=(--jobs CHANNEL_TYPES --faults RANGE_CHANGES)
check_mutation producer_resends_what_a_child_inherited ProducerSequence \
  '    stored.addResponse(stream.range, grant);' ''
check_mutation relay_resends_what_a_child_inherited RelayQueues \
  'each.sequence() >= stored.getValue(each.routingHash()).sequence()' 'true'
check_mutation relay_drops_a_replaced_queue RelayQueues \
  'discarded.forEach(queue -> records.addAll(queue.listRecords()));' ''
check_mutation reader_begins_children_early GenerationScan \
  'blockedHashes.hasValue(range, isBlocked -> isBlocked)' 'false'
check_mutation closed_parent_is_final_at_once SinkReadService \
  'private boolean isFinal;' 'private boolean isFinal = true;'
check_mutation cursor_keeps_finished_partitions ReadPositions \
  'if (!isImplied) {' 'if (true) {'
check_mutation mixed_partition_has_two_readers KeySelection \
  'foreign.flip(0, hashes.length);' 'foreign.clear();'
check_mutation partition_readers_share_a_key KeySelection \
  'case HASHED -> attributes::getHash;' 'case HASHED -> index -> spreadOffset(range, chunk.firstOffset() + index);'
check_mutation child_omits_bookmarks BookmarkPlugin \
  '.limit(1)' '.limit(0)'
check_mutation sealed_range_with_records_is_deleted SealedTask \
  'partition.getHistory().getDeletedOffset() >= partition.getCommittedOffset()' 'true'
check_mutation shared_runs_are_trimmed SharedRunTrimmer \
  'answer.join().firstIndexes().getOrDefault(id, Long.MAX_VALUE)' 'Long.MAX_VALUE'
check_mutation backup_omits_sealed_logs JobCutter \
  'return job.listTasksWithLogs().stream()' 'return job.listTasks().stream()'

check_mutation forwarded_hash_is_the_senders_first OrderHashes \
  'return () -> hashActiveKey(invocation);' 'return () -> (int) invocation.hashRange.start();'
check_mutation forwarded_records_are_rerouted_anywhere SuffixSplitter \
  'receivers.selectIndex(inspector.computeRoutingHash(record))' 'firstSuccessorIndex'

options=(--jobs CHANNEL_TYPES --faults AUTO_PARTITIONS)
check_mutation policy_merges_across_initial_boundaries RangePolicy \
  '&& !load.startsAtInitialBoundary(second.entry())' ''
check_mutation policy_changes_fixed_stages AutoPartitioner \
  ': plan.listAutomaticChains()' ': plan.chains()'

options=(--jobs CHANNEL_TYPES --faults 'KILL,PAUSE,PARTITION,ISOLATION,SLOW_DISK,POWER_LOSS_EVERYWHERE')
check_mutation query_skips_confirmation QueryGate \
  'if (checkpointLog.isEmpty()) {' 'if (true) {'
check_mutation query_uses_old_version DurableReader \
  '.getNumber() <= store.getLog()' '.getNumber() < store.getLog()'
check_mutation query_mixes_versions SectionUndo \
  'if (cells.get(cellIndex) != UNSAVED_CELL) {' 'if (false) {'

options=(--jobs GENERATED)
check_mutation query_ignores_large_collections DurableReader \
  '(changeMask & (1L << index)) != 0' 'false'
check_mutation query_ignores_stored_keys DurableReader \
  'store.cache.loadStoredKey(key)' '-1'
check_mutation failed_invocation_keeps_state DeadLetterGuard \
  'store.rollBackTransaction();' 'store.commitTransaction();'
check_mutation failed_invocation_keeps_output DeadLetterGuard \
  'emissions.subList(firstEmission, emissions.size()).clear();' ''
check_mutation rollback_omits_rows KeyedStore \
  'System.arraycopy(savedFields, 0, rows, start, savedFields.length)' '{}'
check_mutation rollback_omits_timers TimerColumn \
  'queue.put(slot, previousDeadline)' '{}'
check_mutation checkpoint_omits_cancelled_timers TimerColumn \
  $'beginChange();\n      queue.remove' 'if (store.isInTransaction()) beginChange(); queue.remove'
check_mutation checkpoint_omits_overwritten_values ValueColumn \
  'markChanged(store.currentSlot);' ''
check_mutation checkpoint_omits_collections CollectionColumn \
  'markChanged(store.currentSlot);' ''
check_mutation ordered_map_clear_omits_last_position OrderedMap \
  'column.clear();' 'column.removeRange(Long.MIN_VALUE, Long.MAX_VALUE - 1);'
check_mutation update_after_flush_is_partial SectionWriter \
  '!loggedSlots.contains(slot) &&' 'false &&'
check_mutation flush_omits_deleted_keys KeyFlusher \
  'StoredKeys.writeEntry(writer, ColumnIds.HEAD, StoredKeys.NO_SCHEMA, NO_SUBKEY, null);' ''
check_mutation flush_omits_range_deletions StoredKeys \
  'writer.deleteRange(columnId,' 'if (false) writer.deleteRange(columnId,'
check_mutation dirty_keys_are_evicted KeyCache \
  'return !dirtySlots.get(slot)' 'return true'
check_mutation manifest_precedes_its_flush StateLog \
  'isManifestDue() || (flags != 0 && passFlushBytes == 0)' 'isManifestDue() || (flags != 0 && (lastFlushNumber = 0) == 0)'
check_mutation checkpoint_omits_appended_entries AppendedEntries \
  'unloggedBytes += end - openEnd;' ''
check_mutation flush_omits_appended_removals LargeCollection \
  'listUnflushedRanges(), appended, removals)' 'listUnflushedRanges(), appended, null)'
check_mutation checkpoint_omits_appended_removals LargeCollection \
  'removals.hasUpdate(isFull) ? removals : null' 'false ? removals : null'
check_mutation checkpoint_omits_batch_deltas BatchRows \
  'encoder.writeRaw(deltas.getArray(), 0, deltas.getLength());' ''
check_mutation filter_omits_subkeys RunEncoder \
  'addFingerprint(KeyFilter.computeFingerprint(keyFingerprint, position));' ''
check_mutation record_overtakes_deferred_key StageInput \
  '!deferred.hasKeyHash(keyHash)' 'true'
check_mutation checkpoint_omits_deferred_records DeferredRecords \
  'boolean hasRecords = recordCount > 0;' 'boolean hasRecords = false;'
check_mutation split_loses_key_at_first_hash RunSharing \
  'if (writer != null) {' 'if (false) {'
check_mutation restore_omits_timer_index TimerIndex \
  'hasEntries ? Long.MIN_VALUE : NONE' 'NONE'
check_mutation deduplication_forgets_early HorizonDeduplicator \
  'removeBefore(newMinMillis)' 'removeBefore(newMinMillis + 1)'
check_mutation migration_keeps_row_order SchemaResolver \
  '.map(newIndexes::indexOf)' ''
check_mutation migration_omits_timers StateMigration \
  '.flatMap(stage -> stage.findState(' '.filter(stage -> state.kind() != StateSpec.Kind.TIMER).flatMap(stage -> stage.findState('

check_mutation call_precedes_its_checkpoint AsyncCalls \
  'call.sectionNumber > store.getLog().getDurableSectionCount()' 'false'
check_mutation restore_omits_calls AsyncCalls \
  'runner.runCallback(operator::reloadCalls);' ''
check_mutation result_overtakes_earlier_call AsyncCalls \
  'equals(requireNonNull(callsByKey.get(key)).getFirst())' 'requireNonNull(callsByKey.get(key)).remove(this) && callsByKey.get(key).offerFirst(this)'

options=(--jobs EVENT_TIME)
check_mutation mark_overtakes_calls AsyncCalls \
  'callCountsByTime.isEmpty() ?' 'true ?'
check_mutation mark_ignores_slow_senders SenderMarks \
  'return millis;' 'return Arrays.stream(marks).max().orElseThrow();'
check_mutation mark_overtakes_timers MarkTracker \
  'hasDueTimer ? getTimerOutputMillis(vertex) :' ''
check_mutation mark_overtakes_interval_join MarkVertex \
  'stage.windows().map(WindowSpec::getOutputDelayMillis).orElse(0L)' '0'
check_mutation expiry_ignores_later_put ExpiringMap \
  'writeMillis > queuedMillis' 'false'
check_mutation checkpoint_omits_marks SenderMarks \
  'writer.writeEntry(channelName, mark.sender(), sender.markMillis);' ''
options=(--jobs EVENT_TIME --faults POWER_LOSS_EVERYWHERE)
check_mutation restore_omits_broadcast_rows SectionReader \
  'boolean isForeign = ' 'boolean isForeign = (ReservedKeys.isReplicated(key) && !key.equals(ReservedKeys.TASK_STATE)) || '
options=(--jobs EVENT_TIME --faults REPARTITION)
check_mutation import_omits_broadcast_rows RunImport \
  'ReservedKeys::isReplicated' 'ReservedKeys.TASK_STATE::equals'
options=(--jobs EVENT_TIME --faults CODE_CHANGE)
check_mutation migration_omits_broadcast_rows StateMigration \
  '.skip(1)' '.skip(2)'
check_mutation load_omits_conversion Conversions \
  'schemaNumber == steps.size()' 'true'

options=(--faults SCOPED_TOKENS)
check_mutation isolated_node_accepts_tokens TokenService \
  '> current.expiryNanos()' '< 0'

options=(--faults RANGE_CHANGES)
check_mutation range_sender_reroutes_from_last_acknowledgment LinkSender \
  'return state == State.FINAL;' 'return true;'
check_mutation range_child_releases_at_once OutboundChannel \
  'channel.isOrdered() && !ancestorsDelivered.isDone()' 'false'
check_mutation range_child_imports_before_final_checkpoint StateTransfer \
  'request.purpose() == Purpose.FINAL_STATE' 'false'
check_mutation range_closed_parent_takes_input Task \
  'chain.isPresent() && !isClosed() &&' 'chain.isPresent() &&'
options=(--jobs EVENT_TIME --faults RANGE_CHANGES)
check_mutation range_mark_is_not_repeated MarkTracker \
  'getVertex(channel.fromStage()).hasSentMark = false;' ''

options=(--jobs CHAINED --faults 'RANGE_CHANGES,SLOW_STAGES,POWER_LOSS_EVERYWHERE,SLOW_DISK,FLUSH_AND_READ')
check_mutation chained_retention_ignores_hold SinkReadService \
  'Math.min(offset, expiry.holds().findHeldOffset(owner.getTaskId()))' 'offset'
check_mutation chained_child_forgets_cursor SourcePositions \
  'new Position(part, position.cursor(),' 'new Position(part, Optional.empty(),'
check_mutation chained_join_ignores_positions RangeCursors \
  '&& !isEqual' '&& false'
check_mutation chained_key_selector_is_ignored RecordSelector \
  'computeKeyHash(record, fetched.range())' 'fetched.spreadRecord(index)'
check_mutation chained_mark_of_fastest_partition JobReader \
  '.min()' '.max()'
check_mutation chained_mark_needs_a_record SinkPartition \
  'markMillis > checkpointedMarkMillis' 'false'
check_mutation chained_flush_omits_upstream LinkGuard \
  'upstream.state() == JobState.STOPPED' 'true'

# Few seeds fail a consumer inside a shared chunk, or stall its checkpoints for a retention's interval.
run_seeds() {
  mvn -B -q -Dquick -pl simulation -am test -Dtest=ChainedClusterTest -Dsurefire.failIfNoSpecifiedTests=false
}
check_mutation chained_partial_chunk_counts_own_records RangeInput \
  'selection.indexes().applyAsInt(processedCount)' 'processedCount'
check_mutation chained_hold_follows_processed_records SourcePositions \
  'return durablePositions;' 'return encodePositions();'

# Few seeds fail a child in its first milliseconds, and none suspends a sender.
run_seeds() {
  mvn -B -q -Dquick -pl simulation -am test -Dtest=RangeChangeTest
}
check_mutation range_child_imports_again StateLoader \
  'hasSnapshot ? replayLog(log)' 'false ? replayLog(log)'
check_mutation range_parent_ends_before_rerouting OutboundChannel \
  'latestMap.version() >= version && partitions.stream().noneMatch(receiverMap::mayUse)' 'true'

# Few seeds reroute a mark, a broadcast row or an unkeyed event.
run_seeds() {
  mvn -B -q -Dquick -pl runtime -am test -Dtest=SuffixSplitterTest
}
check_mutation range_rerouting_keeps_marks SuffixSplitter \
  '!inspector.isMark(record)' 'true'
check_mutation range_unkeyed_records_follow_later_marks SuffixSplitter \
  'firstSuccessorIndex + chunkCount % successorCount' '0'
check_mutation range_broadcast_is_not_rerouted SuffixSplitter \
  'case BROADCAST -> broadcastIndexes;' 'case BROADCAST -> new int[0];'

# A cluster's seeds seldom fail a task while its input is queued; the channel simulation's do.
run_seeds() {
  mvn -B -q -Dquick -pl runtime -am test -Dtest=ChannelFaultTest
}
check_mutation channel_checkpoints_queued_input LinkReceiver \
  'return received - queuedBytes;' 'return received;'

# In a cluster's seeds, a task that is migrated in place seldom has a tail.
run_seeds() {
  mvn -B -q -Dquick -pl runtime -am test -Dtest=InPlaceMigrationTest -Dsurefire.failIfNoSpecifiedTests=false
}
check_mutation migration_omits_tail InPlaceMigration \
  'source.getLog().flushKeys();' ''

# A superseded client stops at its probe, so its claim arrives only if it was paused between the two.
run_seeds() {
  mvn -B -q -Dquick -pl runtime -am test -Dtest=ProducerProtocolTest,ClientFaultTest -Dsurefire.failIfNoSpecifiedTests=false
}
check_mutation producer_epoch_is_ignored ProducerRegistrar \
  'request.instanceId() != entry.registration.instanceId()' 'false'
check_mutation older_producer_epoch_is_granted ProducerRegistrar \
  'request.producerEpoch() > entry' 'request.producerEpoch() != entry'
check_mutation checkpoint_in_batch_skips_its_rest SourceReceiver \
  'batch.end().withSequence(skipSequences(recordCount))' 'batch.end()'
check_mutation stream_checksum_is_ignored StreamVerifier \
  'actualChecksum != storedChecksum' 'false'
check_mutation token_coverage_is_ignored ProducerSequence \
  'storedSequence < piece.value()' 'false'

# No seed's reader falls behind the retention, trims, continues in a restored job, or shares a changing partition without keys.
run_seeds() {
  mvn -B -q -Dquick -pl simulation -am test -Dtest='RangeReaderTest,RangeLeftoverTest,SinkKeyTest,ReaderGroupTest' -Dsurefire.failIfNoSpecifiedTests=false
}
check_mutation deleted_range_hides_a_gap ReadPositions \
  'offset != ReadRequest.EARLIEST && offset < deleted.endOffset()' 'false'
check_mutation rewound_cursor_keeps_children Frontier \
  'if (!isBlocked) {' 'if (true) {'
check_mutation trim_ignores_other_readers SinkTrimmer \
  '.min(Comparator' '.max(Comparator'
check_mutation restored_cursor_trusts_empty_children RestoredCursors \
  'if (cursor.offsets().getOrDefault(task, 0L) > 0) {' 'if (true) {'
check_mutation group_slices_change_generations_alone SliceReaders \
  'other.generationId() >= task.groupId()' 'true'
check_mutation group_slice_skips_uncommitted_keyless_records SliceReaders \
  'position.getOffset(task) >= endOffset' 'true'
check_mutation group_slice_takes_keyless_records_early SliceReaders \
  'position.hasBegun(task, range)' 'true'
check_mutation group_revokes_busy_member ReaderGroup \
  'request.mode() == SyncMember.Mode.IDLE &&' ''
check_mutation group_member_ends_beside_a_dead_one ReaderGroup \
  'getContact(other).lastNumber > joinNumber' 'true'
check_mutation keys_change_readers_silently AsyncReader \
  '&& !selection.acceptsDisorder()' '&& false'

# Epochs and retransmissions hide these from a cluster's seeds.
run_seeds() {
  mvn -B -q -Dquick -pl simulation -am test -Dtest=OverlayTest -Dsurefire.failIfNoSpecifiedTests=false
}
check_mutation overlay_keeps_superseded_processes Overlay \
  '!cells.isCurrent(view)' 'cells.getCellCount() == 0'
check_mutation overlay_accepts_other_history Overlay \
  'bundle.historyId() != links.getHistoryId()' 'false'
check_mutation overlay_does_not_reroute Overlay \
  'routeFrames(frames, link.getNeighbor().startId(), 0, null)' '{}'
check_mutation receipt_covers_held_frames Link \
  'Math.min(receipt, source.getHeldSequence() - 1)' 'receipt'
check_mutation unconnected_relay_is_used Link \
  'lastReceipt > 0 && isNeighborReady' 'lastReceipt > 0'
check_mutation late_shards_are_not_held WriteQueue \
  'isWave ? idleNanos : Math.max(idleNanos, deadlineNanos)' 'idleNanos'
check_mutation overlay_timeout_is_fixed ReceiptTimeouts \
  '4 * meanExcessNanos' '0'

# These need a service that is slow or down for longer than in any seed.
run_seeds() {
  mvn -B -q -Dquick -pl simulation -am test -Dtest=AsyncCallTest -Dsurefire.failIfNoSpecifiedTests=false
}
check_mutation idle_timer_ignores_pending_work AsyncCalls \
  'if (!isLoaded || !hasFinishedThrough(0)) {' 'if (true) return Long.MAX_VALUE; if (false) {'
check_mutation flush_ignores_pending_work ChainCalls \
  '!calls.hasFinishedThrough(lastSequence)' 'false'
check_mutation drain_ignores_pending_work ChainDriver \
  'loop.nowNanos() - lastOpenNanos < MAX_CALL_DRAIN_NANOS' 'false'
check_mutation queue_of_pending_work_is_unbounded AsyncCalls \
  'pending.size() < pendingLimit &&' ''

run_seeds() {
  mvn -B -q -Dquick -pl storage -am test -Dtest=LogTest -Dsurefire.failIfNoSpecifiedTests=false
}
check_mutation earlier_entry_confirms_ownership ConfirmationDeferrer \
  'entryIndex < durableIndex' 'entryIndex <= durableIndex'

# Few seeds lose a checkpoint that was in flight during a query.
run_seeds() {
  mvn -B -q -Dquick -pl simulation -am test -Dtest=QueryRollbackTest -Dsurefire.failIfNoSpecifiedTests=false
}
check_mutation query_returns_uncommitted_state DurableReader \
  'if (canUndo && oldest == null) {' 'if (true) {'

exit $((undetected_count > 0))
