package dev.gtflow.runtime.host;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.checkpoint.CheckpointPage;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.task.Milestone;
import dev.gtflow.storage.Log;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Lets other nodes read a task's durable checkpoints through its owner: the tasks that replace it,
 * and a {@link Standby}. A reader continues at the same index after a failover. Main loop only.
 */
final class StateTransfer {
  private static final int READ_BYTES = 1 << 20;
  private static final long FIRST_CALL_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long MAX_CALL_TIMEOUT_NANOS = SECONDS.toNanos(8);

  /** What a reader needs of the task. */
  enum Purpose {
    /** Whatever its log holds. */
    COPY,
    /**
     * The state, which a retired task discards once it has passed it on. An importing task whose
     * node has not yet seen the end of its repartitioning can still commit.
     */
    IMPORT,
    /** The state after the final checkpoint of a split or merge. */
    FINAL_STATE
  }

  /**
   * Reads a page.
   *
   * @param minEpoch excludes an owner that has not yet become read-only
   */
  @MessageType(id = 390)
  record ReadCheckpoints(TaskId task, long minEpoch, Purpose purpose, long fromIndex)
      implements Message {}

  private StateTransfer() {}

  static void serveReads(NodeServices services, LocalTasks tasks) {
    services
        .messenger()
        .serve(
            ReadCheckpoints.class,
            Permission.NODE,
            (peer, request) -> serveRead(tasks.getLive(request.task()), request));
  }

  private static CompletableFuture<CheckpointPage> serveRead(
      TaskHandle task, ReadCheckpoints request) {
    return request.purpose() == Purpose.FINAL_STATE
        ? task.getMilestones()
            .awaitMilestone(Milestone.FINAL)
            .thenCompose(reached -> readPage(task, request))
        : readPage(task, request);
  }

  private static CompletableFuture<CheckpointPage> readPage(
      TaskHandle task, ReadCheckpoints request) {
    Log log =
        task.isStopped()
                || task.getSpec().epoch() < request.minEpoch()
                || (request.purpose() == Purpose.IMPORT && task.getSpec().hasPassedOnState())
            ? null
            : task.findCheckpointLog();
    if (log == null) {
      throw TaskErrors.createUnavailableError(request.task(), "is not exporting its state");
    }
    long index = Math.max(request.fromIndex(), log.getFirstIndex());
    return index >= log.getDurableIndex()
        ? CompletableFuture.completedFuture(new CheckpointPage(index, List.of()))
        : log.read(index, READ_BYTES)
            .thenApply(
                entries -> {
                  // A later epoch has trimmed them, and the reader would take an empty page for the
                  // end.
                  if (entries.isEmpty()) {
                    throw TaskErrors.createUnavailableError(request.task(), "has a later epoch");
                  }
                  return new CheckpointPage(index, entries);
                });
  }

  /** Repeats {@code request} at the task's present owner for as long as {@code isActive}. */
  static CompletableFuture<CheckpointPage> fetchPage(
      NodeServices services, ReadCheckpoints request, BooleanSupplier isActive) {
    EventLoop loop = services.getMainLoop();
    long startNanos = loop.nowNanos();
    return OwnerCalls.callOwner(
        services,
        request.task(),
        isActive,
        owner -> {
          // Many tasks may be reading from one, and repeating too soon would only add to its load.
          long timeoutNanos =
              Math.min(
                  MAX_CALL_TIMEOUT_NANOS,
                  FIRST_CALL_TIMEOUT_NANOS + (loop.nowNanos() - startNanos) / 2);
          return services
              .messenger()
              .call(owner.address(), request, CheckpointPage.class, timeoutNanos);
        });
  }
}
