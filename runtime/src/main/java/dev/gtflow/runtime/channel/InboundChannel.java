package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * The receiving end of a channel in one task. Input is acknowledged when the checkpoint that covers
 * its effects is durable. Only an exactly-once channel stores anything in that checkpoint: one
 * epoch and one position per sender.
 */
public final class InboundChannel implements CheckpointParticipant {
  private static final long MIN_ACK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Also bounds how late a sender notices a broken link. */
  private static final long MAX_ACK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3500);

  /**
   * What the links of a channel have in common.
   *
   * @param changedLinks those that processed input since the last checkpoint
   */
  record Shared(
      ChannelDescriptor channel,
      ChannelContext context,
      ChannelMetrics metrics,
      RecordConsumer consumer,
      CreditBudget budget,
      DeadlineTimer ackTimer,
      ClusterClock clock,
      Set<LinkReceiver> changedLinks) {}

  private final Map<Integer, LinkReceiver> links = new LinkedHashMap<>();
  private final Set<LinkReceiver> changedLinks = new LinkedHashSet<>();
  private final Shared shared;
  private final BufferLimit limit;
  private Optional<RangeLayout> senders = Optional.empty();
  private boolean isClosed;

  /**
   * Creates the end.
   *
   * @param limit the credit shared by all senders
   */
  public InboundChannel(
      ChannelDescriptor channel,
      ChannelContext context,
      ChannelMetrics metrics,
      RecordConsumer consumer,
      BufferLimit limit,
      ClusterClock clock) {
    this.limit = limit;
    EventLoop loop = context.getLoop();
    metrics.inFlightLimitBytes.recordValue(
        limit.getMaxBytes() + channel.totalReservedCreditBytes());
    long reservedBytesPerLink = channel.getReservedCredit();
    LongConsumer usageListener =
        usedBytes ->
            metrics.inFlightBytes.recordValue(usedBytes + links.size() * reservedBytesPerLink);
    shared =
        new Shared(
            channel,
            context,
            metrics,
            consumer,
            new CreditBudget(limit, loop, links.values(), usageListener),
            new DeadlineTimer(loop, () -> links.values().forEach(LinkReceiver::sendDelayedAck)),
            clock,
            changedLinks);
  }

  /**
   * Returns how long a small acknowledgment waits, so that one frame covers several checkpoints.
   */
  static long computeAckDelayNanos(ChannelContext context) {
    return Math.max(
        MIN_ACK_DELAY_NANOS,
        Math.min(context.getCheckpointIntervalNanos() * 5 / 4, MAX_ACK_DELAY_NANOS));
  }

  public ChannelDescriptor getDescriptor() {
    return shared.channel();
  }

  public void onFrame(Peer sender, DataFrame frame) {
    int partition = frame.header().sender().partition();
    if (!links.containsKey(partition) && isRemovedSender(partition)) {
      // All of its output was acknowledged, and its position is forgotten.
      return;
    }
    if (isClosed) {
      getLink(partition).refuseFrame(sender, frame);
    } else {
      getLink(partition).onFrame(sender, frame);
    }
  }

  /** Forgets the senders that splits and merges have removed. */
  public void setSenders(RangeLayout layout) {
    senders = Optional.of(layout);
    for (LinkReceiver link : List.copyOf(links.values())) {
      if (isRemovedSender(link.getPartition())) {
        link.discard();
        links.remove(link.getPartition());
        changedLinks.remove(link);
      }
    }
  }

  /** Tells each sender where to reroute from. All processed input must be committed. */
  public void close() {
    isClosed = true;
    limit.close();
    links.values().forEach(LinkReceiver::sendFinalPosition);
  }

  /** Returns the action that acknowledges the input processed so far. */
  public Runnable prepareCommit() {
    List<Runnable> commits = new ArrayList<>(changedLinks.size());
    changedLinks.forEach(link -> commits.add(link.prepareCommit()));
    changedLinks.clear();
    return () -> commits.forEach(Runnable::run);
  }

  @Override
  public boolean hasChanges() {
    return !changedLinks.isEmpty();
  }

  @Override
  public CheckpointSection writeSection() {
    WireWriter writer = new WireWriter();
    if (shared.channel().isExactlyOnce()) {
      for (LinkReceiver link : changedLinks) {
        writer.writeVarInt(link.getPartition());
        writer.writeVarLong(link.getSenderEpoch());
        writer.writeVarLong(link.getProcessed());
      }
    }
    shared.metrics().checkpointBytes.add(writer.getSize());
    return new CheckpointSection(writer.toBytes(), prepareCommit());
  }

  @Override
  public void restoreSection(Bytes section) {
    WireReader reader = new WireReader(section);
    while (reader.hasRemaining()) {
      getLink(reader.readVarInt()).restorePosition(reader.readVarLong(), reader.readVarLong());
    }
  }

  @Override
  public void beginSnapshot() {
    changedLinks.addAll(links.values());
  }

  @Override
  public boolean isSnapshotComplete() {
    // The first section of a pass holds every position.
    return true;
  }

  private LinkReceiver getLink(int senderPartition) {
    return links.computeIfAbsent(senderPartition, this::createLink);
  }

  private LinkReceiver createLink(int senderPartition) {
    shared.metrics().senderPositions.recordValue(links.size() + 1L);
    int senderCount =
        senders.map(layout -> layout.map().entries().size()).orElse(shared.channel().senderCount());
    return new LinkReceiver(
        shared, senderPartition, shared.channel().getReservedCredit(senderCount));
  }

  private boolean isRemovedSender(int partition) {
    return senders.isPresent() && senders.get().hasEnded(partition);
  }
}
