package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.coding.ReedSolomon;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.shard.ShardMessages.MarksReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Seals a log's last segment and finds its tail: the entries that may have been acknowledged, but
 * that are not known to be on a write quorum.
 *
 * <p>The log ends at the first entry that cannot be read and that n - w + 1 sealed members never
 * stored, since that entry has no write quorum and can never get one.
 */
final class LogRecovery {
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int READ_BYTES = 4 << 20;

  /** Every member sends this much of the tail, of which only k are needed, to save a round trip. */
  private static final int MAX_TAIL_BYTES_PER_MEMBER = 4 << 10;

  /** The entries of {@code tail} start at {@code durableIndex}, and must be rewritten. */
  record Result(long trimIndex, long durableIndex, List<Bytes> tail) {
    long getEndIndex() {
      return durableIndex + tail.size();
    }
  }

  private final LogContext context;
  private final Segment segment;
  private final Set<Member> members;
  private final LogMarks publishedMarks;
  private final Consumer<Result> onRecovered;
  private final MarksPoll poll;
  private final TakeoverTimer timer;
  private boolean isReading;
  private boolean isCancelled;

  LogRecovery(
      LogContext context,
      List<Segment> segmentList,
      long epoch,
      TakeoverTimer timer,
      Consumer<Result> onRecovered,
      Runnable onFenced) {
    this.context = context;
    this.timer = timer;
    this.onRecovered = onRecovered;
    segment = segmentList.get(segmentList.size() - 1);
    members = new HashSet<>(segment.members());
    publishedMarks = new LogMarks(epoch, segment.firstIndex(), segmentList.get(0).firstIndex(), 0);
    // Otherwise the replies will show that the tail has a write quorum, and needs no rewrite.
    boolean needsTail =
        StripeShape.isWide(segment)
            || segment.members().stream().filter(context.selector()::isAvailable).count()
                < segment.writeQuorum();
    poll =
        new MarksPoll(
            context,
            segment,
            publishedMarks,
            needsTail ? MAX_TAIL_BYTES_PER_MEMBER : 0,
            this::findTail,
            onFenced);
  }

  Optional<String> findStallCause() {
    QuorumDelay delay = poll.getDelay();
    if (delay.waitNanos() < QuorumDelay.STALL_NANOS) {
      return Optional.empty();
    }
    List<Member> missing = delay.listMissingMembers();
    return Optional.of(
        missing.isEmpty()
            ? "log recovery cannot read %d shards of the last entries"
                .formatted(segment.dataShardCount())
            : "log recovery needs the data of more servers among "
                + QuorumDelay.joinNames(missing));
  }

  void cancel() {
    isCancelled = true;
    poll.cancel();
  }

  /** Tries to finish with the replies so far. */
  void findTail() {
    if (isCancelled) {
      return;
    }
    long waitNanos = poll.getDelay().waitNanos();
    if (waitNanos > 2 * REPLY_TIMEOUT_NANOS) {
      context.failures().reportCommitStall(segment.id().log().task(), publishedMarks.epoch());
    }
    if (isReading || (waitNanos < REPLY_TIMEOUT_NANOS && isAwaitingUnsuspectedMember())) {
      return;
    }
    timer.endPhase(TakeoverTimer.Phase.SEAL);
    LogMarks marks = mergeReportedMarks();
    long durableIndex = marks.durableIndex();
    while (hasWriteQuorum(durableIndex)) {
      durableIndex++;
    }
    readTail(new Result(marks.trimIndex(), durableIndex, new ArrayList<>()));
  }

  private LogMarks mergeReportedMarks() {
    return poll.getReplies().stream()
        .map(MarksReply::marks)
        .reduce(publishedMarks, LogMarks::mergeWith);
  }

  /**
   * A quorum would suffice if no disk ever lost its latest writes undetected. The replies therefore
   * must exceed it by as many members as are not awaited.
   */
  private boolean isAwaitingUnsuspectedMember() {
    int width = segment.members().size();
    int stragglerCount = StripeShape.countStragglers(segment);
    int marginCount =
        poll.getReplies().size() - segment.dataShardCount() - (width - segment.writeQuorum());
    return IntStream.range(0, width)
        .filter(index -> !poll.hasReplied(index))
        .mapToObj(segment.members()::get)
        .filter(
            member ->
                context.selector().isAvailable(member)
                    && !context.view().getSlowNodes().containsKey(member.nodeId()))
        .skip(marginCount >= stragglerCount ? stragglerCount : 0)
        .findAny()
        .isPresent();
  }

  private void readTail(Result result) {
    long endIndex = result.getEndIndex();
    while (countHolders(endIndex) >= segment.dataShardCount() && !isRefusedByFullDisks(endIndex)) {
      endIndex++;
    }
    decodeSealedShards(result, endIndex);
    long fromIndex = result.getEndIndex();
    if (endIndex == fromIndex) {
      finishIfAbsent(fromIndex, result);
      return;
    }
    isReading = true;
    SegmentRead.readEntries(
        context,
        segment,
        fromIndex,
        endIndex,
        READ_BYTES,
        entries -> {
          isReading = false;
          if (!entries.isEmpty() && !isCancelled) {
            result.tail().addAll(entries);
            readTail(result);
          } else if (poll.getDelay().waitNanos() >= REPLY_TIMEOUT_NANOS) {
            finishIfAbsent(fromIndex, result);
          }
        });
  }

  /**
   * Extends the tail towards {@code endIndex} with the entries that the replies hold k shards of.
   */
  private void decodeSealedShards(Result result, long endIndex) {
    ReedSolomon code = new ReedSolomon(segment.dataShardCount(), segment.members().size());
    while (result.getEndIndex() < endIndex) {
      NavigableMap<Integer, Shard> shards = poll.findTailShards(result.getEndIndex());
      if (shards.size() < segment.dataShardCount()) {
        return;
      }
      NavigableMap<Integer, Bytes> stripe = new TreeMap<>();
      shards.forEach((memberIndex, shard) -> stripe.put(memberIndex, shard.data()));
      result.tail().add(code.decodeEntry(stripe, shards.firstEntry().getValue().entryLength()));
    }
  }

  private void finishIfAbsent(long index, Result result) {
    // A reply that arrived during the read counts toward the quorum, so its trim must count too.
    if (mergeReportedMarks().trimIndex() > result.trimIndex()) {
      findTail();
      return;
    }
    long absentCount =
        poll.getReplies().stream().filter(reply -> provesAbsence(reply, index)).count();
    if (!isCancelled && absentCount > segment.members().size() - segment.writeQuorum()) {
      cancel();
      onRecovered.accept(result);
    }
  }

  private boolean provesAbsence(MarksReply reply, long index) {
    boolean hasWholeHistory = members.contains(reply.sender().server());
    return hasWholeHistory && index >= reply.marks().durableIndex() && !holdsEntry(reply, index);
  }

  /**
   * Such an entry was never durable. Its rewrite would wait for space, which only trimming the open
   * log can free.
   */
  private boolean isRefusedByFullDisks(long index) {
    return poll.getReplies().stream()
            .filter(reply -> reply.isFull() && provesAbsence(reply, index))
            .count()
        > segment.members().size() - segment.writeQuorum();
  }

  private boolean hasWriteQuorum(long index) {
    return poll.getReplies().stream()
            .filter(reply -> members.contains(reply.sender().server()) && holdsEntry(reply, index))
            .count()
        >= segment.writeQuorum();
  }

  private long countHolders(long index) {
    return poll.getReplies().stream().filter(reply -> holdsEntry(reply, index)).count();
  }

  private static boolean holdsEntry(MarksReply reply, long index) {
    return Arrays.binarySearch(reply.tailIndexes(), index) >= 0;
  }
}
