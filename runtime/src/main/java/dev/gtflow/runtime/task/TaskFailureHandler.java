package dev.gtflow.runtime.task;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.chain.StageFailure;
import dev.gtflow.runtime.guard.JobLimitError;
import dev.gtflow.runtime.guard.LeakDetector;
import dev.gtflow.runtime.monitor.TaskMonitor;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Suspends a failed task, or has it moved if its node may be the cause. Task loop only. */
final class TaskFailureHandler {
  private static final Logger LOG = LoggerFactory.getLogger(TaskFailureHandler.class);

  private final TaskId task;
  private final TaskLifecycle lifecycle;
  private final TaskLoop loop;
  private final HostPort host;
  private final TaskMonitor monitor;
  private final Consumer<String> onSuspended;

  TaskFailureHandler(TaskEpoch epoch, Consumer<String> onSuspended) {
    task = epoch.spec().id();
    lifecycle = epoch.lifecycle();
    loop = epoch.loop();
    host = epoch.host();
    monitor = epoch.monitor();
    this.onSuspended = onSuspended;
  }

  void handleFailure(String summary, Throwable failure) {
    String cause =
        summary
            + ": "
            + (failure instanceof StageFailure ? failure : RequestException.from(failure))
                .getMessage();
    List<Throwable> causes = FailureOrigin.listCauses(failure);
    if (causes.stream()
        .anyMatch(each -> each instanceof JobLimitError error && error.isAbortedCall())) {
      long abortNanos = loop.nowNanos();
      loop.forceOnMainLoop(() -> host.reportAbortedCall(cause, abortNanos));
    }
    if (loop.isClosed()) {
      return;
    }
    LOG.error("task {}: {}", task, summary, StageFailure.escapeMessages(failure));
    FailureOrigin origin = FailureOrigin.classifyFailure(failure);
    if (origin == FailureOrigin.JOB) {
      suspendTask(cause, failure);
    } else if (lifecycle.tryStartMove(cause)) {
      Runnable onRecurrence =
          () -> {
            lifecycle.suspendInsteadOfMoving(cause);
            onSuspended.accept(cause);
          };
      loop.executeOnMainLoop(
          () -> host.reportFailure(origin == FailureOrigin.NODE, () -> loop.execute(onRecurrence)));
    }
  }

  /** Runs job code, or work on its state. After a failure that state is never committed. */
  void runUserCode(Runnable action) {
    monitor.enterUserCode(loop.nowNanos(), loop::isClosed);
    try {
      action.run();
    } catch (OutOfMemoryError e) {
      // Any loop of this process may have been affected.
      throw e;
    } catch (StageFailure e) {
      handleFailure("job code failed", e);
    } catch (Throwable e) {
      handleFailure("the task failed outside its stages", e);
    }
    monitor.leaveUserCode();
  }

  private void suspendTask(String cause, Throwable failure) {
    if (!lifecycle.trySuspend(cause)) {
      return;
    }
    // A full heap may be another job's fault, and then the next owner can run the stage.
    if (!(failure.getCause() instanceof OutOfMemoryError && LeakDetector.isHeapScarce())) {
      loop.executeOnMainLoop(() -> host.reportSuspension(cause));
    }
    onSuspended.accept(cause);
  }
}
