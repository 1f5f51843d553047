package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.shard.ShardMessages.MarksReply;
import dev.gtflow.storage.shard.ShardMessages.UpdateMarks;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Sends a log's delete index to the holders of trimmed shards that no append has told: those that
 * were down or full, or are not in the open segment. Only the first segment matters, since the
 * segment list drops one that is wholly trimmed.
 */
final class TrimNotifier {
  private final LogContext context;
  private final Runnable scheduleRetry;
  private final Set<Member> informedMembers = new HashSet<>();
  private final Set<Member> calledMembers = new HashSet<>();
  private long deleteIndex;
  private long firstInformingIndex;

  TrimNotifier(LogContext context, Runnable scheduleRetry) {
    this.context = context;
    this.scheduleRetry = scheduleRetry;
  }

  /** Notes that the entries from {@code endIndex} on carry {@code newDeleteIndex}. */
  void raiseDeleteIndex(long newDeleteIndex, long endIndex) {
    if (newDeleteIndex > deleteIndex) {
      deleteIndex = newDeleteIndex;
      firstInformingIndex = endIndex;
      informedMembers.clear();
    }
  }

  /** Takes the confirmations of {@code writer}. Call this before its end and each notification. */
  void recordDurableEntries(SegmentWriter writer) {
    informedMembers.addAll(writer.listConfirmingMembers(firstInformingIndex));
  }

  void notifyMembers(Segment firstSegment, long epoch) {
    if (deleteIndex <= firstSegment.firstIndex()) {
      return;
    }
    UpdateMarks request =
        new UpdateMarks(
            firstSegment.id(),
            new LogMarks(epoch, deleteIndex, deleteIndex, deleteIndex),
            /* maxTailBytes= */ 0);
    for (Member member : firstSegment.members()) {
      if (!informedMembers.contains(member)
          && context.selector().isAvailable(member)
          && calledMembers.add(member)) {
        context.callMember(member, request, MarksReply.class, reply -> handleReply(member, reply));
      }
    }
  }

  private void handleReply(Member member, Optional<MarksReply> reply) {
    calledMembers.remove(member);
    if (reply.filter(result -> result.marks().deleteIndex() >= deleteIndex).isPresent()) {
      informedMembers.add(member);
    } else {
      scheduleRetry.run();
    }
  }
}
