package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.shard.ShardMessages.MarksReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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

  /** The entries of {@code tail} start at {@code durableIndex}, and must be rewritten. */
  record Result(long trimIndex, long durableIndex, List<Bytes> tail) {}

  private final LogContext context;
  private final Segment segment;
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
    publishedMarks = new LogMarks(epoch, segment.firstIndex(), segmentList.get(0).firstIndex(), 0);
    poll = new MarksPoll(context, segment, publishedMarks, this::findTail, onFenced);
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

  // A quorum would suffice if no disk ever lost its latest writes undetected.
  private boolean isAwaitingUnsuspectedMember() {
    return IntStream.range(0, segment.members().size())
        .anyMatch(
            index ->
                !poll.hasReplied(index)
                    && context.selector().isAvailable(segment.members().get(index))
                    && !context
                        .view()
                        .getSlowNodes()
                        .containsKey(segment.members().get(index).nodeId()));
  }

  private void readTail(Result result) {
    long fromIndex = result.durableIndex() + result.tail().size();
    long endIndex = fromIndex;
    while (countHolders(endIndex) >= segment.dataShardCount() && !isRefusedByFullDisks(endIndex)) {
      endIndex++;
    }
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
    boolean hasWholeHistory = segment.members().contains(reply.sender().server());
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
            .filter(
                reply ->
                    segment.members().contains(reply.sender().server()) && holdsEntry(reply, index))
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
