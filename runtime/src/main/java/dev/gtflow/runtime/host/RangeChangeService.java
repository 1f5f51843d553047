package dev.gtflow.runtime.host;

import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.task.Milestone;
import dev.gtflow.runtime.task.Task;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Reports the progress of splits and merges to their driver, and to children. Main loop only. */
public final class RangeChangeService {
  private static final long CALL_TIMEOUT_NANOS = 4 * Milestones.MAX_WAIT_NANOS;

  /**
   * Succeeds once {@code task} has reached {@code milestone}, which then holds for later epochs.
   */
  @MessageType(id = 324)
  record AwaitMilestone(TaskId task, Milestone milestone) implements Message {}

  /**
   * Succeeds once no epoch of {@code sender} will ask {@code partitions} for their positions.
   *
   * @param mapVersion a version of the receivers' range map that has replaced them all
   */
  @MessageType(id = 325)
  record ConfirmRerouted(
      TaskId sender, int receiverGroupId, long mapVersion, List<Integer> partitions)
      implements Message {}

  record Confirmed() {}

  private RangeChangeService() {}

  /** Repeats the request while {@code mayRetry}. Fails if the task is suspended before then. */
  public static CompletableFuture<Void> awaitMilestone(
      NodeServices services, TaskId task, Milestone milestone, BooleanSupplier mayRetry) {
    return callTask(services, task, new AwaitMilestone(task, milestone), mayRetry)
        .thenRun(() -> {});
  }

  /** Completes when {@code sender} has rerouted durably, or no longer exists. */
  public static CompletableFuture<Void> awaitRerouted(
      NodeServices services,
      TaskId sender,
      TaskGroup receivers,
      List<Integer> partitions,
      BooleanSupplier isActive) {
    ConfirmRerouted request =
        new ConfirmRerouted(sender, receivers.id(), receivers.getRangeMap().version(), partitions);
    return callUnlessRemoved(services, sender, request, isActive);
  }

  /** Completes when {@code parent} has reached {@code milestone}, or no longer exists. */
  static CompletableFuture<Void> awaitUnlessRemoved(
      NodeServices services, TaskId parent, Milestone milestone, BooleanSupplier isActive) {
    return callUnlessRemoved(services, parent, new AwaitMilestone(parent, milestone), isActive);
  }

  static void serveRequests(NodeServices services, LocalTasks tasks) {
    Messenger messenger = services.messenger();
    messenger.serve(
        AwaitMilestone.class,
        Permission.NODE,
        (peer, request) ->
            tasks
                .getLive(request.task())
                .awaitMilestone(request.milestone())
                .thenApply(reached -> new Confirmed()));
    messenger.serve(
        ConfirmRerouted.class,
        Permission.NODE,
        (peer, request) ->
            tasks.callTask(request.sender(), task -> confirmRerouted(task, request)));
  }

  private static CompletableFuture<Confirmed> confirmRerouted(Task task, ConfirmRerouted request) {
    if (!task.getChannels()
        .hasRerouted(request.receiverGroupId(), request.mapVersion(), request.partitions())) {
      throw TaskErrors.createUnavailableError(request.sender(), "has not rerouted yet");
    }
    return CompletableFuture.completedFuture(new Confirmed());
  }

  private static CompletableFuture<Void> callUnlessRemoved(
      NodeServices services, TaskId task, Message request, BooleanSupplier isActive) {
    BooleanSupplier exists =
        () ->
            services
                .cluster()
                .findJob(task.jobId())
                .flatMap(job -> job.findGroup(task.groupId()))
                .flatMap(group -> group.getLayout().findTaskEntry(task.partition()))
                .isPresent();
    return Retries.retryWhile(
        services.getMainLoop(),
        isActive,
        () ->
            !exists.getAsBoolean()
                ? CompletableFuture.completedFuture(null)
                : callTask(services, task, request, () -> false)
                    .handle(
                        (confirmed, failure) -> {
                          if (failure != null) {
                            throw Retries.createUnavailable(
                                RequestException.from(failure).getMessage());
                          }
                          return null;
                        }));
  }

  private static CompletableFuture<Confirmed> callTask(
      NodeServices services, TaskId task, Message request, BooleanSupplier mayRetry) {
    return OwnerCalls.callOwner(
        services,
        task,
        mayRetry,
        owner ->
            services
                .messenger()
                .call(owner.address(), request, Confirmed.class, CALL_TIMEOUT_NANOS));
  }
}
