package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.ProgressOperator;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.api.internal.plan.Routing;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.protocol.admin.EventTimeProgress;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.runtime.chain.EventTimeEntry.Kind;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.TaskMap;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves marks through one task. A stage's input is complete before the least mark of its senders.
 * It passes that time on once its timers have emitted everything before it. Marks, which the field
 * also calls watermarks, are ordinary records of their channels, and are checkpointed with the
 * task's state. See journal/event-time.md.
 */
final class MarkTracker {

  /** While a stage works through a backlog, each mark on a link follows this many timers. */
  private static final int TIMERS_PER_MARK = 8;

  /** Above the node's limit, records that pass between stages may still add this fraction. */
  private static final int STATE_RESERVE_DIVISOR = 32;

  private final ExecutionPlan plan;
  private final ChainPlan chain;
  private final int partition;
  private final int rangeIndex;
  private final HashRange hashRange;
  private final long deploymentId;
  private final LoadedJob job;
  private final KeyedStore store;
  private final TaskMap<EventTimeEntry> entries;

  /** In topological order. */
  private final Map<String, MarkVertex> vertices = new LinkedHashMap<>();

  private final List<MarkVertex> sources = new ArrayList<>();
  private final Map<String, SenderMarks> marksBySubject = new HashMap<>();
  private final Map<Integer, SenderMarks> marksByChannelId = new HashMap<>();

  /** The {@link UpstreamProducers} of the stages, which only the first task stores. */
  private final Map<String, Long> startMillisBySubject = new LinkedHashMap<>();

  private final SenderMarks.EntryWriter markEntryWriter = this::writeMarkEntry;
  private long firedTimerCount;

  /** The state's size when the due work began or the node last had room; -1 without such work. */
  private long bytesBelowLimit = -1;

  private boolean areTimesLoaded;
  private boolean isLoaded;
  private boolean hasWork = true;
  private volatile List<EventTimeProgress> progress = List.of();

  MarkTracker(
      ExecutionPlan plan,
      ChainPlan chain,
      int partition,
      int rangeIndex,
      Invocation invocation,
      ChainEnvironment environment,
      LoadedJob job,
      Map<String, StageRunner> runners,
      Map<Integer, ChainOutput> outputsByChannelId,
      Map<Integer, Receivers> receiversByChannelId) {
    this.plan = plan;
    this.chain = chain;
    this.partition = partition;
    this.rangeIndex = rangeIndex;
    hashRange = invocation.hashRange;
    deploymentId = environment.getDeploymentId();
    this.job = job;
    store = invocation.store;
    entries = EventTimeEntry.getMap(store);
    for (Stage stage : chain.stages()) {
      if (stage.startsMarks()
          || stage.inputs().stream().anyMatch(input -> input.requiredType().isComplete())) {
        vertices.put(
            stage.name(),
            new MarkVertex(
                stage,
                runners.get(stage.name()),
                plan.graph().getChannelsFrom(stage.name()).stream()
                    .anyMatch(channel -> channel.type().isComplete())));
      }
      if (stage.isCompleteEndpoint() && stage.kind() == StageKind.SOURCE) {
        getVertex(stage.name()).sourceMark = environment.getSourceMark(stage.name());
        sources.add(getVertex(stage.name()));
      } else if (stage.isCompleteEndpoint()) {
        getVertex(stage.name())
            .markWriters
            .add(environment.getSinkAnnotator(stage.name())::advanceMark);
      }
      if (rangeIndex == 0 && stage.kind().usesEventTime()) {
        new UpstreamProducers(job, stage.name())
            .getProducersBySubject()
            .forEach(
                (subject, producer) -> startMillisBySubject.put(subject, producer.startMillis()));
      }
    }
    for (Channel channel : chain.fusedChannels()) {
      if (channel.type().isComplete()) {
        getVertex(channel.toStage()).fusedSenders.add(getVertex(channel.fromStage()));
      }
    }
    for (ChannelPlan outbound : chain.outboundChannels()) {
      if (outbound.channel().type().isComplete()) {
        MarkVertex vertex = getVertex(outbound.channel().fromStage());
        Receivers receivers = requireNonNull(receiversByChannelId.get(outbound.id()));
        vertex.receivers.add(receivers);
        vertex.markWriters.add(
            createMarkWriter(
                outbound,
                new BroadcastOutput(
                    requireNonNull(outputsByChannelId.get(outbound.id())), receivers)));
      }
    }
    for (MarkVertex vertex : vertices.values()) {
      if (vertex.stage.kind().usesEventTime()) {
        addSuccessor(vertex.fusedSenders, vertex);
      }
    }
  }

  /** Returns the receiver of an inbound complete channel's marks and events. */
  Emitter<Object> createReceiver(
      int channelId, Invocation invocation, Supplier<Emitter<Object>> stageInputFactory) {
    Channel channel = plan.graph().channels().get(channelId);
    String channelName = plan.graph().getStableChannelName(channelId);
    MarkVertex vertex = getVertex(channel.toStage());
    SenderMarks marks = new SenderMarks(channelName, deploymentId);
    marksByChannelId.put(channelId, marks);
    marks.listSubjects().forEach(subject -> marksBySubject.put(subject, marks));
    vertex.marksByChannel.add(marks);
    Emitter<Object> events =
        Routing.of(plan.graph(), channel) == Routing.BROADCAST
            ? createRowInput(vertex)
            : stageInputFactory.get();
    return record -> {
      loadState();
      if (record instanceof MarkCodec.Mark mark) {
        marks.receiveMark(mark, markEntryWriter);
        hasWork = true;
      } else if (record instanceof MarkCodec.RegroupedEvent regrouped) {
        invocation.emitRegrouped(events, regrouped.event());
      } else {
        events.emit(record);
      }
    };
  }

  void setSenders(int channelId, RangeLayout layout) {
    SenderMarks marks = marksByChannelId.get(channelId);
    if (marks != null) {
      marks.setSenders(layout);
      hasWork = true;
    }
  }

  /** New receivers start without marks, and rerouting drops those that were in flight. */
  void repeatMark(int channelId) {
    Channel channel = plan.graph().channels().get(channelId);
    if (channel.type().isComplete()) {
      getVertex(channel.fromStage()).hasSentMark = false;
      hasWork = true;
    }
  }

  /** Holds the marks of a stage, if it has any, at the earliest of its pending calls. */
  void addCalls(String stageName, AsyncCalls calls) {
    MarkVertex vertex = vertices.get(stageName);
    if (vertex != null) {
      vertex.calls = calls;
    }
  }

  /** Counts the result of a call like a timer, since both let a held mark advance. */
  void recordCallResult() {
    firedTimerCount++;
  }

  /** Returns whether marks have yet to be applied or passed on. */
  boolean hasWork() {
    for (MarkVertex source : sources) {
      hasWork |= source.sourceMark.getAsLong() > source.inputMillis;
    }
    return hasWork;
  }

  /** Any thread may call this. */
  EventTimeStatus getProgress() {
    Map<String, Long> windowEndMillisByStage = new TreeMap<>();
    vertices.forEach((name, vertex) -> windowEndMillisByStage.put(name, vertex.windowEndMillis));
    windowEndMillisByStage.values().removeIf(millis -> millis == Long.MAX_VALUE);
    return new EventTimeStatus(progress, windowEndMillisByStage);
  }

  /** A record can open a window without moving any mark. */
  void updateWindowEnds() {
    vertices.values().forEach(MarkVertex::updateWindowEnd);
  }

  /** Fires one timer of a stage if its input is complete before the deadline. */
  boolean tryFireTimer(String stageName) {
    MarkVertex vertex = vertices.get(stageName);
    if (vertex == null || !mayFireTimer(vertex) || exceedsStateLimit(vertex)) {
      return false;
    }
    firedTimerCount++;
    // A later stage can finish a time only when all keys have passed it.
    return vertex.getRunner().tryFireEventTimer(vertex.inputMillis, vertex.hasCompleteOutput);
  }

  /** Returns whether the state memory limit pauses a stage. Other tasks may end that silently. */
  boolean isBlockedByState() {
    return vertices.values().stream()
        .anyMatch(vertex -> mayFireTimer(vertex) && exceedsStateLimit(vertex));
  }

  /**
   * Advances every stage as far as its timers have fired. No record may be buffered in the chain.
   */
  void advanceMarks() {
    loadState();
    hasWork = false;
    List<EventTimeProgress> slowestProducers = new ArrayList<>();
    for (MarkVertex vertex : vertices.values()) {
      for (SenderMarks marks : vertex.marksByChannel) {
        marks.deleteRemovedEntries(markEntryWriter);
      }
      vertex.inputMillis = computeInputMillis(vertex, slowestProducers);
      raiseFinalTime(vertex, vertex.inputMillis);
      vertex.updateEventTimeWait();
      boolean hasDueTimer = vertex.hasEventTimer(vertex.inputMillis);
      vertex.outputMillis =
          vertex.delayMark(hasDueTimer ? getTimerOutputMillis(vertex) : vertex.inputMillis);
      hasWork |= hasDueTimer;
      vertex.isAdvancing =
          hasDueTimer || vertex.fusedSenders.stream().anyMatch(sender -> sender.isAdvancing);
      if (vertex.calls != null && vertex.calls.getEarliestEventMillis() < vertex.outputMillis) {
        vertex.outputMillis = vertex.calls.getEarliestEventMillis();
        // While a call fails, no further result may come to release the mark.
        vertex.isAdvancing = vertex.calls.getAttempts().findFailure().isEmpty();
      }
      if (!vertex.isAdvancing
          || firedTimerCount - vertex.sentTimerCount
              >= (long) TIMERS_PER_MARK * vertex.countReceivers()) {
        sendMark(vertex);
      }
    }
    if (!hasWork) {
      bytesBelowLimit = -1;
    }
    progress = slowestProducers;
  }

  private static void addSuccessor(List<MarkVertex> senders, MarkVertex successor) {
    for (MarkVertex sender : senders) {
      if (sender.fusedSuccessors.add(successor)) {
        addSuccessor(sender.fusedSenders, successor);
      }
    }
  }

  /** Later stages go first, since they free the state that this one's output adds. */
  private static boolean mayFireTimer(MarkVertex vertex) {
    for (MarkVertex successor : vertex.fusedSuccessors) {
      if (successor.hasEventTimer(successor.inputMillis)) {
        return false;
      }
    }
    return vertex.hasEventTimer(vertex.inputMillis);
  }

  /** A stage's output is input for its fused successors, which no {@link ChainInput} limits. */
  private boolean exceedsStateLimit(MarkVertex vertex) {
    if (vertex.fusedSuccessors.isEmpty()) {
      return false;
    }
    StateMemory memory = store.getNodeMemory();
    if (bytesBelowLimit < 0 || !memory.isShareExhausted()) {
      bytesBelowLimit = store.getUsedBytes();
    }
    return store.getUsedBytes() - bytesBelowLimit > memory.getLimitBytes() / STATE_RESERVE_DIVISOR;
  }

  /**
   * Reads the restored marks and final times once, and replaces those of imported tasks. Until
   * then, another import could apply a sibling's deletion of those to this task's copies.
   */
  void loadTimes() {
    if (areTimesLoaded) {
      return;
    }
    areTimesLoaded = true;
    loadEntries(kind -> kind != Kind.ROW);
    startMillisBySubject.forEach((subject, millis) -> writeMarkEntry(subject, 0, millis));
    for (MarkVertex vertex : vertices.values()) {
      vertex.marksByChannel.forEach(marks -> marks.storeTags(markEntryWriter));
      restoreFinalTime(vertex);
    }
  }

  private void loadEntries(Predicate<Kind> isSelected) {
    for (Map.Entry<EventTimeEntry, Long> stored : entries.listEntries()) {
      EventTimeEntry entry = stored.getKey();
      if (isSelected.test(entry.kind()) && !loadEntry(entry, stored.getValue())) {
        entries.remove(entry);
      }
    }
  }

  /** Reads the restored state once. Unlike {@link #loadTimes}, this runs job code. */
  private void loadState() {
    if (isLoaded) {
      return;
    }
    isLoaded = true;
    loadTimes();
    for (MarkVertex vertex : vertices.values()) {
      if (vertex.stage.kind() == StageKind.BROADCAST_JOIN) {
        createRows(vertex).updateKeys();
      }
    }
    loadEntries(kind -> kind == Kind.ROW);
    for (MarkVertex vertex : vertices.values()) {
      if (vertex.findOperator() instanceof ProgressOperator<?> operator) {
        // Not every upgrade drains, and the next one may add a producer again.
        for (boolean hasMoreKeys = true; hasMoreKeys; ) {
          hasMoreKeys = vertex.getRunner().getKeyUpdater().updateKeys();
        }
        for (String producer : operator.getProducers()) {
          byte[] key = requireNonNull(job.getCode(vertex.stage.name()).keyCodec()).encode(producer);
          if (hashRange.containsHash(Partitioner.computeRoutingHash(key, 0, key.length))) {
            store.selectKey(key, 0, key.length);
            vertex.getRunner().runCallback(operator::loadProducer);
          }
        }
      }
    }
  }

  /** Returns whether the entry is to be kept. */
  private boolean loadEntry(EventTimeEntry entry, long value) {
    boolean isOwn = entry.groupId() == chain.groupId() && entry.partition() == partition;
    if (entry.kind() == Kind.MARK) {
      SenderMarks marks = marksBySubject.get(entry.subject());
      return isOwn
          && (marks == null
              ? startMillisBySubject.containsKey(entry.subject())
              : marks.restoreEntry(entry, value));
    }
    MarkVertex vertex = vertices.get(entry.subject());
    if (vertex == null) {
      entries.discard(entry);
      return false;
    }
    if (entry.kind() == Kind.ROW) {
      // Earlier releases kept the rows of broadcast tables in these entries.
      Codec<Object> codec = job.getCode(vertex.stage.name()).inputCodecs().get(1);
      createRows(vertex).restoreRow((Event<?>) codec.decode(entry.row(), 0, entry.row().length));
      return false;
    }
    vertex.storedFinalMillis.accept(value);
    return isOwn;
  }

  /**
   * A fused stage follows only its own task's timers, so imported tasks may have different final
   * times, and only the least holds for all keys. Earlier releases stored the greatest, which the
   * timers of the fused stages before this one correct.
   */
  private void restoreFinalTime(MarkVertex vertex) {
    if (!vertex.stage.kind().usesEventTime()) {
      return;
    }
    long millis =
        vertex.storedFinalMillis.getCount() == 0
            ? Long.MIN_VALUE
            : vertex.storedFinalMillis.getMin();
    for (MarkVertex sender : vertices.values()) {
      if (sender.fusedSuccessors.contains(vertex) && sender.hasEventTimer(millis)) {
        millis = getTimerOutputMillis(sender);
      }
    }
    setFinalTime(vertex, millis);
  }

  /** The output of a stage's next timer has the time 1 ms before its deadline. */
  private static long getTimerOutputMillis(MarkVertex vertex) {
    return Math.max(vertex.getRunner().getNextEventTimerMillis(), Long.MIN_VALUE + 1) - 1;
  }

  private long computeInputMillis(MarkVertex vertex, List<EventTimeProgress> slowestProducers) {
    long millis = vertex.sourceMark.getAsLong();
    if (sources.contains(vertex) && millis < Long.MAX_VALUE) {
      slowestProducers.add(
          new EventTimeProgress(vertex.stage.name(), vertex.stage.getLink().formatPath(), millis));
    }
    if (vertex.findOperator() instanceof ProgressOperator<?> operator) {
      Event<String> slowest = operator.findSlowestProducer().orElse(null);
      if (slowest != null && slowest.timeMillis() < millis) {
        millis = slowest.timeMillis();
        slowestProducers.add(new EventTimeProgress(vertex.stage.name(), slowest.value(), millis));
      }
    }
    for (MarkVertex sender : vertex.fusedSenders) {
      millis = Math.min(millis, sender.outputMillis);
    }
    for (SenderMarks marks : vertex.marksByChannel) {
      millis = Math.min(millis, marks.computeLeastMillis());
    }
    return millis;
  }

  private void raiseFinalTime(MarkVertex vertex, long millis) {
    if (vertex.stage.kind().usesEventTime() && millis > vertex.getRunner().getCurrentTimeMillis()) {
      setFinalTime(vertex, millis);
    }
  }

  private void setFinalTime(MarkVertex vertex, long millis) {
    vertex.getRunner().setEventTimeMillis(millis);
    entries.put(createOwnEntry(Kind.FINAL_TIME, vertex.stage.name(), 0), millis);
  }

  private void sendMark(MarkVertex vertex) {
    long millis = vertex.outputMillis;
    if (!vertex.hasSentMark && vertex.stage.kind() != StageKind.SINK) {
      vertex.markWriters.forEach(writer -> writer.accept(SenderMarks.computeTag(deploymentId)));
    }
    if (millis != vertex.sentMillis || !vertex.hasSentMark) {
      vertex.sentMillis = millis;
      vertex.sentTimerCount = firedTimerCount;
      vertex.hasSentMark = true;
      vertex.markWriters.forEach(writer -> writer.accept(millis));
    }
  }

  private LongConsumer createMarkWriter(ChannelPlan outbound, ChainOutput receivers) {
    boolean carriesOrigin = OrderOrigins.carriesOrigin(plan, outbound.channel());
    Encoder encoder = new Encoder();
    return millis -> {
      encoder.reset();
      if (carriesOrigin) {
        encoder.writeUnsigned(rangeIndex);
      }
      MarkCodec.writeMark(encoder, new MarkCodec.Mark(partition, millis));
      receivers.write(ChainOutput.ANY_PARTITION, encoder.getArray(), 0, encoder.getLength());
    };
  }

  private Emitter<Object> createRowInput(MarkVertex vertex) {
    BroadcastRows rows = createRows(vertex);
    return row -> rows.storeRow((Event<?>) row);
  }

  private BroadcastRows createRows(MarkVertex vertex) {
    return new BroadcastRows(vertex.getRunner(), /* emitsDeadLetters= */ rangeIndex == 0);
  }

  private void writeMarkEntry(String subject, int sender, @Nullable Long value) {
    EventTimeEntry entry = createOwnEntry(Kind.MARK, subject, sender);
    if (value == null) {
      entries.remove(entry);
    } else {
      entries.put(entry, value);
    }
  }

  private EventTimeEntry createOwnEntry(Kind kind, String subject, int sender) {
    return new EventTimeEntry(kind, subject, chain.groupId(), partition, sender, new byte[0]);
  }

  private MarkVertex getVertex(String stageName) {
    return requireNonNull(vertices.get(stageName));
  }
}
