# Deliberate bugs that the cluster simulation, or a named test, must detect. Sourced by .ci/check-mutations.
source_directories=({kafka-port,api,client,runtime,server,protocol,storage}/src/main)

use_cluster_seeds --jobs CHANNEL_TYPES
add_mutation multicast_repeats_first_suffix Messenger \
  'messages.get(index), level' 'first, level'
add_mutation multicast_counts_as_confirmation SegmentWriter \
  'entry.sentMask.or(mask);' 'entry.sentMask.or(mask); entry.confirmedMask.or(mask); entry.confirmedMask.clear(0);'
add_mutation early_tick_is_lost TaskMailbox \
  'private void handleEarlyTimer() {' 'private void handleEarlyTimer() { isTickRequested = false;'
add_mutation release_before_durable OutboundChannel \
  'return new CheckpointSection(' 'release.run(); return new CheckpointSection('
add_mutation channel_acknowledges_before_durable InboundChannel \
  'return new CheckpointSection(' 'prepareCommit().run(); return new CheckpointSection('
add_mutation forwarder_acknowledges_early ForwardingCommitter \
  'lastCommit = lastCommit.thenRun(' 'CompletableFuture.completedFuture(null).thenRun('
add_mutation channel_does_not_deduplicate LinkReceiver \
  'int newBytes =' 'if (duplicateBytes > 0) shared.consumer().submit(partition, records.slice(0, duplicateBytes), count -> {}); int newBytes ='
add_mutation channel_skips_gaps LinkReceiver \
  'if (frame.sequence() > received) {' 'received = Math.max(received, frame.sequence()); if (false) {'
add_mutation sender_discards_on_receipt LinkSender \
  'buffer.discardBelow(ack.committed());' 'buffer.discardBelow(ack.received());'
add_mutation receiver_epoch_is_ignored LinkSender \
  'newLocation.epoch() <= location.epoch()' 'newLocation.address().equals(location.address())'
add_mutation snapshot_omits_retained_output LinkOutput \
  'snapshotEnd = checkpointedEnd;' 'snapshotEnd = 0;'
add_mutation snapshot_omits_positions InboundChannel \
  'changedLinks.addAll(links.values());' ''
add_mutation trim_before_snapshot_is_durable Checkpointer \
  'durabilityActions.add(() -> log.trim(trimIndex));' 'log.trim(trimIndex);'
add_mutation source_acknowledges_before_durable ProducerTable \
  'return new CheckpointSection(' 'markDurable(written, writtenPositions); if (true) return new CheckpointSection(SectionFormat.encode(Section.class, new Section(rows, uptimeMinutes, buckets, positions.toBytes(), inheritedEpoch), featureLevel.getAsInt()), () -> {}); return new CheckpointSection('
add_mutation source_checkpoints_queued_input ProducerTable \
  'IngestItems.writePosition(positions, entry.processed);' 'IngestItems.writePosition(positions, entry.received);'
add_mutation source_does_not_deduplicate SourceReceiver \
  'return Optional.of(Code.PROGRESS);' 'if (!batch.records().isEmpty()) queue.submit(batch.records(), (slice, count, isLast) -> {}); return Optional.of(Code.PROGRESS);'
add_mutation snapshot_omits_producers ProducerTable \
  'streamEntries().forEach(entry -> snapshotIds.add(entry.id));' ''
add_mutation source_accepts_gap SourceReceiver \
  'batch.start().sequence() > received.sequence()' 'false'
add_mutation producer_resends_stored_records StoredRanges \
  'records.getSequence(index) < sequences[pieceIndex]' 'false'
add_mutation relay_ignores_lost_records OpenRequests \
  'if (!lost.isEmpty())' 'if (false)'
add_mutation relay_resends_stored_records OpenRequests \
  'Math.max(start.value(), storedEnd)' 'start.value()'
add_mutation kafka_accepts_gap KafkaStream \
  'number == endNumber ? Outcome.STORED : Outcome.GAP' 'Outcome.STORED'
add_mutation kafka_sequence_does_not_wrap KafkaBatch \
  '((sequence - base) << 1) >> 1' 'sequence - base'
add_mutation kafka_epoch_does_not_fence KafkaRelay \
  'batch.epoch() < stream.epoch()' 'false'
add_mutation kafka_continues_unknown_stream_anywhere KafkaRelay \
  'batch.sequence() != 0 && !batch.isOldest()' 'false'
add_mutation kafka_streams_are_not_logged KafkaStreamTable \
  'return !changedKeys.isEmpty();' 'return false;'
add_mutation kafka_gap_is_final_at_once RelayLane \
  '} else if (batch.isOldest()) {' '} else if (true) {'
add_mutation relay_forwards_before_durable RelayOutbox \
  'Runnable finishEmptyRequests =' 'forwardBatches.run(); Runnable finishEmptyRequests ='
add_mutation relay_answers_before_durable RelayAdmission \
  'Cancellable wait =' 'action.run(); Cancellable wait ='
add_mutation sink_exposes_before_durable SinkPartition \
  'return new CheckpointSection(' 'commitRecords(endOffset, rolledOffset); if (true) return new CheckpointSection(FORMAT.encode(section)); return new CheckpointSection('
add_mutation sink_trusts_unwritten_block SinkPartition \
  'long rolledOffset = writer.getDurableOffset();' 'long rolledOffset = sealedOffset;'
add_mutation snapshot_omits_sink_tail SinkPartition \
  'isSnapshotDue ? rolledOffset :' ''
add_mutation cursor_history_is_ignored SinkReadService \
  'historyId.orElse(expectedId) != expectedId' 'false'
add_mutation rollback_is_ignored DiskClaim \
  'long seenStartCount =' 'if (true) return Optional.empty(); long seenStartCount ='
add_mutation foreign_cluster_is_accepted ProcessIdentity \
  'boolean isForeign =' 'boolean isForeign = false &&'

add_mutation group_accepts_superseded_commit ReaderGroup \
  'if (index < 0) {' 'if (index < 0) { if (true) continue;'
add_mutation group_commits_before_the_caller AsyncGroupReader \
  'isIdle ? readers.listPositionsBefore(List.of()) : List.of()' 'readers.listPositionsBefore(List.of())'
add_mutation group_joins_unequal_cursors RangeCursors \
  '&& !isEqual' '&& false'
add_mutation group_commit_is_not_stored GroupTable \
  'changedIds.add(before.id());' ''
add_mutation group_member_keeps_dead_leases ReaderGroup \
  'contact.silentMillis >= member.timeoutMillis' 'false'

use_cluster_seeds --jobs CHANNEL_TYPES --faults REPARTITION
add_mutation merge_keeps_highest_producer_position ProducerImport \
  '.min(Comparator' '.max(Comparator'
add_mutation merge_omits_producer_subranges ProducerImport \
  'InheritedPositions(subranges,' 'InheritedPositions(List.of(),'

use_cluster_seeds --jobs CHANNEL_TYPES --faults RANGE_CHANGES
add_mutation producer_resends_what_a_child_inherited ProducerSequence \
  '    stored.addResponse(stream.range, grant);' ''
add_mutation relay_resends_what_a_child_inherited RelayQueues \
  'each.sequence() >= stored.getValue(each.routingHash()).sequence()' 'true'
add_mutation relay_drops_a_replaced_queue RelayQueues \
  'discarded.forEach(queue -> records.addAll(queue.listRecords()));' ''
add_mutation reader_begins_children_early GenerationScan \
  'blockedHashes.hasValue(range, isBlocked -> isBlocked)' 'false'
add_mutation closed_parent_is_final_at_once SinkReadService \
  'private boolean isFinal;' 'private boolean isFinal = true;'
add_mutation cursor_keeps_finished_partitions ReadPositions \
  'if (!isImplied) {' 'if (true) {'
add_mutation mixed_partition_has_two_readers KeySelection \
  'foreign.flip(0, hashes.length);' 'foreign.clear();'
add_mutation partition_readers_share_a_key KeySelection \
  'case HASHED -> attributes::getHash;' 'case HASHED -> index -> spreadOffset(range, chunk.firstOffset() + index);'
add_mutation child_omits_bookmarks BookmarkPlugin \
  '.limit(1)' '.limit(0)'
add_mutation sealed_range_with_records_is_deleted SealedTask \
  'partition.getHistory().getDeletedOffset() >= partition.getCommittedOffset()' 'true'
add_mutation shared_runs_are_trimmed SharedRunTrimmer \
  'answer.join().firstIndexes().getOrDefault(id, Long.MAX_VALUE)' 'Long.MAX_VALUE'
add_mutation backup_omits_sealed_logs JobCutter \
  'return job.listTasksWithLogs().stream()' 'return job.listTasks().stream()'

add_mutation forwarded_hash_is_the_senders_first OrderHashes \
  'return () -> hashActiveKey(invocation);' 'return () -> (int) invocation.hashRange.start();'
add_mutation forwarded_records_are_rerouted_anywhere SuffixSplitter \
  'receivers.selectIndex(inspector.computeRoutingHash(record))' 'firstSuccessorIndex'

use_cluster_seeds --jobs CHANNEL_TYPES --faults AUTO_PARTITIONS
add_mutation policy_merges_across_initial_boundaries RangePolicy \
  '&& !load.startsAtInitialBoundary(second.entry())' ''
add_mutation policy_changes_fixed_stages AutoPartitioner \
  ': plan.listAutomaticChains()' ': plan.chains()'

use_cluster_seeds --jobs CHANNEL_TYPES --faults 'KILL,PAUSE,PARTITION,ISOLATION,SLOW_DISK,POWER_LOSS_EVERYWHERE'
add_mutation query_skips_confirmation QueryGate \
  'if (checkpointLog.isEmpty()) {' 'if (true) {'
add_mutation query_uses_old_version DurableReader \
  '.getNumber() <= store.getLog()' '.getNumber() < store.getLog()'
add_mutation query_mixes_versions SectionUndo \
  'if (cells.get(cellIndex) != UNSAVED_CELL) {' 'if (false) {'

use_cluster_seeds --jobs GENERATED
add_mutation query_ignores_large_collections DurableReader \
  '(changeMask & (1L << index)) != 0' 'false'
add_mutation query_ignores_stored_keys DurableReader \
  'store.cache.loadStoredKey(key)' '-1'
add_mutation failed_invocation_keeps_state DeadLetterGuard \
  'store.rollBackTransaction();' 'store.commitTransaction();'
add_mutation failed_invocation_keeps_output DeadLetterGuard \
  'emissions.subList(firstEmission, emissions.size()).clear();' ''
add_mutation rollback_omits_rows KeyedStore \
  'System.arraycopy(savedFields, 0, rows, start, savedFields.length)' '{}'
add_mutation rollback_omits_timers TimerColumn \
  'queue.put(slot, previousDeadline)' '{}'
add_mutation checkpoint_omits_cancelled_timers TimerColumn \
  $'beginChange();\n      queue.remove' 'if (store.isInTransaction()) beginChange(); queue.remove'
add_mutation checkpoint_omits_overwritten_values ValueColumn \
  'markChanged(store.currentSlot);' ''
add_mutation checkpoint_omits_collections CollectionColumn \
  'markChanged(store.currentSlot);' ''
add_mutation ordered_map_clear_omits_last_position OrderedMap \
  'column.clear();' 'column.removeRange(Long.MIN_VALUE, Long.MAX_VALUE - 1);'
add_mutation update_after_flush_is_partial SectionWriter \
  '!loggedSlots.contains(slot) &&' 'false &&'
add_mutation flush_omits_deleted_keys KeyFlusher \
  'StoredKeys.writeEntry(writer, ColumnIds.HEAD, StoredKeys.NO_SCHEMA, NO_SUBKEY, null);' ''
add_mutation flush_omits_range_deletions StoredKeys \
  'writer.deleteRange(columnId,' 'if (false) writer.deleteRange(columnId,'
add_mutation dirty_keys_are_evicted KeyCache \
  'return !dirtySlots.get(slot)' 'return true'
add_mutation manifest_precedes_its_flush StateLog \
  'isManifestDue() || (flags != 0 && passFlushBytes == 0)' 'isManifestDue() || (flags != 0 && (lastFlushNumber = 0) == 0)'
add_mutation checkpoint_omits_appended_entries AppendedEntries \
  'unloggedBytes += end - openEnd;' ''
add_mutation flush_omits_appended_removals LargeCollection \
  'listUnflushedRanges(), appended, removals)' 'listUnflushedRanges(), appended, null)'
add_mutation checkpoint_omits_appended_removals LargeCollection \
  'removals.hasUpdate(isFull) ? removals : null' 'false ? removals : null'
add_mutation checkpoint_omits_batch_deltas BatchRows \
  'encoder.writeRaw(deltas.getArray(), 0, deltas.getLength());' ''
add_mutation filter_omits_subkeys RunEncoder \
  'addFingerprint(KeyFilter.computeFingerprint(keyFingerprint, position));' ''
add_mutation record_overtakes_deferred_key StageInput \
  '!deferred.hasKeyHash(keyHash)' 'true'
add_mutation checkpoint_omits_deferred_records DeferredRecords \
  'boolean hasRecords = recordCount > 0;' 'boolean hasRecords = false;'
add_mutation split_loses_key_at_first_hash RunSharing \
  'if (writer != null) {' 'if (false) {'
add_mutation restore_omits_timer_index TimerIndex \
  'hasEntries ? Long.MIN_VALUE : NONE' 'NONE'
add_mutation deduplication_forgets_early HorizonDeduplicator \
  'removeBefore(newMinMillis)' 'removeBefore(newMinMillis + 1)'
add_mutation migration_keeps_row_order SchemaResolver \
  '.map(newIndexes::indexOf)' ''
add_mutation migration_omits_timers StateMigration \
  '.flatMap(stage -> stage.findState(' '.filter(stage -> state.kind() != StateSpec.Kind.TIMER).flatMap(stage -> stage.findState('

add_mutation call_precedes_its_checkpoint AsyncCalls \
  'call.sectionNumber > store.getLog().getDurableSectionCount()' 'false'
add_mutation restore_omits_calls AsyncCalls \
  'runner.runCallback(operator::reloadCalls);' ''
add_mutation result_overtakes_earlier_call AsyncCalls \
  'equals(requireNonNull(callsByKey.get(key)).getFirst())' 'requireNonNull(callsByKey.get(key)).remove(this) && callsByKey.get(key).offerFirst(this)'

use_cluster_seeds --jobs EVENT_TIME
add_mutation mark_overtakes_calls AsyncCalls \
  'callCountsByTime.isEmpty() ?' 'true ?'
add_mutation mark_ignores_slow_senders SenderMarks \
  'return millis;' 'for (Sender sender : routedSenders) millis = Math.max(millis, sender.markMillis); return millis;'
add_mutation mark_overtakes_timers MarkTracker \
  'hasDueTimer ? getTimerOutputMillis(vertex) :' ''
add_mutation mark_overtakes_interval_join MarkVertex \
  'stage.windows().map(WindowSpec::getOutputDelayMillis).orElse(0L)' '0'
add_mutation expiry_ignores_later_put ExpiringMap \
  'writeMillis > queuedMillis' 'false'
add_mutation checkpoint_omits_marks SenderMarks \
  'writer.writeEntry(channelName, mark.sender(), sender.markMillis);' ''
use_cluster_seeds --jobs EVENT_TIME --faults POWER_LOSS_EVERYWHERE
add_mutation restore_omits_broadcast_rows SectionReader \
  'boolean isForeign = ' 'boolean isForeign = (dev.gtflow.runtime.state.format.ReservedKeys.isReplicated(key) && !key.equals(dev.gtflow.runtime.state.format.ReservedKeys.TASK_STATE)) || '
use_cluster_seeds --jobs EVENT_TIME --faults REPARTITION
add_mutation import_omits_broadcast_rows RunImport \
  'ReservedKeys::isReplicated' 'ReservedKeys.TASK_STATE::equals'
use_cluster_seeds --jobs EVENT_TIME --faults CODE_CHANGE
add_mutation migration_omits_broadcast_rows StateMigration \
  '.skip(1)' '.skip(2)'
add_mutation load_omits_conversion Conversions \
  'schemaNumber == steps.size()' 'true'

use_cluster_seeds --jobs GENERATED --faults CODE_CHANGE
add_mutation query_fails_during_import Task \
  'throw TaskErrors.createUnavailableError(spec.id(), "is being reconfigured");' 'throw createNotProcessingError();'
use_cluster_seeds --jobs EVENT_TIME
add_mutation query_of_event_time_uses_old_version DurableReader \
  '.getNumber() <= store.getLog()' '.getNumber() < store.getLog()'
use_cluster_seeds --jobs CHAINED
add_mutation query_of_consumer_uses_old_version DurableReader \
  '.getNumber() <= store.getLog()' '.getNumber() < store.getLog()'

use_cluster_seeds --jobs CHANNEL_TYPES --faults WORKER_DEPARTURE
add_mutation departing_worker_stays_listed Node \
  'control.getNodeCatalog().removeNode(settings.control().nodeId())' 'CompletableFuture.completedFuture(null)'
add_mutation idle_task_is_a_bottleneck TaskBottleneck \
  'time.computeOccupiedPermille() >= SATURATED_PERMILLE' 'true'

use_cluster_seeds --faults SCOPED_TOKENS
add_mutation isolated_node_accepts_tokens TokenService \
  '> current.expiryNanos()' '< 0'

use_cluster_seeds --faults RANGE_CHANGES
add_mutation range_sender_reroutes_from_last_acknowledgment LinkSender \
  'return state == State.FINAL;' 'return true;'
add_mutation range_child_releases_at_once OutboundChannel \
  'channel.isOrdered() && !ancestorsDelivered.isDone()' 'false'
add_mutation range_child_imports_before_final_checkpoint StateTransfer \
  'request.purpose() == Purpose.FINAL_STATE' 'false'
add_mutation range_closed_parent_takes_input Task \
  'chain.isPresent() && !isClosed() &&' 'chain.isPresent() &&'
use_cluster_seeds --jobs EVENT_TIME --faults RANGE_CHANGES
add_mutation range_mark_is_not_repeated MarkTracker \
  'getVertex(channel.fromStage()).hasSentMark = false;' ''

use_cluster_seeds --jobs CHAINED --faults 'RANGE_CHANGES,SLOW_STAGES,POWER_LOSS_EVERYWHERE,SLOW_DISK,FLUSH_AND_READ'
add_mutation chained_retention_ignores_hold SinkReadService \
  'Math.min(offset, expiry.holds().findHeldOffset(owner.getTaskId()))' 'offset'
add_mutation chained_child_forgets_cursor SourcePositions \
  'new Position(part, position.cursor(),' 'new Position(part, Optional.empty(),'
add_mutation chained_join_ignores_positions RangeCursors \
  '&& !isEqual' '&& false'
add_mutation chained_key_selector_is_ignored RecordSelector \
  'computeKeyHash(record, fetched.range())' 'fetched.spreadRecord(index)'
add_mutation chained_mark_of_fastest_partition JobReader \
  '.min()' '.max()'
add_mutation chained_mark_needs_a_record SinkPartition \
  'markMillis > checkpointedMarkMillis' 'false'
use_cluster_seeds --jobs CHAINED --faults FLUSH_AND_READ
add_mutation chained_flush_omits_upstream LinkGuard \
  'upstream.state() == JobState.STOPPED' 'true'

# Few seeds fail a consumer inside a shared chunk, or stall its checkpoints for a retention's interval.
use_tests simulation ChainedClusterTest
add_mutation chained_partial_chunk_counts_own_records RangeInput \
  'selection.indexes().applyAsInt(processedCount)' 'processedCount'
add_mutation chained_hold_follows_processed_records SourcePositions \
  'return durablePositions;' 'return encodePositions();'

# Few seeds fail a child in its first milliseconds, and none suspends a sender.
use_tests simulation RangeChangeTest
add_mutation range_child_imports_again StateLoader \
  'hasSnapshot ? replayLog(log)' 'false ? replayLog(log)'
add_mutation range_parent_ends_before_rerouting OutboundChannel \
  'latestMap.version() >= version && partitions.stream().noneMatch(receiverMap::mayUse)' 'true'

# Few seeds reroute a mark, a broadcast row or an unkeyed event.
use_tests runtime SuffixSplitterTest
add_mutation range_rerouting_keeps_marks SuffixSplitter \
  '!inspector.isMark(record)' 'true'
add_mutation range_unkeyed_records_follow_later_marks SuffixSplitter \
  'firstSuccessorIndex + chunkCount % successorCount' '0'
add_mutation range_broadcast_is_not_rerouted SuffixSplitter \
  'case BROADCAST -> broadcastIndexes;' 'case BROADCAST -> new int[0];'

# A cluster's seeds seldom fail a task while its input is queued; the channel simulation's do.
use_tests runtime ChannelFaultTest
add_mutation channel_checkpoints_queued_input LinkReceiver \
  'return received - queuedBytes;' 'return received;'

# In a cluster's seeds, a task that is migrated in place seldom has a tail.
use_tests runtime InPlaceMigrationTest
add_mutation migration_omits_tail InPlaceMigration \
  'source.getLog().flushKeys();' ''

# A superseded client stops at its probe, so its claim arrives only if it was paused between the two.
use_tests runtime ProducerProtocolTest ClientFaultTest
add_mutation producer_epoch_is_ignored ProducerRegistrar \
  'request.instanceId() != entry.registration.instanceId()' 'false'
add_mutation older_producer_epoch_is_granted ProducerRegistrar \
  'request.producerEpoch() > entry' 'request.producerEpoch() != entry'
add_mutation checkpoint_in_batch_skips_its_rest SourceReceiver \
  'batch.end().withSequence(skipSequences(recordCount))' 'batch.end()'
add_mutation stream_checksum_is_ignored StreamVerifier \
  'actualChecksum != storedChecksum' 'false'
add_mutation token_coverage_is_ignored ProducerSequence \
  'storedSequence < piece.value()' 'false'

# No seed's reader falls behind the retention, trims, continues in a restored job, or shares a changing partition without keys.
use_tests simulation RangeReaderTest RangeLeftoverTest SinkKeyTest ReaderGroupTest
add_mutation deleted_range_hides_a_gap ReadPositions \
  'offset != ReadRequest.EARLIEST && offset < deleted.endOffset()' 'false'
add_mutation rewound_cursor_keeps_children Frontier \
  'if (!isBlocked) {' 'if (true) {'
add_mutation trim_ignores_other_readers SinkTrimmer \
  '.min(Comparator' '.max(Comparator'
add_mutation restored_cursor_trusts_empty_children RestoredCursors \
  'if (cursor.offsets().getOrDefault(task, 0L) > 0) {' 'if (true) {'
add_mutation group_slices_change_generations_alone SliceReaders \
  'other.generationId() >= task.groupId()' 'true'
add_mutation group_slice_skips_uncommitted_keyless_records SliceReaders \
  'position.getOffset(task) >= endOffset' 'true'
add_mutation group_slice_takes_keyless_records_early SliceReaders \
  'position.hasBegun(task, range)' 'true'
add_mutation group_revokes_busy_member ReaderGroup \
  'request.mode() == SyncMember.Mode.IDLE &&' ''
add_mutation group_member_ends_beside_a_dead_one ReaderGroup \
  'getContact(other).lastNumber > joinNumber' 'true'
add_mutation keys_change_readers_silently AsyncReader \
  '&& !selection.acceptsDisorder()' '&& false'

# Epochs and retransmissions hide these from a cluster's seeds.
use_tests simulation OverlayTest
add_mutation overlay_keeps_superseded_processes Overlay \
  '!cells.isCurrent(view)' 'cells.getCellCount() == 0'
add_mutation overlay_accepts_other_history Overlay \
  'bundle.historyId() != links.getHistoryId()' 'false'
add_mutation overlay_does_not_reroute Overlay \
  'routeFrames(frames, link.getNeighbor().startId(), 0, null)' '{}'
add_mutation receipt_covers_held_frames Link \
  'Math.min(receipt, source.getHeldSequence() - 1)' 'receipt'
add_mutation unconnected_relay_is_used Link \
  'lastReceipt > 0 && isNeighborReady' 'lastReceipt > 0'
add_mutation late_shards_are_not_held WriteQueue \
  'isWave ? idleNanos : Math.max(idleNanos, deadlineNanos)' 'idleNanos'
add_mutation overlay_timeout_is_fixed ReceiptTimeouts \
  '4 * meanExcessNanos' '0'

# These need a service that is slow or down for longer than in any seed.
use_tests simulation AsyncCallTest
add_mutation idle_timer_ignores_pending_work AsyncCalls \
  'if (!isLoaded || !hasFinishedThrough(0)) {' 'if (true) return Long.MAX_VALUE; if (false) {'
add_mutation flush_ignores_pending_work ChainCalls \
  '!calls.hasFinishedThrough(lastSequence)' 'false'
add_mutation drain_ignores_pending_work ChainDriver \
  'loop.nowNanos() - lastOpenNanos < MAX_CALL_DRAIN_NANOS' 'false'
add_mutation queue_of_pending_work_is_unbounded AsyncCalls \
  'pending.size() < pendingLimit &&' ''

use_tests storage LogTest
add_mutation earlier_entry_confirms_ownership ConfirmationDeferrer \
  'entryIndex < durableIndex' 'entryIndex <= durableIndex'

# Few seeds lose a checkpoint that was in flight during a query.
use_tests simulation QueryRollbackTest
add_mutation query_returns_uncommitted_state DurableReader \
  'if (canUndo && oldest == null) {' 'if (true) {'
