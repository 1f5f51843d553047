package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.storage.shard.ShardMessages.ListShards;
import dev.gtflow.storage.shard.ShardMessages.ShardRanges;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Verifies that each entry of a segment is still on a write quorum. A member that lost only its
 * latest writes may have restarted without any witness of them.
 */
final class SegmentAudit {
  private final NavigableMap<Long, Integer> holderCountChanges = new TreeMap<>();
  private final Segment segment;
  private final Consumer<SegmentAudit> onComplete;
  private int pendingCount;
  private int unknownCount;
  private boolean hasFailedRequest;

  private SegmentAudit(Segment segment, Consumer<SegmentAudit> onComplete) {
    this.segment = segment;
    this.onComplete = onComplete;
  }

  /** Asks the available members which entries they hold. */
  static void startAudit(LogContext context, Segment segment, Consumer<SegmentAudit> onComplete) {
    SegmentAudit audit = new SegmentAudit(segment, onComplete);
    List<Member> available =
        segment.members().stream().filter(context.selector()::isAvailable).toList();
    audit.pendingCount = available.size();
    audit.unknownCount = segment.members().size() - available.size();
    for (Member member : available) {
      context.callMember(
          member, new ListShards(segment.id()), ShardRanges.class, audit::handleReply);
    }
    if (available.isEmpty()) {
      onComplete.accept(audit);
    }
  }

  boolean hasFailedRequest() {
    return hasFailedRequest;
  }

  /** Returns whether an entry lacks a quorum even if every member that did not answer holds it. */
  boolean hasLostShards(long fromIndex, long endIndex) {
    holderCountChanges.putIfAbsent(fromIndex, 0);
    int holderCount = unknownCount;
    for (Map.Entry<Long, Integer> change : holderCountChanges.headMap(endIndex).entrySet()) {
      holderCount += change.getValue();
      if (change.getKey() >= fromIndex && holderCount < segment.writeQuorum()) {
        return true;
      }
    }
    return false;
  }

  private void handleReply(Optional<ShardRanges> reply) {
    if (reply.isEmpty()) {
      unknownCount++;
      hasFailedRequest = true;
    } else {
      long[] bounds = reply.get().bounds();
      for (int index = 0; index < bounds.length; index++) {
        holderCountChanges.merge(bounds[index], index % 2 == 0 ? 1 : -1, Integer::sum);
      }
    }
    if (--pendingCount == 0) {
      onComplete.accept(this);
    }
  }
}
