package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.route.JobRoutes.Owner;
import dev.gtflow.protocol.wire.Bytes;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Transmits one link's released records within the receiver's credit. A timeout sends only a probe;
 * records are sent again only if the receiver asks for them or has a new epoch.
 */
final class LinkSender {
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_BACKOFF_EXPONENT = 3;

  /** A link with more unacknowledged data uses its own connection, which keeps frames in order. */
  private static final int MAX_FORWARDED_BYTES = 64 << 10;

  private enum State {
    OPEN,
    /** The range map lacks the receiver, so only probes ask for its final position. */
    CLOSING,
    /** The receiver has processed exactly the records before the buffer's start. */
    FINAL
  }

  private final ChannelDescriptor channel;
  private final ChannelContext context;
  private final ChannelMetrics metrics;
  private final DeadlineTimer probeTimer;
  private final TaskId receiver;
  private final ReplayBuffer buffer;

  private @Nullable Owner location;
  private long epochStart;
  private long released;
  private long sent;
  private long highestSent;
  private long reportedBacklogEnd;
  private long creditLimit;
  private long lastSerialNumber;
  private long urgentEnd;
  private long probeDeadlineNanos = DeadlineTimer.NEVER;
  private int unansweredProbeCount;
  private State state = State.OPEN;

  LinkSender(
      ChannelDescriptor channel,
      ChannelContext context,
      ChannelMetrics metrics,
      DeadlineTimer probeTimer,
      int partition,
      ReplayBuffer buffer) {
    this.channel = channel;
    this.context = context;
    this.metrics = metrics;
    this.probeTimer = probeTimer;
    this.buffer = buffer;
    receiver = new TaskId(context.getTaskId().jobId(), channel.receiverGroupId(), partition);
  }

  /** Returns false once a probe has timed out, until the receiver answers or is replaced. */
  boolean isResponsive() {
    return unansweredProbeCount < 2;
  }

  long getReleased() {
    return released;
  }

  long getUnsentBytes() {
    return released - sent;
  }

  /** Treats the whole restored buffer as released, since it came from durable entries. */
  void finishRestore() {
    epochStart = buffer.getEnd();
    released = epochStart;
    highestSent = epochStart;
    sent = buffer.getStart();
  }

  /** Stops sending records, and returns whether the receiver's final position is known. */
  boolean tryClose() {
    if (buffer.getStart() == released) {
      // The receiver cannot have processed more than was released.
      markFinal();
    } else if (state == State.OPEN) {
      state = State.CLOSING;
      sendBacklog();
    }
    return state == State.FINAL;
  }

  void setLocation(Owner newLocation) {
    if (location != null && newLocation.epoch() <= location.epoch()) {
      return;
    }
    location = newLocation;
    lastSerialNumber = 0;
    unansweredProbeCount = 0;
    creditLimit = buffer.getStart() + channel.getReservedCredit();
    rewindTo(buffer.getStart());
    sendBacklog();
  }

  void release(long end, boolean isAckUrgent) {
    released = end;
    if (isAckUrgent) {
      urgentEnd = end;
    }
    sendBacklog();
  }

  /** Asks the receiver not to delay its acknowledgment of what is released so far. */
  void requestUrgentAck() {
    if (urgentEnd < released && buffer.getStart() < released && state == State.OPEN) {
      urgentEnd = released;
      sendFrame(Bytes.EMPTY);
    }
  }

  /** Stops delivering the released records, which another link has taken over. */
  void abandonReleased() {
    buffer.discardBelow(released);
    rewindTo(released);
  }

  void onAck(AckFrame ack) {
    if (location == null || ack.header().receiverEpoch() != location.epoch()) {
      metrics.staleEpochRejections.increment();
      return;
    }
    if (ack.kind() == AckFrame.Kind.RECEIVER_AHEAD || ack.received() > released) {
      context.suspend(
          String.format(
              "committed output was lost: partition %d has received %d bytes of channel \"%s\","
                  + " but this task's log holds only %d",
              receiver.partition(), ack.received(), channel.name(), epochStart));
      return;
    }
    if (ack.serialNumber() <= lastSerialNumber || state == State.FINAL) {
      return;
    }
    lastSerialNumber = ack.serialNumber();
    unansweredProbeCount = 0;
    creditLimit = ack.creditLimit();
    buffer.discardBelow(ack.committed());
    if (ack.kind() == AckFrame.Kind.FINAL) {
      markFinal();
    }
    if (state != State.OPEN) {
      rewindTo(buffer.getStart());
      return;
    }
    long firstMissing = Math.max(ack.received(), buffer.getStart());
    if (ack.kind() == AckFrame.Kind.RESEND || firstMissing > sent) {
      rewindTo(firstMissing);
    }
    probeDeadlineNanos = DeadlineTimer.NEVER;
    sendBacklog();
  }

  /** Frames in flight on a failed connection are lost, so the next probe is brought forward. */
  void onDisconnect(Peer peer) {
    boolean isAffected = location != null && location.address().equals(peer);
    if (isAffected && hasBacklog() && unansweredProbeCount == 0) {
      scheduleProbe(RECONNECT_DELAY_NANOS);
    }
  }

  /** Sends a probe if one is due, and returns when the next one is. */
  long probeIfDue(long nowNanos) {
    if (probeDeadlineNanos <= nowNanos) {
      int exponent = Math.min(unansweredProbeCount, MAX_BACKOFF_EXPONENT);
      unansweredProbeCount = exponent + 1;
      probeDeadlineNanos = nowNanos + (REPLY_TIMEOUT_NANOS << exponent);
      sendFrame(Bytes.EMPTY);
      if (!isResponsive()) {
        context.reportUnresponsive(receiver);
      }
    }
    return probeDeadlineNanos;
  }

  private void rewindTo(long sequence) {
    sent = sequence;
    reportedBacklogEnd = sequence;
  }

  private void markFinal() {
    state = State.FINAL;
    probeDeadlineNanos = DeadlineTimer.NEVER;
    unansweredProbeCount = 0;
  }

  private boolean hasBacklog() {
    return buffer.getStart() < released && state != State.FINAL;
  }

  private void sendBacklog() {
    if (location == null || !hasBacklog()) {
      return;
    }
    if (state == State.CLOSING) {
      rewindTo(buffer.getStart());
      sendFrame(Bytes.EMPTY);
      scheduleProbe(REPLY_TIMEOUT_NANOS);
      return;
    }
    while (sent < released) {
      int recordSize = buffer.getRecordSize(sent);
      if (sent + recordSize > creditLimit) {
        metrics.creditWaits.increment();
        if (reportedBacklogEnd <= sent) {
          sendFrame(Bytes.EMPTY);
        }
        break;
      }
      long frameLimit = sent + Math.max(recordSize, ChannelDescriptor.FRAME_BYTES);
      sendFrame(buffer.readRecords(sent, Math.min(frameLimit, Math.min(creditLimit, released))));
    }
    boolean isReplyExpected = sent < released || isAckUrgent();
    long ackTimeoutNanos = InboundChannel.computeAckDelayNanos(context) * 5 / 2;
    scheduleProbe(isReplyExpected && isResponsive() ? REPLY_TIMEOUT_NANOS : ackTimeoutNanos);
  }

  private void sendFrame(Bytes records) {
    if (location == null) {
      return;
    }
    long end = sent + records.length();
    LinkHeader header =
        new LinkHeader(
            channel.id(), context.getTaskId(), context.getEpoch(), receiver, location.epoch());
    DataFrame frame =
        new DataFrame(
            header,
            epochStart,
            buffer.getStart(),
            sent,
            released - end,
            end < released ? buffer.getRecordSize(end) : 0,
            isAckUrgent(),
            records);
    boolean isNewData = sent >= highestSent && frame.isDeferrable();
    Route route = isNewData ? Route.PRIMARY : Route.SECONDARY;
    boolean isSmall = end - buffer.getStart() <= MAX_FORWARDED_BYTES;
    context.send(location.address(), frame, isSmall ? route : Route.DIRECT);
    metrics.dataFrames.increment();
    metrics.sentBytes.add(records.length());
    metrics.replayedBytes.add(Math.max(0, Math.min(end, highestSent) - sent));
    sent = end;
    highestSent = Math.max(highestSent, end);
    reportedBacklogEnd = released;
  }

  private boolean isAckUrgent() {
    return buffer.getStart() < urgentEnd;
  }

  private void scheduleProbe(long delayNanos) {
    probeDeadlineNanos = Math.min(probeDeadlineNanos, context.getLoop().nowNanos() + delayNanos);
    probeTimer.scheduleAt(probeDeadlineNanos);
  }
}
