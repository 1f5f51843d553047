package dev.gtflow.runtime.task;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.Routing;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.runtime.chain.ChainInput;
import dev.gtflow.runtime.chain.EncodedRecords;
import dev.gtflow.runtime.chain.KeySenders;
import dev.gtflow.runtime.chain.OperatorChain;
import dev.gtflow.runtime.channel.InputBacklog;
import dev.gtflow.runtime.spec.TaskPhase;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * Chooses the inputs that a chain may process in its {@link TaskPhase}. It keeps each key's order
 * by closing every input whose records could overtake those of the {@link InputBacklog}.
 */
final class InputSelector {
  record Input(BatchQueue queue, ChainInput port) {}

  private final TaskSpec spec;
  private final JobGraph graph;
  private final ChainPlan plan;
  private final LoadedJob code;
  private final OperatorChain chain;
  private final ChainPorts ports;
  private final StateMemory memory;
  private final InputBacklog backlog = new InputBacklog();

  /** The records of the backlog, for the channels that have any. */
  private final Map<Integer, BatchQueue> backlogsByChannelId = new TreeMap<>();

  private final Map<Integer, KeySenders> keySendersByChannelId = new HashMap<>();
  private final List<Input> openInputs = new ArrayList<>();
  private final HashRange hashRange;
  private TaskPhase phase;
  private boolean isSelectionCurrent;
  private long backlogBytes;

  InputSelector(
      TaskSpec spec,
      TaskPhase phase,
      LoadedJob code,
      OperatorChain chain,
      ChainPorts ports,
      StateMemory memory) {
    this.spec = spec;
    this.phase = phase;
    this.code = code;
    this.chain = chain;
    this.ports = ports;
    this.memory = memory;
    hashRange = spec.getHashRange();
    graph = spec.plan().graph();
    plan = spec.plan().getChain(spec.group().id());
    for (ChannelPlan channel : plan.inboundChannels()) {
      chain
          .findKeySenders(channel)
          .ifPresent(senders -> keySendersByChannelId.put(channel.id(), senders));
      reportSenders(channel.id(), ports.getChannelQueue(channel));
    }
  }

  InputBacklog getBacklog() {
    return backlog;
  }

  long getBacklogBytes() {
    return backlogBytes;
  }

  TaskPhase getPhase() {
    return phase;
  }

  void setPhase(TaskPhase newPhase) {
    phase = newPhase;
    isSelectionCurrent = false;
  }

  /** Queues the restored backlog. */
  void finishRestore() {
    backlog
        .listRecords()
        .forEach(
            (name, batches) -> {
              int channelId =
                  graph
                      .findChannelId(name)
                      .orElseThrow(
                          () ->
                              new IllegalStateException(
                                  "records wait for the removed channel \"" + name + "\""));
              batches.forEach(records -> enqueueBacklog(channelId, records));
            });
  }

  List<Input> getOpenInputs() {
    return openInputs;
  }

  /** Updates and returns the open inputs. The caller may reorder them. */
  List<Input> selectInputs() {
    if (!phase.carriedChannelNames().isEmpty()) {
      spec.getInboundChannels().stream()
          .filter(channel -> isCarried(channel.id()))
          .forEach(this::moveToBacklog);
    }
    if (!isSelectionCurrent) {
      isSelectionCurrent = true;
      backlogsByChannelId.values().removeIf(BatchQueue::isEmpty);
      openInputs.clear();
      List<Integer> fusedIds = listFusedBacklogs();
      chain.pauseCallbacksInto(
          fusedIds.stream().map(id -> graph.channels().get(id).fromStage()).toList());
      if (fusedIds.isEmpty()) {
        openEntryInputs();
      } else {
        openBacklog(fusedIds.get(fusedIds.size() - 1));
      }
    }
    return openInputs;
  }

  /** Returns whether the backlog has records that the next tasks cannot take over. */
  boolean hasUncarriedBacklog() {
    return backlogsByChannelId.entrySet().stream()
        .anyMatch(entry -> !entry.getValue().isEmpty() && !isCarried(entry.getKey()));
  }

  void close() {
    addBacklogBytes(-backlogBytes);
    // The queues outlive the chain, to which their listeners refer.
    plan.inboundChannels()
        .forEach(channel -> ports.getChannelQueue(channel).setSenderListener(null));
  }

  /**
   * Lists the channels with a backlog that a repartitioning has fused, upstream first. Any input or
   * callback before such a channel would pass new records to its stage ahead of the backlog.
   */
  private List<Integer> listFusedBacklogs() {
    List<String> stageNames = plan.getStageNames();
    return backlogsByChannelId.keySet().stream()
        .filter(id -> stageNames.contains(graph.channels().get(id).fromStage()))
        .sorted(
            Comparator.comparingInt(id -> stageNames.indexOf(graph.channels().get(id).toStage())))
        .toList();
  }

  private void openEntryInputs() {
    if (phase.isOpen()) {
      for (Stage source : plan.getSources()) {
        openInputs.add(
            new Input(
                ports.getSourceQueue(source.name()).getBatches(),
                chain.getSourceInput(source.name())));
      }
    }
    for (ChannelPlan channel : plan.inboundChannels()) {
      if (backlogsByChannelId.containsKey(channel.id())) {
        openBacklog(channel.id());
      } else {
        openChannel(channel.id(), ports.getChannelQueue(channel));
      }
    }
  }

  private void openBacklog(int channelId) {
    openChannel(channelId, requireNonNull(backlogsByChannelId.get(channelId)));
  }

  private void openChannel(int channelId, BatchQueue queue) {
    if (phase.processesCarriedInput() || !isCarried(channelId)) {
      openInputs.add(new Input(queue, chain.getChannelInput(channelId)));
    }
  }

  /** Stores the queued input of a carried channel, as far as the state memory allows. */
  private void moveToBacklog(ChannelPlan channel) {
    BatchQueue queue = ports.getChannelQueue(channel);
    while (!queue.isEmpty() && memory.hasBacklogCapacity()) {
      Bytes batch = queue.peekRecords();
      Bytes records = batch.slice(0, countCarriableBytes(channel, batch)).compact();
      if (records.length() > 0) {
        backlog.appendRecords(graph.getStableChannelName(channel.id()), records);
        enqueueBacklog(channel.id(), records);
        queue.consume(records.length(), RecordCursor.countRecords(records));
      } else if (!phase.processesCarriedInput() || !tryProcessFirstRecord(channel, queue)) {
        return;
      }
    }
  }

  /**
   * Returns the length of the records before the first one that must become a dead letter. That is
   * a record whose key is not this task's, which is how a sender rejects it, or one from a key's
   * second sender. The backlog stores neither the route nor the sender, so a new task would accept
   * it. Since it changes no state, the caller may process it ahead of the backlog.
   */
  private int countCarriableBytes(ChannelPlan channel, Bytes batch) {
    KeySenders senders = keySendersByChannelId.get(channel.id());
    ToIntFunction<Bytes> hasher =
        channel.routing() == Routing.HASH
                && phase.processesCarriedInput()
                && graph.getStage(channel.channel().toStage()).findDeadLetterIndex() >= 0
            ? new EncodedRecords(spec.plan(), channel.id(), code)::computeRoutingHash
            : null;
    if (senders == null && hasher == null) {
      return batch.length();
    }
    WireReader reader = new WireReader(batch);
    int byteCount = 0;
    while (reader.hasRemaining()) {
      Bytes record = reader.readBytes();
      boolean isForeign = hasher != null && !hashRange.containsHash(hasher.applyAsInt(record));
      if (isForeign || (senders != null && !senders.tryAcceptRecord(record))) {
        break;
      }
      byteCount = batch.length() - reader.getRemaining();
    }
    return byteCount;
  }

  private boolean tryProcessFirstRecord(ChannelPlan channel, BatchQueue queue) {
    Bytes batch = queue.peekRecords();
    WireReader reader = new WireReader(batch);
    reader.readBytes();
    int byteCount =
        chain
            .getChannelInput(channel.id())
            .processRecords(batch.array(), batch.offset(), batch.length() - reader.getRemaining());
    if (byteCount > 0) {
      queue.consume(byteCount, 1);
    }
    return byteCount > 0;
  }

  private void enqueueBacklog(int channelId, Bytes records) {
    String name = graph.getStableChannelName(channelId);
    isSelectionCurrent &= backlogsByChannelId.containsKey(channelId);
    BatchQueue queue = backlogsByChannelId.computeIfAbsent(channelId, id -> new BatchQueue());
    reportSenders(channelId, queue);
    addBacklogBytes(records.length());
    queue.submit(
        records,
        (processed, recordCount, isBatchComplete) -> {
          backlog.removeRecords(name, processed.length(), recordCount);
          addBacklogBytes(-processed.length());
          isSelectionCurrent &= !queue.isEmpty();
        });
  }

  private void reportSenders(int channelId, BatchQueue queue) {
    KeySenders senders = keySendersByChannelId.get(channelId);
    if (senders != null) {
      queue.setSenderListener(senders::setSender);
    }
  }

  private void addBacklogBytes(long byteCount) {
    backlogBytes += byteCount;
    memory.addBacklogBytes(byteCount);
  }

  private boolean isCarried(int channelId) {
    return phase.carriedChannelNames().contains(graph.getStableChannelName(channelId));
  }
}
