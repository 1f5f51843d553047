package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.route.JobRoutes.Owner;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a channel in one task. Emitted records become part of the next checkpoint, are
 * released to the receivers when it is durable, and are retained until they are acknowledged.
 * Receivers are selected by their index in {@link #getReceiverMap}.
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
  private final ReceiverMap receiverMap;
  private final Map<Integer, Link> linksByPartition = new LinkedHashMap<>();
  private final Collection<Link> links = linksByPartition.values();
  private final Deque<OutputBatch> sealedBatches = new ArrayDeque<>();

  private final Map<Integer, Long> reroutedEnds = new HashMap<>();

  /** Completes when the tasks that this one replaces have had their output acknowledged. */
  private CompletableFuture<Void> ancestorsDelivered = CompletableFuture.completedFuture(null);

  /** Caches {@link #linksByPartition} for the record path. */
  private @Nullable Link[] linksByIndex;

  private RangeMap latestMap;
  private Map<Integer, Owner> receivers = Map.of();
  private OutputBatch openBatch = new OutputBatch();
  private long openBatchBytes;
  private long retainedBytes;
  private long uncountedRecords;
  private boolean isSnapshotComplete = true;
  private int pendingFlushCount;
  private boolean areAcknowledgmentsDue;
  private boolean isUnkeyed;
  private int unkeyedIndex;
  private int unkeyedRunRemainder;
  private int consecutiveRunCount;

  public OutboundChannel(
      ChannelDescriptor channel,
      ChannelContext context,
      Peer localAddress,
      ChannelMetrics metrics,
      BufferLimit limit,
      RangeMap map) {
    this.channel = channel;
    this.context = context;
    this.localAddress = localAddress;
    this.metrics = metrics;
    this.limit = limit;
    probeTimer = new DeadlineTimer(context.getLoop(), this::probeLinks);
    receiverMap = new ReceiverMap(map, channel.initialReceiverCount());
    latestMap = map;
    resetIndexes();
  }

  public ChannelDescriptor getDescriptor() {
    return channel;
  }

  /**
   * Returns the map by which records are routed. It changes only in a restore or {@link
   * #tryReroute}.
   */
  public RangeMap getReceiverMap() {
    return receiverMap.getMap();
  }

  /** Copies one encoded record for the receiver at {@code index}. It never refuses. */
  public void write(int index, byte[] array, int offset, int length) {
    int size = getLinkAt(index).output().writeRecord(array, offset, length, openBatch);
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
    write(unkeyedIndex, array, offset, length);
  }

  /** Returns false while the inputs that feed this channel must pause. */
  public boolean hasCapacity() {
    return retainedBytes < getLimitBytes();
  }

  /** Returns whether waiting for the checkpoint interval would risk exhausting the capacity. */
  public boolean isCheckpointNeeded() {
    return openBatchBytes >= getLimitBytes() / 4;
  }

  /** Returns whether most of the retained output waits for this task's own checkpoints. */
  public boolean isMostlyUncommitted() {
    long uncommittedBytes = 0;
    for (Link link : links) {
      uncommittedBytes += link.getBuffer().getEnd() - link.sender().getReleased();
    }
    return 2 * uncommittedBytes > retainedBytes;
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
            describeDelay(slowest)));
  }

  /** Sets the receiving group's map, which {@link #tryReroute} adopts. */
  public void setLatestMap(RangeMap map) {
    latestMap = map;
  }

  /** Sets the owners of the receiving tasks, by partition. A new epoch starts a replay at once. */
  public void setReceivers(Map<Integer, Owner> locations) {
    receivers = locations;
    links.forEach(this::locateReceiver);
  }

  /** Sends nothing until {@code delivered} completes, so that each key keeps its order. */
  public void holdOutputUntil(CompletableFuture<Void> delivered) {
    ancestorsDelivered = delivered;
    delivered.thenRun(() -> links.forEach(this::locateReceiver));
  }

  /** Returns whether no epoch will ask {@code partitions}, which map {@code version} lacks. */
  public boolean hasRerouted(long version, List<Integer> partitions) {
    return latestMap.version() >= version && partitions.stream().noneMatch(receiverMap::mayUse);
  }

  public boolean isRerouteDue() {
    return latestMap.version() > receiverMap.getMap().version();
  }

  /**
   * Adopts the receivers' latest map, if the final positions of all replaced receivers are known,
   * and moves their unprocessed records to their successors. The next checkpoint releases those.
   */
  public boolean tryReroute(RecordInspector inspector) {
    RangeMap oldMap = receiverMap.getMap();
    List<Link> closedLinks = listLinksOutside(latestMap);
    if (closedLinks.stream().filter(link -> link.sender().tryClose()).count()
        < closedLinks.size()) {
      return false;
    }
    links.forEach(link -> link.output().sealChunk(openBatch));
    closedLinks.forEach(this::removeLink);
    receiverMap.adoptMap(latestMap);
    resetIndexes();
    for (Link link : closedLinks) {
      moveSuffix(
          link,
          new SuffixSplitter(
              channel.routing(), inspector, oldMap.getRange(link.partition()), latestMap));
    }
    completeBatches();
    context.requestCheckpoint();
    return true;
  }

  public void onAck(AckFrame ack) {
    Link link = linksByPartition.get(ack.header().receiver().partition());
    if (link == null) {
      if (receiverMap.getMap().findEntry(ack.header().receiver().partition()).isEmpty()) {
        return;
      }
      link = getLink(ack.header().receiver().partition());
    }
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
    receiverMap.prepareCommit().run();
    return awaitAcknowledgment();
  }

  @Override
  public boolean hasChanges() {
    // Acknowledged positions only shorten a replay, so they wait for a section with records.
    return openBatchBytes > 0 || areAcknowledgmentsDue || receiverMap.hasChanges();
  }

  @Override
  public CheckpointSection writeSection() {
    areAcknowledgmentsDue = false;
    Runnable release = sealBatch(retainedBytes > getLimitBytes() / 2);
    List<Bytes> parts = WireWriter.collectParts(this::writeLinks);
    Runnable commitMap = receiverMap.prepareCommit();
    metrics.checkpointBytes.add(Bytes.sumLengths(parts));
    return new CheckpointSection(
        parts,
        () -> {
          commitMap.run();
          release.run();
        });
  }

  private long getLimitBytes() {
    limit.setUsedBytes(retainedBytes);
    return limit.getLimitBytes();
  }

  private void writeLinks(WireWriter writer) {
    long snapshotBudget = SNAPSHOT_BYTES_PER_SECTION;
    isSnapshotComplete = true;
    receiverMap.writeMap(writer);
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
    receiverMap.beginRestore();
    while (reader.hasRemaining()) {
      int partition = reader.readVarInt();
      if (partition == ReceiverMap.SECTION_TAG) {
        receiverMap.restoreMap(reader);
        for (Link link : listLinksOutside(receiverMap.getMap())) {
          removeLink(link);
          link.getBuffer().discardBelow(link.getBuffer().getEnd());
        }
      } else {
        getLink(partition).output().restoreCheckpoint(reader, openBatch);
      }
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
    resetIndexes();
    startBatch();
    completeBatches();
  }

  @Override
  public void beginSnapshot() {
    isSnapshotComplete = false;
    receiverMap.beginSnapshot();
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
    Link[] sealedLinks = links.toArray(Link[]::new);
    long[] ends = new long[sealedLinks.length];
    for (int index = 0; index < ends.length; index++) {
      sealedLinks[index].output().sealChunk(openBatch);
      ends[index] = sealedLinks[index].getBuffer().getEnd();
    }
    startBatch();
    return () -> {
      for (int index = 0; index < ends.length; index++) {
        if (ends[index] > sealedLinks[index].sender().getReleased()) {
          releaseRecords(sealedLinks[index], ends[index], isAckUrgent || pendingFlushCount > 0);
        }
      }
      // Rerouted records keep their batches, so this one may have none.
      completeBatches();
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

  /** Completes when everything that this task and its ancestors have emitted is acknowledged. */
  public CompletableFuture<Void> awaitAcknowledgment() {
    OutputBatch last = openBatchBytes > 0 ? openBatch : sealedBatches.peekLast();
    return last == null
        ? ancestorsDelivered
        : ancestorsDelivered.thenCompose(unused -> last.acknowledged);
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
    Link target = getLinkAt(chooseReceiver());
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

  /** Returns the index of the next receiver without a backlog, or else of that with the least. */
  private int chooseReceiver() {
    int bestIndex = unkeyedIndex;
    long leastUnsentBytes = Long.MAX_VALUE;
    for (int step = 1; step <= linksByIndex.length && leastUnsentBytes > 0; step++) {
      int index = (unkeyedIndex + step) % linksByIndex.length;
      LinkSender sender = getLinkAt(index).sender();
      if (sender.isResponsive() && sender.getUnsentBytes() < leastUnsentBytes) {
        bestIndex = index;
        leastUnsentBytes = sender.getUnsentBytes();
      }
    }
    return bestIndex;
  }

  private void startUnkeyedRun() {
    isUnkeyed = true;
    unkeyedRunRemainder = UNKEYED_RUN_BYTES;
    Link link = getLinkAt(unkeyedIndex);
    int weight = isLocal(link) ? link.weight().getWeight(context.getLoop().nowNanos()) : 1;
    if (++consecutiveRunCount >= weight) {
      consecutiveRunCount = 0;
      unkeyedIndex = chooseReceiver();
    }
  }

  /** Each part keeps the batch of its chunk, which therefore stays unacknowledged. */
  private void moveSuffix(Link closed, SuffixSplitter splitter) {
    ReplayBuffer buffer = closed.getBuffer();
    retainedBytes -= closed.getRetainedBytes();
    for (ReplayBuffer.Chunk chunk : buffer.getChunksFrom(0)) {
      int offset = (int) Math.max(0, buffer.getStart() - chunk.sequence());
      splitter
          .splitRecords(chunk.records().slice(offset, chunk.records().length() - offset))
          .forEach((index, records) -> appendRerouted(index, records, chunk.batch()));
    }
    buffer.discardBelow(buffer.getEnd());
  }

  private void appendRerouted(int index, Bytes records, OutputBatch batch) {
    getLinkAt(index).getBuffer().append(records, batch);
    openBatchBytes += records.length();
    retainedBytes += records.length();
    metrics.reroutedBytes.add(records.length());
  }

  private List<Link> listLinksOutside(RangeMap map) {
    Set<Integer> partitions =
        map.entries().stream().map(RangeMap.Entry::partition).collect(Collectors.toSet());
    return links.stream().filter(link -> !partitions.contains(link.partition())).toList();
  }

  private void removeLink(Link link) {
    linksByPartition.remove(link.partition());
    reroutedEnds.remove(link.partition());
  }

  private void resetIndexes() {
    linksByIndex = new Link[receiverMap.getMap().entries().size()];
    unkeyedIndex = context.getTaskId().partition() % linksByIndex.length;
  }

  private String describeDelay(Link link) {
    if (isHeld()) {
      return "must first get the output of the task that this one replaces";
    }
    return link.sender().isResponsive() ? "is slow or stalled" : "does not answer";
  }

  private boolean isHeld() {
    return channel.isOrdered() && !ancestorsDelivered.isDone();
  }

  private void locateReceiver(Link link) {
    Owner owner = receivers.get(link.partition());
    if (owner != null && !isHeld()) {
      link.sender().setLocation(owner);
    }
  }

  private boolean isLocal(Link link) {
    Owner owner = receivers.get(link.partition());
    return owner != null && owner.address().equals(localAddress);
  }

  private Link getLinkAt(int index) {
    Link link = linksByIndex[index];
    if (link == null) {
      link = getLink(receiverMap.getMap().entries().get(index).partition());
      linksByIndex[index] = link;
    }
    return link;
  }

  private Link getLink(int partition) {
    return linksByPartition.computeIfAbsent(partition, this::createLink);
  }

  private Link createLink(int partition) {
    LinkOutput output = new LinkOutput();
    LinkSender sender =
        new LinkSender(channel, context, metrics, probeTimer, partition, output.getBuffer());
    LocalWeight weight = new LocalWeight(MAX_LOCAL_WEIGHT_PER_RECEIVER * linksByIndex.length);
    Link link = new Link(partition, output, sender, weight);
    locateReceiver(link);
    return link;
  }
}
