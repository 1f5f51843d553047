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
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.source.SectionFormat;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The records that a relay has accepted for one source. It partitions them, checkpoints where each
 * one goes, and then forwards them. The records themselves are not logged, since their clients keep
 * them. Each partition has a queue of its own, so a stalled one delays no other.
 */
final class RelayOutbox implements CheckpointParticipant {

  /** The source's tasks have a tick of their own, so records wait only for this part of one. */
  private static final int CHECKPOINTS_PER_TICK = 6;

  private final TaskContext context;
  private final JobEndpoints.Endpoint source;
  private final ClusterConnection connection;
  private final LegacyRelayState legacyState;
  private final MemoryBudget memory;
  private final TransferTable transfers;
  private final RangeLookup ranges;

  /** By partition; null until it is claimed. */
  private final @Nullable PartitionQueue[] queues;

  private final BitSet requestedPartitions = new BitSet();
  private final Map<TaskId, List<Transfer.Part>> inheritedParts = new TreeMap<>();

  /** Completed and used on the main loop. */
  private final CompletableFuture<BatchForwarder> forwarder = new CompletableFuture<>();

  private CompletableFuture<Void> legacySend = CompletableFuture.completedFuture(null);
  private Runnable capacityListener = () -> {};
  private boolean isOpen;
  private boolean isCheckpointScheduled;
  private boolean isChanged;
  private boolean isFlushDue;
  private boolean isSnapshotDue;

  RelayOutbox(
      TaskContext context,
      JobEndpoints.Endpoint source,
      ClusterConnection connection,
      LegacyRelayState legacyState,
      TransferTable transfers,
      MemoryBudget memory) {
    this.context = context;
    this.source = source;
    this.connection = connection;
    this.legacyState = legacyState;
    this.memory = memory;
    this.transfers = transfers;
    ranges = new RangeLookup(context.getJob().getRangeMap(source.getCurrentGeneration().groupId()));
    queues = new PartitionQueue[source.getCurrentGeneration().partitionCount()];
  }

  /** Resolves the restored transfers. {@code listener} runs when queues have opened or shrunk. */
  void startForwarding(Runnable listener) {
    capacityListener = listener;
    EventLoop taskLoop = context.getLoop();
    String jobName = context.getJob().name();
    String producerId = ProducerRequest.RELAY_ID_PREFIX + context.getTaskId().partition() + "/2";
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
    for (Transfer.Part part : transfers.finishRestore()) {
      TaskId task =
          new TaskId(context.getTaskId().jobId(), part.transfer().groupId(), part.getPartition());
      inheritedParts.computeIfAbsent(task, unused -> new ArrayList<>()).add(part);
    }
    inheritedParts.keySet().forEach(this::fetchPosition);
    isOpen = !legacyState.hasRecords();
    if (legacyState.hasRecords()) {
      legacySend = legacyState.sendRecords(context, connection);
      Futures.onCompletion(
          legacySend, (unused, cause) -> taskLoop.execute(() -> finishLegacySend(cause)));
    }
  }

  /** Returns whether records can be added and awaited. */
  boolean isOpen() {
    return isOpen;
  }

  /** Gives records their routing hashes, which for unkeyed ones follow from their numbers. */
  RecordBuffer routeRecords(String producerId, long sequence, Bytes records) {
    RecordBuffer buffer = new RecordBuffer();
    buffer.addRecords(source.keyRule(), records);
    if (source.keyRule().kind() == SourceKeyRule.Kind.NONE) {
      buffer.assignRoutingHashes(sequence, producerId.hashCode());
    }
    return buffer;
  }

  BitSet selectPartitions(RecordBuffer records) {
    int partitionCount = source.getCurrentGeneration().partitionCount();
    BitSet partitions = new BitSet(partitionCount);
    for (int index = 0; index < records.getRecordCount(); index++) {
      partitions.set(records.selectPartition(index, ranges));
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

  /** Claims partitions on their first use, so that a job without HTTP input pays nothing. */
  void claimPartitions(BitSet partitions) {
    partitions.stream().forEach(partition -> fetchPosition(getTask(partition)));
  }

  /**
   * Accepts those of {@code records} that are missing or new.
   *
   * @param sequence the number of the first record; no missing record precedes it
   * @param acceptedCount the number of the first new record
   */
  void addRecords(String producerId, long sequence, RecordBuffer records, long acceptedCount) {
    MissingRecords missing =
        transfers
            .findMissingRecords(producerId)
            .orElse(new MissingRecords(acceptedCount, Bytes.EMPTY));
    long endSequence = sequence + records.getRecordCount();
    if (endSequence <= missing.firstSequence()) {
      return;
    }
    int firstIndex = (int) (missing.firstSequence() - sequence);
    BitSet missingIndexes = missing.getIndexes();
    BitSet usedPartitions = new BitSet(queues.length);
    WireWriter targets = new WireWriter(records.getRecordCount() - firstIndex + 2 * Long.BYTES);
    long byteCount = 0;
    for (int index = firstIndex; index < records.getRecordCount(); index++) {
      if (sequence + index < acceptedCount && !missingIndexes.get(index - firstIndex)) {
        targets.writeVarInt(0);
        continue;
      }
      int partition = records.selectPartition(index, ranges);
      Bytes record = records.getRecord(index);
      getQueue(partition).addRecord(record);
      byteCount += record.length();
      usedPartitions.set(partition);
      targets.writeVarInt(partition + 1);
    }
    memory.acquireBytes(byteCount);
    int[] partitions = usedPartitions.stream().toArray();
    long[] endCounts = new long[partitions.length];
    Arrays.setAll(endCounts, index -> getQueue(partitions[index]).getRecordCount());
    Transfer transfer =
        new Transfer(
            transfers.takeNumber(),
            producerId,
            missing.firstSequence(),
            source.getCurrentGeneration().groupId(),
            targets.toBytes(),
            partitions,
            endCounts);
    transfers
        .addTransfer(transfer, endSequence)
        .forEach(part -> getQueue(part.getPartition()).addPart(part));
    scheduleCheckpoint();
  }

  /** Stops waiting for the producer's missing records below {@code endSequence}. */
  void abandonRecords(String producerId, long endSequence) {
    long firstSequence =
        transfers
            .findMissingRecords(producerId)
            .map(MissingRecords::firstSequence)
            .orElse(endSequence);
    if (firstSequence < endSequence) {
      transfers.addTransfer(
          new Transfer(
              transfers.takeNumber(),
              producerId,
              firstSequence,
              source.getCurrentGeneration().groupId(),
              Bytes.EMPTY,
              new int[0],
              new long[0]),
          endSequence);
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
    CompletableFuture<Void> send = legacySend;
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
    return isChanged || transfers.hasChanges();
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
    Map<TaskId, List<StreamBatch>> added = new TreeMap<>();
    for (int partition = 0; partition < queues.length; partition++) {
      if (queues[partition] != null) {
        added.put(getTask(partition), getQueue(partition).takeNewBatches());
      }
    }
    added.values().removeIf(List::isEmpty);
    Runnable finishEmptyTransfers = transfers.takeDurabilityAction();
    return new CheckpointSection(
        SectionFormat.encode(
            TransferTable.Section.class,
            transfers.takeSection(isSnapshot),
            context.getFeatureLevel()),
        () -> {
          forwardBatches(added, isFlush);
          finishEmptyTransfers.run();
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
    transfers.restoreSection(SectionFormat.decode(TransferTable.Section.class, data));
  }

  @Override
  public void beginSnapshot() {
    isSnapshotDue = true;
  }

  @Override
  public boolean isSnapshotComplete() {
    return !isSnapshotDue;
  }

  private void finishLegacySend(@Nullable Throwable cause) {
    if (cause != null) {
      suspendIfOwner(RequestException.from(cause));
      return;
    }
    legacyState.discardRecords();
    isChanged = true;
    isOpen = true;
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

  /**
   * A claim fences earlier relays, and a retired task stores nothing more, so the position is
   * final.
   */
  private void fetchPosition(TaskId task) {
    int groupId = source.getCurrentGeneration().groupId();
    if (task.groupId() != groupId) {
      context.executeOnMainLoop(() -> forwarder.join().fetchFinalPosition(task, groupId));
    } else if (!requestedPartitions.get(task.partition())) {
      requestedPartitions.set(task.partition());
      context.executeOnMainLoop(() -> forwarder.join().claimPartition(task));
    }
  }

  private void handlePosition(TaskId task, StreamPosition stored) {
    inheritedParts
        .getOrDefault(task, List.of())
        .forEach(part -> transfers.resolvePart(part, stored.recordCount()));
    inheritedParts.remove(task);
    if (task.groupId() == source.getCurrentGeneration().groupId()) {
      queues[task.partition()] = new PartitionQueue(stored);
    }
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

  private TaskId getTask(int partition) {
    return new TaskId(
        context.getTaskId().jobId(), source.getCurrentGeneration().groupId(), partition);
  }

  private final class ForwarderListener implements BatchForwarder.Listener {
    private final EventLoop taskLoop;

    ForwarderListener(EventLoop taskLoop) {
      this.taskLoop = taskLoop;
    }

    @Override
    public void onPosition(TaskId task, StreamPosition stored) {
      taskLoop.execute(() -> handlePosition(task, stored));
    }

    @Override
    public void onAcknowledged(TaskId task, long recordCount) {
      taskLoop.execute(
          () -> {
            PartitionQueue queue = getQueue(task.partition());
            long previousBytes = queue.getByteCount();
            queue.acknowledgeRecords(recordCount, transfers::finishPart);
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
