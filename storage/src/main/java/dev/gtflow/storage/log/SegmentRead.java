package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.coding.ReedSolomon;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.journal.ShardRange;
import dev.gtflow.storage.shard.ShardMessages.ReadShardRanges;
import dev.gtflow.storage.shard.ShardMessages.ReadShards;
import dev.gtflow.storage.shard.ShardMessages.ShardsReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One attempt to read consecutive entries of a segment. It asks k members, and more when one fails,
 * lacks the first entry or is slow.
 */
final class SegmentRead {
  private static final long FIRST_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final LogContext context;
  private final Segment segment;
  private final Message request;
  private final ToIntFunction<Shard> entryLengths;
  private final Consumer<List<Bytes>> callback;
  private final Deque<Integer> unaskedMembers;
  private final Set<Integer> awaitedMembers = new TreeSet<>();
  private final Map<Integer, List<Shard>> shardsByMember = new TreeMap<>();
  private Cancellable timer = Cancellable.NONE;
  private boolean isFinished;

  private SegmentRead(
      LogContext context,
      Segment segment,
      Message request,
      ToIntFunction<Shard> entryLengths,
      Predicate<Member> isAvoided,
      Consumer<List<Bytes>> callback) {
    this.entryLengths = entryLengths;
    this.context = context;
    this.segment = segment;
    this.request = request;
    this.callback = callback;
    int width = segment.members().size();
    int firstIndex = chooseFirstMember();
    unaskedMembers =
        IntStream.range(0, width)
            .mapToObj(offset -> (firstIndex + offset) % width)
            .sorted(Comparator.comparingInt(index -> rankMember(index, isAvoided)))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** Passes on entries from {@code fromIndex}, or none if fewer than k shards could be read. */
  static void readEntries(
      LogContext context,
      Segment segment,
      long fromIndex,
      long endIndex,
      int maxBytes,
      Consumer<List<Bytes>> callback) {
    ReadShards request =
        new ReadShards(segment.id(), fromIndex, endIndex, maxBytes / segment.dataShardCount());
    new SegmentRead(context, segment, request, Shard::entryLength, member -> false, callback)
        .start();
  }

  /**
   * Like {@link #readEntries}, but reads only {@code range} of each shard, unverified, and decodes
   * those as one entry of {@code stripeLength} bytes. Members that are avoided are asked last.
   */
  static void readStripe(
      LogContext context,
      Segment segment,
      ShardRange range,
      int stripeLength,
      Predicate<Member> isAvoided,
      Consumer<List<Bytes>> callback) {
    new SegmentRead(
            context,
            segment,
            new ReadShardRanges(List.of(range)),
            shard -> stripeLength,
            isAvoided,
            callback)
        .start();
  }

  private void start() {
    askMoreMembers(segment.dataShardCount() + StripeShape.countStragglers(segment));
    // A wide read takes about as long as a commit, and an early hedge would ask k more members.
    scheduleHedge(
        StripeShape.isWide(segment)
            ? Math.max(FIRST_HEDGE_NANOS, context.selector().getSlowTimeoutNanos() / 2)
            : FIRST_HEDGE_NANOS);
  }

  /**
   * Data shards need no decoding. If one of a wide stripe is missing anyway, each node starts
   * elsewhere: all logs of a stripe group list the same members first, and restore together.
   */
  private int chooseFirstMember() {
    List<Member> members = segment.members();
    return !StripeShape.isWide(segment)
            || members.subList(0, segment.dataShardCount()).stream()
                .allMatch(context.selector()::isPreferred)
        ? 0
        : Math.floorMod(context.view().getLocalStartId(), members.size());
  }

  // The sort is stable, so it keeps the order within a rank.
  private int rankMember(int memberIndex, Predicate<Member> isAvoided) {
    Member member = segment.members().get(memberIndex);
    if (!context.selector().isPreferred(member) || isAvoided.test(member)) {
      return context.selector().isAvailable(member) ? 2 : 3;
    }
    return member.nodeId().equals(context.view().getLocalNodeId()) ? 0 : 1;
  }

  private int countMissingShards() {
    return segment.dataShardCount() - shardsByMember.size();
  }

  private void askMoreMembers(int count) {
    for (int asked = 0; asked < count && !unaskedMembers.isEmpty(); asked++) {
      int memberIndex = unaskedMembers.remove();
      awaitedMembers.add(memberIndex);
      askMember(memberIndex);
    }
  }

  private void askMember(int memberIndex) {
    context.callMember(
        segment.members().get(memberIndex),
        request,
        ShardsReply.class,
        reply -> handleReply(memberIndex, reply.map(ShardsReply::shards).orElse(List.of())));
  }

  private void scheduleHedge(long delayNanos) {
    Runnable hedge =
        () -> {
          if (context.isCongestionCommon(
              segment, awaitedMembers.stream().map(segment.members()::get).toList())) {
            scheduleHedge(delayNanos);
            return;
          }
          if (unaskedMembers.isEmpty() && delayNanos >= MIN_REPEAT_NANOS) {
            awaitedMembers.forEach(this::askMember);
          }
          askMoreMembers(countMissingShards());
          scheduleHedge(2 * delayNanos);
        };
    timer = context.loop().schedule(delayNanos, hedge);
  }

  private void handleReply(int memberIndex, List<Shard> shards) {
    if (isFinished) {
      return;
    }
    awaitedMembers.remove(memberIndex);
    // Journal files that were copied from another server would decode to wrong entries.
    if (!shards.isEmpty() && shards.stream().allMatch(shard -> shard.shardIndex() == memberIndex)) {
      shardsByMember.put(memberIndex, shards);
    }
    askMoreMembers(countMissingShards() - awaitedMembers.size());
    if (countMissingShards() == 0 || awaitedMembers.isEmpty()) {
      isFinished = true;
      timer.cancel();
      callback.accept(countMissingShards() == 0 ? decodeEntries() : List.of());
    }
  }

  private List<Bytes> decodeEntries() {
    ReedSolomon code = new ReedSolomon(segment.dataShardCount(), segment.members().size());
    List<Shard> shortest =
        Collections.min(shardsByMember.values(), Comparator.comparingInt(List::size));
    List<Bytes> entries = new ArrayList<>();
    for (Shard sample : shortest) {
      NavigableMap<Integer, Bytes> stripe = new TreeMap<>();
      shardsByMember.forEach(
          (memberIndex, shards) -> stripe.put(memberIndex, shards.get(entries.size()).data()));
      entries.add(code.decodeEntry(stripe, entryLengths.applyAsInt(sample)));
    }
    return entries;
  }
}
