package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.storage.journal.IndexRange;
import dev.gtflow.storage.journal.IndexRanges;
import dev.gtflow.storage.shard.ShardMessages.ListShards;
import dev.gtflow.storage.shard.ShardMessages.ShardRanges;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Asks the available members of a segment which shards they hold, one page of entries at a time,
 * and rebuilds the missing ones in place.
 */
final class SegmentAudit implements Cancellable {
  private static final long PAGE_ENTRY_COUNT = 16 << 10;

  /**
   * The state after an audit.
   *
   * @param holderCount every entry is on at least this many of the members that were asked
   * @param maxHolderCount some entry is on at most this many of all members
   */
  record Result(int holderCount, int maxHolderCount, int pageCount) {}

  private final LogContext context;
  private final StripedLog log;
  private final Segment segment;
  private final long listVersion;
  private final Consumer<Result> onEnd;
  private final Set<Integer> respondingMembers = new TreeSet<>();
  private final Set<Integer> receivers = new TreeSet<>();
  private final ShardTransfer transfer;
  private IndexRange remainingRange;
  private int holderCount;
  private int maxHolderCount;
  private int pageCount;
  private boolean isCancelled;

  /** Starts the audit of the entries within {@code range}. */
  SegmentAudit(
      LogContext context,
      StripedLog log,
      OwnedSegments segmentList,
      Segment segment,
      IndexRange range,
      Consumer<Result> onEnd) {
    this.context = context;
    this.log = log;
    this.segment = segment;
    this.onEnd = onEnd;
    listVersion = segmentList.getVersion();
    remainingRange = range;
    IntStream.range(0, segment.members().size())
        .filter(index -> context.selector().isAvailable(segment.members().get(index)))
        .forEach(respondingMembers::add);
    receivers.addAll(respondingMembers);
    transfer = new ShardTransfer(context, log, segmentList, segment, receivers, 1);
    holderCount = respondingMembers.size();
    maxHolderCount = segment.members().size();
    context.repairs().submitStep(this::listNextPage);
  }

  @Override
  public void cancel() {
    isCancelled = true;
    transfer.stop();
  }

  private void listNextPage(Runnable onDone) {
    remainingRange = remainingRange.sliceFrom(log.getFirstIndex());
    if (isCancelled || remainingRange.isEmpty() || respondingMembers.isEmpty()) {
      onDone.run();
      if (!isCancelled) {
        onEnd.accept(
            new Result(remainingRange.isEmpty() ? holderCount : 0, maxHolderCount, pageCount));
      }
      return;
    }
    IndexRange page =
        remainingRange.intersectWith(new IndexRange(0, remainingRange.start() + PAGE_ENTRY_COUNT));
    remainingRange = remainingRange.sliceFrom(page.end());
    pageCount++;
    ShardHolders holders = new ShardHolders();
    Set<Integer> awaitedMembers = new HashSet<>(respondingMembers);
    for (int member : respondingMembers) {
      context.callMember(
          segment.members().get(member),
          new ListShards(segment.id(), listVersion, member, page),
          ShardRanges.class,
          reply -> {
            reply.ifPresentOrElse(
                ranges -> holders.putIndexes(member, IndexRanges.fromBounds(ranges.bounds())),
                () -> respondingMembers.remove(member));
            awaitedMembers.remove(member);
            if (awaitedMembers.isEmpty()) {
              onDone.run();
              repairPage(page, holders);
            }
          });
    }
  }

  private void repairPage(IndexRange page, ShardHolders holders) {
    receivers.retainAll(respondingMembers);
    IndexRanges repairableIndexes = new IndexRanges();
    for (IndexRange run : holders.splitRange(page)) {
      if (holders.countHolders(run.start()) >= segment.dataShardCount()
          && receivers.stream()
              .anyMatch(member -> !holders.getIndexes(member).contains(run.start()))) {
        repairableIndexes.addRange(run.start(), run.end());
      }
    }
    transfer.transferEntries(
        repairableIndexes, Long.MAX_VALUE, holders, () -> endPage(page, holders));
  }

  private void endPage(IndexRange page, ShardHolders holders) {
    int unknownCount = segment.members().size() - respondingMembers.size();
    for (IndexRange run : holders.splitRange(page.sliceFrom(log.getFirstIndex()))) {
      int count = holders.countHolders(run.start());
      holderCount = Math.min(holderCount, count);
      maxHolderCount = Math.min(maxHolderCount, count + unknownCount);
    }
    context.repairs().submitStep(this::listNextPage);
  }
}
