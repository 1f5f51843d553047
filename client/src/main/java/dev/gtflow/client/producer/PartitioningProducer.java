package dev.gtflow.client.producer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.ScheduleRules;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking producer: it partitions records, keeps them until the receiving task's
 * checkpoint is durable, and sends them again after failures. Main loop only.
 */
public abstract class PartitioningProducer {
  /** Error code: the producer was closed by its user. */
  public static final String CLOSED = "producer_closed";

  private static final long RELEASE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private record Flush(long recordCount, long startNanos, CompletableFuture<Void> future) {}

  private final ProducerSettings settings;
  private final EventLoop loop;
  private final RouteWatcher routes;
  private final ProducerSession session;

  private final Cancellable subscription;
  private final Deque<Flush> flushes = new ArrayDeque<>();
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private Runnable capacityListener = () -> {};
  private JobEndpoints.@Nullable Endpoint source;
  private @Nullable RequestException failure;
  private long rangeMapVersion;
  private int handshakeCount;

  /** Null until the producer is open. */
  private @Nullable ProducerSequence sequence;

  /** Null during a handshake, whose final positions replace acknowledgments, and after the end. */
  private @Nullable SenderGroup senders;

  protected PartitioningProducer(
      RouteWatcher routes, String sourceName, ProducerSettings settings, long epoch) {
    this.routes = routes;
    this.settings = settings;
    loop = routes.getConnection().getLoop();
    session =
        new ProducerSession(
            routes, sourceName, settings.producerId(), settings.isCompressed(), epoch);

    Runnable routeListener = () -> runGuarded(this::followRoutes);
    subscription = routes.addListener(routeListener);
    loop.execute(routeListener);
  }

  /** Returns a future that completes when every partition has granted this instance its epoch. */
  public CompletableFuture<Void> whenOpen() {
    return opened;
  }

  /** Returns a future that completes after {@link #close}, or fails with a permanent error. */
  public CompletableFuture<Void> whenClosed() {
    return closed;
  }

  /** Returns the source's description. The producer must be open. */
  public JobEndpoints.Endpoint getSource() {
    return requireNonNull(source, "the producer is not open");
  }

  public List<JobEndpoints.SchemaChange> listSchemaChanges() {
    return routes.listSchemaChanges(getSource().name());
  }

  /** Returns whether records may be appended: the producer is open and its buffer is not full. */
  public boolean hasCapacity() {
    return senders != null && getSequence().getBufferedBytes() < settings.bufferBytes();
  }

  /** Returns the error with which a closed producer refuses further use. */
  public static RequestException createClosedError() {
    return new RequestException(CLOSED, "the producer is closed");
  }

  /** Returns how long the caller should collect records before the next append. */
  public long computeLingerNanos() {
    session.lingerPolicy.setSenderCount(session.estimateProducerCount());
    session.lingerPolicy.setClientCount(routes.getClientCount());
    session.lingerPolicy.setLatencyMillis(routes.getLatencyMillis());
    return settings
        .linger()
        .map(Duration::toNanos)
        .orElseGet(
            () ->
                Math.max(
                    session.lingerPolicy.computeLingerNanos(countReceivingNodes()),
                    ScheduleRules.computeBacklogLingerNanos(
                        session.backlog.getBacklogNanos(loop.nowNanos()))));
  }

  /** Returns whether appends reach so many nodes that there should be one per checkpoint. */
  public boolean hasWideFanOut() {
    return LingerPolicy.isWideFanOut(countReceivingNodes());
  }

  /** Sets the action that runs when {@link #hasCapacity} may have become true. */
  public void setCapacityListener(Runnable listener) {
    capacityListener = listener;
  }

  /** Appends encoded records to a source whose keys, if any, are part of the records. */
  public void append(List<Bytes> records) {
    RecordBuffer buffer = new RecordBuffer();
    KeyExtractor extractor = getSource().keyRule().createKeyExtractor();
    for (Bytes record : records) {
      buffer.addRecord(extractor, record.array(), record.offset(), record.length());
    }
    append(buffer);
  }

  /** Copies the records and sends them. {@link #hasCapacity} must be true. */
  public void append(RecordBuffer records) {
    append(records, 0);
  }

  /**
   * Like {@link #append(RecordBuffer)}. If the records have their own numbers, ranges store {@code
   * ownChecksum} with the last one.
   */
  public void append(RecordBuffer records, int ownChecksum) {
    if (!hasCapacity()) {
      throw new IllegalStateException("append requires hasCapacity()");
    }
    if (records.getRecordCount() == 0) {
      return;
    }
    records.setFirstSequence(getSequence().getAppendedCount());
    session.bundler.recordAppend(records.getByteCount());
    session.lingerPolicy.recordAppend(loop.nowNanos(), records.getByteCount());
    if (getSource().keyRule().kind() == SourceKeyRule.Kind.NONE) {
      records.assignRoutingHashes(session.producerId.hashCode());
    }
    runGuarded(
        () -> {
          getSequence().appendRecords(records, ownChecksum);
          session.backlog.recordAppend(loop.nowNanos(), getSequence().getAppendedCount());
          sendAllBatches();
          reportAcknowledgments();
        });
  }

  /**
   * Returns a future that completes when everything appended so far is acknowledged. It fails, and
   * the producer stays usable, if an earlier instance sent more records than this one has.
   */
  public CompletableFuture<Void> flush() {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    if (!opened.isDone()) {
      return opened.thenCompose(unused -> flush());
    }
    if (getSequence().getOverlapCount() > 0) {
      return CompletableFuture.failedFuture(createShortInputError());
    }
    Flush flush =
        new Flush(getSequence().getAppendedCount(), loop.nowNanos(), new CompletableFuture<>());
    flushes.add(flush);
    if (senders != null) {
      getStreams().forEach(stream -> stream.sender.requestFlush(stream.getEndSequence()));
    }
    reportAcknowledgments();
    return flush.future();
  }

  /** Returns the length of the acknowledged prefix, counted from the producer id's first record. */
  public long getAcknowledgedCount() {
    return sequence == null ? settings.start().recordCount() : sequence.getAcknowledgedCount();
  }

  /** Returns how many records of earlier instances have not been appended again yet. */
  public long getOverlapCount() {
    return sequence == null ? 0 : sequence.getOverlapCount();
  }

  /**
   * Returns the furthest position of any range at the last handshake. The producer must be open.
   */
  public ProducerPosition getLatestStoredPosition() {
    return getSequence().getLatestStoredPosition();
  }

  /** Returns the number below which all ranges had their records at the last handshake. */
  public long getLowestStoredSequence() {
    return getSequence().getLowestStoredSequence();
  }

  /** Returns what partitions of format level 3 or lower have stored after the producer's start. */
  public CountedOverlap createCountedOverlap() {
    return getSequence().createCountedOverlap();
  }

  /** May throw to end a handshake before it fences the running instance. */
  protected abstract void checkProbes(Map<TaskId, ProducerRequest.Response> probes);

  protected String getProducerId() {
    return session.producerId;
  }

  protected boolean hasClaimedPartitions() {
    return sequence != null;
  }

  protected SequencePrefix getAcknowledgedPrefix() {
    return sequence == null ? settings.start() : sequence.getAcknowledgedPrefix();
  }

  /** Returns whether the ranges have {@code coverage}, and one of them ends with its prefix. */
  protected boolean endsAtStoredPosition(
      long recordCount, StreamCoverage coverage, Map<TaskId, ProducerRequest.Response> probes) {
    StoredRanges stored = new StoredRanges(routes, probes);
    StreamPosition end = new StreamPosition(recordCount, coverage.checksum());
    return coverage.sequences().stream()
            .allMatch(each -> stored.getLowestSequence(each.range()) >= each.sequence())
        && stored.listPositions(HashRange.FULL).stream()
            .anyMatch(position -> position.getSentPrefix().equals(end));
  }

  /** Stops without flushing. Unacknowledged records may or may not be stored. */
  public void close() {
    close(settings.producerId().isEmpty());
  }

  /** Like {@link #close()}; {@code releasesId} deletes the id's positions at the source. */
  public void close(boolean releasesId) {
    if (failure != null) {
      return;
    }
    List<TaskId> tasks = getStreams().stream().map(stream -> stream.task).toList();
    stop(createClosedError());

    CompletableFuture<?> release =
        session.callAll(
            tasks, releasesId ? ProducerRequest.Action.RELEASE : ProducerRequest.Action.CLOSE);
    loop.schedule(RELEASE_TIMEOUT_NANOS, () -> release.cancel(false));
    Futures.onCompletion(release, (responses, cause) -> closed.complete(null));
  }

  private ProducerSequence getSequence() {
    return requireNonNull(sequence, "the producer is not open");
  }

  private Collection<PartitionStream> getStreams() {
    return sequence == null ? List.of() : sequence.getStreams();
  }

  private int countReceivingNodes() {
    return Math.min(routes.getNodeCount(), getStreams().size());
  }

  private void followRoutes() {
    if (!routes.isEndpointResolved(session.sourceName)) {
      return;
    }
    JobEndpoints.Endpoint current = routes.getSource(session.sourceName);
    if (source != null && !source.generations().get(0).equals(current.generations().get(0))) {
      throw new RequestException(
          ProducerErrors.UNKNOWN_SOURCE,
          "source \"" + session.sourceName + "\" was removed and added again");
    }
    int groupId = current.getCurrentGeneration().groupId();
    RangeMap rangeMap = routes.getRangeMap(groupId);
    boolean hasNewRanges = rangeMap.version() != rangeMapVersion;
    rangeMapVersion = rangeMap.version();
    if (source == null
        || !source.generations().equals(current.generations())
        || (hasNewRanges && senders == null)) {
      startHandshake(current);
    } else if (senders != null) {
      if (hasNewRanges) {
        replaceRanges(senders, groupId, rangeMap);
      }
      senders.followRoutes();
    }
  }

  private void startHandshake(JobEndpoints.Endpoint current) {
    settings.startCheck().accept(routes);
    source = current;
    stopSenders();
    if (sequence == null) {
      // A replaced task's answer to a probe may lack the epoch of this instance's predecessor.
      session.resetEpoch();
    }
    int handshakeNumber = ++handshakeCount;
    Futures.onCompletion(
        session.claimPartitions(current, this::checkRegistration),
        (states, cause) ->
            loop.execute(
                () -> {
                  if (handshakeNumber == handshakeCount) {
                    runGuarded(() -> finishHandshake(current, states, cause));
                  }
                }));
  }

  private void replaceRanges(SenderGroup group, int groupId, RangeMap rangeMap) {
    Set<PartitionStream> replaced = new LinkedHashSet<>(getStreams());
    getSequence().replaceRanges(groupId, rangeMap);
    for (PartitionStream stream : getStreams()) {
      if (!replaced.remove(stream)) {
        addStream(group, stream);
      }
    }
    replaced.forEach(stream -> group.removeSender(stream.task));
  }

  private void addStream(SenderGroup group, PartitionStream stream) {
    group.addSender(stream.sender);
    if (!stream.sender.hasGrant()) {
      group.claimPartition(
          stream.task,
          stream.isExclusive && settings.producerId().isEmpty()
              ? ProducerRequest.Action.RECLAIM
              : ProducerRequest.Action.CLAIM,
          grant -> {
            getSequence().acceptGrant(stream.task, grant);
            if (getOverlapCount() > 0) {
              group.holdBatches();
            } else if (!flushes.isEmpty()) {
              stream.sender.requestFlush(stream.getEndSequence());
            }
          });
    }
  }

  /** A source deletes an anonymous id that is offline for long, with its positions. */
  private void checkRegistration(Map<TaskId, ProducerRequest.Response> probes) {
    if (sequence != null
        && settings.producerId().isEmpty()
        && getStreams().stream().allMatch(stream -> stream.isExclusive)
        && probes.values().stream().anyMatch(probe -> probe.producerEpoch() == 0)) {
      throw ProducerErrors.createFencedError(session.producerId);
    }
    checkProbes(probes);
  }

  private void finishHandshake(
      JobEndpoints.Endpoint claimed,
      Map<TaskId, ProducerRequest.Response> states,
      @Nullable Throwable cause) {

    if (cause != null) {
      throw RequestException.from(cause);
    }
    if (sequence == null) {
      sequence = new ProducerSequence(session, settings, claimed, states);
    } else {
      sequence.replaceGeneration(claimed, states);
    }
    SenderGroup group =
        new SenderGroup(
            session,
            this::runGuarded,
            sender -> {
              reportAcknowledgments();
              capacityListener.run();
            });
    getStreams().forEach(stream -> addStream(group, stream));
    senders = group;
    sendAllBatches();
    reportAcknowledgments();
    opened.complete(null);
    capacityListener.run();
  }

  private void sendAllBatches() {
    // Nothing is stored until the input is known to repeat the earlier one.
    if (senders != null && getSequence().getOverlapCount() == 0) {
      senders.sendBatches();
    }
  }

  private void stopSenders() {
    if (senders != null) {
      senders.stopSenders();
      senders = null;
    }
  }

  private void reportAcknowledgments() {
    if (getSequence().advancePrefix()) {
      session.backlog.recordAdvance(loop.nowNanos(), getSequence().getAcknowledgedCount());
      settings.acknowledgmentListener().accept(getSequence().getAcknowledgedCount());
    }
    while (!flushes.isEmpty()
        && flushes.element().recordCount() <= getSequence().getAcknowledgedCount()) {
      flushes.remove().future().complete(null);
    }
    // The overlap has grown since these began.
    while (!flushes.isEmpty() && getSequence().getOverlapCount() > 0) {
      flushes.remove().future().completeExceptionally(createShortInputError());
    }
    session.flushStartNanos =
        flushes.isEmpty() ? OptionalLong.empty() : OptionalLong.of(flushes.element().startNanos());
  }

  private RequestException createShortInputError() {
    return session.createMismatchError(
        "lacks at least " + getSequence().getOverlapCount() + " records of");
  }

  /** Runs a step of the state machine. A {@link RequestException} ends the producer. */
  private void runGuarded(Runnable step) {
    if (failure != null) {
      return;
    }
    try {
      step.run();
    } catch (RequestException e) {
      stop(e);
      closed.completeExceptionally(e);
    }
  }

  private void stop(RequestException cause) {
    failure = cause;
    stopSenders();
    subscription.cancel();
    session.cancelHandshake();
    getStreams().forEach(stream -> stream.sender.removeBatches());
    opened.completeExceptionally(cause);
    while (!flushes.isEmpty()) {
      flushes.remove().future().completeExceptionally(cause);
    }
  }
}
