package dev.gtflow.runtime.route;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.task.TaskComponent;
import dev.gtflow.runtime.task.TaskRouter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Passes a client's request to a local task. */
public final class ClientCalls {
  private ClientCalls() {}

  /**
   * Like {@link TaskRouter#call}, but {@code request} may throw a {@link RequestException}, and a
   * missing task is reported as a transient failure, which makes the client look for its new owner.
   */
  public static <C extends TaskComponent, R> CompletableFuture<R> callTask(
      TaskRouter router, TaskId task, Class<C> type, Function<C, CompletableFuture<R>> request) {
    Function<C, CompletableFuture<R>> guardedRequest =
        component -> {
          try {
            return request.apply(component);
          } catch (RequestException e) {
            return CompletableFuture.failedFuture(e);
          }
        };
    return router
        .call(task, type, guardedRequest)
        .exceptionally(
            cause -> {
              RequestException failure = RequestException.from(cause);
              throw failure.getCode().equals(TaskRouter.TASK_UNAVAILABLE)
                  ? new RequestException(RequestException.UNAVAILABLE, failure.getMessage())
                  : failure;
            });
  }
}
