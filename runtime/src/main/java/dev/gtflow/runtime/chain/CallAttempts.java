package dev.gtflow.runtime.chain;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.operator.AsyncOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs the started calls of one stage: their attempts, timeouts and retries. A call that awaits a
 * retry keeps its slot, so a failing service gets less load. Nothing here is checkpointed.
 */
final class CallAttempts {
  /** One record's call. */
  interface Call {
    CompletableFuture<?> startAttempt() throws Exception;

    /** Returns a number that differs between calls. */
    int getJitterSeed();

    void succeed(@Nullable Object result);

    void fail(int attemptCount, Throwable cause);
  }

  private record Attempt(Call call, int number, long dueNanos, CompletableFuture<?> future) {}

  private record Retry(Call call, int number, long dueNanos) {}

  private record Completion(
      Attempt attempt, @Nullable Object result, @Nullable Throwable failure) {}

  private final AsyncOptions options;
  private final CallPort port;

  /** In the order of their deadlines, since all have one timeout. */
  private final Map<Call, Attempt> running = new LinkedHashMap<>();

  private final Queue<Retry> retries =
      new PriorityQueue<>(Comparator.comparingLong(Retry::dueNanos));
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWakeUpRequested = new AtomicBoolean();

  /** The calls in flight that have had a failed attempt, and the last such failure of each. */
  private final Map<Call, Throwable> failuresByCall = new LinkedHashMap<>();

  CallAttempts(AsyncOptions options, CallPort port) {
    this.options = options;
    this.port = port;
  }

  int getInFlightCount() {
    return running.size() + retries.size();
  }

  boolean hasFreeSlot() {
    return getInFlightCount() < options.maxInFlight();
  }

  boolean hasRunningAttempts() {
    return !running.isEmpty();
  }

  /** Returns the last failure of the call that has been failing for longest. */
  Optional<Throwable> findFailure() {
    return failuresByCall.isEmpty()
        ? Optional.empty()
        : Optional.of(failuresByCall.values().iterator().next());
  }

  /** Returns the time of the next timeout or retry, or {@link Long#MAX_VALUE}. */
  long getNextDueNanos() {
    return Math.min(
        running.isEmpty() ? Long.MAX_VALUE : getOldestAttempt().dueNanos,
        retries.isEmpty() ? Long.MAX_VALUE : retries.element().dueNanos);
  }

  void startCall(Call call) {
    startAttempt(call, 1);
  }

  /** Handles one completion, timeout or retry, and returns whether there was one. */
  @SuppressWarnings("ReferenceEquality") // A completion of an earlier attempt is obsolete.
  boolean tryAdvance() {
    if (completions.isEmpty()) {
      isWakeUpRequested.set(false);
    }
    // Completions go first, so that a pause of this task causes no timeout.
    Completion completion = completions.poll();
    if (completion != null) {
      if (running.get(completion.attempt.call) == completion.attempt) {
        finishAttempt(completion.attempt, completion.result, completion.failure);
      }
      return true;
    }
    long nowNanos = port.nowNanos();
    if (!running.isEmpty() && getOldestAttempt().dueNanos <= nowNanos) {
      Attempt attempt = getOldestAttempt();
      finishAttempt(
          attempt,
          null,
          new TimeoutException(
              "no result within the timeout of " + options.timeout().toMillis() + " ms"));
      attempt.future.cancel(true);
      return true;
    }
    if (!retries.isEmpty() && retries.element().dueNanos <= nowNanos) {
      Retry retry = retries.remove();
      startAttempt(retry.call, retry.number);
      return true;
    }
    return false;
  }

  void cancelCall(Call call) {
    Attempt attempt = running.remove(call);
    if (failuresByCall.remove(call) != null) {
      retries.removeIf(retry -> retry.call.equals(call));
    }
    if (attempt != null) {
      attempt.future.cancel(true);
    }
  }

  /** Cancels the running attempts, because the task has stopped. */
  void close() {
    new ArrayList<>(running.keySet()).forEach(this::cancelCall);
  }

  private Attempt getOldestAttempt() {
    return running.values().iterator().next();
  }

  private void startAttempt(Call call, int number) {
    CompletableFuture<?> future = startFuture(call::startAttempt);
    Attempt attempt =
        new Attempt(call, number, port.nowNanos() + options.timeout().toNanos(), future);
    running.put(call, attempt);
    future.whenComplete(
        (result, failure) -> {
          completions.add(new Completion(attempt, result, failure));
          if (!isWakeUpRequested.getAndSet(true)) {
            port.wakeUp();
          }
        });
  }

  private static CompletableFuture<?> startFuture(Callable<CompletableFuture<?>> starter) {
    try {
      return requireNonNull(starter.call(), "the function of mapAsync returned null, not a future");
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void finishAttempt(
      Attempt attempt, @Nullable Object result, @Nullable Throwable failure) {
    Call call = attempt.call;
    running.remove(call);
    if (failure == null) {
      failuresByCall.remove(call);
      call.succeed(result);
      return;
    }
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (attempt.number < options.maxAttempts()
        && cause instanceof Exception exception
        && options.isRetryable().test(exception)) {
      failuresByCall.put(call, cause);
      retries.add(
          new Retry(call, attempt.number + 1, port.nowNanos() + computeBackoffNanos(attempt)));
    } else {
      failuresByCall.remove(call);
      call.fail(attempt.number, cause);
    }
  }

  private long computeBackoffNanos(Attempt attempt) {
    double fullNanos =
        Math.min(
            (double) options.maxBackoff().toNanos(),
            Math.scalb((double) options.initialBackoff().toNanos(), attempt.number - 1));
    // Multiples of the golden ratio spread consecutive seeds over the range of an int.
    int jitter = (attempt.call.getJitterSeed() + attempt.number) * 0x9e3779b9;
    return (long) (fullNanos * (0.75 + 0.25 * jitter / Integer.MAX_VALUE));
  }
}
