package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.PrepareMove;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.storage.Log;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The next epoch of a task that is about to move to this node. It restores from the present owner's
 * durable checkpoints, and opens no log and receives no message until it is promoted. Main loop
 * only.
 */
final class Standby {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

  private final NodeServices services;
  private final LocalTasks tasks;
  private final TaskSpec spec;
  private final Function<LogFollower, TaskHandle> taskStarter;
  private final CompletableFuture<PrepareMove.Response> response = new CompletableFuture<>();
  private LogFollower follower;
  private TaskHandle handle;

  Standby(
      NodeServices services,
      LocalTasks tasks,
      TaskSpec spec,
      Function<LogFollower, TaskHandle> taskStarter) {
    this.services = services;
    this.tasks = tasks;
    this.spec = spec;
    this.taskStarter = taskStarter;
    startTask();
  }

  TaskSpec getSpec() {
    return spec;
  }

  CompletableFuture<PrepareMove.Response> whenReady() {
    return response;
  }

  /**
   * Returns whether this is an intact standby for the assignment that {@code assigned} describes.
   */
  boolean canRun(TaskSpec assigned) {
    return assigned.epoch() == spec.epoch()
        && assigned.job().version() == spec.job().version()
        && handle.getStatus().state() == TaskState.RESTORING;
  }

  /** Takes the task over. It replays the rest of the log like any new owner. */
  void promote() {
    activateTask();
    LogId id = new LogId(spec.id(), LogId.Kind.CHECKPOINT);
    services
        .logService()
        .open(id, spec.epoch(), () -> handle.handleFencing(id))
        .thenAccept(log -> services.getMainLoop().execute(() -> adoptLog(log)));
  }

  void discard(String reason) {
    follower.stopReading();
    handle.stop(reason);
    respond();
  }

  private void adoptLog(Log log) {
    if (handle.isStopped()) {
      log.close();
      return;
    }
    if (!follower.isContinuedBy(log)) {
      restartTask();
      activateTask();
    }
    follower.getOwnedLog().complete(log);
  }

  private void startTask() {
    LOG.info("copying the state of task {} for epoch {}", spec.id(), spec.epoch());
    follower = new LogFollower(services, spec, this::respond, this::restartTask);
    handle = taskStarter.apply(follower);
  }

  private void restartTask() {
    follower.stopReading();
    handle.stop("its log was trimmed during the copy");
    startTask();
  }

  private void activateTask() {
    follower.stopReading();
    tasks.add(handle);
    handle.activate();
    handle.updateReceivers();
  }

  private void respond() {
    response.complete(new PrepareMove.Response());
  }
}
