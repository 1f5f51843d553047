package dev.gtflow.protocol.forward;

import static dev.gtflow.protocol.forward.ForwardMessages.NO_SEQUENCE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.forward.ForwardMessages.ForwardRequest;
import dev.gtflow.protocol.forward.ForwardMessages.ForwardedFrames;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A server's side of forwarding: collects the frames of all requests into one for each target. */
final class ForwardingServer {
  private static final long FLUSH_DELAY_NANOS = MILLISECONDS.toNanos(5);

  /** A receipt waits this long for frames to the same worker. */
  private static final long RECEIPT_DELAY_NANOS = MILLISECONDS.toNanos(40);

  /** A reply waits this long for those of the other servers, so that they share one wake-up. */
  private static final long REPLY_DELAY_NANOS = MILLISECONDS.toNanos(15);

  /** Beyond this, frames are dropped, and their origins retransmit them directly. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private static final class Outbox {
    final NodeInfo target;
    final WireWriter bundle = new WireWriter();
    long receipt = NO_SEQUENCE;
    long deadlineNanos;
    int missingReplyCount;

    Outbox(NodeInfo target, long deadlineNanos) {
      this.target = target;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final Map<Long, Outbox> outboxes = new LinkedHashMap<>();

  ForwardingServer(EventLoop loop, Messenger messenger) {
    this.loop = loop;
    this.messenger = messenger;
  }

  void handleRequest(NodeInfo origin, ForwardRequest request, ProcessDirectory directory) {
    ForwardMessages.forEachFrame(
        request.bundle(),
        (frame, targetStartId) -> {
          NodeInfo target = directory.findNode(targetStartId);
          if (target != null) {
            addFrame(origin, target, frame);
          }
        });
    if (request.sequence() != NO_SEQUENCE) {
      Outbox outbox = getOutbox(origin);
      outbox.receipt = Math.max(outbox.receipt, request.sequence());
    }
  }

  private void addFrame(NodeInfo origin, NodeInfo target, Bytes frame) {
    Outbox outbox = getOutbox(target);
    if (outbox.bundle.getSize() == 0) {
      outbox.deadlineNanos = loop.nowNanos() + REPLY_DELAY_NANOS;
    }
    if (outbox.bundle.getSize() < MAX_QUEUED_BYTES) {
      ForwardMessages.appendFrame(outbox.bundle, origin.startId(), List.of(frame));
    }
    if (origin.role() == NodeRole.SERVER) {
      outbox.missingReplyCount--;
    } else if (target.role() == NodeRole.SERVER) {
      getOutbox(origin).missingReplyCount++;
    }
  }

  private Outbox getOutbox(NodeInfo target) {
    if (outboxes.isEmpty()) {
      loop.schedule(FLUSH_DELAY_NANOS, this::flushOutboxes);
    }
    return outboxes.computeIfAbsent(
        target.startId(), id -> new Outbox(target, loop.nowNanos() + RECEIPT_DELAY_NANOS));
  }

  private void flushOutboxes() {
    long nowNanos = loop.nowNanos();
    outboxes.values().removeIf(outbox -> flushIfDue(outbox, nowNanos));
    if (!outboxes.isEmpty()) {
      loop.schedule(FLUSH_DELAY_NANOS, this::flushOutboxes);
    }
  }

  private boolean flushIfDue(Outbox outbox, long nowNanos) {
    boolean isComplete = outbox.bundle.getSize() > 0 && outbox.missingReplyCount <= 0;
    if (!isComplete && nowNanos < outbox.deadlineNanos) {
      return false;
    }
    NodeInfo target = outbox.target;
    if (messenger.getQueuedBytes(target.address()) < MAX_QUEUED_BYTES) {
      messenger.send(
          target.address(),
          new ForwardedFrames(target.startId(), outbox.receipt, outbox.bundle.toBytes()));
    }
    return true;
  }
}
