package dev.gtflow.client.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.admin.ServerCaller;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.backup.LogRange;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What one backup or restore uses to reach the cluster and the repository. Main loop only. */
final class Transfer {
  /** How long the cluster may be unable to serve one request. */
  static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(3);

  /**
   * Ends a backup to a hung file system, whose pins would let the job's logs grow without limit.
   */
  private static final Duration REPOSITORY_TIMEOUT = Duration.ofMinutes(10);

  private static final long MIN_CALL_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** A blocking call to the repository. */
  interface RepositoryCall<T> {
    T callRepository(BackupRepository repository) throws IOException;
  }

  final EventLoop loop;
  final ServerCaller caller;
  private final Messenger messenger;
  private final BackupRepository repository;
  private final Executor repositoryExecutor;
  private final Map<TaskId, Peer> owners = new HashMap<>();

  Transfer(
      EventLoop loop,
      Messenger messenger,
      ServerCaller caller,
      BackupRepository repository,
      Executor repositoryExecutor) {
    this.loop = loop;
    this.messenger = messenger;
    this.caller = caller;
    this.repository = repository;
    this.repositoryExecutor = repositoryExecutor;
  }

  <R extends Record> CompletableFuture<R> callAnyServer(
      Duration timeout, Message request, Class<R> responseType) {
    return caller.callAnyServer(
        timeout, server -> caller.callServer(server, request, responseType));
  }

  /** Follows the task through changes of owner. Attempts get longer, in case the link is slow. */
  <R extends Record> CompletableFuture<R> callOwner(
      TaskId task, Message request, Class<R> responseType) {
    long startNanos = loop.nowNanos();
    return Retries.retryWhile(
        loop,
        () -> loop.nowNanos() - startNanos < REQUEST_TIMEOUT.toNanos(),
        () ->
            findOwner(task)
                .thenCompose(
                    owner ->
                        messenger
                            .call(
                                owner,
                                request,
                                responseType,
                                MIN_CALL_TIMEOUT_NANOS + (loop.nowNanos() - startNanos) / 8)
                            .whenComplete(
                                (response, failure) -> {
                                  if (failure != null) {
                                    // Otherwise each task of a dead node would cost a timeout of
                                    // its own.
                                    owners.values().removeIf(owner::equals);
                                  }
                                })));
  }

  <T> CompletableFuture<T> callRepository(RepositoryCall<T> call) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return call.callRepository(repository);
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            },
            repositoryExecutor);
    Cancellable timeout =
        loop.schedule(
            REPOSITORY_TIMEOUT.toNanos(),
            () ->
                result.completeExceptionally(
                    new IOException(
                        "the backup location has not completed a request within "
                            + REPOSITORY_TIMEOUT.toMinutes()
                            + " minutes")));
    return result.whenCompleteAsync((value, failure) -> timeout.cancel(), loop);
  }

  /**
   * Runs {@code step} after {@code step} while {@code hasNext}, without a growing chain of futures.
   */
  CompletableFuture<Void> repeatWhile(
      BooleanSupplier hasNext, Supplier<CompletableFuture<?>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runNextStep(hasNext, step, result);
    return result;
  }

  CompletableFuture<Void> copyLogs(
      List<LogRange> ranges,
      BiFunction<LogRange, CopyScheduler.Permit, CompletableFuture<?>> copier) {
    return new CopyScheduler(loop, ranges, copier).copyLogs();
  }

  private CompletableFuture<Peer> findOwner(TaskId task) {
    Peer known = owners.get(task);
    return known != null
        ? CompletableFuture.completedFuture(known)
        : callAnyServer(
                REQUEST_TIMEOUT, new BackupMessages.FindOwner(task), BackupMessages.Owner.class)
            .thenApply(
                owner -> {
                  owners.put(task, owner.address());
                  return owner.address();
                });
  }

  private void runNextStep(
      BooleanSupplier hasNext,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Void> result) {
    if (!hasNext.getAsBoolean()) {
      result.complete(null);
      return;
    }
    CompletableFuture.completedFuture(step)
        .thenCompose(Supplier::get)
        .whenCompleteAsync(
            (value, failure) -> {
              if (failure == null) {
                runNextStep(hasNext, step, result);
              } else {
                result.completeExceptionally(failure);
              }
            },
            loop);
  }
}
