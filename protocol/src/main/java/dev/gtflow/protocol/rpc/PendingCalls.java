package dev.gtflow.protocol.rpc;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The requests that await a response. Each leaves by its response, timeout or disconnection. */
final class PendingCalls {
  /** One outstanding request. */
  record Call<R>(
      Peer peer,
      boolean isRelayed,
      Class<R> responseType,
      CompletableFuture<R> future,
      Cancellable timer) {
    void complete(Object response) {
      future.complete(responseType.cast(response));
    }
  }

  private final EventLoop loop;
  private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
  private long nextCallId;

  PendingCalls(EventLoop loop, RandomGenerator random) {
    this.loop = loop;
    // A response to this process's predecessor at the same address must not match a new call.
    this.nextCallId = random.nextLong(1, 1L << 62);
  }

  /** Registers a call and returns its positive identifier. */
  <R> long add(
      Peer peer,
      boolean isRelayed,
      Class<?> requestType,
      Class<R> responseType,
      CompletableFuture<R> future,
      long timeoutNanos) {
    long callId = nextCallId++;
    Runnable onTimeout =
        () -> {
          String message =
              peer
                  + " did not answer "
                  + requestType.getSimpleName()
                  + " within "
                  + TimeUnit.NANOSECONDS.toMillis(timeoutNanos)
                  + " ms";
          fail(callId, new RequestException(RequestException.TIMEOUT, message));
        };
    calls.put(
        callId,
        new Call<>(peer, isRelayed, responseType, future, loop.schedule(timeoutNanos, onTimeout)));
    return callId;
  }

  /** Returns the expected response type, or null if no such call to {@code peer} is pending. */
  @Nullable Class<?> findResponseType(long callId, Peer peer) {
    Call<?> call = calls.get(callId);
    return call != null && call.peer().equals(peer) ? call.responseType() : null;
  }

  boolean hasCallTo(Peer peer) {
    return calls.values().stream().anyMatch(call -> call.peer().equals(peer));
  }

  void complete(long callId, Object response) {
    remove(callId).ifPresent(call -> call.complete(response));
  }

  void fail(long callId, RequestException failure) {
    remove(callId).ifPresent(call -> call.future().completeExceptionally(failure));
  }

  void failAll(Peer peer, RequestException failure) {
    failMatching(call -> call.peer().equals(peer), failure);
  }

  void failRelayed(Peer peer, RequestException failure) {
    failMatching(call -> call.isRelayed() && call.peer().equals(peer), failure);
  }

  private void failMatching(Predicate<Call<?>> isMatching, RequestException failure) {
    List<Long> callIds = new ArrayList<>();
    calls.forEach(
        (callId, call) -> {
          if (isMatching.test(call)) {
            callIds.add(callId);
          }
        });
    callIds.forEach(callId -> fail(callId, failure));
  }

  private Optional<Call<?>> remove(long callId) {
    Optional<Call<?>> call = Optional.ofNullable(calls.remove(callId));
    call.ifPresent(removed -> removed.timer().cancel());
    return call;
  }
}
