package dev.gtflow.server.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.protocol.admin.LaggingProducer;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;

/**
 * Holds the calls of HTTP and Kafka producers to one source until the outbox has capacity for them,
 * ends those that take too long, and reports their waits.
 */
final class RelayAdmission {
  /** A client that sends this much at a time has a backlog. */
  private static final int MIN_BULK_BYTES = 256 << 10;

  /** Backlogs wait beyond this, so that the records of live producers meet a short queue. */
  private static final long BULK_QUEUE_BYTES = 8 << 20;

  private static final long MAX_QUEUE_BYTES = 32 << 20;

  /** Length-prefixed records of one producer, of which the first has {@code sequence}. */
  record Part(String producerId, long sequence, List<Bytes> records) {}

  /** One request, until its response is complete. */
  final class Call<R> {
    final CompletableFuture<R> response = new CompletableFuture<>();
    private final List<Part> parts;
    private final BiConsumer<Call<R>, List<RecordBuffer>> handler;
    private final int byteCount;
    private BitSet rangeIndexes = new BitSet();

    private Call(List<Part> parts, BiConsumer<Call<R>, List<RecordBuffer>> handler) {
      this.parts = parts;
      this.handler = handler;
      byteCount = parts.stream().mapToInt(part -> (int) Bytes.sumLengths(part.records())).sum();
    }

    /** Call it after adding the records. Latency limits the rate of a client with a backlog. */
    void flushIfBulk() {
      if (isBulk()) {
        outbox.flushRecords();
      }
    }

    /** Runs {@code action} when the producer's records below {@code endSequence} are stored. */
    void awaitRecords(String producerId, long endSequence, Runnable action) {
      Cancellable wait = requests.awaitRecords(producerId, endSequence, action);
      Futures.onCompletion(response, (unused, cause) -> wait.cancel());
    }

    /** Without a quorum, the confirmation outlives the call, and must not retain its records. */
    void confirmOwnership(Runnable action) {
      AtomicReference<Runnable> pendingAction = new AtomicReference<>(action);
      Futures.onCompletion(response, (unused, cause) -> pendingAction.set(() -> {}));
      Futures.reportFailure(
          context
              .confirmOwnershipForQuery()
              .thenRun(() -> Objects.requireNonNull(pendingAction.get()).run()));
    }

    private boolean isBulk() {
      return byteCount >= MIN_BULK_BYTES;
    }

    /** Also selects the ranges that the records need in the present range map. */
    private List<RecordBuffer> routeRecords() {
      List<RecordBuffer> buffers = new ArrayList<>(parts.size());
      rangeIndexes = new BitSet();
      for (Part part : parts) {
        RecordBuffer records =
            outbox.routeRecords(part.producerId(), part.sequence(), part.records());
        rangeIndexes.or(outbox.getQueues().selectIndexes(records));
        buffers.add(records);
      }
      return buffers;
    }

    private boolean hasCapacity() {
      return outbox.isOpen()
          && parts.stream().noneMatch(part -> requests.hasInheritedRequest(part.producerId()))
          && outbox
              .getQueues()
              .hasCapacity(rangeIndexes, isBulk() ? BULK_QUEUE_BYTES : MAX_QUEUE_BYTES);
    }

    private void serveRecords(List<RecordBuffer> records) {
      handler.accept(this, records);
    }
  }

  private final TaskContext context;
  private final String sourceName;
  private final OpenRequests requests;
  private final RelayOutbox outbox;
  private final MemoryBudget waitingMemory;
  private final BlockedProducers blockedProducers = new BlockedProducers();

  /** Calls that wait for capacity in the outbox, by their number in order of arrival. */
  private final Map<Long, Call<?>> waitingCalls = new LinkedHashMap<>();

  private long waitingCallCount;

  RelayAdmission(
      TaskContext context,
      String sourceName,
      OpenRequests requests,
      RelayOutbox outbox,
      MemoryBudget waitingMemory) {
    this.context = context;
    this.sourceName = sourceName;
    this.requests = requests;
    this.outbox = outbox;
    this.waitingMemory = waitingMemory;
  }

  /**
   * Calls {@code handler} with the routed records of each of {@code parts}, once they can be added.
   *
   * @param producerName names the caller in the status
   */
  <R> CompletableFuture<R> submitCall(
      String producerName, List<Part> parts, BiConsumer<Call<R>, List<RecordBuffer>> handler) {
    if (!context.isProcessing()) {
      throw Retries.createUnavailable("the relay is stopped or suspended");
    }
    Call<R> call = new Call<>(parts, handler);
    List<RecordBuffer> records = call.routeRecords();
    if (call.hasCapacity()) {
      call.serveRecords(records);
    } else {
      outbox.getQueues().claimRanges(call.rangeIndexes);
      enqueueCall(call);
    }
    EventLoop loop = context.getLoop();
    long startNanos = loop.nowNanos();
    Cancellable timeout =
        loop.schedule(
            MILLISECONDS.toNanos(RelayRequest.MAX_WAIT_MILLIS),
            () -> {
              reportBlock(producerName, startNanos);
              call.response.completeExceptionally(
                  Retries.createUnavailable("the source has not acknowledged the records yet"));
            });
    Cancellable blockReport =
        loop.schedule(
            ProduceBatch.BLOCK_REPORT_DELAY.toNanos(), () -> reportBlock(producerName, startNanos));
    return call.response.whenComplete(
        (unused, cause) -> {
          timeout.cancel();
          blockReport.cancel();
          if (cause == null) {
            blockedProducers.recordResponse(producerName);
          }
          // These clients report no backlog, so only this request's wait is known.
          long waitMillis = NANOSECONDS.toMillis(loop.nowNanos() - startNanos);
          if (waitMillis >= LaggingProducer.MIN_LAG_MILLIS) {
            context.reportProducerLag(sourceName, producerName, waitMillis, call.byteCount);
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
  private void reportBlock(String producerName, long startNanos) {
    long blockedNanos =
        blockedProducers.recordTimeout(producerName, startNanos, context.getLoop().nowNanos());
    context.getSourceQueue(sourceName).reportBlockedProducer(blockedNanos);
  }

  private void enqueueCall(Call<?> call) {
    if (!waitingMemory.tryAcquireBytes(call.byteCount)) {
      throw Retries.createUnavailable("the relay's buffer is full");
    }
    long callNumber = waitingCallCount++;
    waitingCalls.put(callNumber, call);
    Futures.onCompletion(call.response, (unused, cause) -> dequeueCall(callNumber));
  }

  private void dequeueCall(long callNumber) {
    Call<?> call = waitingCalls.remove(callNumber);
    if (call != null) {
      waitingMemory.releaseBytes(call.byteCount);
    }
  }

  private void serveWaitingCalls() {
    new LinkedHashMap<>(waitingCalls)
        .forEach(
            (callNumber, call) -> {
              if (call.hasCapacity()) {
                dequeueCall(callNumber);
                call.serveRecords(call.routeRecords());
              }
            });
  }

  private void rerouteWaitingCalls() {
    for (Call<?> call : waitingCalls.values()) {
      call.routeRecords();
      outbox.getQueues().claimRanges(call.rangeIndexes);
    }
    serveWaitingCalls();
  }
}
