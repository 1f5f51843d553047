package dev.gtflow.client.admin;

import dev.gtflow.client.cluster.ClientDirectory;
import dev.gtflow.protocol.admin.CheckHealth;
import dev.gtflow.protocol.admin.CheckUpgradeSupport;
import dev.gtflow.protocol.admin.Operation;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.admin.UpgradeJob;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends requests to one server until it fails, and then to another that is healthy. */
public final class ServerCaller {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A server may have to connect to every other one before it can answer. */
  private static final long CALL_TIMEOUT_NANOS_PER_SERVER = TimeUnit.MILLISECONDS.toNanos(6);

  /** With a majority up, a random sample of this size almost surely has a healthy server. */
  private static final int MAX_CANDIDATES = 24;

  private final EventLoop loop;
  private final Messenger messenger;

  /** Evaluated on the main loop, since any thread may create a caller. */
  private final Supplier<ClientDirectory> directory;

  private final RandomGenerator random;
  private @Nullable Peer preferredServer;

  public ServerCaller(
      Environment environment, Messenger messenger, List<Peer> servers, RandomGenerator random) {
    this.random = random;
    this.messenger = messenger;
    loop = environment.getMainLoop();
    directory = () -> ClientDirectory.getOrCreate(environment, messenger, servers);
    // All clients prefer the same server, which keeps the connections that a status needs.
    preferredServer = servers.get(0);
  }

  public <R extends Record> CompletableFuture<R> callServer(
      Peer server, Message request, Class<R> responseType) {
    return messenger.call(
        server,
        request,
        responseType,
        CALL_TIMEOUT_NANOS + directory.get().getServers().size() * CALL_TIMEOUT_NANOS_PER_SERVER);
  }

  /** Repeats {@code attempt} on successive servers until it succeeds or fails permanently. */
  public <T> CompletableFuture<T> callAnyServer(
      Duration timeout, Function<Peer, CompletableFuture<T>> attempt) {
    Request<T> request = new Request<>();
    loop.execute(() -> request.start(timeout, attempt));
    return request.result;
  }

  /** Polls an operation until it is complete, running {@code preparation} on each new server. */
  public CompletableFuture<Void> completeOperation(
      Duration timeout, Operation operation, Function<Peer, CompletableFuture<Void>> preparation) {
    Request<Void> request = new Request<>();
    Function<Peer, CompletableFuture<Void>> attempt =
        server ->
            preparation
                .apply(server)
                .thenCompose(prepared -> request.pollOperation(server, operation));
    loop.execute(
        () ->
            request.start(
                timeout,
                operation instanceof UpgradeJob
                    ? server -> selectUpgradedServer(server).thenCompose(attempt)
                    : attempt));
    return request.result;
  }

  /** Replaces a server of an earlier release, which would start a migration in a mixed cluster. */
  private CompletableFuture<Peer> selectUpgradedServer(Peer server) {
    return checkUpgradeSupport(server)
        .exceptionallyCompose(
            cause -> {
              if (!RequestException.from(cause).getCode().equals(RequestException.UNAVAILABLE)) {
                return CompletableFuture.failedFuture(cause);
              }
              CompletableFuture<Peer> selected = new CompletableFuture<>();
              return CompletableFuture.allOf(
                      directory.get().getServers().stream()
                          .map(other -> checkUpgradeSupport(other).thenAccept(selected::complete))
                          .toArray(CompletableFuture<?>[]::new))
                  .handle((unused, failure) -> selected.getNow(server))
                  .applyToEither(selected, Function.identity());
            });
  }

  private CompletableFuture<Peer> checkUpgradeSupport(Peer server) {
    return callServer(server, new CheckUpgradeSupport(), CheckHealth.Health.class)
        .thenApply(health -> server);
  }

  private List<Peer> selectCandidates() {
    List<Peer> servers = new ArrayList<>(directory.get().getServers());
    Collections.shuffle(servers, new Random(random.nextLong()));
    servers.addAll(
        Math.min(servers.size(), MAX_CANDIDATES - 1), directory.get().getFirstContacts());
    return Stream.concat(
            servers.stream().filter(server -> server.equals(preferredServer)), servers.stream())
        .distinct()
        .limit(MAX_CANDIDATES)
        .toList();
  }

  /** All attempts at one request. */
  private final class Request<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private String lastProblem = "no server has answered";
    private Duration timeout = Duration.ZERO;
    private Cancellable timer = Cancellable.NONE;

    void start(Duration requestTimeout, Function<Peer, CompletableFuture<T>> attempt) {
      timeout = requestTimeout;
      restartTimer();
      Retries.retryWhile(loop, () -> !result.isDone(), () -> runAttempt(attempt))
          .whenComplete(
              (value, cause) -> {
                timer.cancel();
                if (cause == null) {
                  result.complete(value);
                } else {
                  result.completeExceptionally(RequestException.from(cause));
                }
              });
    }

    CompletableFuture<Void> pollOperation(Peer server, Operation operation) {
      return callServer(server, operation, Operation.Progress.class)
          .thenCompose(
              progress -> {
                lastProblem = "the cluster is still working on it; see \"gtflow status\"";
                if (progress.hasAdvanced() && !result.isDone()) {
                  restartTimer();
                }
                return progress.isComplete() || result.isDone()
                    ? CompletableFuture.completedFuture(null)
                    : pollOperation(server, operation);
              });
    }

    private void restartTimer() {
      timer.cancel();
      timer = loop.schedule(timeout.toNanos(), this::reportTimeout);
    }

    private CompletableFuture<T> runAttempt(Function<Peer, CompletableFuture<T>> attempt) {
      return directory
          .get()
          .findCluster()
          .thenCompose(unused -> new ServerSearch(loop, messenger, selectCandidates()).findServer())
          .thenCompose(
              server -> {
                preferredServer = server;
                return attempt.apply(server);
              })
          .whenComplete(
              (value, cause) -> {
                if (cause != null && RequestException.from(cause).isTransient()) {
                  lastProblem =
                      "no server could serve the request; the last error was: "
                          + RequestException.from(cause).getMessage();
                  // A server that was merely slow keeps its progress; the probes skip it if it is
                  // down.
                  if (!RequestException.from(cause).getCode().equals(RequestException.TIMEOUT)) {
                    preferredServer = null;
                  }
                }
              });
    }

    private void reportTimeout() {
      result.completeExceptionally(
          new RequestException(
              RequestException.TIMEOUT,
              "timed out after " + timeout.toSeconds() + " s: " + lastProblem));
    }
  }
}
