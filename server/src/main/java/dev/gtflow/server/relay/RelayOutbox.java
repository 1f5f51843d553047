package dev.gtflow.server.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.producer.BatchForwarder;
import dev.gtflow.client.producer.BatchSplitter;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamBatch;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.source.SectionFormat;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records that a relay has accepted for one source. It partitions them, checkpoints them, and
 * then forwards them. Each partition has a queue of its own, so a stalled one delays no other.
 */
final class RelayOutbox implements CheckpointParticipant {
  /** A snapshot waits this long for earlier batches to be acknowledged, before it copies them. */
  private static final long SNAPSHOT_COPY_DELAY_NANOS = SECONDS.toNanos(1);

  /** The source's tasks have a tick of their own, so records wait only for this part of one. */
  private static final int CHECKPOINTS_PER_TICK = 6;

  /**
   * The changes, or in a snapshot all queues.
   *
   * @param groupId the generation of the source that the queues belong to; earlier queues are gone
   */
  record Section(int groupId, Map<Integer, PartitionQueue.Part> parts) {}

  private final TaskContext context;
  private final JobEndpoints.Endpoint source;
  private final ClusterConnection connection;
  private final LegacyRelayState legacyState;
  private final MemoryBudget memory;
  private final Map<Integer, PartitionQueue> queues = new TreeMap<>();
  private final BatchSplitter splitter;

  /** Completed and used on the main loop. */
  private final CompletableFuture<BatchForwarder> forwarder = new CompletableFuture<>();

  private CompletableFuture<Void> legacySend = CompletableFuture.completedFuture(null);
  private Runnable capacityListener = () -> {};
  private RecordBuffer staged = new RecordBuffer();
  private int groupId;
  private boolean isChanged;
  private boolean isFlushDue;
  private boolean isSnapshotDue;
  private long snapshotCopyNanos;

  /** The queues by partition; empty until the records of an earlier generation have been moved. */
  private List<PartitionQueue> openQueues = List.of();

  RelayOutbox(
      TaskContext context,
      JobEndpoints.Endpoint source,
      ClusterConnection connection,
      LegacyRelayState legacyState,
      MemoryBudget memory) {
    this.context = context;
    this.source = source;
    this.connection = connection;
    this.legacyState = legacyState;
    this.memory = memory;
    groupId = source.getCurrentGeneration().groupId();
    splitter =
        new BatchSplitter(
            source.getCurrentGeneration().partitionCount(),
            (partition, records, recordCount) ->
                openQueues.get(partition).addStagedBatch(records, recordCount));
  }

  /** Forwards the restored records. {@code listener} runs when queues have opened or shrunk. */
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
    accountMemory();
    if (legacyState.hasRecords()) {
      legacySend = legacyState.sendRecords(context, connection);
      Futures.onCompletion(
          legacySend, (unused, cause) -> taskLoop.execute(() -> finishLegacySend(cause)));
    } else if (groupId == source.getCurrentGeneration().groupId()) {
      forwardBatches(collectBatches(PartitionQueue::getBatches), /* isFlush= */ false);
      openQueues();
    } else {
      List<TaskId> tasks = List.copyOf(collectBatches(PartitionQueue::getBatches).keySet());
      context.executeOnMainLoop(
          () ->
              forwarder
                  .join()
                  .fetchFinalCounts(
                      tasks,
                      source.getCurrentGeneration().groupId(),
                      counts -> taskLoop.execute(() -> repartitionRecords(counts))));
    }
  }

  /** Returns whether records can be added and awaited. */
  boolean isOpen() {
    return !openQueues.isEmpty();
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
      partitions.set(records.selectPartition(index, partitionCount));
    }
    return partitions;
  }

  /**
   * Returns whether each of {@code partitions} holds less than its share of {@code limitBytes}. An
   * empty queue has capacity even without memory, so that stalled ones cannot block it.
   */
  boolean hasCapacity(BitSet partitions, long limitBytes) {
    long shareBytes =
        (Math.min(limitBytes, memory.getAvailableBytes()) - staged.getByteCount())
            / openQueues.size();
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      if (openQueues.get(partition).getByteCount() > shareBytes) {
        return false;
      }
    }
    return true;
  }

  /** Accepts the records from index {@code firstIndex} on. */
  void addRecords(RecordBuffer records, int firstIndex) {
    int previousBytes = staged.getByteCount();
    if (previousBytes == 0) {
      context
          .getLoop()
          .schedule(
              context.getCheckpointIntervalNanos() / CHECKPOINTS_PER_TICK,
              context::requestCheckpoint);
    }
    for (int index = firstIndex; index < records.getRecordCount(); index++) {
      staged.copyRecord(records, index);
      openQueues.get(records.selectPartition(index, openQueues.size())).countStagedRecord();
    }
    memory.acquireBytes(staged.getByteCount() - previousBytes);
    isChanged = true;
  }

  /**
   * Returns a future that completes when {@code partitions} have acknowledged everything that was
   * accepted for them so far. The caller may complete it earlier, to stop waiting.
   */
  CompletableFuture<Void> whenAcknowledged(BitSet partitions) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    AtomicInteger remainingCount = new AtomicInteger(partitions.cardinality());
    Runnable action =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            result.complete(null);
          }
        };
    List<Cancellable> waits = new ArrayList<>(partitions.cardinality());
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      waits.add(openQueues.get(partition).awaitAcknowledgment(action));
    }
    Futures.onCompletion(
        result,
        (unused, cause) -> {
          if (cause != null) {
            waits.forEach(Cancellable::cancel);
          }
        });
    return result;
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
    return isChanged;
  }

  @Override
  public CheckpointSection writeSection() {
    boolean endsSnapshot =
        isSnapshotDue
            && (context.getLoop().nowNanos() >= snapshotCopyNanos
                || queues.values().stream().noneMatch(PartitionQueue::hasBatchBeforeSnapshot));
    isSnapshotDue &= !endsSnapshot;
    isChanged = false;
    boolean isFlush = isFlushDue;
    isFlushDue = false;
    if (legacyState.hasRecords()) {
      return new CheckpointSection(legacyState.encodeRecords(), () -> {});
    }
    splitter.splitRecords(staged);
    staged = new RecordBuffer();
    Map<TaskId, List<StreamBatch>> added = collectBatches(PartitionQueue::takeNewBatches);
    Map<Integer, PartitionQueue.Part> parts = new TreeMap<>();
    queues.forEach(
        (partition, queue) -> {
          boolean isComplete = endsSnapshot && queue.hasBatchBeforeSnapshot();
          List<StreamBatch> batches =
              isComplete ? queue.getBatches() : added.getOrDefault(getTask(partition), List.of());
          if (endsSnapshot || !batches.isEmpty()) {
            parts.put(
                partition,
                new PartitionQueue.Part(queue.getAcknowledgedPosition(), isComplete, batches));
          }
        });
    return new CheckpointSection(
        SectionFormat.encode(Section.class, new Section(groupId, parts)),
        () -> {
          forwardBatches(added, isFlush);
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
    Section section = SectionFormat.decode(Section.class, data);
    if (section.groupId() != groupId) {
      groupId = section.groupId();
      queues.clear();
    }
    section.parts().forEach((partition, part) -> getQueue(partition).restorePart(part));
  }

  @Override
  public void beginSnapshot() {
    isSnapshotDue = true;
    snapshotCopyNanos = context.getLoop().nowNanos() + SNAPSHOT_COPY_DELAY_NANOS;
    queues.values().forEach(PartitionQueue::beginSnapshot);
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
    openQueues();
    capacityListener.run();
  }

  /** Moves what retired tasks did not store to the new queues. Each key was in one old queue. */
  private void repartitionRecords(Map<TaskId, Long> storedCounts) {
    List<Bytes> unstored = new ArrayList<>();
    storedCounts.forEach(
        (task, count) -> unstored.add(getQueue(task.partition()).getUnstoredRecords(count)));
    queues.clear();
    groupId = source.getCurrentGeneration().groupId();
    openQueues();
    addRecords(routeRecords("", 0, Bytes.concatenate(unstored)), 0);
    accountMemory();
    capacityListener.run();
  }

  private void openQueues() {
    openQueues =
        IntStream.range(0, source.getCurrentGeneration().partitionCount())
            .mapToObj(this::getQueue)
            .toList();
  }

  private Map<TaskId, List<StreamBatch>> collectBatches(
      Function<PartitionQueue, List<StreamBatch>> selector) {
    Map<TaskId, List<StreamBatch>> batches = new TreeMap<>();
    queues.forEach((partition, queue) -> batches.put(getTask(partition), selector.apply(queue)));
    batches.values().removeIf(List::isEmpty);
    return batches;
  }

  private void forwardBatches(Map<TaskId, List<StreamBatch>> batches, boolean isFlush) {
    context.executeOnMainLoop(() -> forwarder.join().forwardBatches(batches, isFlush));
  }

  private void accountMemory() {
    long byteCount =
        staged.getByteCount()
            + queues.values().stream().mapToLong(PartitionQueue::getByteCount).sum();
    memory.acquireBytes(byteCount - memory.getUsedBytes());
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
    return queues.computeIfAbsent(partition, unused -> new PartitionQueue());
  }

  private TaskId getTask(int partition) {
    return new TaskId(context.getTaskId().jobId(), groupId, partition);
  }

  private final class ForwarderListener implements BatchForwarder.Listener {
    private final EventLoop taskLoop;

    ForwarderListener(EventLoop taskLoop) {
      this.taskLoop = taskLoop;
    }

    @Override
    public void onAcknowledged(TaskId task, long recordCount) {
      taskLoop.execute(
          () -> {
            PartitionQueue queue = getQueue(task.partition());
            long previousBytes = queue.getByteCount();
            queue.acknowledgeRecords(recordCount);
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
