package dev.gtflow.server.artifact;

import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.guard.JobThread;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a job's graph-building code on a loop of its own, where it cannot harm the node. */
public final class JobBuilder {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Runs while a build is in job code, also beyond the build's timeout. */
  final class Stopwatch {
    private volatile OptionalLong startNanos = OptionalLong.empty();

    /** Returns 0 unless it is running. */
    long getElapsedNanos() {
      long nowNanos = environment.getMainLoop().nowNanos();
      return nowNanos - startNanos.orElse(nowNanos);
    }
  }

  private final Environment environment;
  private final ArtifactLoader loader;

  public JobBuilder(Environment environment, ArtifactLoader loader) {
    this.environment = environment;
    this.loader = loader;
  }

  /** Loads a job and applies {@code analysis} off the main loop. Completes on the main loop. */
  public <T> CompletableFuture<T> buildJob(
      Bytes jar, Map<String, String> parameters, Function<LoadedJob, T> analysis) {
    return buildJob(jar, parameters, createStopwatch(), analysis);
  }

  <T> CompletableFuture<T> buildJob(
      Bytes jar,
      Map<String, String> parameters,
      Stopwatch stopwatch,
      Function<LoadedJob, T> analysis) {
    EventLoop mainLoop = environment.getMainLoop();
    CompletableFuture<T> result = new CompletableFuture<>();
    String timeoutMessage = "the job did not define its graph within " + TIMEOUT.toSeconds() + " s";
    Cancellable timer =
        mainLoop.schedule(
            TIMEOUT.toNanos(),
            () ->
                result.completeExceptionally(
                    new RequestException(AdminErrors.INVALID_JOB, timeoutMessage)));
    Futures.onCompletion(result, (value, cause) -> timer.cancel());
    stopwatch.startNanos = OptionalLong.of(mainLoop.nowNanos());
    EventLoop loop = environment.createLoop("job-builder");
    loop.execute(
        () -> {
          JobThread.enterJobDefinition();
          try {
            T value = analysis.apply(loader.loadJob(jar, parameters));
            mainLoop.execute(() -> result.complete(value));
          } catch (Exception | Error e) {
            RequestException failure = convertFailure(e);
            mainLoop.execute(() -> result.completeExceptionally(failure));
          } finally {
            JobThread.leaveJobCode();
            stopwatch.startNanos = OptionalLong.empty();
          }
        });
    loop.close();
    return result;
  }

  Stopwatch createStopwatch() {
    return new Stopwatch();
  }

  /** Classifies what loading, building or checking a job threw. */
  public static RequestException convertFailure(Throwable failure) {
    if (failure instanceof RequestException refusal) {
      return refusal;
    }
    if (failure instanceof JobRejectedException) {
      return new RequestException(
          AdminErrors.JOB_REJECTED, "the job is rejected:\n" + failure.getMessage());
    }
    if (failure instanceof VerifiedJar.DamagedJarException) {
      return new RequestException(AdminErrors.DAMAGED_JAR, String.valueOf(failure.getMessage()));
    }
    if (failure instanceof IllegalArgumentException && failure.getMessage() != null) {
      return new RequestException(AdminErrors.INVALID_JOB, failure.getMessage());
    }
    StackTraceElement[] frames = failure.getStackTrace();
    return new RequestException(
        AdminErrors.INVALID_JOB,
        "the job failed to define its graph: "
            + failure
            + (frames.length > 0 ? " at " + frames[0] : ""));
  }
}
