package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.metrics.PhaseTimer;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.coding.CodedEntry;
import dev.gtflow.storage.coding.ReedSolomon;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.shard.ShardMessages.AppendResult;
import dev.gtflow.storage.shard.ShardMessages.AppendShard;
import dev.gtflow.storage.shard.ShardMessages.AppendStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the shards of consecutive entries to a segment's members until each entry has a write
 * quorum. Nothing is retained for the other members, so a slow one costs no memory and has gaps.
 */
final class SegmentWriter {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_CONGESTION_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final int MAX_RETRANSMIT_TICKS = 32;
  private static final long MAX_WINDOW_BYTES = 8 << 20;
  private static final int MAX_WINDOW_ENTRIES = 256;
  private static final long MAX_QUEUED_BYTES = 8 << 20;
  private static final long MAX_QUEUED_BYTES_FOR_RETRANSMISSION = 256 << 10;

  /** Larger shards are sent one by one, so that each waits for room in its relay's queue. */
  private static final int MAX_MULTICAST_SHARD_BYTES = 4 << 10;

  /** Receives the writer's events. */
  interface Listener {
    /** Returns whether full disks must accept entry {@code index}. */
    boolean mayUseReserve(long index);

    /** The quorum index has risen. */
    void onProgress();

    /** Called repeatedly while the oldest entry lacks a quorum. */
    void onDelay(QuorumDelay delay);
  }

  private static final class InFlightEntry {
    final long index;
    final int length;
    final List<Bytes> shards;
    final long startNanos;
    final BitSet sentMask = new BitSet();
    final BitSet confirmedMask = new BitSet();

    /** Members whose retransmission waits for a shorter socket queue. */
    final BitSet retransmissionMask = new BitSet();

    /** Members that have dropped their shard since it was last sent. */
    final BitSet droppedMask = new BitSet();

    /** By member; {@code startNanos} until its shard is sent. */
    final long[] lastSendNanos;

    int tickCount;
    int retransmitTick;

    InFlightEntry(long index, int length, List<Bytes> shards, long startNanos) {
      this.index = index;
      this.length = length;
      this.shards = shards;
      this.startNanos = startNanos;
      lastSendNanos = new long[shards.size()];
      Arrays.fill(lastSendNanos, startNanos);
    }
  }

  /** The indexes and the addresses of the members that the metadata shows as running. */
  private record RunningMembers(BitSet mask, List<Peer> addresses) {}

  private final LogContext context;
  private final Segment segment;
  private final Supplier<LogMarks> marks;
  private final Listener listener;
  private final ReedSolomon code;
  private final PhaseTimer sendTimer;
  private final PhaseTimer halfTimer;
  private final PhaseTimer fourFifthsTimer;
  private final PhaseTimer quorumTimer;
  private final Deque<CodedEntry> waitingEntries = new ArrayDeque<>();
  private final NavigableMap<Long, InFlightEntry> window = new TreeMap<>();

  /** By member: the index after the last entry that it has confirmed, also after a quorum. */
  private final long[] confirmedEndIndexes;

  private final BitSet fullMask = new BitSet();
  private @Nullable RunningMembers runningMembers;
  private int maxWindowEntries;
  private long windowBytes;
  private long quorumIndex;
  private int silentTickCount;
  private @Nullable Cancellable timer;
  private @Nullable Cancellable inputExpectation;

  /**
   * With {@code isRetry}, only one entry is sent until it has a quorum, so that repeated failures
   * write little on the healthy members.
   */
  SegmentWriter(
      LogContext context,
      Segment segment,
      Supplier<LogMarks> marks,
      Listener listener,
      boolean isRetry) {
    maxWindowEntries = isRetry ? 1 : MAX_WINDOW_ENTRIES;
    this.context = context;
    this.segment = segment;
    this.marks = marks;
    this.listener = listener;
    code = new ReedSolomon(segment.dataShardCount(), segment.members().size());
    sendTimer = new PhaseTimer(context.metrics(), "append", "encode");
    halfTimer = new PhaseTimer(context.metrics(), "append", "half of the members");
    fourFifthsTimer = new PhaseTimer(context.metrics(), "append", "four fifths of the members");
    quorumTimer = new PhaseTimer(context.metrics(), "append", "quorum");
    quorumIndex = segment.firstIndex();
    confirmedEndIndexes = new long[segment.members().size()];
  }

  Segment getSegment() {
    return segment;
  }

  /** Returns the index below which every entry of the segment is on a write quorum. */
  long getQuorumIndex() {
    return quorumIndex;
  }

  Optional<QuorumDelay> findDelay() {
    InFlightEntry oldest = window.get(quorumIndex);
    if (oldest == null) {
      return Optional.empty();
    }
    long waitNanos = context.loop().nowNanos() - oldest.startNanos;
    return Optional.of(
        new QuorumDelay(
            segment, oldest.confirmedMask, fullMask, waitNanos, silentTickCount * TICK_NANOS));
  }

  ReedSolomon getCode() {
    return code;
  }

  void addEntry(CodedEntry entry) {
    waitingEntries.add(entry);
    fillWindow();
  }

  void handleResult(Member sender, AppendResult result) {
    int memberIndex = result.shardIndex();
    if (!result.segment().equals(segment.id())
        || !segment.members().get(memberIndex).nodeId().equals(sender.nodeId())) {
      return;
    }
    if (result.status() == AppendStatus.DURABLE) {
      confirmedEndIndexes[memberIndex] =
          Math.max(confirmedEndIndexes[memberIndex], result.index() + 1);
    }
    InFlightEntry entry = window.get(result.index());
    if (entry == null) {
      return;
    }
    if (result.status() == AppendStatus.DISK_FULL) {
      fullMask.set(memberIndex);
      context.selector().excludeMember(sender, /* isFull= */ true);
    } else if (result.status() == AppendStatus.OVERLOADED) {
      entry.droppedMask.set(memberIndex);
    } else if (result.status() == AppendStatus.DURABLE && !entry.confirmedMask.get(memberIndex)) {
      fullMask.clear(memberIndex);
      entry.confirmedMask.set(memberIndex);
      recordProgress(entry);
      if (entry.index == quorumIndex) {
        silentTickCount = 0;
        advanceQuorumIndex();
      }
    }
  }

  /** Returns the members that have confirmed entry {@code minIndex} or a later one. */
  List<Member> listConfirmingMembers(long minIndex) {
    return IntStream.range(0, confirmedEndIndexes.length)
        .filter(index -> confirmedEndIndexes[index] > minIndex)
        .mapToObj(segment.members()::get)
        .toList();
  }

  void handleViewChange() {
    runningMembers = null;
  }

  void close() {
    waitingEntries.clear();
    window.clear();
    updateTimer();
  }

  private void recordProgress(InFlightEntry entry) {
    int confirmedCount = entry.confirmedMask.cardinality();
    if (confirmedCount == segment.members().size() / 2) {
      halfTimer.recordNanos(context.loop().nowNanos() - entry.startNanos);
    } else if (confirmedCount == segment.members().size() * 4 / 5) {
      fourFifthsTimer.recordNanos(context.loop().nowNanos() - entry.startNanos);
    }
  }

  private void advanceQuorumIndex() {
    long previousIndex = quorumIndex;
    InFlightEntry oldest = window.get(quorumIndex);
    while (oldest != null && oldest.confirmedMask.cardinality() >= segment.writeQuorum()) {
      long latencyNanos = context.loop().nowNanos() - oldest.startNanos;
      context
          .selector()
          .recordCommitLatency(latencyNanos, /* isAfterRetries= */ maxWindowEntries == 1);
      quorumTimer.recordNanos(latencyNanos);
      context.repairs().recordAppendLatency(latencyNanos);
      maxWindowEntries = MAX_WINDOW_ENTRIES;
      window.remove(quorumIndex++);
      windowBytes -= oldest.length;
      oldest = window.get(quorumIndex);
    }
    if (quorumIndex > previousIndex) {
      window.values().forEach(this::sendShards);
      fillWindow();
      listener.onProgress();
    }
  }

  private void fillWindow() {
    while (!waitingEntries.isEmpty()
        && windowBytes < MAX_WINDOW_BYTES
        && window.size() < maxWindowEntries) {
      long startNanos = context.loop().nowNanos();
      CodedEntry next = waitingEntries.remove();
      InFlightEntry entry =
          new InFlightEntry(
              quorumIndex + window.size(),
              next.getData().length(),
              next.toShards(code),
              context.loop().nowNanos());
      entry.retransmitTick = countTicksUntilRetransmission();
      window.put(entry.index, entry);
      windowBytes += entry.length;
      multicastShards(entry);
      sendShards(entry);
      sendTimer.recordNanos(context.loop().nowNanos() - startNanos);
    }
    updateTimer();
  }

  /** Retransmitting shortly before members count as slow repairs a lost message in time. */
  private int countTicksUntilRetransmission() {
    int slowTicks = (int) (context.selector().getSlowTimeoutNanos() / TICK_NANOS);
    // A relayed shard and its result take several ticks, and relays repeat what a failed one held.
    return context.messenger().getRerouteNanos() > 0
        ? slowTicks * 2 / 3
        : Math.min(MAX_RETRANSMIT_TICKS, slowTicks - 1);
  }

  /** Relays need no connection to a member, and share one queue, so no member is checked. */
  private void multicastShards(InFlightEntry entry) {
    int shardBytes = entry.shards.get(0).length();
    if (shardBytes > MAX_MULTICAST_SHARD_BYTES || context.messenger().getRerouteNanos() == 0) {
      return;
    }
    RunningMembers targets = runningMembers == null ? findRunningMembers() : runningMembers;
    runningMembers = targets;
    if (targets.addresses().isEmpty()
        || context.messenger().getRoutedQueuedBytes(targets.addresses().get(0))
            >= MAX_QUEUED_BYTES) {
      return;
    }
    LogMarks presentMarks = marks.get();
    List<AppendShard> appends = new ArrayList<>(targets.addresses().size());
    BitSet mask = targets.mask();
    for (int index = mask.nextSetBit(0); index >= 0; index = mask.nextSetBit(index + 1)) {
      appends.add(createAppend(entry, index, presentMarks));
    }
    entry.sentMask.or(mask);
    context
        .messenger()
        .sendMulticast(
            targets.addresses(), appends, AppendShard.COMMON_COMPONENT_COUNT, Route.PRIMARY);
  }

  private RunningMembers findRunningMembers() {
    RunningMembers running = new RunningMembers(new BitSet(), new ArrayList<>());
    for (int index = 0; index < segment.members().size(); index++) {
      NodeInfo node = context.view().findNode(segment.members().get(index).nodeId()).orElse(null);
      if (node != null && node.isRunning()) {
        running.mask().set(index);
        running.addresses().add(node.address());
      }
    }
    return running;
  }

  private AppendShard createAppend(InFlightEntry entry, int memberIndex, LogMarks presentMarks) {
    return new AppendShard(
        segment.id(),
        presentMarks,
        entry.index,
        listener.mayUseReserve(entry.index),
        segment.members().get(memberIndex).incarnation(),
        new Shard(memberIndex, entry.length, entry.shards.get(memberIndex)));
  }

  private void sendShards(InFlightEntry entry) {
    BitSet dueMask = new BitSet();
    dueMask.set(0, segment.members().size());
    dueMask.andNot(entry.sentMask);
    dueMask.or(entry.retransmissionMask);
    dueMask.andNot(entry.confirmedMask);
    for (int index = dueMask.nextSetBit(0); index >= 0; index = dueMask.nextSetBit(index + 1)) {
      Member member = segment.members().get(index);
      boolean isRetransmission = entry.retransmissionMask.get(index);
      if (!isRetransmission && context.failures().isSuspected(member.nodeId())) {
        continue;
      }
      // A shard that a closed connection has lost is no duplicate, and the queue may never shorten.
      long maxQueuedBytes =
          entry.sentMask.get(index) && !mayBeLost(entry, index)
              ? MAX_QUEUED_BYTES_FOR_RETRANSMISSION
              : MAX_QUEUED_BYTES;
      Peer address = context.findAddress(member).orElse(null);
      if (address != null
          && context.tryContact(segment, member, entry.shards.get(index).length())
          && context.messenger().getRoutedQueuedBytes(address) < maxQueuedBytes) {
        entry.sentMask.set(index);
        entry.lastSendNanos[index] = context.loop().nowNanos();
        entry.retransmissionMask.clear(index);
        entry.droppedMask.clear(index);
        AppendShard append = createAppend(entry, index, marks.get());
        context
            .messenger()
            .send(address, append, isRetransmission ? Route.SECONDARY : Route.PRIMARY);
      }
    }
  }

  private void updateTimer() {
    if (window.isEmpty() && inputExpectation != null) {
      inputExpectation.cancel();
      inputExpectation = null;
    } else if (!window.isEmpty() && inputExpectation == null) {
      inputExpectation = context.messenger().expectInput();
    }
    if (window.isEmpty() && timer != null) {
      timer.cancel();
      timer = null;
    } else if (!window.isEmpty() && timer == null) {
      timer = context.loop().schedule(TICK_NANOS, this::handleTick);
    }
  }

  // Time is counted in ticks, so that a pause of this process is not blamed on the members.
  private void handleTick() {
    timer = null;
    silentTickCount++;
    boolean isCongested = isDelayedByCongestion();
    // While relayed results still arrive, the missing ones are probably queued behind them.
    boolean isFlowing = silentTickCount * TICK_NANOS < context.messenger().getRerouteNanos();
    for (InFlightEntry entry : window.values()) {
      entry.tickCount++;
      if (entry.confirmedMask.cardinality() < segment.writeQuorum()) {
        if (entry.tickCount >= entry.retransmitTick) {
          scheduleRetransmissions(entry, isCongested || isFlowing);
        }
        sendShards(entry);
      }
    }
    updateTimer();
    if (!isCongested) {
      findDelay().ifPresent(listener::onDelay);
    }
  }

  private void scheduleRetransmissions(InFlightEntry entry, boolean isOnlyDelayed) {
    BitSet dueMask = new BitSet();
    for (int index = 0; index < segment.members().size(); index++) {
      dueMask.set(
          index, !entry.confirmedMask.get(index) && (!isOnlyDelayed || mayBeLost(entry, index)));
    }
    if (!dueMask.isEmpty()) {
      int maxGapTicks = Math.max(MAX_RETRANSMIT_TICKS, countTicksUntilRetransmission());
      entry.retransmitTick = entry.tickCount + Math.min(entry.tickCount, maxGapTicks);
      entry.retransmissionMask.or(dueMask);
    }
  }

  /**
   * A congested connection only delays shards, but its predecessor or the member may have lost
   * them.
   */
  private boolean mayBeLost(InFlightEntry entry, int memberIndex) {
    return entry.droppedMask.get(memberIndex)
        || context.hasConnectedSince(
            segment.members().get(memberIndex), entry.lastSendNanos[memberIndex]);
  }

  /** A retransmission, other members or another owner would then only add traffic. */
  private boolean isDelayedByCongestion() {
    return findDelay()
        .filter(
            delay ->
                delay.fullMask().isEmpty()
                    && delay.silenceNanos() < MAX_CONGESTION_NANOS
                    && context.isCongestionCommon(segment, delay.listMissingMembers()))
        .isPresent();
  }
}
