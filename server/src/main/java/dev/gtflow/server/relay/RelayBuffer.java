package dev.gtflow.server.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.protocol.admin.LaggingProducer;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.runtime.source.HttpProducerTable;
import dev.gtflow.runtime.task.TaskContext;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One source's part of a relay task. It checks the numbers of HTTP requests, passes their new
 * records to the outbox, and answers when those and all the producer's earlier ones are stored.
 */
final class RelayBuffer {
  /** A client that sends this much at a time has a backlog. */
  private static final int MIN_BULK_BYTES = 256 << 10;

  /** Backlogs wait beyond this, so that the records of live producers meet a short queue. */
  private static final long BULK_QUEUE_BYTES = 8 << 20;

  private static final long MAX_QUEUE_BYTES = 32 << 20;

  private record Call(
      RelayRequest request,
      BitSet rangeIndexes,
      CompletableFuture<RelayRequest.Response> response) {
    int getByteCount() {
      return request.body().records().length();
    }

    boolean isBulk() {
      return getByteCount() >= MIN_BULK_BYTES;
    }
  }

  private final TaskContext context;
  private final HttpProducerTable producers;
  private final RequestHistory history;
  private final StalePositionGuard guard;
  private final OpenRequests requests;
  private final RelayOutbox outbox;
  private final MemoryBudget waitingMemory;
  private final BlockedProducers blockedProducers = new BlockedProducers();

  /** Calls that wait for capacity in the outbox, by their number in order of arrival. */
  private final Map<Long, Call> waitingCalls = new LinkedHashMap<>();

  private long waitingCallCount;

  RelayBuffer(
      TaskContext context,
      HttpProducerTable producers,
      RequestHistory history,
      StalePositionGuard guard,
      OpenRequests requests,
      RelayOutbox outbox,
      MemoryBudget waitingMemory) {
    this.requests = requests;
    this.context = context;
    this.producers = producers;
    this.history = history;
    this.guard = guard;
    this.outbox = outbox;
    this.waitingMemory = waitingMemory;
  }

  CompletableFuture<RelayRequest.Response> handleRequest(RelayRequest request) {
    if (!context.isProcessing()) {
      throw Retries.createUnavailable("the relay is stopped or suspended");
    }
    RecordBuffer records = routeRecords(request);
    Call call =
        new Call(request, outbox.getQueues().selectIndexes(records), new CompletableFuture<>());
    if (hasCapacity(call)) {
      serveCall(call, records);
    } else {
      outbox.getQueues().claimRanges(call.rangeIndexes());
      enqueueCall(call);
    }
    long startNanos = context.getLoop().nowNanos();
    Cancellable timeout =
        context
            .getLoop()
            .schedule(
                MILLISECONDS.toNanos(RelayRequest.MAX_WAIT_MILLIS),
                () -> handleTimeout(call, startNanos));
    Cancellable blockReport =
        context
            .getLoop()
            .schedule(
                ProduceBatch.BLOCK_REPORT_DELAY.toNanos(), () -> reportBlock(request, startNanos));
    return call.response()
        .whenComplete(
            (unused, cause) -> {
              timeout.cancel();
              blockReport.cancel();
              if (cause == null) {
                blockedProducers.recordResponse(request.producerId());
              }
              // An HTTP client reports no backlog, so only this request's wait is known.
              long waitMillis = NANOSECONDS.toMillis(context.getLoop().nowNanos() - startNanos);
              if (waitMillis >= LaggingProducer.MIN_LAG_MILLIS) {
                context.reportProducerLag(
                    request.partition().sourceName(),
                    request.producerId(),
                    waitMillis,
                    call.getByteCount());
              }
            });
  }

  void finishRestore() {
    outbox.startForwarding(this::serveWaitingCalls, this::rerouteWaitingCalls);
  }

  void close() {
    outbox.close();
    waitingMemory.close();
  }

  /** A waiting client sends nothing more, so idle timers must not take its keys for silent. */
  private void reportBlock(RelayRequest request, long startNanos) {
    long blockedNanos =
        blockedProducers.recordTimeout(
            request.producerId(), startNanos, context.getLoop().nowNanos());
    context.getSourceQueue(request.partition().sourceName()).reportBlockedProducer(blockedNanos);
  }

  private void handleTimeout(Call call, long startNanos) {
    reportBlock(call.request(), startNanos);
    call.response()
        .completeExceptionally(
            Retries.createUnavailable("the source has not acknowledged the records yet"));
  }

  private void enqueueCall(Call call) {
    if (!waitingMemory.tryAcquireBytes(call.getByteCount())) {
      throw Retries.createUnavailable("the relay's buffer is full");
    }
    long callNumber = waitingCallCount++;
    waitingCalls.put(callNumber, call);
    Futures.onCompletion(call.response(), (unused, cause) -> dequeueCall(callNumber));
  }

  private void dequeueCall(long callNumber) {
    Call call = waitingCalls.remove(callNumber);
    if (call != null) {
      waitingMemory.releaseBytes(call.getByteCount());
    }
  }

  private void serveWaitingCalls() {
    new LinkedHashMap<>(waitingCalls)
        .forEach(
            (callNumber, call) -> {
              if (hasCapacity(call)) {
                dequeueCall(callNumber);
                serveCall(call, routeRecords(call.request()));
              }
            });
  }

  private void rerouteWaitingCalls() {
    waitingCalls.replaceAll(
        (callNumber, call) -> {
          BitSet rangeIndexes = outbox.getQueues().selectIndexes(routeRecords(call.request()));
          outbox.getQueues().claimRanges(rangeIndexes);
          return new Call(call.request(), rangeIndexes, call.response());
        });
    serveWaitingCalls();
  }

  private boolean hasCapacity(Call call) {
    return outbox.isOpen()
        && !requests.hasInheritedRequest(call.request().producerId())
        && outbox
            .getQueues()
            .hasCapacity(call.rangeIndexes(), call.isBulk() ? BULK_QUEUE_BYTES : MAX_QUEUE_BYTES);
  }

  private void serveCall(Call call, RecordBuffer records) {
    RelayRequest request = call.request();
    try {
      StreamPosition stored =
          producers
              .findPosition(request.producerId(), request.isReserved())
              .orElseThrow(
                  () ->
                      new RequestException(
                          RelayRequest.NOT_RESERVED, "the producer id is not reserved"));
      if (request.isAbandoning() && request.body().sequence() > stored.recordCount()) {
        confirmPosition(call, stored, () -> respond(call, stored.recordCount()));
        return;
      }
      if (request.isAbandoning()) {
        outbox.abandonRecords(request.producerId(), request.body().sequence());
      }
      RequestHistory.Comparison comparison = compareRepeat(request, stored);
      long nextSequence =
          requests
              .findMissingRecords(request.producerId())
              .map(RecordSet::firstSequence)
              .orElse(stored.recordCount());
      if (request.body().sequence() > nextSequence || request.body().recordCount() == 0) {
        confirmPosition(
            call,
            stored,
            () -> awaitRecords(call, nextSequence, () -> respond(call, nextSequence)));
      } else if (comparison == RequestHistory.Comparison.DIFFERENT) {
        confirmPosition(
            call,
            stored,
            () ->
                call.response()
                    .completeExceptionally(createMismatchError(request, stored, nextSequence)));
      } else if (comparison == RequestHistory.Comparison.UNKNOWN && !request.isReplay()) {
        confirmPosition(
            call,
            stored,
            () -> call.response().completeExceptionally(createUnverifiableError(request)));
      } else if (request.body().sequence() < nextSequence
          && !request.isReplay()
          && guard.mayPrecedeRemoval(request.producerId(), request.body().sequence())) {
        confirmPosition(
            call,
            stored,
            () -> call.response().completeExceptionally(createStalePositionError(request)));
      } else {
        admitRecords(call, records, stored);
      }
    } catch (RequestException e) {
      call.response().completeExceptionally(e);
    }
  }

  private RequestHistory.Comparison compareRepeat(RelayRequest request, StreamPosition stored) {
    RequestHistory.Comparison comparison =
        history.compareRepeat(request.producerId(), request.body(), stored);
    return comparison == RequestHistory.Comparison.UNKNOWN
        ? history.compareRepeat(
            request.producerId(),
            request.body(),
            stored,
            producers.listArchivedBoundaries(request.producerId()),
            request.isReplay())
        : comparison;
  }

  /** A superseded relay, or a position that is lost in a failover, would give a false answer. */
  private void confirmPosition(Call call, StreamPosition stored, Runnable action) {
    if (producers.getDurableCount(call.request().producerId()) < stored.recordCount()) {
      context.requestCheckpoint();
      throw Retries.createUnavailable("the producer's position is not durable yet");
    }
    confirmOwnership(call, action);
  }

  /** Without a quorum, the confirmation outlives the call, and must not retain its body. */
  private void confirmOwnership(Call call, Runnable action) {
    AtomicReference<Runnable> pendingAction = new AtomicReference<>(action);
    Futures.onCompletion(call.response(), (unused, cause) -> pendingAction.set(() -> {}));
    Futures.reportFailure(
        context
            .confirmOwnershipForQuery()
            .thenRun(() -> Objects.requireNonNull(pendingAction.get()).run()));
  }

  private void admitRecords(Call call, RecordBuffer records, StreamPosition stored) {
    String producerId = call.request().producerId();
    NumberedRecords body = call.request().body();
    long overlapCount = stored.recordCount() - body.sequence();
    boolean hasNewRecords = overlapCount < body.recordCount();
    if (hasNewRecords) {
      NumberedRecords added =
          new NumberedRecords(
              stored.recordCount(),
              (int) (body.recordCount() - overlapCount),
              RecordCursor.skipRecords(body.records(), overlapCount),
              body.isContinuation());
      guard.addRequest(producerId, stored, added);
      producers.setPosition(
          producerId, history.addRequest(producerId, body.sequence(), stored, added));
    }
    outbox.addRecords(producerId, records, stored.recordCount());
    if (call.isBulk()) {
      // Such a client sends one request at a time, so latency limits its rate.
      outbox.flushRecords();
    }
    awaitRecords(
        call,
        body.sequence() + body.recordCount(),
        () -> {
          long storedCount =
              Math.min(producers.getDurableCount(producerId), requests.getStoredLimit(producerId));
          if (hasNewRecords) {
            respond(call, storedCount);
          } else {
            // A repeat writes no checkpoint, which would show that this relay is not superseded.
            confirmOwnership(call, () -> respond(call, storedCount));
          }
        });
  }

  /** A client may discard all records below a count that it is told, so they must be stored. */
  private void awaitRecords(Call call, long recordCount, Runnable action) {
    Cancellable wait = requests.awaitRecords(call.request().producerId(), recordCount, action);
    Futures.onCompletion(call.response(), (unused, cause) -> wait.cancel());
  }

  private void respond(Call call, long recordCount) {
    call.response().complete(new RelayRequest.Response(context.getEpoch(), recordCount));
  }

  private RecordBuffer routeRecords(RelayRequest request) {
    return outbox.routeRecords(
        request.producerId(), request.body().sequence(), request.body().records());
  }

  private static RequestException createMismatchError(
      RelayRequest request, StreamPosition stored, long nextSequence) {
    String remedy =
        nextSequence == stored.recordCount()
            ? "new records start at sequence " + nextSequence
            : "repeat the unanswered records from sequence "
                + nextSequence
                + ", or if they are lost, post an empty body with abandon=true and sequence="
                + stored.recordCount();
    return new RequestException(
        ProducerErrors.INPUT_MISMATCH,
        "the body%s differs from what producer \"%s\" already sent from sequence %s; %s"
            .formatted(
                request.isReplay() ? ", or one that was replayed before it," : "",
                request.producerId(),
                request.body().sequence(),
                remedy));
  }

  private static RequestException createStalePositionError(RelayRequest request) {
    return new RequestException(
        ProducerErrors.UNVERIFIABLE_REPEAT,
        ("source \"%s\" was removed and added again before \"cluster finalize\", and producer \"%s\""
                + " may have sent the records from sequence %s before the removal; if so, send them"
                + " under a new producer id, and otherwise pass replay=true to skip them")
            .formatted(
                request.partition().sourceName(), request.producerId(), request.body().sequence()));
  }

  private static RequestException createUnverifiableError(RelayRequest request) {
    return new RequestException(
        ProducerErrors.UNVERIFIABLE_REPEAT,
        ("the records of producer \"%s\" from sequence %s are too old to compare with the body; use a"
                + " new producer id for new input, or replay=true if these are the same records")
            .formatted(request.producerId(), request.body().sequence()));
  }
}
