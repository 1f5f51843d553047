package dev.gtflow.runtime.node;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's requests to a task, which follow the task through changes of owner. */
public final class OwnerCalls {
  private OwnerCalls() {}

  /**
   * Runs {@code attempt} on the main loop with the current owner of {@code task}, and repeats it as
   * {@link Retries#retryWhile} does. A missing owner is a transient failure.
   */
  public static <R> CompletableFuture<R> callOwner(
      NodeServices services,
      TaskId task,
      BooleanSupplier mayRetry,
      Function<NodeInfo, CompletableFuture<R>> attempt) {
    return Retries.retryWhile(
        services.getMainLoop(),
        mayRetry,
        () ->
            services
                .cluster()
                .findOwner(task)
                .map(
                    owner ->
                        attempt
                            .apply(owner)
                            .whenComplete(
                                (response, failure) -> reportIfSilent(services, owner, failure)))
                .orElseThrow(() -> TaskErrors.createUnavailableError(task, "has no owner")));
  }

  /** Starts the probes by which this node finds a broken link. */
  private static void reportIfSilent(
      NodeServices services, NodeInfo owner, @Nullable Throwable failure) {
    if (failure != null
        && RequestException.from(failure).getCode().equals(RequestException.TIMEOUT)
        && !owner.id().equals(services.cluster().getLocalNodeId())) {
      services.failureReporter().reportUnresponsive(owner.id());
    }
  }
}
