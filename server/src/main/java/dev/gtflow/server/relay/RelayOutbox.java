package dev.gtflow.server.relay;

import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.RangeSequence;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.source.SectionFormat;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The records that a relay has accepted for one source. It numbers them in a stream of its own,
 * checkpoints the hash ranges of each request, and then forwards them. The records themselves are
 * not logged, since their clients keep them.
 */
final class RelayOutbox implements CheckpointParticipant {

  /** The source's tasks have a tick of their own, so records wait only for this part of one. */
  private static final int CHECKPOINTS_PER_TICK = 6;

  /**
   * The section of format level 4.
   *
   * @param legacyBitmaps all that remain
   */
  record Section(
      OpenRequests.Section requests, Map<String, LegacyTransfers.MissingRecords> legacyBitmaps) {}

  private final TaskContext context;
  private final JobEndpoints.Endpoint source;
  private final ClusterConnection connection;
  private final LegacyRelayState legacyState;

  private final LegacyTransfers legacyTransfers = new LegacyTransfers();
  private final OpenRequests requests;
  private final RelayQueues queues;
  private CompletableFuture<?> legacyCall = CompletableFuture.completedFuture(null);
  private Runnable capacityListener = () -> {};
  private Runnable rangeListener = () -> {};

  private boolean isCheckpointScheduled;
  private boolean isChanged;
  private boolean isFlushDue;
  private boolean isSnapshotDue;

  RelayOutbox(
      TaskContext context,
      JobEndpoints.Endpoint source,
      ClusterConnection connection,
      LegacyRelayState legacyState,
      OpenRequests requests,
      MemoryBudget memory) {
    this.context = context;
    this.source = source;
    this.connection = connection;
    this.legacyState = legacyState;
    this.requests = requests;
    queues =
        new RelayQueues(
            context,
            source.getCurrentGeneration().groupId(),
            requests,
            memory,
            new QueueListener());
  }

  RelayQueues getQueues() {
    return queues;
  }

  /** Resolves the restored requests. The listeners are those of {@link RelayQueues.Listener}. */
  void startForwarding(Runnable onCapacity, Runnable onNewRanges) {
    capacityListener = onCapacity;
    rangeListener = onNewRanges;
    EventLoop taskLoop = context.getLoop();
    queues.startForwarding(connection, source.name());
    if (legacyState.hasRecords()) {
      legacyCall = legacyState.sendRecords(context, connection);
      Futures.onCompletion(
          legacyCall,
          (unused, cause) ->
              taskLoop.execute(() -> finishConversion(cause, legacyState::discardRecords)));
    } else if (legacyTransfers.hasTransfers()) {
      CompletableFuture<List<InheritedPositions.Counted>> fetch =
          legacyTransfers.fetchPositions(context, connection, source);
      legacyCall = fetch;
      Futures.onCompletion(
          fetch,
          (positions, cause) ->
              taskLoop.execute(
                  () ->
                      finishConversion(
                          cause, () -> legacyTransfers.convertTransfers(positions, requests))));
    } else if (!legacyTransfers.isConverted()) {
      legacyTransfers.convertTransfers(List.of(), requests);
    }
  }

  /** Returns whether records can be added and awaited. */
  boolean isOpen() {
    return !legacyState.hasRecords() && legacyTransfers.isConverted();
  }

  /** Gives records their routing hashes, which for unkeyed ones follow from their numbers. */
  RecordBuffer routeRecords(String producerId, long sequence, List<Bytes> records) {
    RecordBuffer buffer =
        RecordBuffer.indexRecords(
            source.keyRule(), records.size() == 1 ? records.get(0) : Bytes.concatenate(records));
    buffer.setFirstSequence(sequence);
    if (source.keyRule().kind() == SourceKeyRule.Kind.NONE) {
      buffer.assignRoutingHashes(producerId.hashCode());
    }
    return buffer;
  }

  /**
   * Accepts those of {@code records} that are missing or new. No missing record precedes them.
   *
   * @param acceptedCount the number of the first new record
   */
  void addRecords(String producerId, RecordBuffer records, long acceptedCount) {
    RecordSet missing =
        requests
            .findMissingRecords(producerId)
            .orElse(new RecordSet(acceptedCount, acceptedCount, List.of()));
    long endSequence = records.getSequence(records.getRecordCount());
    if (endSequence <= missing.firstSequence()) {
      return;
    }
    if (missing.isEmpty() && records.getSequence(0) == acceptedCount) {
      addNewRecords(producerId, records);
      return;
    }
    // A range without missing records starts with the new ones.
    RangeTable<Long> starts = missing.toTable();
    starts.updateValues(HashRange.FULL, start -> Math.min(start, acceptedCount));
    LongPredicate wasStored = legacyTransfers.createStoredTest(producerId);
    long relayOffset = requests.getNextRelaySequence() - missing.firstSequence();
    BitSet acceptedIndexes = new BitSet(records.getRecordCount());
    BitSet rangeIndexes = new BitSet();
    for (int index = (int) (missing.firstSequence() - records.getSequence(0));
        index < records.getRecordCount();
        index++) {
      long sequence = records.getSequence(index);
      int routingHash = records.getRoutingHash(index);
      if (sequence >= acceptedCount
          || (sequence < missing.endSequence()
              && sequence >= starts.getValue(routingHash)
              && !wasStored.test(sequence))) {
        acceptedIndexes.set(index);
        rangeIndexes.set(queues.selectIndex(routingHash));
      }
    }
    rangeIndexes.flip(0, queues.getRangeCount());
    queues
        .listRanges(rangeIndexes)
        .forEach(range -> starts.updateValues(range, unused -> RecordSet.NO_RECORDS));
    OpenRequests.Progress request =
        requests.addRequest(
            producerId,
            new RecordSet(missing.firstSequence(), endSequence, List.of()).withStarts(starts),
            acceptedIndexes.isEmpty());
    queues.addRecords(records, acceptedIndexes, relayOffset, request);
    scheduleCheckpoint();
  }

  /** The usual case, which needs no test of each record. */
  private void addNewRecords(String producerId, RecordBuffer records) {
    long firstSequence = records.getSequence(0);
    long relayOffset = requests.getNextRelaySequence() - firstSequence;
    List<RangeSequence> starts = new ArrayList<>();
    for (HashRange range : queues.listRanges(queues.selectIndexes(records))) {
      starts.add(new RangeSequence(range, firstSequence));
    }
    BitSet indexes = new BitSet(records.getRecordCount());
    indexes.set(0, records.getRecordCount());
    RecordSet added =
        new RecordSet(firstSequence, firstSequence + records.getRecordCount(), starts);
    queues.addRecords(
        records,
        indexes,
        relayOffset,
        requests.addRequest(producerId, added, /* isEmpty= */ false));
    scheduleCheckpoint();
  }

  /** Stops waiting for the producer's missing records below {@code endSequence}. */
  void abandonRecords(String producerId, long endSequence) {
    long firstSequence =
        requests.findMissingRecords(producerId).map(RecordSet::firstSequence).orElse(endSequence);
    if (firstSequence < endSequence) {
      requests.addRequest(
          producerId, new RecordSet(firstSequence, endSequence, List.of()), /* isEmpty= */ true);
      scheduleCheckpoint();
    }
  }

  /** Has this task and then the source's tasks checkpoint the accepted records at once. */
  void flushRecords() {
    isFlushDue = true;
    context.requestCheckpoint();
  }

  void close() {
    CompletableFuture<?> send = legacyCall;
    connection.getLoop().execute(() -> send.cancel(false));
    queues.close(connection.getLoop());
  }

  @Override
  public boolean hasChanges() {
    return isChanged || requests.hasChanges();
  }

  @Override
  public CheckpointSection writeSection() {
    boolean isSnapshot = isSnapshotDue;
    isSnapshotDue = false;
    isChanged = false;
    boolean isFlush = isFlushDue;
    isFlushDue = false;
    if (legacyState.hasRecords()) {
      return new CheckpointSection(legacyState.encodeRecords(), () -> {});
    }
    if (!legacyTransfers.isConverted()) {
      return new CheckpointSection(
          SectionFormat.encode(
              LegacyTransfers.Section.class, legacyTransfers.createSnapshot(), FormatLevel.V3),
          () -> {});
    }
    Runnable forwardBatches = queues.takeNewBatches(isFlush);
    Runnable finishEmptyRequests = requests.takeDurabilityAction();
    return new CheckpointSection(
        SectionFormat.encode(
            Section.class,
            new Section(requests.takeSection(isSnapshot), legacyTransfers.retainBitmaps(requests)),
            context.getFeatureLevel()),
        () -> {
          forwardBatches.run();
          finishEmptyRequests.run();
          capacityListener.run();
        });
  }

  @Override
  public void restoreSection(Bytes data) {
    if (SectionFormat.isUnversioned(data)) {
      legacyState.restoreSection(data);
      return;
    }
    legacyState.discardRecords();
    if (SectionFormat.readLevel(data) < FormatLevel.V4) {
      legacyTransfers.restoreSection(SectionFormat.decode(LegacyTransfers.Section.class, data));
    } else {
      Section section = SectionFormat.decode(Section.class, data);
      requests.restoreSection(section.requests());
      legacyTransfers.restoreBitmaps(section.legacyBitmaps());
    }
  }

  @Override
  public void beginSnapshot() {
    isSnapshotDue = true;
  }

  @Override
  public boolean isSnapshotComplete() {
    return !isSnapshotDue;
  }

  private void finishConversion(@Nullable Throwable cause, Runnable conversion) {
    if (cause != null) {
      suspendIfOwner(RequestException.from(cause));
      return;
    }
    conversion.run();
    isChanged = true;
    capacityListener.run();
  }

  private void scheduleCheckpoint() {
    if (!isCheckpointScheduled) {
      isCheckpointScheduled = true;
      context
          .getLoop()
          .schedule(
              context.getCheckpointIntervalNanos() / CHECKPOINTS_PER_TICK,
              () -> {
                isCheckpointScheduled = false;
                context.requestCheckpoint();
              });
    }
  }

  /** A superseded relay's producer is fenced by its successor's, which is not an error. */
  private void suspendIfOwner(RequestException failure) {
    Futures.reportFailure(
        context
            .confirmOwnership()
            .thenRun(
                () ->
                    context.suspend(
                        "cannot forward HTTP or Kafka records: " + failure.getMessage())));
  }

  private final class QueueListener implements RelayQueues.Listener {
    @Override
    public void onCapacity() {
      capacityListener.run();
    }

    @Override
    public void onNewRanges() {
      rangeListener.run();
    }

    /** Some of the records may belong to requests that are not checkpointed yet. */
    @Override
    public void onRerouted() {
      isChanged = true;
      flushRecords();
    }

    @Override
    public void onFailure(RequestException failure) {
      suspendIfOwner(failure);
    }
  }
}
