package dev.gtflow.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.internal.evolution.ScalarText;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.client.admin.StateDirectory;
import dev.gtflow.client.admin.StateRoute;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking form of {@link StateReader}, for the main loop only. It sends keys straight to
 * their tasks' owners, and collects the keys of a task while its previous request is in flight.
 */
public final class AsyncStateReader {
  public static final int MAX_BATCH_KEY_COUNT = 10_000;

  private static final long MAX_BATCH_BYTES = 16 << 20;
  private static final int MAX_PENDING_KEY_COUNT = 50_000;
  private static final int MAX_REQUEST_KEY_BYTES = 256 << 10;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(50);

  /** Each request wakes a task and polls its log's members, whatever its number of keys. */
  private static final long REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

  private static final class Lookup {
    final String text;
    final long deadlineNanos;
    final CompletableFuture<KeyState> result = new CompletableFuture<>();
    Bytes key = Bytes.EMPTY;

    Lookup(String text, long deadlineNanos) {
      this.text = text;
      this.deadlineNanos = deadlineNanos;
    }
  }

  /** Lookups that need a route which is newer than {@code failedRoute}, their last attempt's. */
  private record Retry(
      List<Lookup> lookups, @Nullable StateRoute failedRoute, RequestException cause) {}

  private final StateDirectory directory;
  private final EventLoop loop;
  private final StateRoute.Request subject;
  private final Encoder encoder = new Encoder();
  private List<Lookup> newLookups = new ArrayList<>();
  private List<Retry> retries = new ArrayList<>();
  private @Nullable Router router;
  private boolean isRefreshing;
  private long nextRefreshNanos = Long.MIN_VALUE;
  private int pendingKeyCount;

  /** An empty {@code stateNames} selects all states and timers. */
  public AsyncStateReader(
      StateDirectory directory, String jobName, String stageName, List<String> stateNames) {
    this.directory = directory;
    loop = directory.loop();
    subject = new StateRoute.Request(jobName, stageName, List.copyOf(stateNames));
  }

  /** See {@link StateReader#readState}. */
  public CompletableFuture<KeyState> readState(String key) {
    if (pendingKeyCount >= MAX_PENDING_KEY_COUNT) {
      return CompletableFuture.failedFuture(
          new RequestException(
              ReadKeys.OVERLOADED, "the reader has " + MAX_PENDING_KEY_COUNT + " pending keys"));
    }
    Lookup lookup = new Lookup(key, loop.nowNanos() + TIMEOUT_NANOS);
    pendingKeyCount++;
    Futures.onCompletion(lookup.result, (state, cause) -> pendingKeyCount--);
    if (newLookups.isEmpty()) {
      loop.execute(this::routeNewLookups);
    }
    newLookups.add(lookup);
    return lookup.result;
  }

  /** See {@link StateReader#readStates}. The first failure of a key ends the batch. */
  public CompletableFuture<List<KeyState>> readStates(List<String> keys) {
    return readStates(keys, MAX_BATCH_BYTES, byteCount -> true);
  }

  /**
   * Reads at most {@code maxBytes} of state. The batch is refused if {@code tryReserve}, which gets
   * the size of each state, returns false.
   */
  public CompletableFuture<List<KeyState>> readStates(
      List<String> keys, long maxBytes, IntPredicate tryReserve) {
    if (keys.size() > MAX_BATCH_KEY_COUNT) {
      return CompletableFuture.failedFuture(
          new RequestException(
              AdminErrors.INVALID_REQUEST,
              "a batch has %d keys, but the limit is %d"
                  .formatted(keys.size(), MAX_BATCH_KEY_COUNT)));
    }
    List<CompletableFuture<KeyState>> states = keys.stream().map(this::readState).toList();
    CompletableFuture<List<KeyState>> batch = new CompletableFuture<>();
    AtomicLong byteCount = new AtomicLong();
    AtomicLong remainingCount = new AtomicLong(keys.size());
    if (keys.isEmpty()) {
      batch.complete(List.of());
    }
    for (CompletableFuture<KeyState> future : states) {
      Futures.onCompletion(
          future,
          (state, cause) -> {
            if (cause != null) {
              batch.completeExceptionally(cause);
            } else if (byteCount.addAndGet(state.getByteCount()) > maxBytes) {
              batch.completeExceptionally(
                  new RequestException(
                      ReadKeys.STATE_TOO_LARGE,
                      "the batch has more than %d bytes of state; read fewer keys or states"
                          .formatted(maxBytes)));
            } else if (!batch.isDone() && !tryReserve.test(state.getByteCount())) {
              batch.completeExceptionally(
                  new RequestException(ReadKeys.OVERLOADED, "pending queries hold too much state"));
            } else if (remainingCount.decrementAndGet() == 0) {
              batch.complete(states.stream().map(CompletableFuture::join).toList());
            }
          });
    }
    Futures.onCompletion(
        batch,
        (unused, cause) -> {
          if (cause != null) {
            loop.execute(() -> states.forEach(state -> state.completeExceptionally(cause)));
          }
        });
    return batch;
  }

  private void routeNewLookups() {
    List<Lookup> lookups = newLookups;
    newLookups = new ArrayList<>();
    if (router == null) {
      retryLookups(lookups, null, createUnavailableError("no server has returned the route"));
    } else {
      router.routeLookups(lookups);
    }
  }

  private void retryLookups(
      List<Lookup> lookups, @Nullable StateRoute failedRoute, RequestException cause) {
    if (cause.getCode().equals(ReadKeys.OVERLOADED)) {
      failLookups(lookups, cause);
      return;
    }
    retries.add(new Retry(lookups, failedRoute, cause));
    scheduleRefresh();
  }

  private void scheduleRefresh() {
    if (!isRefreshing && !retries.isEmpty()) {
      isRefreshing = true;
      long nowNanos = loop.nowNanos();
      loop.schedule(Math.max(nextRefreshNanos, nowNanos) - nowNanos, this::refreshRoute);
    }
  }

  /** A refusal is final only if a route that was requested after it is still the same. */
  private void refreshRoute() {
    List<Retry> waiting = retries;
    retries = new ArrayList<>();
    Futures.onCompletion(
        directory.routeFinder().apply(subject),
        (route, failure) -> {
          isRefreshing = false;
          nextRefreshNanos = loop.nowNanos() + RETRY_NANOS;
          if (failure == null && (router == null || !router.route.equals(route))) {
            Router previous = router;
            router = new Router(route);
            if (previous != null) {
              previous.moveQueuesTo(router);
            }
          }
          for (Retry retry : waiting) {
            repeatLookups(retry, failure == null ? null : RequestException.from(failure));
          }
          if (failure != null) {
            retries.removeIf(retry -> !retainLiveLookups(retry, RequestException.from(failure)));
          }
          scheduleRefresh();
        });
  }

  private void repeatLookups(Retry retry, @Nullable RequestException routeFailure) {
    if (routeFailure != null && routeFailure.isTransient()) {
      retries.add(retry);
    } else if (routeFailure != null) {
      failLookups(retry.lookups, routeFailure);
    } else if (router != null) {
      if (!retry.cause.isTransient() && router.route.equals(retry.failedRoute)) {
        failLookups(retry.lookups, retry.cause);
      } else if (retainLiveLookups(retry, retry.cause)) {
        router.routeLookups(retry.lookups);
      }
    }
  }

  /** Fails the lookups whose deadline has passed, and returns whether any remain. */
  private boolean retainLiveLookups(Retry retry, RequestException cause) {
    RequestException timeout =
        new RequestException(
            RequestException.TIMEOUT,
            "the query timed out after 10 s; the last error was: " + cause.getMessage());
    for (Lookup lookup : retry.lookups) {
      if (loop.nowNanos() >= lookup.deadlineNanos) {
        lookup.result.completeExceptionally(timeout);
      }
    }
    retry.lookups.removeIf(lookup -> lookup.result.isDone());
    return !retry.lookups.isEmpty();
  }

  private static void failLookups(List<Lookup> lookups, RequestException cause) {
    lookups.forEach(lookup -> lookup.result.completeExceptionally(cause));
  }

  private static void failLookup(Lookup lookup, String code, String problem) {
    lookup.result.completeExceptionally(
        new RequestException(code, "key \"" + lookup.text + "\": " + problem));
  }

  private static RequestException createUnavailableError(String message) {
    return new RequestException(RequestException.UNAVAILABLE, message);
  }

  /** Sends lookups by one route. */
  private final class Router {
    final StateRoute route;
    private final RangeLookup ranges;
    private final Map<Integer, TaskQueue> queuesByPartition = new HashMap<>();

    Router(StateRoute route) {
      this.route = route;
      ranges = new RangeLookup(route.ranges());
    }

    void moveQueuesTo(Router next) {
      for (TaskQueue queue : queuesByPartition.values()) {
        next.routeLookups(queue.takeAllLookups());
      }
    }

    void routeLookups(List<Lookup> lookups) {
      if (route.keySchema().fields().isEmpty()) {
        lookups.forEach(this::encodeScalarKey);
        return;
      }
      for (int start = 0; start < lookups.size(); start += ReadKeys.MAX_KEY_COUNT) {
        int end = Math.min(lookups.size(), start + ReadKeys.MAX_KEY_COUNT);
        encodeCompositeKeys(new ArrayList<>(lookups.subList(start, end)));
      }
    }

    private void encodeScalarKey(Lookup lookup) {
      encoder.reset();
      try {
        ScalarText.writeValue(route.keySchema(), lookup.text, encoder);
      } catch (IllegalArgumentException e) {
        failLookup(lookup, AdminErrors.INVALID_REQUEST, String.valueOf(e.getMessage()));
        return;
      }
      Bytes field = Bytes.wrap(encoder.toByteArray());
      enqueueLookup(lookup, route.hasBareKeys() ? new WireReader(field).readBytes() : field);
    }

    private void encodeCompositeKeys(List<Lookup> lookups) {
      List<String> texts = lookups.stream().map(lookup -> lookup.text).toList();
      Futures.onCompletion(
          directory
              .keyEncoder()
              .apply(new StateRoute.EncodeKeys(subject.jobName(), subject.stageName(), texts)),
          (encoded, cause) -> {
            if (cause != null) {
              retryLookups(lookups, route, RequestException.from(cause));
            } else if (!encoded.keySchema().equals(route.keySchema())) {
              retryLookups(lookups, route, createUnavailableError("the key's type has changed"));
            } else {
              for (int index = 0; index < lookups.size(); index++) {
                Lookup lookup = lookups.get(index);
                StateRoute.EncodedKey key = encoded.keys().get(index);
                key.error()
                    .ifPresentOrElse(
                        error -> failLookup(lookup, AdminErrors.INVALID_REQUEST, error),
                        () -> enqueueLookup(lookup, key.key()));
              }
            }
          });
    }

    private void enqueueLookup(Lookup lookup, Bytes key) {
      lookup.key = key;
      int hash = Partitioner.computeRoutingHash(key.array(), key.offset(), key.length());
      queuesByPartition
          .computeIfAbsent(
              ranges.selectPartition(hash), partition -> new TaskQueue(route, partition))
          .addLookup(lookup);
    }
  }

  /** The lookups for one task. */
  private final class TaskQueue {
    private final StateRoute route;
    private final TaskId task;
    private final StateFormatter formatter;
    private final Deque<Lookup> queue = new ArrayDeque<>();

    /** From the first queued lookup until a request's interval has ended with none. */
    private boolean isSending;

    TaskQueue(StateRoute route, int partition) {
      this.route = route;
      formatter = new StateFormatter(route.imageSchema());
      task = new TaskId(route.jobId(), route.groupId(), partition);
    }

    void addLookup(Lookup lookup) {
      queue.add(lookup);
      if (!isSending) {
        isSending = true;
        loop.execute(this::sendQueuedLookups);
      }
    }

    List<Lookup> takeAllLookups() {
      List<Lookup> lookups = new ArrayList<>(queue);
      queue.clear();
      return lookups;
    }

    private void sendQueuedLookups() {
      List<Lookup> lookups = new ArrayList<>();
      for (long byteCount = 0;
          !queue.isEmpty()
              && lookups.size() < ReadKeys.MAX_KEY_COUNT
              && byteCount < MAX_REQUEST_KEY_BYTES; ) {
        Lookup lookup = queue.remove();
        if (!lookup.result.isDone()) {
          lookups.add(lookup);
          byteCount += lookup.key.length();
        }
      }
      isSending = !lookups.isEmpty();
      if (isSending) {
        long nextNanos = loop.nowNanos() + REQUEST_INTERVAL_NANOS;
        sendRequest(
            lookups,
            /* mayWait= */ false,
            cause -> {
              if (cause != null && RequestException.from(cause).isTransient()) {
                retryLookups(takeAllLookups(), route, RequestException.from(cause));
              }
              long delayNanos =
                  queue.size() >= ReadKeys.MAX_KEY_COUNT ? 0 : nextNanos - loop.nowNanos();
              loop.schedule(Math.max(0, delayNanos), this::sendQueuedLookups);
            });
      }
    }

    private void sendRequest(
        List<Lookup> lookups, boolean mayWait, Consumer<@Nullable Throwable> onEnd) {
      Peer owner = route.owners().get(task.partition());
      ReadKeys request =
          new ReadKeys(
              task,
              subject.stageName(),
              subject.stateNames(),
              route.schemaChecksum(),
              lookups.stream().map(lookup -> lookup.key).toList(),
              mayWait);
      CompletableFuture<ReadKeys.Response> call =
          owner == null
              ? CompletableFuture.failedFuture(
                  createUnavailableError("task " + task + " has no owner"))
              : directory
                  .messenger()
                  .call(owner, request, ReadKeys.Response.class, CALL_TIMEOUT_NANOS);
      Futures.onCompletion(
          call,
          (response, cause) -> {
            if (cause == null) {
              completeLookups(lookups, response.results());
            } else {
              retryLookups(lookups, route, RequestException.from(cause));
            }
            onEnd.accept(cause);
          });
    }

    private void completeLookups(List<Lookup> lookups, List<ReadKeys.Result> results) {
      List<Lookup> deferred = new ArrayList<>();
      for (int index = 0; index < lookups.size(); index++) {
        Lookup lookup = lookups.get(index);
        Bytes content = results.get(index).content();
        switch (results.get(index).outcome()) {
          case READ -> lookup.result.complete(new KeyState(formatter, content.compact()));
          case DEFERRED -> deferred.add(lookup);
          case TOO_LARGE ->
              failLookup(
                  lookup,
                  ReadKeys.STATE_TOO_LARGE,
                  "the key has more than %d bytes of state; select some of its states by name"
                      .formatted(StateEditHandler.MAX_STATE_BYTES));
          case FAILED -> failLookup(lookup, AdminErrors.INVALID_REQUEST, content.decodeUtf8());
        }
      }
      deferred.removeIf(lookup -> lookup.result.isDone());
      if (!deferred.isEmpty()) {
        // These may wait for a checkpoint, so they do not hold up the queue.
        sendRequest(deferred, /* mayWait= */ true, cause -> {});
      }
    }
  }
}
