package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Route;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Deduplicates, orders and acknowledges the frames of one sender, and accounts for its credit. */
final class LinkReceiver {
  /** The sender epoch that this link has heard from, and where its replies go. */
  private record Session(Peer address, LinkHeader header) {}

  private final InboundChannel.Shared shared;
  private final int partition;
  private final int reservedCredit;
  private final NavigableMap<Long, DataFrame> reorderBuffer = new TreeMap<>();

  private @Nullable Session session;
  private long senderEpoch;
  private long received;
  private long queuedBytes;
  private long committed;

  private long backlogEnd;
  private long nextRecordEnd;
  private long grantLimit;
  private long chargedBytes;
  private long lastProgressNanos;

  private long serialNumber;
  private long reportedCommitted;
  private long reportedCreditLimit;
  private long resendRequestedAt;
  private long urgentEnd;

  LinkReceiver(InboundChannel.Shared shared, int partition, int reservedCredit) {
    this.partition = partition;
    this.shared = shared;
    this.reservedCredit = reservedCredit;
  }

  int getPartition() {
    return partition;
  }

  long getSenderEpoch() {
    return senderEpoch;
  }

  long getProcessed() {
    return received - queuedBytes;
  }

  void restorePosition(long epoch, long position) {
    senderEpoch = epoch;
    received = position;
    committed = position;
  }

  void onFrame(Peer sender, DataFrame frame) {
    if (!admitFrame(sender, frame)) {
      return;
    }
    backlogEnd = Math.max(backlogEnd, frame.getEnd() + frame.backlogBytes());
    if (frame.isAckUrgent()) {
      urgentEnd = backlogEnd;
    }
    boolean isProbe = frame.records().isEmpty();
    boolean isMissingData = (isProbe && frame.sequence() > received) || !acceptRecords(frame);
    // Every frame behind a lost one reveals the same gap; one request is enough.
    if (isMissingData && (isProbe || resendRequestedAt != received)) {
      resendRequestedAt = received;
      sendAck(AckFrame.Kind.RESEND);
    } else if (isProbe) {
      sendAck(AckFrame.Kind.IMMEDIATE);
    } else if (reportedCommitted < committed) {
      scheduleDelayedAck();
    }
    updateCredit();
  }

  /** Answers a frame after the task's final checkpoint. */
  void refuseFrame(Peer sender, DataFrame frame) {
    if (admitFrame(sender, frame)) {
      sendFinalPosition();
    }
  }

  void sendFinalPosition() {
    resetCredit();
    sendAck(AckFrame.Kind.FINAL);
  }

  /** Returns the credit of a sender that no longer exists. */
  void discard() {
    session = null;
    resetCredit();
  }

  /** Returns the action that acknowledges the input processed so far. */
  Runnable prepareCommit() {
    long position = getProcessed();
    long epoch = senderEpoch;
    return () -> {
      if (shared.channel().isExactlyOnce() || epoch == senderEpoch) {
        commit(position);
      }
    };
  }

  void sendDelayedAck() {
    if (reportedCommitted < committed) {
      sendAck(AckFrame.Kind.DELAYED);
    }
  }

  /** Returns the credit to add for {@code fairShare} bytes of backlog, or for one larger record. */
  long getRequestedCredit(long fairShare) {
    long target = Math.min(backlogEnd, Math.max(nextRecordEnd, received + fairShare));
    return Math.max(0, target - getCreditLimit());
  }

  void grantCredit(long byteCount) {
    if (byteCount > 0) {
      grantLimit = getCreditLimit() + byteCount;
      lastProgressNanos = shared.context().getLoop().nowNanos();
      updateCharge();
    }
    if (reportedCreditLimit < Math.min(backlogEnd, getCreditLimit())) {
      sendAck(AckFrame.Kind.IMMEDIATE);
    }
  }

  /** Takes back the grant of a silent sender, which must then report its backlog again. */
  void revokeUnusedGrant() {
    long idleNanos = shared.context().getLoop().nowNanos() - lastProgressNanos;
    boolean hasUnusedGrant = grantLimit > Math.max(received, getProcessed() + reservedCredit);
    if (hasUnusedGrant && idleNanos >= CreditBudget.GRANT_TIMEOUT_NANOS) {
      shared.metrics().creditRevocations.increment();
      resetCredit();
      sendAck(AckFrame.Kind.RESEND);
    }
  }

  private boolean admitFrame(Peer sender, DataFrame frame) {
    long frameEpoch = frame.header().senderEpoch();
    if (frameEpoch < senderEpoch) {
      shared.metrics().staleEpochRejections.increment();
      shared.context().send(sender, new EpochRejection(frame.header().sender(), senderEpoch));
      return false;
    }
    if (shared.channel().isExactlyOnce() && !verifyPosition(sender, frame)) {
      return false;
    }
    if (session == null || frameEpoch > senderEpoch) {
      startSession(sender, frame);
    } else if (frame.retainedStart() > received) {
      // Another receiver, or an earlier epoch of this one, has taken the missing records.
      received = frame.retainedStart();
      resetCredit();
    }
    return true;
  }

  /** Detects that one end has lost committed data, which exceeds the log's fault tolerance. */
  private boolean verifyPosition(Peer sender, DataFrame frame) {
    LinkHeader header = frame.header();
    if (header.senderEpoch() > senderEpoch && received > frame.epochStart()) {
      AckFrame refusal = new AckFrame(header, 0, AckFrame.Kind.RECEIVER_AHEAD, 0, received, 0);
      shared.context().send(sender, refusal);
      return false;
    }
    if (frame.retainedStart() > received) {
      String cause =
          String.format(
              "committed input was lost: partition %d has acknowledgments for %d bytes of channel"
                  + " \"%s\", but this task's log holds only %d",
              header.sender().partition(),
              frame.retainedStart(),
              shared.channel().name(),
              received);
      shared.context().suspend(cause);
      return false;
    }
    return true;
  }

  private void startSession(Peer sender, DataFrame frame) {
    session = new Session(sender, frame.header());
    senderEpoch = frame.header().senderEpoch();
    if (!shared.channel().isExactlyOnce()) {
      received = frame.retainedStart();
      committed = received;
    }
    reportedCommitted = frame.retainedStart();
    reportedCreditLimit = frame.retainedStart() + reservedCredit;
    resendRequestedAt = -1;
    urgentEnd = 0;
    resetCredit();
  }

  /** Returns false if the frame was dropped and must be sent again. */
  private boolean acceptRecords(DataFrame frame) {
    if (!frame.records().isEmpty() && shared.budget().isOverdrawn()) {
      return false;
    }
    long excessBytes = frame.getEnd() - getCreditLimit();
    if (frame.sequence() > received) {
      return shared.channel().isOrdered() && excessBytes <= 0 && bufferOutOfOrder(frame);
    }
    // A frame that was sent under a revoked grant is still welcome if it fits.
    if (excessBytes > shared.budget().getAvailableBytes()) {
      return false;
    }
    deliverRecords(frame);
    while (!reorderBuffer.isEmpty() && reorderBuffer.firstKey() <= received) {
      deliverRecords(reorderBuffer.pollFirstEntry().getValue());
    }
    return true;
  }

  /** Buffered frames do not overlap, so the credit limit bounds their total size. */
  private boolean bufferOutOfOrder(DataFrame frame) {
    Map.Entry<Long, DataFrame> previous = reorderBuffer.lowerEntry(frame.getEnd());
    if (previous != null && previous.getValue().getEnd() > frame.sequence()) {
      return false;
    }
    reorderBuffer.put(frame.sequence(), frame);
    shared.metrics().reorderedBytes.add(frame.records().length());
    return true;
  }

  private void deliverRecords(DataFrame frame) {
    Bytes records = frame.records();
    nextRecordEnd = Math.max(nextRecordEnd, frame.getEnd() + frame.nextRecordBytes());
    int duplicateBytes = (int) Math.min(records.length(), received - frame.sequence());
    shared.metrics().duplicateBytes.add(duplicateBytes);
    int newBytes = records.length() - duplicateBytes;
    if (newBytes > 0) {
      received += newBytes;
      queuedBytes += newBytes;
      shared.budget().addQueuedBytes(newBytes);
      lastProgressNanos = shared.context().getLoop().nowNanos();
      shared
          .consumer()
          .submit(partition, records.slice(duplicateBytes, newBytes), this::onBytesProcessed);
    }
  }

  private void onBytesProcessed(int byteCount) {
    queuedBytes -= byteCount;
    shared.budget().addQueuedBytes(-byteCount);
    shared.changedLinks().add(this);
    updateCredit();
  }

  private void commit(long position) {
    committed = Math.max(committed, position);
    long unreportedBytes = committed - reportedCommitted;
    if (unreportedBytes <= 0) {
      return;
    }
    if (reportedCommitted < urgentEnd || unreportedBytes >= reservedCredit / 2) {
      sendAck(AckFrame.Kind.IMMEDIATE);
    } else {
      scheduleDelayedAck();
    }
  }

  /** Aligned, so that the acknowledgments of all tasks share their relays' writes. */
  private void scheduleDelayedAck() {
    long maxDelayNanos = InboundChannel.computeAckDelayNanos(shared.context());
    shared.ackTimer().scheduleAligned(maxDelayNanos, shared.clock().getTickOffsetNanos());
  }

  private long getCreditLimit() {
    return Math.max(Math.max(received, grantLimit), getProcessed() + reservedCredit);
  }

  private void updateCredit() {
    long requiredLimit = Math.max(nextRecordEnd, received + 1);
    boolean isSenderBlocked = backlogEnd > received && requiredLimit > reportedCreditLimit;
    if (isSenderBlocked) {
      // What remains of the grant is smaller than the next record, and would only pin the budget.
      grantLimit = 0;
      shared.budget().enqueue(this);
    }
    updateCharge();
    shared.budget().grantCredit();
    // A backlog that fits the reserved credit does not wait for a share of the budget.
    boolean isStillBlocked = isSenderBlocked && requiredLimit > reportedCreditLimit;
    if (isStillBlocked && queuedBytes == 0 && backlogEnd <= getCreditLimit()) {
      sendAck(AckFrame.Kind.IMMEDIATE);
    }
  }

  private void resetCredit() {
    reorderBuffer.clear();
    grantLimit = 0;
    backlogEnd = received;
    nextRecordEnd = received;
    updateCharge();
  }

  private void updateCharge() {
    long charge = getCreditLimit() - getProcessed() - reservedCredit;
    shared.budget().addUsage(charge - chargedBytes);
    chargedBytes = charge;
  }

  private void sendAck(AckFrame.Kind kind) {
    if (session == null) {
      return;
    }
    reportedCommitted = committed;
    reportedCreditLimit = getCreditLimit();
    serialNumber++;
    AckFrame ack =
        new AckFrame(
            session.header(), serialNumber, kind, committed, received, reportedCreditLimit);
    Route route = kind == AckFrame.Kind.DELAYED ? Route.PRIMARY : Route.SECONDARY;
    shared.context().send(session.address(), ack, route);
    shared.metrics().ackFrames.increment();
  }
}
