package dev.gtflow.server.relay;

import dev.gtflow.client.ClusterConnection;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.route.OffsetWaiters;
import dev.gtflow.runtime.task.TaskContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One source's part of a relay task. It deduplicates HTTP requests, checkpoints their new records
 * in one order, forwards them once that order is durable, and answers when the source's tasks have
 * acknowledged them.
 */
final class RelayBuffer implements CheckpointParticipant {
  /** How long a request is held before its sender must repeat it. */
  static final int MAX_WAIT_MILLIS = 2_000;

  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final WireFormat<Section> FORMAT = WireFormat.of(Section.class);

  private record Section(
      ResumeToken.Version1 token,
      Map<String, HttpProducerState> producers,
      List<RelayedRecords> requests) {}

  private final TaskContext context;
  private final RelayForwarder forwarder;
  private final RequestHistory history;
  private final Map<String, HttpProducerState> producers = new LinkedHashMap<>();
  private final Map<String, HttpProducerState> changedProducers = new LinkedHashMap<>();

  /** Unacknowledged requests, by end sequence. */
  private final NavigableMap<Long, RelayedRecords> pending = new TreeMap<>();

  private final OffsetWaiters waiters;

  private ResumeToken token;
  private long pendingBytes;
  private long checkpointedSequence;
  private long forwardedSequence;
  private boolean isSnapshotDue;

  RelayBuffer(
      TaskContext context,
      String sourceName,
      ClusterConnection connection,
      RequestHistory history) {
    this.history = history;
    this.context = context;
    waiters = new OffsetWaiters(context.getLoop());
    forwarder = new RelayForwarder(connection);
    TaskId task = context.getTaskId();
    token =
        new ResumeToken(
            task.jobId(),
            sourceName,
            ProducerRequest.RELAY_ID_PREFIX + task.partition(),
            0,
            Map.of());
  }

  CompletableFuture<RelayRequest.Response> handleRequest(RelayRequest request) {
    HttpProducerState state =
        producers.getOrDefault(request.producerId(), HttpProducerState.INITIAL);
    long storedCount = state.getPosition().recordCount();
    if (request.body().sequence() > storedCount) {
      // A superseded relay would report a gap that does not exist.
      return context.confirmOwnership().thenCompose(unused -> respondWhenAcknowledged(state));
    }
    RequestHistory.Comparison comparison =
        history.compareRepeat(request.producerId(), request.body(), state.getPosition());
    if (comparison == RequestHistory.Comparison.DIFFERENT) {
      throw new RequestException(
          ProducerErrors.INPUT_MISMATCH,
          "the body differs from what producer \"%s\" already sent from sequence %s; new records start at sequence %s"
              .formatted(request.producerId(), request.body().sequence(), storedCount));
    }
    if (comparison == RequestHistory.Comparison.UNKNOWN && !request.isReplay()) {
      throw new RequestException(
          ProducerErrors.UNVERIFIABLE_REPEAT,
          ("the records of producer \"%s\" from sequence %s are too old to compare with the body; use a"
                  + " new producer id for new input, or replay=true if these are the same records")
              .formatted(request.producerId(), request.body().sequence()));
    }
    return respondWhenAcknowledged(
        request.body().sequence() + request.body().recordCount() > storedCount
            ? admitRecords(request, state)
            : state);
  }

  /** Forwards the restored records that the source may not have. */
  void finishRestore() {
    checkpointedSequence = getEndSequence();
    forwardUpTo(checkpointedSequence);
  }

  /** Ends the forwarder, through the main loop's own queue since the task's has stopped. */
  void close(EventLoop mainLoop) {
    mainLoop.execute(forwarder::close);
  }

  @Override
  public boolean hasChanges() {
    return !changedProducers.isEmpty();
  }

  @Override
  public CheckpointSection writeSection() {
    List<RelayedRecords> requests =
        List.copyOf(pending.tailMap(isSnapshotDue ? 0 : checkpointedSequence, false).values());
    Bytes section =
        FORMAT.encode(
            new Section(
                new ResumeToken.Version1(
                    token.jobId(),
                    token.sourceName(),
                    token.producerId(),
                    token.recordCount(),
                    token.positions()),
                isSnapshotDue ? producers : changedProducers,
                requests));
    changedProducers.clear();
    isSnapshotDue = false;
    long endSequence = getEndSequence();
    checkpointedSequence = endSequence;
    return new CheckpointSection(section, () -> forwardUpTo(endSequence));
  }

  @Override
  public void restoreSection(Bytes data) {
    Section section = FORMAT.decode(data);
    producers.putAll(section.producers());
    section
        .producers()
        .forEach(
            (id, state) -> {
              if (state.boundaries().size() > 1) {
                history.restoreBoundaries(id, state.boundaries());
              }
            });
    section.requests().forEach(this::addPending);
    advanceToken(section.token().toToken());
  }

  @Override
  public void beginSnapshot() {
    isSnapshotDue = true;
  }

  @Override
  public boolean isSnapshotComplete() {
    return !isSnapshotDue;
  }

  private HttpProducerState admitRecords(RelayRequest request, HttpProducerState state) {
    if (!context.isProcessing() || pendingBytes >= MAX_PENDING_BYTES) {
      throw new RequestException(
          RequestException.UNAVAILABLE, "the relay is stopped or its buffer is full");
    }
    long overlapCount = state.getPosition().recordCount() - request.body().sequence();
    int recordCount = (int) (request.body().recordCount() - overlapCount);
    Bytes records =
        overlapCount == 0
            ? request.body().records()
            : Bytes.wrap(
                RecordCursor.skipRecords(request.body().records(), overlapCount).toArray());
    addPending(new RelayedRecords(getEndSequence() + recordCount, records));
    StreamPosition end =
        history.addRequest(request.producerId(), state.getPosition(), records, recordCount);
    HttpProducerState advanced = new HttpProducerState(List.of(end), getEndSequence());
    producers.put(request.producerId(), advanced);
    changedProducers.put(request.producerId(), advanced);
    return advanced;
  }

  private CompletableFuture<RelayRequest.Response> respondWhenAcknowledged(
      HttpProducerState state) {
    RelayRequest.Response response =
        new RelayRequest.Response(context.getEpoch(), state.getPosition().recordCount());
    if (state.relaySequence() <= token.recordCount()) {
      return CompletableFuture.completedFuture(response);
    }
    return waiters
        .waitFor(state.relaySequence(), MAX_WAIT_MILLIS)
        .thenApply(
            unused -> {
              if (state.relaySequence() > token.recordCount()) {
                throw new RequestException(
                    RequestException.UNAVAILABLE,
                    "the source has not acknowledged the records yet");
              }
              return response;
            });
  }

  private void forwardUpTo(long endSequence) {
    List<RelayedRecords> requests =
        List.copyOf(pending.subMap(forwardedSequence, false, endSequence, true).values());
    if (requests.isEmpty()) {
      return;
    }
    if (forwardedSequence == 0) {
      openForwarder();
    }
    forwardedSequence = endSequence;
    context.executeOnMainLoop(() -> forwarder.forwardRecords(requests));
  }

  private void openForwarder() {
    EventLoop taskLoop = context.getLoop();
    String jobName = context.getJob().name();
    long epoch = context.getEpoch();
    ResumeToken start = token;
    context.executeOnMainLoop(
        () ->
            forwarder.openProducer(
                jobName,
                start,
                epoch,
                acknowledged -> taskLoop.execute(() -> advanceToken(acknowledged)),
                failure -> taskLoop.execute(() -> suspendIfOwner(failure))));
  }

  /** A superseded relay's producer is fenced by its successor's, which is not an error. */
  private void suspendIfOwner(RequestException failure) {
    context
        .confirmOwnership()
        .thenRun(() -> context.suspend("cannot forward HTTP records: " + failure.getMessage()));
  }

  private void addPending(RelayedRecords request) {
    if (pending.put(request.endSequence(), request) == null) {
      pendingBytes += request.records().length();
    }
  }

  private void advanceToken(ResumeToken acknowledged) {
    token = acknowledged;
    while (!pending.isEmpty() && pending.firstKey() <= token.recordCount()) {
      pendingBytes -= pending.pollFirstEntry().getValue().records().length();
    }
    waiters.releaseUpTo(token.recordCount());
  }

  private long getEndSequence() {
    return pending.isEmpty() ? token.recordCount() : pending.lastKey();
  }
}
