package dev.gtflow.runtime.host;

import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.query.PendingQuery;
import dev.gtflow.runtime.query.TaskQueries;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.storage.Log;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Admits the queries of one epoch of a task, and releases each answer after a confirmation of
 * ownership that began after the query arrived. Main loop only.
 */
final class QueryGate {
  /** A key costs its bytes and its bookkeeping. This admits about 15,000 short keys. */
  private static final long MAX_PENDING_BYTES = 1 << 20;

  private static final int KEY_OVERHEAD_BYTES = 64;

  /** Bounds the polls of a log's members, however many clients send queries. */
  private static final long CONFIRMATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Queries that are this old wait for a quorum or for job code, not for other queries. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Admission(PendingQuery query, long arrivalNanos, long byteCount) {}

  private final TaskId task;
  private final EventLoop loop;
  private final Counter keyCounter;
  private final TaskQueries queries;
  private final Optional<Log> checkpointLog;
  private final Map<CompletableFuture<ReadKeys.Response>, Admission> admissions =
      new LinkedHashMap<>();
  private CompletableFuture<Void> nextConfirmation = new CompletableFuture<>();
  private boolean isConfirmationNeeded;
  private boolean isConfirming;
  private boolean isClosed;
  private long pendingBytes;

  /** A task without a {@code checkpointLog} has no state. */
  QueryGate(
      TaskSpec spec, NodeServices services, TaskQueries queries, Optional<Log> checkpointLog) {
    task = spec.id();
    loop = services.getMainLoop();
    keyCounter =
        services
            .metrics()
            .counter(
                "gtflow_queried_keys_total", "Keys of admitted queries.", "job", spec.job().name());
    this.queries = queries;
    this.checkpointLog = checkpointLog;
  }

  CompletableFuture<ReadKeys.Response> readKeys(ReadKeys request, AtomicLong nodeImageBytes) {
    checkAdmission(request);
    PendingQuery query = new PendingQuery(request, loop.nowNanos(), nodeImageBytes);
    long byteCount =
        Bytes.sumLengths(request.keys()) + (long) KEY_OVERHEAD_BYTES * request.keys().size();
    CompletableFuture<ReadKeys.Response> result = new CompletableFuture<>();
    admissions.put(result, new Admission(query, loop.nowNanos(), byteCount));
    pendingBytes += byteCount;
    keyCounter.add(request.keys().size());
    CompletableFuture<Void> confirmed = requestConfirmation();
    Futures.onCompletion(
        query.getResponse(),
        (response, cause) ->
            loop.execute(
                () -> {
                  if (cause == null) {
                    Futures.reportFailure(
                        confirmed.thenRun(() -> removeAdmission(result).complete(response)));
                  } else {
                    removeAdmission(result).completeExceptionally(cause);
                  }
                }));
    queries.submitQuery(query);
    return result;
  }

  void close(RequestException cause) {
    isClosed = true;
    List.copyOf(admissions.keySet())
        .forEach(result -> removeAdmission(result).completeExceptionally(cause));
  }

  private void checkAdmission(ReadKeys request) {
    if (request.keys().isEmpty() || request.keys().size() > ReadKeys.MAX_KEY_COUNT) {
      throw new RequestException(
          AdminErrors.INVALID_REQUEST,
          "a query has %d keys, but needs 1 to %d"
              .formatted(request.keys().size(), ReadKeys.MAX_KEY_COUNT));
    }
    if (!admissions.isEmpty()
        && loop.nowNanos() - admissions.values().iterator().next().arrivalNanos > STALL_NANOS) {
      throw TaskErrors.createUnavailableError(task, "has left a query unanswered for over 3 s");
    }
    if (pendingBytes >= MAX_PENDING_BYTES) {
      throw new RequestException(
          ReadKeys.OVERLOADED, "task " + task + " has too many pending queries");
    }
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Futures compare by identity.
  private CompletableFuture<ReadKeys.Response> removeAdmission(
      CompletableFuture<ReadKeys.Response> result) {
    Admission admission = admissions.remove(result);
    if (admission != null) {
      pendingBytes -= admission.byteCount;
      admission.query.releaseImages();
    }
    return result;
  }

  private CompletableFuture<Void> requestConfirmation() {
    if (checkpointLog.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> confirmation = nextConfirmation;
    isConfirmationNeeded = true;
    if (!isConfirming) {
      confirmIfNeeded();
    }
    return confirmation;
  }

  private void confirmIfNeeded() {
    isConfirming = isConfirmationNeeded && !isClosed;
    if (!isConfirming) {
      return;
    }
    isConfirmationNeeded = false;
    CompletableFuture<Void> confirmation = nextConfirmation;
    nextConfirmation = new CompletableFuture<>();
    long nextNanos = loop.nowNanos() + CONFIRMATION_INTERVAL_NANOS;
    Futures.reportFailure(
        checkpointLog
            .orElseThrow()
            .confirmEpoch()
            .thenRun(
                () -> {
                  loop.schedule(Math.max(0, nextNanos - loop.nowNanos()), this::confirmIfNeeded);
                  confirmation.complete(null);
                }));
  }
}
