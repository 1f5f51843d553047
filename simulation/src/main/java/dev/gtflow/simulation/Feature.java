package dev.gtflow.simulation;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What a large batch of seeds must reach, besides every fault and kind of job. A feature that names
 * a method is reached when a simulated process calls it; {@link SeedRun} records the others.
 */
enum Feature {
  MANY_KEYS,
  WIDE_STRIPE,
  DISK_READ_LATENCY,
  BACKUP_RESTORE,
  HUNDREDS_OF_RANGE_CHANGES,
  REVOKED_TOKEN,
  KEY_LOAD("runtime.state.KeyCache#loadHead"),
  KEY_EVICTION("runtime.state.KeyEvictor#evictKeys"),
  RUN_COMPACTION("runtime.run.compaction.Compaction#finishRun"),
  BLOCKING_READ("runtime.task.RunPort#await"),
  DEFERRED_RECORD("runtime.chain.DeferredRecords#addRecord"),
  DIRECT_READ("storage.log.DirectRangeReader#endRead"),
  APPENDED_ENTRIES("runtime.collection.AppendedEntries#readUpdate"),
  COLLECTION_FLUSH("runtime.collection.LargeCollection#flushEntries"),
  TIMER_INDEX_READ("runtime.state.TimerIndex#consumeEntries"),
  RUN_IMPORT("runtime.state.RunImport#importEntries"),
  ORDERED_MAP("runtime.state.OrderedMap#removeRange"),
  ENTRY_EXPIRY("api.library.ExpiringMap#expireOrRequeue"),
  HORIZON_DEDUPLICATION("api.internal.operator.HorizonDeduplicator#process"),
  RUN_SHARING("runtime.state.RunSharing#copyTaskKeys"),
  RUN_SWEEP("runtime.run.compaction.CompactionPolicy#recordSweep"),
  PAGE_REBUILD("storage.log.StripedRangeReader#rebuildPart"),
  STATE_IMPORT("runtime.restore.StateImport#importPartition"),
  PARENT_IMPORT("runtime.restore.StateImport#importParents"),
  REROUTED_RECORDS("runtime.channel.OutboundChannel#appendRerouted"),
  AUTOMATIC_SPLIT("server.scaling.RangePolicy#createSplit"),
  AUTOMATIC_MERGE("server.scaling.RangePolicy#createMerge"),
  STATE_MIGRATION("runtime.evolution.StateMigration#copyKeys"),
  MIGRATION_IN_PLACE("runtime.state.StateLog#inheritUnstoredRuns"),
  MIGRATION_CHECK("runtime.state.BackgroundCheck#checkBatches"),
  APPENDED_REMOVAL("runtime.collection.FlushWriter#writeRemoval"),
  LIST_PAGE_READ("runtime.run.read.Lookup#tryAdvance"),
  BATCH_ROW("runtime.state.table.BatchRows#getFieldOffset"),
  CONVERSION_ON_LOAD("runtime.state.format.Conversions#addChange"),
  EARLY_TICK("runtime.host.TickSchedule#getEarlyDelayNanos"),
  RELAYED_FRAME("protocol.overlay.Overlay#forwardFrame"),
  RELAYED_MULTICAST("protocol.overlay.Overlay#splitMulticast"),
  RELAY_TIMEOUT("protocol.overlay.Overlay#handleTimeout"),
  CONTENDED_NODE("control.metadata.HealthTable#setContendedNodeIds"),
  RELAY_DETOUR("protocol.overlay.RelaySelector#findDetour"),
  PRODUCER_IMPORT("runtime.source.ProducerImport$MergedRow#toRow"),
  KAFKA_BATCH("server.relay.KafkaStream#appendBatch"),
  KAFKA_EPOCH("server.relay.KafkaStream#startEpoch"),
  KAFKA_BINARY_RECORD("kafka.BatchDecoder#addBinaryRecord"),
  DEAD_LETTER("runtime.chain.DeadLetterGuard#createDeadLetter"),
  TIMER("simulation.jobs.Deferrer#onTimer"),
  IDLE_TIMER("api.library.WindowOperator#closeIdleWindow"),
  STATE_EXPIRY("api.library.ExpiringContext#expireKey"),
  DEDUPLICATION("api.internal.operator.DeduplicateOperator#process"),
  REORDERING("api.internal.operator.ReorderOperator#process"),
  LOOKUP_JOIN("api.internal.operator.LookupJoinOperator#processFirst"),
  EVENT_TIME_WINDOW("api.internal.eventtime.EventWindowOperator#process"),
  EVENT_TIME_SESSION("api.internal.eventtime.OrderedOperators$SessionAggregator#process"),
  INTERVAL_JOIN("api.internal.eventtime.IntervalJoinOperator#emitResults"),
  EVENT_TIME_DEDUPLICATION("api.internal.eventtime.OrderedOperators$Deduplicator#process"),
  BINARY_SOURCE("api.format.BinaryFormat#decodeRecord"),
  ASYNC_CALL("runtime.chain.AsyncCalls#tryEmitResult"),
  ASYNC_RETRY("runtime.chain.CallAttempts#computeBackoffNanos"),
  ASYNC_RESTORE("api.internal.async.AsyncOperator#reloadCalls"),
  CHAINED_KEY_SELECTOR("server.upstream.RecordSelector#computeKeyHash"),
  CHAINED_PARTIAL_CHUNK("client.FetchedChunk#createCursorAfter"),
  CHAINED_IMPORT("server.upstream.SourcePositions#importPosition"),
  CHAINED_JOIN("server.upstream.PositionJoiner#hasOwnCursor"),
  CHAINED_HOLD("server.upstream.ConsumerProgress#findNextOffset"),
  GROUP_COMMIT("server.group.ReaderGroup#tryCommit"),
  GROUP_SLICE_JOIN("client.RangeCursors#joinCursors"),
  GROUP_SUPERSEDED("protocol.group.GroupErrors#createSupersededError"),
  QUERY_UNDO("runtime.state.SectionUndo#swapContent"),
  QUERY_PAGE_LOAD("runtime.run.read.BackgroundReads#loadMissedPages"),
  BOTTLENECK("server.status.BottleneckFinder#createBottleneck"),
  WORKER_REMOVAL("server.Node#leaveCluster"),
  BROADCAST_TABLE("runtime.chain.BroadcastRows#storeRow");

  /** Features that some run of a large batch must reach together. */
  static final List<Set<Feature>> COMBINATIONS =
      List.of(
          Set.of(BLOCKING_READ, DISK_READ_LATENCY),
          Set.of(DIRECT_READ, DISK_READ_LATENCY, APPENDED_ENTRIES, RUN_SWEEP),
          Set.of(BLOCKING_READ, STATE_MIGRATION),
          Set.of(DEFERRED_RECORD, COLLECTION_FLUSH, PARENT_IMPORT, DEAD_LETTER),
          Set.of(BLOCKING_READ, STATE_IMPORT, DEAD_LETTER),
          Set.of(RUN_SHARING, TIMER_INDEX_READ, PAGE_REBUILD),
          Set.of(BLOCKING_READ, BACKUP_RESTORE),
          Set.of(RELAYED_FRAME, KEY_EVICTION, RUN_COMPACTION, BLOCKING_READ, PRODUCER_IMPORT),
          Set.of(RELAYED_FRAME, RUN_SHARING, PRODUCER_IMPORT, BACKUP_RESTORE),
          Set.of(WIDE_STRIPE, RELAYED_FRAME, BLOCKING_READ),
          Set.of(RELAYED_MULTICAST, RELAY_TIMEOUT),
          Set.of(KAFKA_EPOCH, PARENT_IMPORT, BACKUP_RESTORE),
          Set.of(KAFKA_BINARY_RECORD, EVENT_TIME_WINDOW, PARENT_IMPORT),
          Set.of(EARLY_TICK, RELAYED_FRAME, RUN_COMPACTION),
          Set.of(ASYNC_RESTORE, STATE_IMPORT, EVENT_TIME_WINDOW),
          Set.of(HUNDREDS_OF_RANGE_CHANGES, RUN_SHARING, REROUTED_RECORDS),
          Set.of(HUNDREDS_OF_RANGE_CHANGES, BACKUP_RESTORE, STATE_MIGRATION),
          Set.of(AUTOMATIC_SPLIT, AUTOMATIC_MERGE, REROUTED_RECORDS),
          Set.of(PARENT_IMPORT, BACKUP_RESTORE, STATE_MIGRATION),
          Set.of(PARENT_IMPORT, BROADCAST_TABLE, REROUTED_RECORDS),
          Set.of(PARENT_IMPORT, IDLE_TIMER, DEAD_LETTER),
          Set.of(CHAINED_IMPORT, CHAINED_PARTIAL_CHUNK, PARENT_IMPORT, STATE_MIGRATION),
          Set.of(CHAINED_IMPORT, BACKUP_RESTORE),
          Set.of(GROUP_SUPERSEDED, GROUP_SLICE_JOIN, PARENT_IMPORT),
          Set.of(GROUP_SUPERSEDED, STATE_IMPORT),
          Set.of(QUERY_UNDO, PARENT_IMPORT, STATE_MIGRATION),
          Set.of(QUERY_PAGE_LOAD, KEY_EVICTION, RUN_SHARING),
          Set.of(BROADCAST_TABLE, STATE_MIGRATION));

  /** A method of any signature. */
  record Method(String className, String name) {}

  private final String methodReference;

  Feature() {
    this("");
  }

  /** {@code methodReference} has the form {@code CLASS#METHOD}, below the package dev.gtflow. */
  Feature(String methodReference) {
    this.methodReference = methodReference;
  }

  Optional<Method> findMethod() {
    int separatorIndex = methodReference.indexOf('#');
    return separatorIndex < 0
        ? Optional.empty()
        : Optional.of(
            new Method(
                "dev.gtflow." + methodReference.substring(0, separatorIndex),
                methodReference.substring(separatorIndex + 1)));
  }
}
