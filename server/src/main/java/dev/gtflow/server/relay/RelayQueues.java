package dev.gtflow.server.relay;

import dev.gtflow.client.producer.BatchForwarder;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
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
import dev.gtflow.runtime.task.TaskContext;
import dev.gtflow.server.relay.PartitionQueue.QueuedRecord;
import dev.gtflow.server.relay.PartitionQueue.State;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A relay's queues to the tasks of one source, which follow its splits and merges. Each range has a
 * queue of its own, so a stalled or changing one delays no other. Task loop only.
 */
final class RelayQueues {
  /** Receives the queues' events, on the task's loop. */
  interface Listener {
    /** Queues have opened or shrunk. */
    void onCapacity();

    /** Earlier results of {@link #selectIndexes} are invalid. */
    void onNewRanges();

    /** Rerouted records, or the ends of their requests, wait for a checkpoint. */
    void onRerouted();

    void onFailure(RequestException failure);
  }

  private final TaskContext context;
  private final int groupId;
  private final OpenRequests requests;
  private final MemoryBudget memory;
  private final Listener listener;

  /** Completed and used on the main loop. */
  private final CompletableFuture<BatchForwarder> forwarder = new CompletableFuture<>();

  private RangeMap rangeMap;
  private RangeLookup ranges;

  /** In the order of the range map. */
  private List<PartitionQueue> queues;

  RelayQueues(
      TaskContext context,
      int groupId,
      OpenRequests requests,
      MemoryBudget memory,
      Listener listener) {
    this.context = context;
    this.groupId = groupId;
    this.requests = requests;
    this.memory = memory;
    this.listener = listener;
    rangeMap = context.getJob().getRangeMap(groupId);
    ranges = new RangeLookup(rangeMap);
    queues = new ArrayList<>();
    rangeMap.entries().forEach(entry -> queues.add(createQueue(entry)));
  }

  /** Starts the forwarder, and claims the ranges of the restored requests. */
  void startForwarding(ClusterConnection connection, String sourceName) {
    String jobName = context.getJob().name();
    String producerId = ProducerRequest.RELAY_ID_PREFIX + context.getTaskId().partition() + "/4";
    long epoch = context.getEpoch();
    ForwarderListener events = new ForwarderListener(context.getLoop());
    context.executeOnMainLoop(
        () ->
            forwarder.complete(
                new BatchForwarder(
                    connection.watchRoutes(jobName),
                    sourceName,
                    groupId,
                    producerId,
                    epoch,
                    events)));
    BitSet indexes = new BitSet();
    for (HashRange range : requests.finishRestore()) {
      indexes.set(
          ranges.selectIndex((int) range.start()), ranges.selectIndex((int) (range.end() - 1)) + 1);
    }
    claimRanges(indexes);
  }

  int selectIndex(int routingHash) {
    return ranges.selectIndex(routingHash);
  }

  /** Returns the indexes, in the present range map, of the ranges that get {@code records}. */
  BitSet selectIndexes(RecordBuffer records) {
    BitSet indexes = new BitSet(queues.size());
    int unselectedCount = queues.size();
    for (int index = 0; index < records.getRecordCount() && unselectedCount > 0; index++) {
      int rangeIndex = selectIndex(records.getRoutingHash(index));
      if (!indexes.get(rangeIndex)) {
        indexes.set(rangeIndex);
        unselectedCount--;
      }
    }
    return indexes;
  }

  int getRangeCount() {
    return queues.size();
  }

  /** Returns the ranges at {@code indexes}, with adjacent ones joined. */
  List<HashRange> listRanges(BitSet indexes) {
    List<HashRange> joined = new ArrayList<>();
    for (int first = indexes.nextSetBit(0); first >= 0; ) {
      int end = indexes.nextClearBit(first);
      joined.add(new HashRange(queues.get(first).range.start(), queues.get(end - 1).range.end()));
      first = indexes.nextSetBit(end);
    }
    return joined;
  }

  /**
   * Returns whether each of the queues takes records, and holds less than its share of {@code
   * limitBytes}. An empty one has capacity even without memory, so that stalled ones cannot block
   * it.
   */
  boolean hasCapacity(BitSet indexes, long limitBytes) {
    long shareBytes = Math.min(limitBytes, memory.getAvailableBytes()) / queues.size();
    return indexes.stream()
        .mapToObj(queues::get)
        .allMatch(queue -> queue.state.acceptsRecords() && queue.getByteCount() <= shareBytes);
  }

  /**
   * Claims tasks on their first use, so that a job without HTTP input pays nothing. A claim fences
   * earlier relays, so its position is final.
   */
  void claimRanges(BitSet indexes) {
    indexes.stream().mapToObj(queues::get).forEach(this::claimTask);
  }

  /** Copies the records at {@code indexes}, whose numbers in the relay's stream are shifted. */
  void addRecords(RecordBuffer records, BitSet indexes, long shift, OpenRequests.Progress request) {
    long byteCount = 0;
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      int routingHash = records.getRoutingHash(index);
      Bytes record = records.getRecord(index);
      getQueue(routingHash)
          .addRecord(records.getSequence(index) + shift, routingHash, record, request);
      byteCount += record.length();
    }
    memory.acquireBytes(byteCount);
  }

  /** Returns the action that sends the new records, once their requests are checkpointed. */
  Runnable takeNewBatches(boolean isFlush) {
    Map<TaskId, List<StreamBatch>> added = new TreeMap<>();
    for (PartitionQueue queue : queues) {
      if (queue.state == State.OPEN) {
        added.put(queue.task, queue.takeNewBatches(requests.getNextRelaySequence()));
      }
    }
    added.values().removeIf(List::isEmpty);
    return () -> context.executeOnMainLoop(() -> forwarder.join().forwardBatches(added, isFlush));
  }

  /** Ends the forwarder, through the main loop's own queue since the task's has stopped. */
  void close(EventLoop mainLoop) {
    mainLoop.execute(() -> Futures.reportFailure(forwarder.thenAccept(BatchForwarder::close)));
    memory.close();
  }

  private PartitionQueue createQueue(RangeMap.Entry entry) {
    TaskId task = new TaskId(context.getTaskId().jobId(), groupId, entry.partition());
    return new PartitionQueue(task, entry.range(), State.UNCLAIMED, ProducerPosition.START);
  }

  private PartitionQueue getQueue(int routingHash) {
    return queues.get(selectIndex(routingHash));
  }

  /** Returns empty for a replaced task, whose last events may still arrive. */
  private Optional<PartitionQueue> findQueue(TaskId task) {
    return rangeMap.findEntry(task.partition()).map(entry -> getQueue((int) entry.range().start()));
  }

  private void claimTask(PartitionQueue queue) {
    if (queue.state == State.UNCLAIMED) {
      queue.state = State.CLAIMING;
      context.executeOnMainLoop(() -> forwarder.join().claimPartition(queue.task));
    }
  }

  private void replaceRanges(RangeMap newMap) {
    if (newMap.version() <= rangeMap.version()) {
      return;
    }
    Map<Integer, PartitionQueue> replaced = new TreeMap<>();
    queues.forEach(queue -> replaced.put(queue.task.partition(), queue));
    rangeMap = newMap;
    ranges = new RangeLookup(newMap);
    queues = new ArrayList<>();
    for (RangeMap.Entry entry : newMap.entries()) {
      PartitionQueue kept = replaced.remove(entry.partition());
      queues.add(kept == null ? createQueue(entry) : kept);
    }
    for (PartitionQueue parent : replaced.values()) {
      context.executeOnMainLoop(() -> forwarder.join().removePartition(parent.task));
    }
    for (PartitionQueue queue : queues) {
      List<State> parentStates =
          replaced.values().stream()
              .filter(parent -> parent.range.overlaps(queue.range))
              .map(parent -> parent.state)
              .toList();
      if (parentStates.stream().anyMatch(state -> state != State.UNCLAIMED)) {
        claimTask(queue);
        queue.state =
            parentStates.stream().allMatch(State::acceptsRecords)
                ? State.REPLACING
                : State.CLAIMING;
      }
    }
    rerouteRecords(replaced.values(), new RangeTable<>(ProducerPosition.START));
    listener.onNewRanges();
  }

  private void openQueue(PartitionQueue claimed, ProducerRequest.Response grant) {
    RangeTable<ProducerPosition> positions = new RangeTable<>(ProducerPosition.START);
    grant.inherited().addPositions(positions, claimed.range, grant.position());
    requests.resolveRange(claimed.range, positions);
    PartitionQueue opened =
        new PartitionQueue(claimed.task, claimed.range, State.OPEN, grant.position());
    queues.set(queues.indexOf(claimed), opened);
    rerouteRecords(List.of(claimed), positions);
    if (opened.getByteCount() > 0) {
      listener.onRerouted();
    }
    listener.onCapacity();
  }

  /** Moves the records of discarded queues that {@code stored} lacks to the present ones. */
  private void rerouteRecords(
      Collection<PartitionQueue> discarded, RangeTable<ProducerPosition> stored) {
    List<QueuedRecord> records = new ArrayList<>();
    discarded.forEach(queue -> records.addAll(queue.listRecords()));
    records.sort(Comparator.comparingLong(QueuedRecord::sequence));
    for (QueuedRecord each : records) {
      each.request().markRerouted();
      if (each.sequence() >= stored.getValue(each.routingHash()).sequence()) {
        getQueue(each.routingHash())
            .addRecord(each.sequence(), each.routingHash(), each.record(), each.request());
      } else {
        memory.releaseBytes(each.record().length());
      }
    }
    discarded.forEach(queue -> queue.acknowledgeRecords(Long.MAX_VALUE, requests::finishTask));
    requestCheckpointIfAwaited();
  }

  private void requestCheckpointIfAwaited() {
    if (requests.awaitsCheckpoint()) {
      listener.onRerouted();
    }
  }

  private void acknowledgeRecords(PartitionQueue queue, long sequence) {
    long previousBytes = queue.getByteCount();
    queue.acknowledgeRecords(sequence, requests::finishTask);
    requestCheckpointIfAwaited();
    if (queue.getByteCount() < previousBytes) {
      memory.releaseBytes(previousBytes - queue.getByteCount());
      listener.onCapacity();
    }
  }

  private final class ForwarderListener implements BatchForwarder.Listener {
    private final EventLoop taskLoop;

    ForwarderListener(EventLoop taskLoop) {
      this.taskLoop = taskLoop;
    }

    @Override
    public void onGrant(TaskId task, ProducerRequest.Response grant) {
      taskLoop.execute(() -> findQueue(task).ifPresent(queue -> openQueue(queue, grant)));
    }

    @Override
    public void onAcknowledged(TaskId task, long sequence) {
      taskLoop.execute(
          () -> findQueue(task).ifPresent(queue -> acknowledgeRecords(queue, sequence)));
    }

    @Override
    public void onRangeMap(RangeMap newMap) {
      taskLoop.execute(() -> replaceRanges(newMap));
    }

    @Override
    public void onFailure(RequestException failure) {
      taskLoop.execute(() -> listener.onFailure(failure));
    }
  }
}
