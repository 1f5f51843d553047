package dev.gtflow.simulation;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.client.AsyncStateReader;
import dev.gtflow.client.KeyState;
import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.client.admin.StateDirectory;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.query.ReadKeys;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gets one key's state and sets it to the same version and content. That must not change the job's
 * output, whether it succeeds or not.
 */
record StateRewrite(String stageName, String key) {
  private static final Set<String> EXPECTED_CODES =
      Set.of(ReplaceState.STATE_CHANGED, ReplaceState.OUTCOME_UNKNOWN);
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  /** Draws one of the {@code stages} that have state for a key of type string. */
  static StateRewrite drawStage(List<Stage> stages, String key, RandomGenerator random) {
    List<Stage> keyed =
        stages.stream()
            .filter(stage -> stage.kind() != StageKind.SOURCE && stage.kind() != StageKind.SINK)
            .filter(
                stage ->
                    stage
                        .key()
                        .filter(spec -> spec.schema().kind() == Schema.Kind.STRING)
                        .isPresent())
            .toList();
    return new StateRewrite(keyed.get(random.nextInt(keyed.size())).name(), key);
  }

  CompletableFuture<Void> rewriteState(AdminClient admin, String jobName) {
    StateDirectory directory = admin.getStateDirectory();
    return CompletableFuture.completedFuture(
            new AsyncStateReader(directory, jobName, stageName, List.of()))
        .thenComposeAsync(reader -> readState(reader, directory.loop()), directory.loop())
        .thenCompose(
            state -> admin.replaceState(new ReplaceState(jobName, stageName, key, state.toJson())))
        .<Void>thenApply(replaced -> null)
        .exceptionally(StateRewrite::tolerateRefusal);
  }

  /** Repeats the query while the task is overloaded, as its error asks. */
  private CompletableFuture<KeyState> readState(AsyncStateReader reader, EventLoop loop) {
    return reader
        .readState(key)
        .exceptionallyCompose(
            cause -> {
              if (!RequestException.from(cause).getCode().equals(ReadKeys.OVERLOADED)) {
                return CompletableFuture.failedFuture(cause);
              }
              CompletableFuture<Void> delay = new CompletableFuture<>();
              loop.schedule(RETRY_NANOS, () -> delay.complete(null));
              return delay.thenCompose(elapsed -> readState(reader, loop));
            });
  }

  private static @Nullable Void tolerateRefusal(Throwable cause) {
    RequestException failure = RequestException.from(cause);
    if (failure.isTransient()
        || EXPECTED_CODES.contains(failure.getCode())
        || String.valueOf(failure.getMessage()).contains("the key has more than")) {
      return null;
    }
    throw failure;
  }
}
