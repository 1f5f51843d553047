package dev.gtflow.client.route;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.route.JobRoutes;
import dev.gtflow.protocol.route.TaskResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent request to a task, repeated until the task's current epoch answers it.
 *
 * @param <R> the response type
 */
public final class TaskCall<R extends Record & TaskResponse> {

  private static final long MIN_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(8);

  private final RouteWatcher routes;
  private final ClusterConnection connection;
  private final TaskId task;
  private final Message request;
  private final Class<R> responseType;
  private final long waitNanos;
  private final Retries<R> retries;
  private JobRoutes.@Nullable Owner owner;

  private int attemptCount;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;

  private TaskCall(
      RouteWatcher routes, TaskId task, Message request, Class<R> responseType, int waitMillis) {
    this.routes = routes;
    this.task = task;
    this.request = request;
    this.responseType = responseType;
    connection = routes.getConnection();
    waitNanos = MILLISECONDS.toNanos(waitMillis);
    retries =
        new Retries<>(connection.getLoop(), Duration.ofMillis(500), () -> true, this::sendRequest);
  }

  /**
   * Starts a call. The future fails on a permanent error only; cancelling it ends the retries.
   *
   * @param waitMillis how long the task may hold the request on purpose
   */
  public static <R extends Record & TaskResponse> CompletableFuture<R> start(
      RouteWatcher routes, TaskId task, Message request, Class<R> responseType, int waitMillis) {
    TaskCall<R> call = new TaskCall<>(routes, task, request, responseType, waitMillis);
    Cancellable subscription = routes.addListener(call::followRoutes);
    CompletableFuture<R> result = call.retries.getResult();
    Futures.onCompletion(result, (response, failure) -> subscription.cancel());
    call.followRoutes();
    return result;
  }

  /** Calls every task. The first failure, or cancellation, ends all the calls. */
  public static <R extends Record & TaskResponse> CompletableFuture<Map<TaskId, R>> startAll(
      RouteWatcher routes,
      List<TaskId> tasks,
      Function<TaskId, Message> requestFactory,
      Class<R> responseType) {
    return startAll(routes, tasks, requestFactory, responseType, task -> false);
  }

  /** Like {@link #startAll}, but omits the ranges whose logs are deleted, also meanwhile. */
  public static <R extends Record & TaskResponse> CompletableFuture<Map<TaskId, R>> startAllStored(
      RouteWatcher routes,
      List<TaskId> tasks,
      Function<TaskId, Message> requestFactory,
      Class<R> responseType) {
    return startAll(routes, tasks, requestFactory, responseType, routes::isDeleted);
  }

  private static <R extends Record & TaskResponse> CompletableFuture<Map<TaskId, R>> startAll(
      RouteWatcher routes,
      List<TaskId> tasks,
      Function<TaskId, Message> requestFactory,
      Class<R> responseType,
      Predicate<TaskId> isOmitted) {
    CompletableFuture<Map<TaskId, R>> result = new CompletableFuture<>();
    Map<TaskId, R> responses = new TreeMap<>();
    Set<TaskId> pendingTasks = new HashSet<>(tasks);
    Runnable completeIfAnswered =
        () -> {
          if (pendingTasks.isEmpty()) {
            result.complete(responses);
          }
        };
    Runnable omitTasks =
        () -> {
          pendingTasks.removeIf(isOmitted);
          completeIfAnswered.run();
        };
    Cancellable subscription = routes.addListener(omitTasks);
    omitTasks.run();
    List<CompletableFuture<R>> calls = new ArrayList<>();
    for (TaskId task : tasks) {
      CompletableFuture<R> call = start(routes, task, requestFactory.apply(task), responseType, 0);
      calls.add(call);
      Futures.onCompletion(
          call,
          (response, failure) -> {
            if (result.isDone()) {
              // Completing it again would run its remaining callbacks in a nested call.
              return;
            }
            if (failure != null) {
              result.completeExceptionally(failure);
              return;
            }
            responses.put(task, response);
            pendingTasks.remove(task);
            completeIfAnswered.run();
          });
    }
    Futures.onCompletion(
        result,
        (unused, failure) -> {
          subscription.cancel();
          calls.forEach(call -> call.cancel(false));
        });
    return result;
  }

  private void followRoutes() {
    RequestException failure = routes.getFailure();
    JobRoutes.Owner currentOwner = routes.findOwner(task);
    if (failure != null) {
      retries.getResult().completeExceptionally(failure);
    } else if (currentOwner != null && !currentOwner.equals(owner)) {
      if (owner != null) {
        monitorRoutes();
      }
      owner = currentOwner;

      timeoutNanos = MIN_TIMEOUT_NANOS;
      retries.restartAttempts();
    }
  }

  private CompletableFuture<R> sendRequest() {
    JobRoutes.Owner current = requireNonNull(owner);
    long waitEndNanos = connection.getLoop().nowNanos() + waitNanos;
    // The proxy may not reach the owner, so every third attempt is direct.
    Peer proxy =
        request instanceof ProducerRequest && ++attemptCount % 3 != 0 ? routes.findProxy() : null;
    // The owner is not suspected for a failure at another address.
    JobRoutes.Owner target = proxy == null ? current : new JobRoutes.Owner(proxy, current.epoch());
    CompletableFuture<R> outcome = new CompletableFuture<>();
    Futures.onCompletion(
        connection
            .getMessenger()
            .call(target.address(), request, responseType, waitNanos + timeoutNanos),
        (response, failure) -> {
          if (failure == null) {
            // Only a poll that ended early had data, so an idle client sends nothing more.
            routes.monitorPolledServersUntil(waitEndNanos);
            handleResponse(target, response, outcome);
          } else {
            outcome.completeExceptionally(classifyFailure(target, RequestException.from(failure)));
          }
        });
    return outcome;
  }

  private void handleResponse(JobRoutes.Owner target, R response, CompletableFuture<R> outcome) {
    long knownEpoch = requireNonNull(owner).epoch();
    if (response.taskEpoch() == knownEpoch) {
      outcome.complete(response);
      return;
    }
    if (response.taskEpoch() < knownEpoch) {
      connection.countStaleEpochRejection();
    }
    // A higher epoch may belong to a repartitioning, which the caller must see first.
    outcome.completeExceptionally(suspectOwner(target));
  }

  private RequestException classifyFailure(JobRoutes.Owner target, RequestException failure) {
    if (failure.getCode().equals(RequestException.TIMEOUT)) {
      timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS);
    }
    // Another cluster may answer at a stale address. The watcher fails if most servers refuse.
    return failure.isTransient() || failure.getCode().equals(RequestException.UNAUTHENTICATED)
        ? suspectOwner(target)
        : failure;
  }

  /** During a failure, the next request and both route polls may all go to dead machines. */
  private void monitorRoutes() {
    routes.monitorPolledServersUntil(connection.getLoop().nowNanos() + waitNanos + timeoutNanos);
  }

  /** Returns the failure that repeats the request. */
  private RequestException suspectOwner(JobRoutes.Owner target) {
    if (!retries.getResult().isDone() && target.equals(owner)) {
      routes.suspectOwner(target.address());
      monitorRoutes();
    }
    return Retries.createUnavailable("the task's current epoch has not answered");
  }
}
