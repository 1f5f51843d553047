package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.EntryRange;
import dev.gtflow.storage.RangeReader;
import dev.gtflow.storage.coding.ReedSolomon;
import dev.gtflow.storage.journal.ExtentRangeReader;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.journal.ShardRange;
import dev.gtflow.storage.shard.ShardMessages.ReadShardRanges;
import dev.gtflow.storage.shard.ShardMessages.ShardsReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads each range from the one member that has it, without a message if that is this server. If
 * that member fails or is slow, k others rebuild the range. Main loop only, except that a local
 * read completes on its own thread.
 */
final class StripedRangeReader implements RangeReader {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int HEDGE_TICK_COUNT = 3;

  /** Read-ahead of a coded log outwaits a collector's pause, since its hedge reads megabytes. */
  private static final int BULK_HEDGE_TICK_COUNT = 20;

  private static final long SLOW_MEMBER_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long STALL_REPORT_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** The ranges of one call. Thread-safe. */
  private static final class Request {
    final BooleanSupplier isCancelled;

    /** Null once it has run, since it retains the results, and a request outlives those. */
    @Nullable Consumer<List<Bytes>> callback;

    final List<Part> parts = new ArrayList<>();
    final int rangeCount;
    int missingCount;

    Request(int rangeCount, BooleanSupplier isCancelled, Consumer<List<Bytes>> callback) {
      this.rangeCount = rangeCount;
      this.isCancelled = isCancelled;
      this.callback = callback;
    }
  }

  /** The bytes of a range that lie in one data shard of the segment at the time of the call. */
  private static final class Part {
    final Request request;
    final int rangeIndex;
    final EntryRange range;

    /** The member that was asked directly, if any. Like the next field, main loop only. */
    @Nullable Member askedMember;

    boolean isRebuilding;

    /** The bytes that a rebuild reads beyond those of a direct read. */
    long extraRebuildBytes;

    boolean isCodedBulk;

    volatile @Nullable Bytes result;

    Part(Request request, int rangeIndex, EntryRange range) {
      this.request = request;
      this.rangeIndex = rangeIndex;
      this.range = range;
    }
  }

  private record DirectRead(Part part, int memberIndex, ShardRange range) {}

  private record Deadline(Request request, long startTick) {}

  private final LogContext context;
  private final ExtentRangeReader localReader;
  private final DirectRangeReader directReader;
  private final Function<LogId, List<Segment>> segmentLists;
  private final Deque<Deadline> deadlines = new ArrayDeque<>();
  private final List<Deadline> overdueDeadlines = new ArrayList<>();
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private final RebuildQueue rebuildQueue = new RebuildQueue();
  private final Map<String, Long> slowEndNanosByNode = new HashMap<>();
  private final Map<LogId, Long> stallEndNanosByLog = new HashMap<>();
  private final Counter rebuildCounter;
  private long tick;

  StripedRangeReader(
      LogContext context,
      ExtentRangeReader localReader,
      Function<LogId, List<Segment>> segmentLists) {
    this.context = context;
    this.localReader = localReader;
    directReader =
        new DirectRangeReader(context.loop(), context.view().getLocalNodeId(), localReader);
    this.segmentLists = segmentLists;
    rebuildCounter =
        context
            .metrics()
            .counter(
                "gtflow_range_rebuilds_total",
                "Reads of state that other members served, because one was slow, absent or corrupt.");
  }

  @Override
  public void readRanges(
      List<EntryRange> ranges,
      boolean isVerified,
      BooleanSupplier isCancelled,
      Consumer<List<Bytes>> callback) {
    Request request = new Request(ranges.size(), isCancelled, callback);
    Map<Member, List<DirectRead>> readsByMember = new LinkedHashMap<>();
    for (int i = 0; i < ranges.size(); i++) {
      Segment segment = isVerified ? null : findSegment(ranges.get(i));
      if (segment == null) {
        request.parts.add(new Part(request, i, ranges.get(i)));
      } else {
        planReads(request, i, ranges.get(i), segment, readsByMember);
      }
    }
    List<Part> indirect = request.parts.stream().filter(part -> part.askedMember == null).toList();
    request.missingCount = request.parts.size();
    readsByMember.forEach(this::readDirectly);
    indirect.forEach(part -> rebuildPart(part, isVerified));
    if (deadlines.isEmpty() && overdueDeadlines.isEmpty()) {
      context.loop().schedule(TICK_NANOS, this::handleTick);
    }
    deadlines.add(new Deadline(request, tick));
  }

  @Override
  public @Nullable Bytes tryReadLocalRange(EntryRange range, int pendingCount, Runnable onStall) {
    return directReader.tryReadRange(range, pendingCount, onStall);
  }

  Optional<String> findStallCause(LogId log) {
    return context.loop().nowNanos() < stallEndNanosByLog.getOrDefault(log, 0L)
        ? Optional.of("a page of state has too few readable shards; waiting for servers to return")
        : Optional.empty();
  }

  private @Nullable Segment findSegment(EntryRange range) {
    List<Segment> segments = segmentLists.apply(range.log());
    directReader.setSegments(range.log(), segments);
    return findSegment(segments, range);
  }

  static @Nullable Segment findSegment(List<Segment> segments, EntryRange range) {
    for (int i = segments.size() - 1; i >= 0; i--) {
      if (segments.get(i).firstIndex() <= range.index()) {
        return segments.get(i);
      }
    }
    return null;
  }

  private void planReads(
      Request request,
      int rangeIndex,
      EntryRange range,
      Segment segment,
      Map<Member, List<DirectRead>> readsByMember) {
    ReedSolomon code = createCode(segment);
    int shardLength = code.computeShardLength(range.entryLength());
    int end = range.offset() + range.length();
    for (int offset = range.offset(); offset < end; ) {
      int length = Math.min(end - offset, shardLength - offset % shardLength);
      Part part =
          new Part(
              request,
              rangeIndex,
              new EntryRange(range.log(), range.index(), range.entryLength(), offset, length));
      request.parts.add(part);
      int memberIndex =
          code.computePartCount() == 1 ? selectCopy(segment, range.index()) : offset / shardLength;
      Member member = segment.members().get(memberIndex);
      part.extraRebuildBytes = (code.computePartCount() - 1L) * length;
      part.isCodedBulk =
          code.computePartCount() > 1 && range.length() > ExtentRangeReader.MAX_PAGE_BYTES;
      hedgeBudget.recordRead(length);
      if (context.selector().isAvailable(member)
          && (part.isCodedBulk
              || !isSlow(member)
              || !hedgeBudget.tryStartHedge(part.extraRebuildBytes))) {
        part.askedMember = member;
        ShardRange inShard =
            new ShardRange(segment.id(), range.index(), offset % shardLength, length);
        readsByMember
            .computeIfAbsent(member, unused -> new ArrayList<>())
            .add(new DirectRead(part, memberIndex, inShard));
      }
      offset += length;
    }
  }

  /** Prefers this server, and otherwise spreads the entries over the responsive members. */
  private int selectCopy(Segment segment, long entryIndex) {
    List<Member> members = segment.members();
    int selectedIndex = 0;
    for (int step = 0; step < members.size(); step++) {
      int index = (int) ((entryIndex + step) % members.size());
      if (isLocal(members.get(index)) && isResponsive(members.get(index))) {
        return index;
      }
    }
    for (int step = 0; step < members.size(); step++) {
      selectedIndex = (int) ((entryIndex + step) % members.size());
      if (isResponsive(members.get(selectedIndex))) {
        break;
      }
    }
    return selectedIndex;
  }

  private boolean isLocal(Member member) {
    return member.nodeId().equals(context.view().getLocalNodeId());
  }

  private boolean isResponsive(Member member) {
    return context.selector().isAvailable(member) && !isSlow(member);
  }

  private boolean isSlow(Member member) {
    return context.loop().nowNanos() < slowEndNanosByNode.getOrDefault(member.nodeId(), 0L);
  }

  private void readDirectly(Member member, List<DirectRead> reads) {
    List<ShardRange> ranges = reads.stream().map(DirectRead::range).toList();
    if (isLocal(member)) {
      localReader.readRanges(ranges, (shard, index) -> handleShard(reads.get(index), shard));
      return;
    }
    // A task waits for this read, and each relay would delay it by milliseconds.
    context.callMember(
        member,
        new ReadShardRanges(ranges),
        Route.DIRECT,
        ShardsReply.class,
        reply -> {
          for (int i = 0; i < reads.size(); i++) {
            handleShard(
                reads.get(i),
                reply.isPresent() ? reply.get().shards().get(i) : ExtentRangeReader.MISSING_SHARD);
          }
        });
  }

  /** Runs on any thread. */
  private void handleShard(DirectRead read, Shard shard) {
    if (shard.shardIndex() == read.memberIndex()
        && shard.data().length() == read.range().length()) {
      completePart(read.part(), shard.data());
    } else {
      context.loop().execute(() -> failOver(read.part()));
    }
  }

  // Time is counted in ticks, so that a pause of this process is not blamed on the members.
  private void handleTick() {
    tick++;
    hedgeBudget.recordTick();
    while (!deadlines.isEmpty() && deadlines.element().startTick() + HEDGE_TICK_COUNT <= tick) {
      overdueDeadlines.add(deadlines.remove());
    }
    for (Deadline deadline : overdueDeadlines) {
      for (Part part : deadline.request().parts) {
        if (isAwaitingMember(part)
            && (!part.isCodedBulk || deadline.startTick() + BULK_HEDGE_TICK_COUNT <= tick)) {
          hedgePart(part, Objects.requireNonNull(part.askedMember));
        }
      }
    }
    overdueDeadlines.removeIf(
        deadline -> deadline.request().parts.stream().noneMatch(this::isAwaitingMember));
    if (!deadlines.isEmpty() || !overdueDeadlines.isEmpty()) {
      context.loop().schedule(TICK_NANOS, this::handleTick);
    }
  }

  private boolean isAwaitingMember(Part part) {
    return part.askedMember != null && !part.isRebuilding && part.result == null;
  }

  private void hedgePart(Part part, Member member) {
    slowEndNanosByNode.put(member.nodeId(), context.loop().nowNanos() + SLOW_MEMBER_NANOS);
    if (isLocal(member)) {
      directReader.markDiskSlow();
    }
    if (!context.selector().isAvailable(member)
        || hedgeBudget.tryStartHedge(part.extraRebuildBytes)) {
      failOver(part);
    }
  }

  private void failOver(Part part) {
    if (!part.isRebuilding) {
      part.isRebuilding = true;
      rebuildPart(part, false);
    }
  }

  /** Repeats until the part is read, each time with the present segment list. */
  private void rebuildPart(Part part, boolean isVerified) {
    rebuildQueue.addRebuild(
        part.isCodedBulk,
        isVerified ? part.range.entryLength() : part.range.length() + part.extraRebuildBytes,
        onEnd -> startRebuild(part, isVerified, onEnd));
  }

  private void startRebuild(Part part, boolean isVerified, Runnable onEnd) {
    if (part.result != null || part.request.isCancelled.getAsBoolean()) {
      onEnd.run();
      return;
    }
    EntryRange range = part.range;
    Segment segment = findSegment(range);
    if (segment == null) {
      scheduleRetry(part, isVerified);
      onEnd.run();
      return;
    }
    rebuildCounter.increment();
    ReedSolomon code = createCode(segment);
    int shardLength = code.computeShardLength(range.entryLength());
    int shardOffset = range.offset() % shardLength;
    // After a copy of its segment, a part may span shards.
    if (isVerified || shardOffset + range.length() > shardLength) {
      SegmentRead.readEntries(
          context,
          segment,
          range.index(),
          range.index() + 1,
          range.entryLength(),
          entries -> {
            handleEntries(part, isVerified, entries, range.offset());
            onEnd.run();
          });
      return;
    }
    // The code works on each byte column alone, so equal ranges of the shards form a stripe too.
    int length = (range.length() + Long.BYTES - 1) / Long.BYTES * Long.BYTES;
    SegmentRead.readStripe(
        context,
        segment,
        new ShardRange(segment.id(), range.index(), shardOffset, length),
        code.computePartCount() * length,
        member -> isSlow(member) || member.equals(part.askedMember),
        stripes -> {
          handleEntries(part, false, stripes, range.offset() / shardLength * length);
          onEnd.run();
        });
  }

  private void handleEntries(Part part, boolean isVerified, List<Bytes> entries, int offset) {
    if (entries.isEmpty() || entries.get(0).length() < offset + part.range.length()) {
      scheduleRetry(part, isVerified);
    } else {
      completePart(part, entries.get(0).slice(offset, part.range.length()));
    }
  }

  private void scheduleRetry(Part part, boolean isVerified) {
    long nowNanos = context.loop().nowNanos();
    stallEndNanosByLog.values().removeIf(endNanos -> endNanos <= nowNanos);
    stallEndNanosByLog.put(part.range.log(), nowNanos + STALL_REPORT_NANOS);
    context.loop().schedule(RETRY_NANOS, () -> rebuildPart(part, isVerified));
  }

  /** Runs on any thread. The first result of a part counts. */
  private static void completePart(Part part, Bytes result) {
    Request request = part.request;
    synchronized (request) {
      if (part.result != null) {
        return;
      }
      part.result = result;
      if (--request.missingCount > 0) {
        return;
      }
    }
    List<Bytes> results = new ArrayList<>(request.rangeCount);
    for (Part next : request.parts) {
      Bytes bytes = Objects.requireNonNull(next.result);
      if (next.rangeIndex == results.size()) {
        results.add(bytes);
      } else {
        results.set(
            next.rangeIndex, Bytes.concatenate(List.of(results.get(next.rangeIndex), bytes)));
      }
      // The request stays reachable until its deadline.
      next.result = Bytes.EMPTY;
    }
    Consumer<List<Bytes>> callback = Objects.requireNonNull(request.callback);
    request.callback = null;
    callback.accept(results);
  }

  static ReedSolomon createCode(Segment segment) {
    return new ReedSolomon(segment.dataShardCount(), segment.members().size());
  }
}
