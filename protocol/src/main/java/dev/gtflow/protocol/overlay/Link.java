package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exchange of bundles with one neighbor. Receipts tell the health of this hop apart from that
 * of the frames' targets, and a bundle is retained until its receipt, so that it can take another
 * route. A lost bundle on a working link is left to the frames' origins.
 */
final class Link extends WriteQueue.Output {
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long MIN_AVOIDANCE_NANOS = SECONDS.toNanos(2);
  private static final long MAX_AVOIDANCE_NANOS = SECONDS.toNanos(64);
  private static final int MAX_BUNDLE_BYTES = 256 << 10;

  /** Beyond this, frames are dropped, and their origins retransmit them. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  /** What the neighbor's receipts show. */
  enum Health {
    /** They arrive in time, or none is due. */
    PROMPT,
    /** They arrive, but the last was late. The neighbor gets its own frames, and relays none. */
    LATE,
    /** None has arrived since a timeout or a disconnection. */
    SILENT
  }

  private record SentBundle(
      long sequence, int stage, long sendNanos, long dueNanos, boolean isUrgent, Bytes frames) {}

  private final LinkTable table;
  private final NodeInfo neighbor;
  private final long neighborStartId;
  private final List<WriteQueue.Source> sources =
      Stream.generate(WriteQueue.Source::new).limit(Traffic.values().length).toList();
  private final Deque<SentBundle> sentBundles = new ArrayDeque<>();
  private Health health = Health.PROMPT;
  private @Nullable WireWriter unsentFrames;

  /** Frames that leave only in a pass of {@link Traffic#SHARD_DOWNLINK}. */
  private @Nullable WireWriter deferredFrames;

  private int lastFrameStage;
  private int lastBundleBytes = 128;
  private boolean isReceiptUrgent;
  private long nextProbeNanos;
  private long avoidanceNanos;
  private long avoidanceEndNanos = Network.NEVER;

  /** When the receipt was due whose timeout made the link silent, or {@link Network#NEVER}. */
  private long missedDueNanos = Network.NEVER;

  private boolean isNeighborReady;
  private long lastReceipt;
  private long receivedSequence;
  private long receiveNanos;
  private long replyDueNanos = Long.MAX_VALUE;
  private Cancellable replyTimer = Cancellable.NONE;
  private long timeoutDueNanos = Long.MAX_VALUE;
  private Cancellable timeoutTimer = Cancellable.NONE;

  Link(LinkTable table, NodeInfo neighbor) {
    this.table = table;
    this.neighbor = neighbor;
    neighborStartId = neighbor.startId();
  }

  NodeInfo getNeighbor() {
    return neighbor;
  }

  /** Returns the health, and probes a neighbor that is not prompt, since the caller needs it. */
  Health checkHealth() {
    if (health != Health.PROMPT && table.nowNanos() >= nextProbeNanos) {
      sendProbe();
    }
    return health;
  }

  /** Returns whether the neighbor has answered, and has the connections of a relay. */
  boolean isProven() {
    return lastReceipt > 0 && isNeighborReady;
  }

  boolean isNeighborReady() {
    return isNeighborReady;
  }

  /** Returns whether a receipt has timed out so recently that another relay is preferable. */
  boolean isAvoided() {
    return table.nowNanos() < avoidanceEndNanos;
  }

  void probeIfUnproven() {
    if (!isProven() && table.nowNanos() >= nextProbeNanos) {
      sendProbe();
    }
  }

  /** Sends a bundle that needs a receipt, even if it is empty. This opens the connection. */
  void sendProbe() {
    nextProbeNanos = table.nowNanos() + PROBE_INTERVAL_NANOS;
    isReceiptUrgent = true;
    queueForFlush();
  }

  /** Sends a bundle that needs no receipt itself, even if nothing is queued. */
  void sendReceipt() {
    scheduleReply(0);
  }

  long getQueuedBytes() {
    return table.getSocketQueueBytes(neighbor);
  }

  /** Queues a frame. The caller must add this link to the queue of {@code traffic}. */
  void addFrame(RoutedFrame frame, int stage, Traffic traffic) {
    WireWriter frames;
    if (traffic == Traffic.SHARD_DOWNLINK) {
      frames = deferredFrames == null ? new WireWriter(lastBundleBytes) : deferredFrames;
      deferredFrames = frames;
    } else {
      frames = unsentFrames == null ? new WireWriter(lastBundleBytes) : unsentFrames;
      unsentFrames = frames;
    }
    lastFrameStage = stage;
    frame.writeTo(frames, neighborStartId, stage);
    isReceiptUrgent |= !frame.isAddressedTo(neighborStartId);
    if (frames.getSize() >= MAX_BUNDLE_BYTES) {
      flush(traffic);
    }
  }

  WriteQueue.Source getSource(Traffic traffic) {
    return sources.get(traffic.ordinal());
  }

  /** Takes the receipt of {@code bundle}, and schedules this side's. */
  void handleBundle(Bundle bundle) {
    isNeighborReady = bundle.isReadyToRelay();
    if (bundle.receipt() > lastReceipt) {
      handleReceipt(bundle.receipt(), MICROSECONDS.toNanos(bundle.receiptAgeMicros()));
    }
    if (bundle.sequence() == Bundle.NO_SEQUENCE) {
      return;
    }
    if (bundle.sequence() > receivedSequence) {
      receivedSequence = bundle.sequence();
      receiveNanos = table.nowNanos();
    }
    scheduleReply(ReceiptTimeouts.getDelayNanos(bundle.isReceiptUrgent()));
  }

  @Override
  boolean flush(Traffic traffic) {
    if (traffic == Traffic.SHARD_DOWNLINK) {
      releaseDeferredFrames();
    }
    boolean hasOutput =
        unsentFrames != null
            || isReceiptUrgent
            || (traffic == Traffic.STANDARD && replyDueNanos != Long.MAX_VALUE);
    if (hasOutput) {
      sendBundle();
    }
    return hasOutput;
  }

  /** Marks the link as silent, and returns the frames for which it has no receipt. */
  List<Bytes> takeUnconfirmedFrames() {
    health = Health.SILENT;
    releaseDeferredFrames();
    if (unsentFrames != null) {
      Bytes frames = unsentFrames.toBytes();
      table.addRetainedBytes(frames.length());
      sentBundles.add(new SentBundle(Bundle.NO_SEQUENCE, 0, 0, 0, false, frames));
      unsentFrames = null;
    }
    List<Bytes> frames = sentBundles.stream().map(SentBundle::frames).toList();
    table.addRetainedBytes(-Bytes.sumLengths(frames));
    sentBundles.clear();
    // A write now would only dial a process that has probably ended.
    isReceiptUrgent = false;
    cancelReply();
    updateTimeout();
    return frames;
  }

  private void releaseDeferredFrames() {
    if (deferredFrames != null) {
      if (unsentFrames != null) {
        deferredFrames.writeRaw(unsentFrames.toBytes());
      }
      unsentFrames = deferredFrames;
      deferredFrames = null;
    }
  }

  private void scheduleReply(long delayNanos) {
    if (table.nowNanos() + delayNanos < replyDueNanos) {
      replyDueNanos = table.nowNanos() + delayNanos;
      replyTimer.cancel();
      replyTimer = table.schedule(delayNanos, this::queueForFlush);
    }
  }

  private void queueForFlush() {
    table.getQueue(Traffic.STANDARD).addOutput(this, /* isTransit= */ false);
  }

  private void sendBundle() {
    Bytes frames = unsentFrames == null ? Bytes.EMPTY : unsentFrames.toBytes();
    if (getQueuedBytes() >= MAX_QUEUED_BYTES) {
      frames = Bytes.EMPTY;
    }
    long sequence = Bundle.NO_SEQUENCE;
    if (unsentFrames != null || isReceiptUrgent) {
      sequence = table.takeSequence();
      lastBundleBytes = Math.max(frames.length(), lastBundleBytes / 2 + 64);
      retainBundle(sequence, frames);
    }
    long receipt = computeReceipt();
    table.sendBundle(
        neighbor, sequence, receipt, table.nowNanos() - receiveNanos, isReceiptUrgent, frames);
    unsentFrames = null;
    isReceiptUrgent = false;
    cancelReply();
    if (receipt < receivedSequence) {
      // The frames that it cannot cover yet have waited for part of the delay already.
      scheduleReply(ReceiptTimeouts.URGENT_DELAY_NANOS / 2);
    }
  }

  /** A frame that still waits here would be lost with this process, so no receipt covers it. */
  private long computeReceipt() {
    long receipt = receivedSequence;
    for (WriteQueue.Source source : sources) {
      receipt = Math.min(receipt, source.getHeldSequence() - 1);
    }
    return receipt;
  }

  private void retainBundle(long sequence, Bytes frames) {
    long dueNanos =
        table.nowNanos()
            + ReceiptTimeouts.getDelayNanos(isReceiptUrgent)
            + (table.isConnected(neighbor) ? 0 : ReceiptTimeouts.CONNECT_NANOS);
    // Frames for a silent neighbor have no other route left.
    Bytes retained = health != Health.SILENT && table.canRetain() ? frames : Bytes.EMPTY;
    table.addRetainedBytes(retained.length());
    sentBundles.add(
        new SentBundle(
            sequence, lastFrameStage, table.nowNanos(), dueNanos, isReceiptUrgent, retained));
    if (dueNanos < timeoutDueNanos) {
      startTimeout(dueNanos);
    }
  }

  private void handleReceipt(long receipt, long ageNanos) {
    lastReceipt = receipt;
    boolean isInTime = false;
    long urgentDueNanos = Long.MAX_VALUE;
    while (!sentBundles.isEmpty() && sentBundles.getFirst().sequence() <= receipt) {
      SentBundle confirmed = sentBundles.removeFirst();
      table.addRetainedBytes(-confirmed.frames().length());
      isInTime = true;
      if (confirmed.sequence() == receipt) {
        table
            .getTimers()
            .recordRoundTripNanos(
                confirmed.stage(), table.nowNanos() - confirmed.sendNanos() - ageNanos);
      }
      if (confirmed.isUrgent()) {
        urgentDueNanos = Math.min(urgentDueNanos, confirmed.dueNanos());
      }
    }
    // Other receipts are early by design, and would hide a common delay.
    if (urgentDueNanos != Long.MAX_VALUE) {
      table.getTimeouts().recordReceipt(table.nowNanos() - urgentDueNanos);
    }
    if (isInTime) {
      health = Health.PROMPT;
    } else if (health == Health.SILENT) {
      // The bundle had timed out.
      health = Health.LATE;
      if (missedDueNanos != Network.NEVER) {
        table.getTimeouts().recordReceipt(table.nowNanos() - missedDueNanos);
      }
    }
    missedDueNanos = Network.NEVER;
    updateTimeout();
  }

  private void cancelReply() {
    replyDueNanos = Long.MAX_VALUE;
    replyTimer.cancel();
    replyTimer = Cancellable.NONE;
  }

  private void updateTimeout() {
    long dueNanos = Long.MAX_VALUE;
    for (SentBundle sent : sentBundles) {
      dueNanos = Math.min(dueNanos, sent.dueNanos());
    }
    if (dueNanos != timeoutDueNanos) {
      startTimeout(dueNanos);
    }
  }

  private void startTimeout(long dueNanos) {
    timeoutDueNanos = dueNanos;
    timeoutTimer.cancel();
    timeoutTimer =
        dueNanos == Long.MAX_VALUE
            ? Cancellable.NONE
            : table.schedule(
                Math.max(0, dueNanos + table.getTimeouts().getMarginNanos() - table.nowNanos()),
                () ->
                    timeoutTimer =
                        table.schedule(ReceiptTimeouts.RECHECK_DELAY_NANOS, this::handleTimeout));
  }

  private void handleTimeout() {
    if (table.nowNanos() < timeoutDueNanos + table.getTimeouts().getMarginNanos()) {
      // Other links' receipts have raised the margin.
      startTimeout(timeoutDueNanos);
      return;
    }
    missedDueNanos = timeoutDueNanos;
    if (health == Health.PROMPT) {
      // A machine that stalls again and again would delay its whole cell each time.
      boolean isRecurring = table.nowNanos() < avoidanceEndNanos + MAX_AVOIDANCE_NANOS;
      avoidanceNanos =
          isRecurring ? Math.min(MAX_AVOIDANCE_NANOS, 4 * avoidanceNanos) : MIN_AVOIDANCE_NANOS;
      avoidanceEndNanos = table.nowNanos() + avoidanceNanos;
    }
    table.handleTimeout(this);
  }
}
