package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.storage.journal.LogMarks;
import dev.gtflow.storage.shard.ShardMessages.MarksReply;
import dev.gtflow.storage.shard.ShardMessages.UpdateMarks;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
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
  private final long startNanos;
  private long retryNanos;
  private long silenceNanos;
  private Cancellable timer = Cancellable.NONE;
  private boolean isCancelled;

  /** Starts the poll. {@code onUpdate} runs after each new reply and each retry interval. */
  MarksPoll(
      LogContext context, Segment segment, LogMarks marks, Runnable onUpdate, Runnable onFenced) {
    this.context = context;
    this.segment = segment;
    this.onUpdate = onUpdate;
    this.onFenced = onFenced;
    request = new UpdateMarks(segment.id(), marks);
    startNanos = context.loop().nowNanos();
    retryNanos = MIN_RETRY_NANOS;
    sendRequests();
  }

  LogMarks getMarks() {
    return request.marks();
  }

  /** Returns the replies, including those from other incarnations than the segment names. */
  Collection<MarksReply> getReplies() {
    return replies.values();
  }

  boolean hasReplied(int memberIndex) {
    return replies.containsKey(memberIndex);
  }

  /** Returns the state of the poll. Only the incarnations that the segment names can confirm. */
  QuorumDelay getDelay() {
    BitSet confirmedMask = new BitSet();
    for (Map.Entry<Integer, MarksReply> reply : replies.entrySet()) {
      if (reply.getValue().sender().server().equals(segment.members().get(reply.getKey()))) {
        confirmedMask.set(reply.getKey());
      }
    }
    return new QuorumDelay(
        segment, confirmedMask, new BitSet(), context.loop().nowNanos() - startNanos, silenceNanos);
  }

  void cancel() {
    isCancelled = true;
    timer.cancel();
  }

  private void sendRequests() {
    for (int index = 0; index < segment.members().size(); index++) {
      int memberIndex = index;
      if (!hasReplied(index) && context.tryContact(segment, segment.members().get(index))) {
        context.callMember(
            segment.members().get(index),
            request,
            MarksReply.class,
            result -> result.ifPresent(reply -> handleReply(memberIndex, reply)));
      }
    }
    timer = context.loop().schedule(retryNanos, this::retryRequests);
  }

  private void retryRequests() {
    silenceNanos += retryNanos;
    retryNanos = Math.max(retryNanos, Math.min(silenceNanos, MAX_RETRY_NANOS));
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
      silenceNanos = 0;
      onUpdate.run();
    }
  }
}
