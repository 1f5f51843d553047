package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.route.JobRoutes.Owner;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a channel in one task. Emitted records become part of the next checkpoint, are
 * released to the receivers when it is durable, and are retained until they are acknowledged.
 */
public final class OutboundChannel implements CheckpointParticipant {
  private static final long MIN_PROBE_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final int SNAPSHOT_BYTES_PER_SECTION = 4 << 20;
  private static final int UNKEYED_RUN_BYTES = 32 << 10;

  /** Leaves the remote receivers together at most 0.4% of the unkeyed records. */
  private static final int MAX_LOCAL_WEIGHT_PER_RECEIVER = 256;

  private record Link(int partition, LinkOutput output, LinkSender sender, LocalWeight weight) {
    ReplayBuffer getBuffer() {
      return output.getBuffer();
    }

    long getRetainedBytes() {
      return getBuffer().getEnd() - getBuffer().getStart();
    }
  }

  private final ChannelDescriptor channel;
  private final ChannelContext context;
  private final Peer localAddress;
  private final ChannelMetrics metrics;
  private final BufferLimit limit;
  private final DeadlineTimer probeTimer;
  private final @Nullable Link[] linksByPartition;
  private final List<Link> links = new ArrayList<>();
  private final Deque<OutputBatch> sealedBatches = new ArrayDeque<>();

  private final Map<Integer, Long> reroutedEnds = new HashMap<>();
  private List<Owner> receivers = List.of();
  private OutputBatch openBatch = new OutputBatch();
  private long openBatchBytes;
  private long retainedBytes;
  private long uncountedRecords;
  private boolean isSnapshotComplete = true;
  private int pendingFlushCount;
  private boolean areAcknowledgmentsDue;
  private boolean isUnkeyed;
  private int unkeyedPartition;
  private int unkeyedRunRemainder;
  private int consecutiveRunCount;

  public OutboundChannel(
      ChannelDescriptor channel,
      ChannelContext context,
      Peer localAddress,
      ChannelMetrics metrics,
      BufferLimit limit) {
    this.channel = channel;
    this.context = context;
    this.localAddress = localAddress;
    this.metrics = metrics;
    this.limit = limit;
    probeTimer = new DeadlineTimer(context.getLoop(), this::probeLinks);
    linksByPartition = new Link[channel.receiverCount()];
    unkeyedPartition = context.getTaskId().partition() % channel.receiverCount();
  }

  public ChannelDescriptor getDescriptor() {
    return channel;
  }

  /** Copies one encoded record for the receiver {@code partition}. It never refuses. */
  public void write(int partition, byte[] array, int offset, int length) {
    int size = getLink(partition).output().writeRecord(array, offset, length, openBatch);
    openBatchBytes += size;
    retainedBytes += size;
    uncountedRecords++;
  }

  /** Copies one encoded record for any receiver, preferring local ones and those with credit. */
  public void writeUnkeyed(byte[] array, int offset, int length) {
    if (unkeyedRunRemainder <= 0) {
      startUnkeyedRun();
    }
    unkeyedRunRemainder -= length + 1;
    write(unkeyedPartition, array, offset, length);
  }

  /** Returns false while the inputs that feed this channel must pause. */
  public boolean hasCapacity() {
    return retainedBytes < getLimitBytes();
  }

  /** Returns whether waiting for the checkpoint interval would risk exhausting the capacity. */
  public boolean isCheckpointNeeded() {
    return openBatchBytes >= getLimitBytes() / 4;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  public Optional<String> getStallCause() {
    if (hasCapacity()) {
      return Optional.empty();
    }
    Link slowest = Collections.max(links, Comparator.comparingLong(Link::getRetainedBytes));
    return Optional.of(
        String.format(
            "backpressure: channel \"%s\" has reached its limit of %d unacknowledged bytes;"
                + " receiving partition %d holds up %d of them and %s",
            channel.name(),
            getLimitBytes(),
            slowest.partition(),
            slowest.getRetainedBytes(),
            slowest.sender().isResponsive() ? "is slow or stalled" : "does not answer"));
  }

  /** Sets the owners of the receiving tasks, by partition. A new epoch starts a replay at once. */
  public void setReceivers(List<Owner> locations) {
    receivers = locations;
    links.forEach(link -> link.sender().setLocation(locations.get(link.partition())));
  }

  public void onAck(AckFrame ack) {
    Link link = getLink(ack.header().receiver().partition());
    long previousStart = link.getBuffer().getStart();
    link.sender().onAck(ack);
    retainedBytes -= link.getBuffer().getStart() - previousStart;
    limit.setUsedBytes(retainedBytes);
    link.weight().onAck(context.getLoop().nowNanos(), link.getBuffer().getStart());
    completeBatches();
  }

  public void onDisconnect(Peer peer) {
    links.forEach(link -> link.sender().onDisconnect(peer));
  }

  /** Completes when everything emitted so far is acknowledged, and asks receivers not to delay. */
  public CompletableFuture<Void> flush() {
    pendingFlushCount++;
    links.forEach(link -> link.sender().requestUrgentAck());
    return awaitAcknowledgment().thenRun(() -> pendingFlushCount--);
  }

  /** Makes the next checkpoint end every replay that a receiver would process again. */
  public void checkpointAcknowledgments() {
    areAcknowledgmentsDue =
        !channel.isExactlyOnce()
            && !links.stream().allMatch(link -> link.output().isCheckpointCurrent());
  }

  /** Counts the committed records that are not acknowledged. */
  public long countReleasedRecords() {
    return links.stream()
        .mapToLong(link -> link.getBuffer().countRecords(link.sender().getReleased()))
        .sum();
  }

  /**
   * Sends the emitted records with no checkpoint, for a task that can compute them again.
   *
   * @return completes when everything emitted so far is acknowledged
   */
  public CompletableFuture<Void> releaseWithoutCheckpoint() {
    // The upstream task retains its output until these records are acknowledged.
    sealBatch(/* isAckUrgent= */ true).run();
    return awaitAcknowledgment();
  }

  @Override
  public boolean hasChanges() {
    // Acknowledged positions only shorten a replay, so they wait for a section with records.
    return openBatchBytes > 0 || areAcknowledgmentsDue;
  }

  @Override
  public CheckpointSection writeSection() {
    areAcknowledgmentsDue = false;
    Runnable release = sealBatch(retainedBytes > getLimitBytes() / 2);
    List<Bytes> parts = WireWriter.collectParts(this::writeLinks);
    metrics.checkpointBytes.add(Bytes.sumLengths(parts));
    return new CheckpointSection(parts, release);
  }

  private long getLimitBytes() {
    limit.setUsedBytes(retainedBytes);
    return limit.getLimitBytes();
  }

  private void writeLinks(WireWriter writer) {
    long snapshotBudget = SNAPSHOT_BYTES_PER_SECTION;
    isSnapshotComplete = true;
    for (Link link : links) {
      if (!link.output().isCheckpointCurrent()) {
        writer.writeVarInt(link.partition());
        snapshotBudget = link.output().writeCheckpoint(writer, snapshotBudget);
        isSnapshotComplete &= link.output().isSnapshotComplete();
      }
    }
  }

  @Override
  public void restoreSection(Bytes section) {
    WireReader reader = new WireReader(section);
    while (reader.hasRemaining()) {
      getLink(reader.readVarInt()).output().restoreCheckpoint(reader, openBatch);
    }
  }

  /** Prepares the restored output for replay, which starts with {@link #setReceivers}. */
  public void finishRestore() {
    for (Link link : links) {
      if (!link.getBuffer().isContiguous()) {
        throw new IllegalStateException(
            "restored output of \""
                + channel.name()
                + "\" has a gap for partition "
                + link.partition());
      }
      link.sender().finishRestore();
      retainedBytes += link.getRetainedBytes();
    }
    limit.setUsedBytes(retainedBytes);
    startBatch();
    completeBatches();
  }

  @Override
  public void beginSnapshot() {
    isSnapshotComplete = false;
    links.forEach(link -> link.output().beginSnapshot());
  }

  @Override
  public boolean isSnapshotComplete() {
    return isSnapshotComplete;
  }

  /** Ends the open batch, and returns the action that releases it. */
  private Runnable sealBatch(boolean isAckUrgent) {
    if (openBatchBytes == 0) {
      return () -> {};
    }
    long[] ends = new long[links.size()];
    for (int index = 0; index < ends.length; index++) {
      links.get(index).output().sealChunk(openBatch);
      ends[index] = links.get(index).getBuffer().getEnd();
    }
    startBatch();
    return () -> {
      for (int index = 0; index < ends.length; index++) {
        if (ends[index] > links.get(index).sender().getReleased()) {
          releaseRecords(links.get(index), ends[index], isAckUrgent || pendingFlushCount > 0);
        }
      }
    };
  }

  private void releaseRecords(Link link, long end, boolean isAckUrgent) {
    boolean isTimed = isUnkeyed && isLocal(link);
    if (isTimed) {
      link.weight().onRelease(context.getLoop().nowNanos(), end);
    }
    link.sender().release(end, isAckUrgent || isTimed);
  }

  private void startBatch() {
    sealedBatches.add(openBatch);
    openBatch = new OutputBatch();
    openBatchBytes = 0;
    unkeyedRunRemainder = 0;
    metrics.records.add(uncountedRecords);
    uncountedRecords = 0;
  }

  /** Completes when everything emitted so far is acknowledged. */
  public CompletableFuture<Void> awaitAcknowledgment() {
    OutputBatch last = openBatchBytes > 0 ? openBatch : sealedBatches.peekLast();
    return last == null ? CompletableFuture.completedFuture(null) : last.acknowledged;
  }

  private void completeBatches() {
    while (!sealedBatches.isEmpty() && sealedBatches.getFirst().retainedChunkCount == 0) {
      sealedBatches.removeFirst().acknowledged.complete(null);
    }
  }

  private void probeLinks() {
    long nowNanos = context.getLoop().nowNanos();
    long nextDeadlineNanos = DeadlineTimer.NEVER;
    for (Link link : List.copyOf(links)) {
      nextDeadlineNanos = Math.min(nextDeadlineNanos, link.sender().probeIfDue(nowNanos));
      if (isUnkeyed && !channel.isExactlyOnce() && !link.sender().isResponsive()) {
        rerouteReleased(link);
      }
    }
    probeTimer.scheduleAt(Math.max(nextDeadlineNanos, nowNanos + MIN_PROBE_SCAN_INTERVAL_NANOS));
  }

  /**
   * Retries a silent receiver's records at another receiver, which may duplicate them. No record
   * moves twice, since receivers that are only slow would pass it around forever.
   */
  private void rerouteReleased(Link silent) {
    Link target = chooseReceiver();
    long released = silent.sender().getReleased();
    if (!target.sender().isResponsive()
        || silent.getBuffer().getStart() == released
        || silent.getBuffer().getStart() < reroutedEnds.getOrDefault(silent.partition(), 0L)) {
      return;
    }
    for (ReplayBuffer.Chunk chunk : silent.getBuffer().getChunksFrom(0)) {
      if (chunk.getEnd() <= released) {
        // The chunk keeps its batch, which therefore stays unacknowledged.
        target.getBuffer().append(chunk.records(), chunk.batch());
        openBatchBytes += chunk.records().length();
        retainedBytes += chunk.records().length();
      }
    }
    retainedBytes -= released - silent.getBuffer().getStart();
    silent.sender().abandonReleased();
    reroutedEnds.put(target.partition(), target.getBuffer().getEnd());
    context.requestCheckpoint();
  }

  /** Returns the next receiver in turn that has no backlog, or else the one with the least. */
  private Link chooseReceiver() {
    Link best = getLink(unkeyedPartition);
    long leastUnsentBytes = Long.MAX_VALUE;
    for (int step = 1; step <= linksByPartition.length && leastUnsentBytes > 0; step++) {
      Link link = getLink((unkeyedPartition + step) % linksByPartition.length);
      if (link.sender().isResponsive() && link.sender().getUnsentBytes() < leastUnsentBytes) {
        best = link;
        leastUnsentBytes = link.sender().getUnsentBytes();
      }
    }
    return best;
  }

  private void startUnkeyedRun() {
    isUnkeyed = true;
    unkeyedRunRemainder = UNKEYED_RUN_BYTES;
    Link link = getLink(unkeyedPartition);
    int weight = isLocal(link) ? link.weight().getWeight(context.getLoop().nowNanos()) : 1;
    if (++consecutiveRunCount >= weight) {
      consecutiveRunCount = 0;
      unkeyedPartition = chooseReceiver().partition();
    }
  }

  private boolean isLocal(Link link) {
    return !receivers.isEmpty() && receivers.get(link.partition()).address().equals(localAddress);
  }

  private Link getLink(int partition) {
    Link link = linksByPartition[partition];
    return link != null ? link : createLink(partition);
  }

  private Link createLink(int partition) {
    LinkOutput output = new LinkOutput();
    LinkSender sender =
        new LinkSender(channel, context, metrics, probeTimer, partition, output.getBuffer());
    if (!receivers.isEmpty()) {
      sender.setLocation(receivers.get(partition));
    }
    LocalWeight weight = new LocalWeight(MAX_LOCAL_WEIGHT_PER_RECEIVER * channel.receiverCount());
    Link link = new Link(partition, output, sender, weight);
    linksByPartition[partition] = link;
    links.add(link);
    return link;
  }
}
