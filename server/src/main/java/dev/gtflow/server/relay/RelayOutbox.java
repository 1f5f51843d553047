package dev.gtflow.server.relay;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.producer.BatchForwarder;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeTable;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.source.SectionFormat;
import dev.gtflow.runtime.task.TaskContext;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The records that a relay has accepted for one source. It numbers them in a stream of its own,
 * checkpoints the hash ranges of each request, and then forwards them. The records themselves are
 * not logged, since their clients keep them. Each partition has a queue of its own, so a stalled
 * one delays no other.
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
  private final MemoryBudget memory;
  private final LegacyTransfers legacyTransfers = new LegacyTransfers();
  private final OpenRequests requests;
  private final RangeMap rangeMap;
  private final RangeLookup ranges;

  /**
   * In the order of the range map, whose indexes "partitions" are here; null until it is claimed.
   */
  private final @Nullable PartitionQueue[] queues;

  private final Map<TaskId, Integer> indexesByTask = new HashMap<>();

  /** Completed and used on the main loop. */
  private final CompletableFuture<BatchForwarder> forwarder = new CompletableFuture<>();

  private CompletableFuture<?> legacyCall = CompletableFuture.completedFuture(null);
  private Runnable capacityListener = () -> {};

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
    this.memory = memory;
    this.requests = requests;
    rangeMap = context.getJob().getRangeMap(source.getCurrentGeneration().groupId());
    ranges = new RangeLookup(rangeMap);
    queues = new PartitionQueue[ranges.getRangeCount()];
  }

  /** Resolves the restored requests. {@code listener} runs when queues have opened or shrunk. */
  void startForwarding(Runnable listener) {
    capacityListener = listener;
    EventLoop taskLoop = context.getLoop();
    String jobName = context.getJob().name();
    String producerId = ProducerRequest.RELAY_ID_PREFIX + context.getTaskId().partition() + "/4";
    long epoch = context.getEpoch();
    context.executeOnMainLoop(
        () ->
            forwarder.complete(
                new BatchForwarder(
                    connection.watchRoutes(jobName),
                    source.name(),
                    producerId,
                    epoch,
                    new ForwarderListener(taskLoop))));
    BitSet inheritedPartitions = new BitSet();
    for (HashRange range : requests.finishRestore()) {
      inheritedPartitions.set(
          ranges.selectIndex((int) range.start()), ranges.selectIndex((int) (range.end() - 1)) + 1);
    }
    claimPartitions(inheritedPartitions);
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
  RecordBuffer routeRecords(String producerId, long sequence, Bytes records) {
    RecordBuffer buffer = new RecordBuffer();
    buffer.addRecords(source.keyRule(), records);
    buffer.setFirstSequence(sequence);
    if (source.keyRule().kind() == SourceKeyRule.Kind.NONE) {
      buffer.assignRoutingHashes(producerId.hashCode());
    }
    return buffer;
  }

  BitSet selectPartitions(RecordBuffer records) {
    BitSet partitions = new BitSet(queues.length);
    for (int index = 0; index < records.getRecordCount(); index++) {
      partitions.set(ranges.selectIndex(records.getRoutingHash(index)));
    }
    return partitions;
  }

  /**
   * Returns whether each of {@code partitions} holds less than its share of {@code limitBytes}. An
   * empty queue has capacity even without memory, so that stalled ones cannot block it.
   */
  boolean hasCapacity(BitSet partitions, long limitBytes) {
    long shareBytes = Math.min(limitBytes, memory.getAvailableBytes()) / queues.length;
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      PartitionQueue queue = queues[partition];
      if (queue == null || queue.getByteCount() > shareBytes) {
        return false;
      }
    }
    return true;
  }

  /**
   * Claims partitions on their first use, so that a job without HTTP input pays nothing. A claim
   * fences earlier relays, so its position is final.
   */
  void claimPartitions(BitSet partitions) {
    partitions.stream()
        .forEach(
            index -> {
              TaskId task = getTask(index);
              if (indexesByTask.putIfAbsent(task, index) == null) {
                context.executeOnMainLoop(() -> forwarder.join().claimPartition(task));
              }
            });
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
    // A range without missing records starts with the new ones.
    RangeTable<Long> starts = missing.toTable();
    starts.updateValues(HashRange.FULL, start -> Math.min(start, acceptedCount));
    LongPredicate wasStored = legacyTransfers.createStoredTest(producerId);
    long relayOffset = requests.getNextRelaySequence() - missing.firstSequence();
    BitSet usedPartitions = new BitSet(queues.length);
    long byteCount = 0;
    for (int index = (int) (missing.firstSequence() - records.getSequence(0));
        index < records.getRecordCount();
        index++) {
      long sequence = records.getSequence(index);
      int routingHash = records.getRoutingHash(index);
      if (sequence >= acceptedCount
          || (sequence < missing.endSequence()
              && sequence >= starts.getValue(routingHash)
              && !wasStored.test(sequence))) {
        int partition = ranges.selectIndex(routingHash);
        Bytes record = records.getRecord(index);
        getQueue(partition).addRecord(sequence + relayOffset, record);
        byteCount += record.length();
        usedPartitions.set(partition);
      }
    }
    memory.acquireBytes(byteCount);
    for (int first = usedPartitions.nextClearBit(0); first < queues.length; ) {
      int next = usedPartitions.nextSetBit(first);
      int end = next < 0 ? queues.length : next;
      starts.updateValues(
          new HashRange(getRange(first).start(), getRange(end - 1).end()),
          unused -> RecordSet.NO_RECORDS);
      first = usedPartitions.nextClearBit(end);
    }
    OpenRequests.Progress request =
        requests.addRequest(
            producerId,
            new RecordSet(missing.firstSequence(), endSequence, List.of()).withStarts(starts),
            usedPartitions.cardinality());
    usedPartitions.stream().forEach(partition -> getQueue(partition).addRequest(request));
    scheduleCheckpoint();
  }

  /** Stops waiting for the producer's missing records below {@code endSequence}. */
  void abandonRecords(String producerId, long endSequence) {
    long firstSequence =
        requests.findMissingRecords(producerId).map(RecordSet::firstSequence).orElse(endSequence);
    if (firstSequence < endSequence) {
      requests.addRequest(producerId, new RecordSet(firstSequence, endSequence, List.of()), 0);
      scheduleCheckpoint();
    }
  }

  /** Has this task and then the source's tasks checkpoint the accepted records at once. */
  void flushRecords() {
    isFlushDue = true;
    context.requestCheckpoint();
  }

  /** Ends the forwarder, through the main loop's own queue since the task's has stopped. */
  void close() {
    CompletableFuture<?> send = legacyCall;
    connection
        .getLoop()
        .execute(
            () -> {
              send.cancel(false);
              Futures.reportFailure(forwarder.thenAccept(BatchForwarder::close));
            });
    memory.close();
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
    Map<TaskId, List<StreamBatch>> added = new TreeMap<>();
    for (int partition = 0; partition < queues.length; partition++) {
      if (queues[partition] != null) {
        added.put(
            getTask(partition),
            getQueue(partition).takeNewBatches(requests.getNextRelaySequence()));
      }
    }
    added.values().removeIf(List::isEmpty);
    Runnable finishEmptyRequests = requests.takeDurabilityAction();
    return new CheckpointSection(
        SectionFormat.encode(
            Section.class,
            new Section(requests.takeSection(isSnapshot), legacyTransfers.retainBitmaps(requests)),
            context.getFeatureLevel()),
        () -> {
          forwardBatches(added, isFlush);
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

  private void handleGrant(TaskId task, ProducerRequest.Response grant) {
    int index = requireNonNull(indexesByTask.get(task));
    RangeTable<ProducerPosition> positions = new RangeTable<>(ProducerPosition.START);
    grant.inherited().addPositions(positions, getRange(index), grant.position());
    requests.resolveRange(getRange(index), positions);
    queues[index] = new PartitionQueue(grant.position());
    capacityListener.run();
  }

  private void forwardBatches(Map<TaskId, List<StreamBatch>> batches, boolean isFlush) {
    context.executeOnMainLoop(() -> forwarder.join().forwardBatches(batches, isFlush));
  }

  /** A superseded relay's producer is fenced by its successor's, which is not an error. */
  private void suspendIfOwner(RequestException failure) {
    Futures.reportFailure(
        context
            .confirmOwnership()
            .thenRun(
                () -> context.suspend("cannot forward HTTP records: " + failure.getMessage())));
  }

  private PartitionQueue getQueue(int partition) {
    return requireNonNull(queues[partition]);
  }

  private HashRange getRange(int index) {
    return rangeMap.entries().get(index).range();
  }

  private TaskId getTask(int index) {
    return new TaskId(
        context.getTaskId().jobId(),
        source.getCurrentGeneration().groupId(),
        rangeMap.entries().get(index).partition());
  }

  private final class ForwarderListener implements BatchForwarder.Listener {
    private final EventLoop taskLoop;

    ForwarderListener(EventLoop taskLoop) {
      this.taskLoop = taskLoop;
    }

    @Override
    public void onGrant(TaskId task, ProducerRequest.Response grant) {
      taskLoop.execute(() -> handleGrant(task, grant));
    }

    @Override
    public void onAcknowledged(TaskId task, long sequence) {
      taskLoop.execute(
          () -> {
            PartitionQueue queue = getQueue(requireNonNull(indexesByTask.get(task)));
            long previousBytes = queue.getByteCount();
            queue.acknowledgeRecords(sequence, requests::finishTask);
            if (queue.getByteCount() < previousBytes) {
              memory.releaseBytes(previousBytes - queue.getByteCount());
              capacityListener.run();
            }
          });
    }

    @Override
    public void onFailure(RequestException failure) {
      taskLoop.execute(() -> suspendIfOwner(failure));
    }
  }
}
