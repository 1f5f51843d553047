package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.journal.Shard;
import dev.gtflow.storage.shard.ShardMessages.MarksReply;
import dev.gtflow.storage.shard.ShardMessages.UpdateMarks;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Sends marks to every member of a segment, again and again, until it answers or the poll ends. */
final class MarksPoll {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(75);
  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LogContext context;
  private final Segment segment;
  private final UpdateMarks request;
  private final Runnable onUpdate;
  private final Runnable onFenced;
  private final Map<Integer, MarksReply> replies = new TreeMap<>();
  private final BitSet confirmedMask = new BitSet();
  private final long startNanos;
  private long retryNanos;
  private long silenceNanos;
  private Cancellable timer = Cancellable.NONE;
  private boolean isCancelled;

  /** Starts the poll. {@code onUpdate} runs after each new reply and each retry interval. */
  MarksPoll(
      LogContext context, Segment segment, LogMarks marks, Runnable onUpdate, Runnable onFenced) {
    this(context, segment, marks, /* maxTailBytes= */ 0, onUpdate, onFenced);
  }

  MarksPoll(
      LogContext context,
      Segment segment,
      LogMarks marks,
      int maxTailBytes,
      Runnable onUpdate,
      Runnable onFenced) {
    this.context = context;
    this.segment = segment;
    this.onUpdate = onUpdate;
    this.onFenced = onFenced;
    request = new UpdateMarks(segment.id(), marks, maxTailBytes);
    startNanos = context.loop().nowNanos();
    retryNanos =
        Math.max(
            Math.max(MIN_RETRY_NANOS, context.messenger().getRerouteNanos()),
            Math.min(2 * context.selector().getSustainedCommitNanos(), MAX_RETRY_NANOS));
    sendRequests();
  }

  LogMarks getMarks() {
    return request.marks();
  }

  /** Returns the replies, including those from other incarnations than the segment names. */
  Collection<MarksReply> getReplies() {
    return replies.values();
  }

  /** Returns the shards of entry {@code index} that came with the replies, by member index. */
  NavigableMap<Integer, Shard> findTailShards(long index) {
    NavigableMap<Integer, Shard> shards = new TreeMap<>();
    replies.forEach(
        (memberIndex, reply) -> {
          Shard shard = reply.tailShards().get(index);
          // Journal files that were copied from another server would decode to wrong entries.
          if (shard != null && shard.shardIndex() == memberIndex) {
            shards.put(memberIndex, shard);
          }
        });
    return shards;
  }

  boolean hasReplied(int memberIndex) {
    return replies.containsKey(memberIndex);
  }

  /** Returns the state of the poll. Only the incarnations that the segment names can confirm. */
  QuorumDelay getDelay() {
    return new QuorumDelay(
        segment, confirmedMask, new BitSet(), context.loop().nowNanos() - startNanos, silenceNanos);
  }

  void cancel() {
    isCancelled = true;
    timer.cancel();
  }

  private void sendRequests() {
    // After a mass failure the others suffice, and a stalled poll still reaches every member.
    boolean skipsSuspects = context.loop().nowNanos() - startNanos < QuorumDelay.STALL_NANOS;
    for (int index = 0; index < segment.members().size(); index++) {
      int memberIndex = index;
      Member member = segment.members().get(index);
      if (!hasReplied(index)
          && !(skipsSuspects && context.failures().isSuspected(member.nodeId()))
          && context.tryContact(segment, member)) {
        context.callMember(
            member,
            request,
            MarksReply.class,
            result -> result.ifPresent(reply -> handleReply(memberIndex, reply)));
      }
    }
    timer = context.loop().schedule(retryNanos, this::retryRequests);
  }

  private void retryRequests() {
    silenceNanos += retryNanos;
    retryNanos = Math.min(2 * retryNanos, Math.max(retryNanos, MAX_RETRY_NANOS));
    sendRequests();
    onUpdate.run();
  }

  private void handleReply(int memberIndex, MarksReply reply) {
    context.witness().observePosition(reply.sender());
    if (isCancelled) {
      return;
    }
    if (reply.marks().epoch() > request.marks().epoch()) {
      onFenced.run();
    } else if (replies.putIfAbsent(memberIndex, reply) == null) {
      confirmedMask.set(
          memberIndex, reply.sender().server().equals(segment.members().get(memberIndex)));
      silenceNanos = 0;
      onUpdate.run();
    }
  }
}
