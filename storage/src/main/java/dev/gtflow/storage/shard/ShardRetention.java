package dev.gtflow.storage.shard;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.LogCatalog;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.storage.journal.IndexRange;
import dev.gtflow.storage.shard.ShardMessages.DiscardSegments;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** Decides which entries of a segment a server must keep. Its metadata may lag. Main loop only. */
final class ShardRetention {
  private final ClusterView view;
  private final LogCatalog catalog;
  private final Map<LogId, DiscardSegments> discardsByLog = new HashMap<>();

  ShardRetention(ClusterView view, LogCatalog catalog) {
    this.view = view;
    this.catalog = catalog;
  }

  void recordDiscard(DiscardSegments discard) {
    discardsByLog.keySet().removeIf(catalog::isDeleted);
    discardsByLog.merge(
        discard.last().log(),
        discard,
        BinaryOperator.maxBy(Comparator.comparing(DiscardSegments::last)));
  }

  /**
   * Segments are published in the order of their identifiers, so one may still be published, or be
   * extended by a repair, unless the segment list has a higher one.
   */
  IndexRange getNeededRange(SegmentId id) {
    if (catalog.isDeleted(id.log()) || isDiscarded(id)) {
      return IndexRange.EMPTY;
    }
    List<Segment> segments = catalog.getSegmentList(id.log()).segments();
    boolean isFinal = segments.stream().anyMatch(segment -> segment.id().compareTo(id) > 0);
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      if (segment.id().equals(id)) {
        long endIndex =
            isFinal && index + 1 < segments.size()
                ? segments.get(index + 1).firstIndex()
                : Long.MAX_VALUE;
        return wasReplacedIn(segment)
            ? IndexRange.EMPTY
            : new IndexRange(segment.firstIndex(), endIndex);
      }
    }
    return isFinal ? IndexRange.EMPTY : IndexRange.ALL;
  }

  /** Returns this server's shard index in the segment, or empty if it is no known member. */
  OptionalInt findShardIndex(SegmentId id) {
    return catalog.getSegmentList(id.log()).segments().stream()
        .filter(segment -> segment.id().equals(id) && isRunRegistered())
        .findFirst()
        .map(this::findMemberIndex)
        .orElse(OptionalInt.empty());
  }

  private boolean isDiscarded(SegmentId id) {
    DiscardSegments discard = discardsByLog.get(id.log());
    return discard != null
        && discard.first().compareTo(id) <= 0
        && id.compareTo(discard.last()) <= 0;
  }

  private boolean wasReplacedIn(Segment segment) {
    return findMemberIndex(segment).isEmpty() && isRunRegistered();
  }

  private OptionalInt findMemberIndex(Segment segment) {
    return IntStream.range(0, segment.members().size())
        .filter(index -> segment.members().get(index).nodeId().equals(view.getLocalNodeId()))
        .findFirst();
  }

  // Metadata from before this run's registration may predate this server's addition to a segment.
  private boolean isRunRegistered() {
    return view.findNode(view.getLocalNodeId())
        .filter(node -> node.startId() == view.getLocalStartId())
        .isPresent();
  }
}
