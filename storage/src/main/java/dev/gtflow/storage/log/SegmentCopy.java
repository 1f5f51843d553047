package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.storage.journal.IndexRange;
import dev.gtflow.storage.journal.IndexRanges;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Encodes a range of durable entries into a new segment. It publishes each copied prefix in the
 * place of the original, also after a failure, so it needs little free space and no work is
 * repeated.
 */
final class SegmentCopy implements Cancellable {
  private static final int FILES_PER_PUBLICATION = 8;

  private final LogContext context;
  private final StripedLog log;
  private final OwnedSegments segmentList;
  private final Segment target;
  private final long endIndex;
  private final Consumer<Boolean> onEnd;
  private final Set<Integer> receivers = new TreeSet<>();
  private final ShardHolders holders = new ShardHolders();
  private final ShardTransfer transfer;
  private long publishedIndex;
  private boolean isCancelled;

  /** Starts the copy. {@code onEnd} learns whether it has reached {@code endIndex}. */
  SegmentCopy(
      LogContext context,
      StripedLog log,
      OwnedSegments segmentList,
      Segment target,
      long endIndex,
      Consumer<Boolean> onEnd) {
    this.context = context;
    this.log = log;
    this.segmentList = segmentList;
    this.target = target;
    this.endIndex = endIndex;
    this.onEnd = onEnd;
    publishedIndex = target.firstIndex();
    IntStream.range(0, target.members().size()).forEach(receivers::add);
    transfer =
        new ShardTransfer(context, log, segmentList, target, receivers, target.writeQuorum());
    copyNextPart();
  }

  /** Ends the copy after publishing what it has copied so far. */
  void stop() {
    transfer.stop();
  }

  @Override
  public void cancel() {
    isCancelled = true;
    transfer.stop();
  }

  private void copyNextPart() {
    transfer.transferEntries(
        IndexRanges.fromBounds(publishedIndex, endIndex),
        (long) FILES_PER_PUBLICATION * context.settings().journalFileBytes(),
        holders,
        () -> segmentList.awaitPublication(this::publishPart));
  }

  private void publishPart() {
    if (isCancelled) {
      return;
    }
    long startIndex = Math.max(publishedIndex, log.getFirstIndex());
    publishedIndex =
        holders.splitRange(new IndexRange(0, endIndex).sliceFrom(startIndex)).stream()
            .mapToLong(IndexRange::start)
            .filter(index -> holders.countHolders(index) < target.writeQuorum())
            .findFirst()
            .orElse(endIndex);
    if (publishedIndex > startIndex) {
      segmentList.publishRepairedSegment(target, publishedIndex, log.getFirstIndex());
    }
    if (receivers.size() < target.writeQuorum()
        && 2 * receivers.size() >= target.members().size()) {
      IntStream.range(0, target.members().size())
          .filter(index -> !receivers.contains(index))
          .forEach(index -> context.selector().excludeMember(target.members().get(index)));
    }
    if (publishedIndex == endIndex || transfer.isStopped()) {
      onEnd.accept(publishedIndex == endIndex);
    } else {
      copyNextPart();
    }
  }
}
